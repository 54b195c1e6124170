// Package yamlfile reads the YAML files that people write. It goes on after a
// mistake, so that one run lists them all, each with its line.
package yamlfile

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// Node is one value of the file.
type Node = yaml.Node

// Mistake is one thing wrong with a file.
type Mistake struct {
	Line    int    `json:"line"`
	Message string `json:"message"`
}

// Mistakes lists what is wrong with a file, by line.
type Mistakes []Mistake

// maxShown keeps the message for a thoroughly wrong file readable.
const maxShown = 100

func (m Mistakes) Error() string {
	var lines []string
	for _, mistake := range m[:min(len(m), maxShown)] {
		lines = append(lines, fmt.Sprintf("line %d: %s", mistake.Line, mistake.Message))
	}
	if len(m) == 1 {
		return lines[0]
	}
	if len(m) > maxShown {
		lines = append(lines, fmt.Sprintf("and %d more", len(m)-maxShown))
	}
	count := strconv.Itoa(len(m))
	if len(m) == maxMistakes {
		count = "at least " + count
	}
	return fmt.Sprintf("%s mistakes\n  %s", count, strings.Join(lines, "\n  "))
}

// Reader collects the mistakes of one file. The zero value is ready.
type Reader struct{ mistakes Mistakes }

// Root parses src and returns its one document.
func Root(src []byte) (*Node, error) {
	if err := CheckDensity(src); err != nil {
		return nil, err
	}
	return SavedRoot(src)
}

// SavedRoot is Root for a file that was accepted once, perhaps under looser limits.
func SavedRoot(src []byte) (*Node, error) {
	var documents []Node
	if err := yaml.Load(src, &documents, yaml.WithAllDocuments(), yaml.WithUniqueKeys(false)); err != nil {
		return nil, syntaxMistake(src, err)
	}
	documents = slices.DeleteFunc(documents, func(d Node) bool { return len(d.Content) == 0 || d.Content[0].ShortTag() == "!!null" })
	switch len(documents) {
	case 0:
		return nil, Mistakes{{1, "the file is empty"}}
	case 1:
		return documents[0].Content[0], checkAliases(&documents[0])
	default:
		return nil, Mistakes{{documents[1].Line, "a second YAML document starts here; the file must hold one"}}
	}
}

func syntaxMistake(src []byte, err error) error {
	if load, ok := errors.AsType[*yaml.LoadError](err); ok {
		line := max(load.Mark.Line, 1)
		return Mistakes{{line, "this is not valid YAML: " + load.Message + likelyCause(src, line)}}
	}
	return fmt.Errorf("this is not valid YAML: %w", err)
}

var (
	// reservedStart finds a value that starts with a character that means something to YAML.
	reservedStart = regexp.MustCompile(`^[\s-]*[\w-]+:\s+([!&*@%\x60])|[{,]\s*[\w-]+:\s+(!)`)
	// misreadValue finds a value that goes on after a closing bracket or quote, or holds ": ".
	misreadValue = regexp.MustCompile(`^[\s-]*[\w-]+:\s+(\[.*\]\s*[.=!<>+]|"[^"]*"\s+[^\s#]|[^\s"'\[{#][^#]*:\s)`)
)

// likelyCause names what the parser's message does not. The parser may stumble
// only at the line after it.
func likelyCause(src []byte, line int) string {
	for i, text := range strings.Split(string(src), "\n") {
		switch number := i + 1; {
		case number != line && number != line-1:
		case strings.HasPrefix(strings.TrimLeft(text, " "), "\t"):
			return fmt.Sprintf("; line %d is indented with a tab, where YAML needs spaces", number)
		case strings.ContainsRune(text, '\u00a0'):
			return fmt.Sprintf("; line %d has a no-break space, where YAML needs an ordinary one", number)
		case reservedStart.MatchString(text):
			start := strings.Join(reservedStart.FindStringSubmatch(text)[1:], "")
			return fmt.Sprintf("; a value on line %d starts with %s, which means something else to YAML: put the value in single quotes", number, start)
		case number == line && misreadValue.MatchString(text):
			return fmt.Sprintf("; if the value on line %d is meant as one text, put it in single quotes", number)
		}
	}
	return ""
}

// Beside resolves a path that a file in dir names.
func Beside(dir, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dir, path)
}

// maxMistakes keeps the messages from taking more memory than the file.
const maxMistakes = 100_000

// Fail records a mistake at n.
func (r *Reader) Fail(n *Node, format string, args ...any) {
	if len(r.mistakes) < maxMistakes {
		r.mistakes = append(r.mistakes, Mistake{n.Line, fmt.Sprintf(format, args...)})
	}
}

// Err returns the Mistakes so far, or nil.
func (r *Reader) Err() error {
	if len(r.mistakes) == 0 {
		return nil
	}
	slices.SortStableFunc(r.mistakes, func(a, b Mistake) int { return cmp.Compare(a.Line, b.Line) })
	return r.mistakes
}

func resolve(n *Node) *Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}

// IsList reports whether n is a list.
func IsList(n *Node) bool { return resolve(n).Kind == yaml.SequenceNode }

// IsMapping reports whether n has keys and values.
func IsMapping(n *Node) bool { return resolve(n).Kind == yaml.MappingNode }

// Keys says how to read each key of a mapping.
type Keys map[string]func(*Node)

