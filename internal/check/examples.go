package check

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// maxExampleTime bounds the times in an example.
const maxExampleTime = 24 * time.Hour

// Example is a short story of states and messages, with what each rule should
// make of it.
type Example struct {
	Name string
	Line int

	steps  []step
	until  time.Duration
	expect []expectation
}

// step is one event of an example.
type step struct {
	at      time.Duration
	process string
	state   *event.State
	gap     bool
	// heard names the processes whose latest event it has news of.
	heard []string
}

type expectation struct{ rule, outcome string }

// LoadExamples reads a file of examples, and the rules that it names unless
// rulesPath names others.
func LoadExamples(path, rulesPath string) (*rules.Set, []Example, error) {
	src, err := yamlfile.Read(path)
	if err != nil {
		return nil, nil, err
	}
	root, err := yamlfile.Root(src)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	var p exampleParser
	var named string
	var tests *yamlfile.Node
	p.Mapping(root, "a test file", yamlfile.Keys{"rules": p.String("rules", &named), "tests": func(n *yamlfile.Node) { tests = n }}, "tests")
	if rulesPath == "" && named == "" {
		p.Fail(root, `name the rules file with "rules", or with --rules`)
	}
	if err := p.Err(); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if p.set, err = rules.Load(cmp.Or(rulesPath, yamlfile.Beside(filepath.Dir(path), named))); err != nil {
		return nil, nil, err
	}
	var examples []Example
	for _, n := range p.List(tests, "tests") {
		examples = append(examples, p.example(n))
	}
	if len(examples) == 0 {
		p.Fail(tests, "there are no tests, so nothing would be checked")
	}
	if err := p.Err(); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return p.set, examples, nil
}

type exampleParser struct {
	yamlfile.Reader
	set *rules.Set
}

func (p *exampleParser) example(n *yamlfile.Node) Example {
	e := Example{Line: n.Line}
	found := p.Mapping(n, "a test", yamlfile.Keys{
		"name":  p.String("name", &e.Name),
		"until": p.Duration("until", &e.until, 0, maxExampleTime),
		"events": func(n *yamlfile.Node) {
			for _, item := range p.List(n, "events") {
				e.steps = append(e.steps, p.step(item, e.steps))
			}
		},
		"expect": func(n *yamlfile.Node) {
			p.Entries(n, "expect", func(rule, outcome *yamlfile.Node) { e.expect = append(e.expect, p.expectation(rule, outcome)) })
			if len(e.expect) == 0 {
				p.Fail(n, "expect needs a rule's name and its outcome, such as {clash: proven}")
			}
		},
	}, "name", "events", "expect")
	for _, s := range e.steps {
		if found["until"] == nil {
			e.until = max(e.until, s.at+p.set.LongestFor()+max(time.Second, 4*p.set.Epsilon))
		} else if e.until < s.at {
			p.Fail(found["until"], "until is before the event at %v", s.at)
		}
	}
	return e
}

func (p *exampleParser) expectation(rule, outcome *yamlfile.Node) expectation {
	x := expectation{rule: rule.Value}
	if !slices.ContainsFunc(p.set.Rules, func(r rules.Rule) bool { return r.Name == x.rule }) {
		p.Fail(rule, "the rules have none named %q", x.rule)
	}
	p.Choice("the outcome", &x.outcome, "clear", "uncertain", "possible", "proven", "violated")(outcome)
	return x
}

func (p *exampleParser) step(n *yamlfile.Node, earlier []step) (s step) {
	p.Mapping(n, "an event", yamlfile.Keys{
		"at":      p.Duration("at", &s.at, 0, maxExampleTime),
		"process": p.String("process", &s.process),
		"gap":     p.Bool("gap", &s.gap),
		"state":   func(n *yamlfile.Node) { s.state = p.state(n) },
		"heard": func(n *yamlfile.Node) {
			for _, item := range p.List(n, "heard") {
				from, ok := p.Text(item, "a process name")
				if ok && !slices.ContainsFunc(earlier, func(e step) bool { return e.process == from }) {
					p.Fail(item, "%q has no event above this one to be heard of", from)
				}
				s.heard = append(s.heard, from)
			}
		},
	}, "process")
	return s
}

var wholeNumber, leadingZero = regexp.MustCompile(`^[-+]?[0-9]+$`), regexp.MustCompile(`^[-+]?0[0-9]`)

// misread reports whether YAML would take a whole number for octal, or round it.
func misread(number string) bool {
	number = strings.ReplaceAll(number, "_", "")
	_, err := strconv.ParseInt(number, 10, 64)
	return wholeNumber.MatchString(number) && (err != nil || leadingZero.MatchString(number))
}

func (p *exampleParser) state(n *yamlfile.Node) *event.State {
	var fields []event.Field
	p.Entries(n, "state", func(name, value *yamlfile.Node) {
		read := p.scalar
		if yamlfile.IsList(value) {
			read = p.list
		}
		fields = append(fields, event.Field{Name: name.Value, Value: read(name.Value, value)})
	})
	s, err := event.NewState(fields...)
	if err != nil {
		p.Fail(n, "%v", err)
	}
	return &s
}

func (p *exampleParser) list(field string, n *yamlfile.Node) event.Value {
	var list event.ListBuilder
	for _, item := range p.List(n, "a state field") {
		if err := list.Add(p.scalar(field, item)); err != nil {
			p.Fail(item, "state field %q %v", field, err)
			break
		}
	}
	return list.Value()
}

func (p *exampleParser) scalar(field string, n *yamlfile.Node) (value event.Value) {
	var v any
	err := n.Load(&v)
	if _, quoted := v.(string); !quoted && misread(n.Value) {
		p.Fail(n, "state field %q is %s: write a whole number within 64 bits and with no leading zero, or quote it as text", field, n.Value)
		return value
	}
	switch v := v.(type) {
	case bool:
		value.Kind = event.Bool
		if v {
			value.Bits = 1
		}
	case int:
		value.Kind, value.Bits = event.Int, uint64(v)
	case float64:
		value.Kind, value.Bits = event.Float, math.Float64bits(v)
	case string, time.Time:
		value.Kind, value.Text = event.String, n.Value
	default:
		if v != nil || err != nil {
			p.Fail(n, "state field %q must be a number of 64 bits, a string, true, false, null, or a list of numbers or strings", field)
		}
	}
	return value
}
