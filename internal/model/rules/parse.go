package rules

import (
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Limits on a rules file.
const (
	MaxFileBytes = yamlfile.MaxBytes
	maxRules     = 1000
	maxFor       = 30 * 24 * time.Hour
	maxRuleName  = 128
	// A replica compiles all conditions and sums within one entry. So many characters take it about a second.
	maxTotalRunes = 1 << 18
)

// Load reads the rules file at path.
func Load(path string) (*Set, error) { return LoadPart(path, DefaultPart) }

// LoadPart is Load for the file of a named set of rules.
func LoadPart(path, part string) (*Set, error) {
	src, err := yamlfile.Read(path)
	if err != nil {
		return nil, err
	}
	set, err := ParsePart(src, filepath.Dir(path), part)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return set, nil
}

// Parse reads a rules file. A topology file is looked for in dir. If dir is
// empty no file is ever opened, as is right for rules that came over the network.
// What is wrong with the file comes back as yamlfile.Mistakes.
func Parse(src []byte, dir string) (*Set, error) { return parse(src, parser{dir: dir}) }

// ParsePart is Parse for the file of a named set of rules. Any but the default one may leave out epsilon, which is then 0.
func ParsePart(src []byte, dir, part string) (*Set, error) {
	return parse(src, parser{dir: dir, inherits: part != DefaultPart})
}

func defaults() *Set { return &Set{MaxDrift: 0.001, MaxSilence: time.Hour, Refute: true, Fold: true} }

func parse(src []byte, p parser) (*Set, error) {
	if len(src) > MaxFileBytes {
		return nil, fmt.Errorf("the rules take %d bytes; the limit is %d", len(src), MaxFileBytes)
	}
	read := yamlfile.Root
	if p.saved {
		read = yamlfile.SavedRoot
	}
	root, err := read(src)
	if err != nil {
		return nil, err
	}
	set, required := defaults(), []string{"epsilon", "rules"}
	if p.inherits {
		required = []string{"rules"}
	}
	p.set, p.names, p.topologies = set, map[string]int{}, map[string]*yamlfile.Node{}
	p.Mapping(root, "a rules file", yamlfile.Keys{
		"epsilon":     p.Duration("epsilon", &set.Epsilon, time.Nanosecond, time.Hour),
		"max_drift":   p.Float("max_drift", &set.MaxDrift, 0, 0.5),
		"max_silence": p.Duration("max_silence", &set.MaxSilence, time.Millisecond, 365*24*time.Hour),
		"refute":      p.Bool("refute", &set.Refute),
		"fold":        p.Bool("fold", &set.Fold),
		"topology":    func(n *yamlfile.Node) { p.topologies[""] = n },
		"topologies":  p.namedTopologies,
		"rules":       p.rules,
	}, required...)
	p.readTopologies()
	if err := p.Err(); err != nil {
		return nil, err
	}
	if err := set.CheckSize(nil, nil); err != nil {
		return nil, err
	}
	return set, nil
}

type parser struct {
	yamlfile.Reader
	set *Set
	dir string
	// saved says that conditions are not checked.
	saved bool
	// inherits says that the file needs no settings.
	inherits bool
	// runes counts those of the conditions and sums so far.
	runes int
	// names holds the line of each rule's name.
	names map[string]int
	// topologies has the default one under "".
	topologies  map[string]*yamlfile.Node
	named       *yamlfile.Node
	neighbourly []neighbourly
}

func (p *parser) process(n *yamlfile.Node) string {
	name, ok := p.Text(n, "a process name")
	if err := event.CheckName(name); ok && err != nil {
		p.Fail(n, "%v", err)
	}
	return name
}

func (p *parser) rules(n *yamlfile.Node) {
	items := p.List(n, "rules")
	if len(items) > maxRules {
		p.Fail(n, "there are %d rules; the limit is %d", len(items), maxRules)
		return
	}
	for _, item := range items {
		r := p.rule(item)
		p.set.Rules, p.runes = append(p.set.Rules, r), p.runes+utf8.RuneCountInString(r.When+r.Sum)
		if p.runes > maxTotalRunes && !p.saved {
			p.Fail(item, "the conditions and sums up to this rule are over the limit of %d characters in all", maxTotalRunes)
			return
		}
	}
}

func (p *parser) rule(n *yamlfile.Node) (r Rule) {
	var over string
	keys := yamlfile.Keys{
		"name":        func(n *yamlfile.Node) { r.Name = p.ruleName(n) },
		"over":        func(n *yamlfile.Node) { over = p.scope(n) },
		"when":        p.String("when", &r.When),
		"processes":   func(n *yamlfile.Node) { p.group(n, &r) },
		"for":         p.Duration("for", &r.For, 0, maxFor),
		"size":        p.Int("size", &r.Size, 1, math.MaxInt32),
		"set":         p.part(&r),
		"labels":      p.labels("labels", &r.Labels, ownLabels, maxLabelBytes),
		"annotations": p.labels("annotations", &r.Annotations, ownAnnotations, maxAnnotationBytes),
	}
	maps.Copy(keys, p.topologyKeys(&r))
	maps.Copy(keys, p.countKeys(&r))
	found := p.Mapping(n, "a rule", keys, "name", "over")
	if found["when"] == nil && found["sum"] != nil {
		r.When = always
	} else if found["when"] == nil && yamlfile.IsMapping(n) {
		p.Fail(n, `a rule needs "when"`)
	}
	if over == "" {
		return r
	}
	r.Over = Scope(slices.Index(scopeNames, over))
	if r.Groups != nil {
		p.joinGroups(&r, found)
	} else {
		p.checkGroup(&r, found["over"], found["processes"])
	}
	p.noteTopology(&r, found)
	r.Lasts = found["for"] != nil
	p.checkGroupSize(&r, found["size"])
	p.checkCount(&r, found)
	if r.When != "" && !p.saved {
		for _, problem := range r.Problems() {
			p.Fail(found["when"], "when: %s", problem)
		}
	}
	return r
}

func (p *parser) scope(n *yamlfile.Node) (over string) {
	if n.Value == "neighbors" {
		return Neighbours.String()
	}
	p.Choice("over", &over, scopeNames...)(n)
	return over
}

func (p *parser) ruleName(n *yamlfile.Node) string {
	name, ok := p.Text(n, "name")
	switch line, repeated := p.names[name]; {
	case !ok:
	case repeated:
		p.Fail(n, "the rule name %q was already used on line %d", name, line)
	case len(name) > maxRuleName:
		p.Fail(n, "the rule name has %d bytes; the limit is %d", len(name), maxRuleName)
	case strings.Contains(name, "/") || strings.ContainsFunc(name, unicode.IsControl):
		// A slash would be mistaken for the one in RULE/via/PROCESS.
		p.Fail(n, "the rule name %q may not hold a slash or a control character", name)
	default:
		p.names[name] = n.Line
	}
	return name
}

func (p *parser) group(n *yamlfile.Node, r *Rule) {
	r.members = map[string]bool{}
	for _, item := range p.List(n, "processes") {
		switch name := p.process(item); {
		case strings.ContainsAny(name, "*?"):
			if _, err := matchGlob(name, ""); err != nil {
				p.Fail(item, "the pattern %q is malformed", name)
			}
			r.Patterns = append(r.Patterns, name)
		case r.members[name]:
			p.Fail(item, "the process %q is listed twice", name)
		default:
			r.Processes, r.members[name] = append(r.Processes, name), true
		}
	}
}

func (p *parser) checkGroup(r *Rule, over, group *yamlfile.Node) {
	least := map[Scope]int{Pairs: 2, All: 1}[r.Over]
	switch {
	case r.Over == Neighbours && group != nil:
		p.Fail(group, `a rule over neighbours takes its processes from the topology: remove "processes", or use over: pairs`)
	case r.Over == Neighbours:
	case group == nil:
		p.Fail(over, `a rule over %s needs "processes"`, r.Over)
	case yamlfile.IsList(group) && len(r.Patterns) == 0 && len(r.Processes) < least:
		p.Fail(group, "a rule over %s needs a pattern, or %d or more processes", r.Over, least)
	case r.Over == Pairs && len(r.Processes) > MaxPairGroup:
		p.Fail(group, "a rule over pairs may list %d processes, and this one lists %d", MaxPairGroup, len(r.Processes))
	}
}

func (p *parser) checkGroupSize(r *Rule, size *yamlfile.Node) {
	switch {
	case r.Size == 0:
	case r.Over != All || len(r.Patterns) == 0:
		p.Fail(size, `"size" is only for a rule over all whose "processes" have a pattern`)
	case r.Size < len(r.Processes):
		p.Fail(size, "size is %d, but the rule lists %d processes by name", r.Size, len(r.Processes))
	}
}