// Mapping reads n, which messages call what, in the file's order. It refuses
// unknown, repeated and missing keys, and returns the values that it found.
func (r *Reader) Mapping(n *Node, what string, keys Keys, required ...string) map[string]*Node {
	found := map[string]*Node{}
	ok := r.Entries(n, what, func(key, value *Node) {
		if read := keys[key.Value]; read != nil {
			found[key.Value] = value
			read(value)
			return
		}
		r.Fail(key, "%s has no key %q; its keys are %s", what, key.Value, strings.Join(slices.Sorted(maps.Keys(keys)), ", "))
	})
	for _, key := range required {
		if ok && found[key] == nil {
			r.Fail(n, "%s needs %q", what, key)
		}
	}
	return found
}

// Entries visits a mapping with any keys, and reports whether n is a mapping.
// It follows the merge key, <<, whose entries come last and override none.
func (r *Reader) Entries(n *Node, what string, visit func(key, value *Node)) bool {
	visited, merged := map[string]bool{}, map[*Node]bool{}
	var read func(*Node) bool
	read = func(n *Node) bool {
		if n = resolve(n); n.Kind != yaml.MappingNode {
			r.Fail(n, "%s must be a mapping, written as key: value", what)
			return false
		}
		if merged[n] {
			return true
		}
		merged[n] = true
		var sources []*Node
		for key, value := range r.distinct(n) {
			switch {
			case key.ShortTag() == "!!merge" && IsList(value):
				sources = value.Content
			case key.ShortTag() == "!!merge":
				sources = []*Node{value}
			case !visited[key.Value]:
				visited[key.Value] = true
				visit(key, value)
			}
		}
		for _, source := range sources {
			read(source)
		}
		return true
	}
	return read(n)
}

var digitFirst = regexp.MustCompile(`^[0-9]`)

// distinct yields a mapping's own entries. It refuses a key that is repeated, or is the rest of a number such as 1,500.
func (r *Reader) distinct(n *Node) iter.Seq2[*Node, *Node] {
	return func(yield func(key, value *Node) bool) {
		seen := map[string]int{}
		for pair := range slices.Chunk(n.Content, 2) {
			key := resolve(pair[0])
			if line, repeated := seen[key.Value]; repeated {
				r.Fail(key, "%q was already given on line %d", key.Value, line)
				continue
			}
			if value := pair[1]; n.Style&yaml.FlowStyle != 0 && value.ShortTag() == "!!null" && value.Value == "" && digitFirst.MatchString(key.Value) {
				r.Fail(key, "YAML takes the %s after a comma for a key: write numbers with a decimal point, and no commas", key.Value)
				continue
			}
			seen[key.Value] = key.Line
			if !yield(key, resolve(pair[1])) {
				return
			}
		}
	}
}

// List returns the items of n.
func (r *Reader) List(n *Node, what string) []*Node {
	if !IsList(n) {
		r.Fail(n, "%s must be a list", what)
		return nil
	}
	return resolve(n).Content
}

// Text returns a single value as it is written, so that 007 stays 007.
func (r *Reader) Text(n *Node, what string) (text string, ok bool) {
	switch v := resolve(n); {
	case v.Kind == yaml.ScalarNode && v.Tag != "!!str" && (v.Style&yaml.TaggedStyle != 0 || v.Tag == "!"):
		r.Fail(n, "%s starts with !, which YAML takes for a tag: put the value in quotes", what)
	case v.Kind != yaml.ScalarNode:
		r.Fail(n, "%s must be a single value", what)
	case v.Value == "":
		r.Fail(n, "%s is empty", what)
	default:
		return v.Value, true
	}
	return "", false
}

// String reads a single value into to.
func (r *Reader) String(what string, to *string) func(*Node) {
	return func(n *Node) { *to, _ = r.Text(n, what) }
}

// Choice reads one of the options into to.
func (r *Reader) Choice(what string, to *string, options ...string) func(*Node) {
	return func(n *Node) {
		if text, ok := r.Text(n, what); slices.Contains(options, text) {
			*to = text
		} else if ok {
			r.Fail(n, "%s is %q, but must be one of %s", what, text, strings.Join(options, ", "))
		}
	}
}

// Bool reads true or false into to.
func (r *Reader) Bool(what string, to *bool) func(*Node) {
	return func(n *Node) {
		if text, ok := r.Text(n, what); ok && n.Load(to) != nil {
			r.Fail(n, "%s is %q, but must be true or false", what, text)
		}
	}
}

// Duration reads a time with its unit, from least to most, into to.
func (r *Reader) Duration(what string, to *time.Duration, least, most time.Duration) func(*Node) {
	parse := func(text string) (time.Duration, error) { return time.ParseDuration(strings.ReplaceAll(text, " ", "")) }
	return Bounded(r, what, "a time with its unit, such as 5ms", to, least, most, parse)
}

// Int reads a whole number, from least to most, into to.
func (r *Reader) Int(what string, to *int, least, most int) func(*Node) {
	return Bounded(r, what, "a whole number", to, least, most, strconv.Atoi)
}

// Float reads a number, from least to most, into to.
func (r *Reader) Float(what string, to *float64, least, most float64) func(*Node) {
	parse := func(text string) (float64, error) { return strconv.ParseFloat(text, 64) }
	return Bounded(r, what, "a number", to, least, most, parse)
}

// Bounded reads a value of the form that parse accepts into to.
func Bounded[T cmp.Ordered](r *Reader, what, form string, to *T, least, most T, parse func(string) (T, error)) func(*Node) {
	return func(n *Node) {
		text, ok := r.Text(n, what)
		switch value, err := parse(text); {
		case !ok:
		case err != nil:
			r.Fail(n, "%s is %q, but must be %s", what, text, form)
		case value >= least && value <= most:
			*to = value
		default:
			r.Fail(n, "%s is %s, but must be from %v to %v", what, text, least, most)
		}
	}
}
