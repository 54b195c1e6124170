package rules

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
)

// Teams share a cluster's rules by named sets, which the code calls parts, since a Set is a whole file.
// The cluster still keeps one file. There a rule says `set: radio`, that part's default topology is
// named "radio/", and its others "radio/NAME". So the judge knows nothing of parts.

// DefaultPart has the settings, and the rules that name no other.
const DefaultPart = "default"

const maxParts = 100

var partName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// CheckPartName says what is wrong with a name for a set of rules.
func CheckPartName(name string) error {
	if !partName.MatchString(name) {
		return fmt.Errorf("%q cannot name a set of rules: use up to 64 letters, digits, dots, dashes and underscores, starting with a letter or digit", name)
	}
	return nil
}

func (p *parser) part(r *Rule) func(*yamlfile.Node) {
	return func(n *yamlfile.Node) {
		name, ok := p.Text(n, "set")
		if err := CheckPartName(name); ok && err != nil {
			p.Fail(n, "%v", err)
		} else if name != DefaultPart {
			r.part = name
		}
	}
}

// Part names the set of rules that it is in.
func (r *Rule) Part() string { return cmp.Or(r.part, DefaultPart) }

// Parts lists in order those that have a rule.
func (s *Set) Parts() (names []string) {
	for i := range s.Rules {
		names = append(names, s.Rules[i].Part())
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// divided reports whether some rule is not the default part's.
func (s *Set) divided() bool {
	return slices.ContainsFunc(s.Rules, func(r Rule) bool { return r.part != "" })
}

// NeedsSixthRelease reports whether earlier ones would fail to read the file.
func (s *Set) NeedsSixthRelease() bool {
	return slices.ContainsFunc(s.Rules, func(r Rule) bool { return r.part != "" || len(r.Labels)+len(r.Annotations) > 0 })
}

// ownerOf returns the part that has a topology, and its name there.
func (s *Set) ownerOf(topology string) (part, name string) {
	part, name, found := strings.Cut(topology, "/")
	if found && part != "" && slices.ContainsFunc(s.Rules, func(r Rule) bool { return r.part == part }) {
		return part, name
	}
	return DefaultPart, topology
}

// topologyNames lists in order those that a file of the set would have.
func (s *Set) topologyNames() []string {
	names := slices.Collect(maps.Keys(s.Topologies))
	if len(s.Edges) > 0 || slices.ContainsFunc(s.Rules, func(r Rule) bool { return r.Over == Neighbours && r.Topology == "" }) {
		names = append(names, "")
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Part returns one as its own file would give it, with the settings of the whole. It serves only to be written or compared.
func (s *Set) Part(name string) *Set {
	part := s.Settings()
	for _, whole := range s.topologyNames() {
		if owner, own := s.ownerOf(whole); owner == name {
			part.setTopology(own, s.table(whole))
		}
	}
	for _, r := range s.Rules {
		if r.Part() == name {
			_, r.Topology = s.ownerOf(r.Topology)
			r.part = ""
			part.Rules = append(part.Rules, r)
		}
	}
	return part
}

// With returns the rules in which a file has replaced one part. A file that is itself divided, such as a copy of
// the whole, gives that part of its own, and may not differ in any other that it has.
func (s *Set) With(name string, file *Set) (*Set, error) {
	if name == DefaultPart && !s.divided() && !file.divided() {
		return file, nil
	}
	own, err := s.ownPart(name, file)
	if err != nil {
		return nil, err
	}
	parts := map[string]*Set{DefaultPart: s.Part(DefaultPart)}
	for _, other := range s.Parts() {
		parts[other] = s.Part(other)
	}
	if name != DefaultPart {
		if err := s.checkSettings(name, file); err != nil {
			return nil, err
		}
	}
	if parts[name] = own; name != DefaultPart && len(own.Rules) == 0 {
		delete(parts, name)
	}
	return joinParts(parts, name)
}

func (s *Set) ownPart(name string, file *Set) (*Set, error) {
	if !file.divided() {
		return file, nil
	}
	for _, other := range file.Parts() {
		if other != name && len(compareParts(other, s.Part(other), file.Part(other))) > 0 {
			return nil, fmt.Errorf("the file would also change the set %q, and only %q is being applied: "+
				"give each set a file of its own, as `skewmon rules show --set NAME` prints it", other, name)
		}
	}
	return file.Part(name), nil
}

// checkSettings refuses a part's file that asks for other settings than the whole has. A default asks for nothing.
func (s *Set) checkSettings(name string, file *Set) error {
	has, unstated := s.settings(), defaults().settings()
	for i, asked := range file.settings() {
		if asked != has[i] && asked != unstated[i] {
			return fmt.Errorf("the file has %s %s, but the cluster has %s for all sets, and only the set %q changes that: leave it out of %q",
				asked.key, asked.value, has[i].value, DefaultPart, name)
		}
	}
	return nil
}

// joinParts makes one file of the parts, of which one is new.
func joinParts(parts map[string]*Set, changed string) (*Set, error) {
	whole, owners, runes := parts[DefaultPart].Settings(), map[string]string{}, 0
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		part, prefix := parts[name], name+"/"
		if name == DefaultPart {
			prefix = ""
		}
		for _, topology := range part.topologyNames() {
			if other, _, found := strings.Cut(topology, "/"); found && name == DefaultPart && other != name && parts[other] != nil {
				return nil, fmt.Errorf("the topology %q of the set %q would pass for one of the set %q: rename either", topology, name, other)
			}
			whole.setTopology(prefix+topology, part.table(topology))
		}
		for _, r := range part.Rules {
			if other, taken := owners[r.Name]; taken {
				if other == changed {
					other = name
				}
				return nil, fmt.Errorf("the set %q has a rule named %q, and names are unique in the cluster", other, r.Name)
			}
			if r.part = strings.TrimSuffix(prefix, "/"); r.Over == Neighbours {
				r.Topology = prefix + r.Topology
			}
			whole.Rules, owners[r.Name], runes = append(whole.Rules, r), name, runes+utf8.RuneCountInString(r.When+r.Sum)
		}
	}
	if len(parts) > maxParts {
		return nil, fmt.Errorf("a cluster may have %d sets of rules", maxParts)
	}
	if runes > maxTotalRunes {
		return nil, fmt.Errorf("with the other sets, the conditions and sums are over the limit of %d characters in all", maxTotalRunes)
	}
	// The other parts were accepted, perhaps under looser limits.
	set, err := ParseSaved(whole.Marshal())
	if mistakes, ok := errors.AsType[yamlfile.Mistakes](err); ok {
		err = errors.New(mistakes[0].Message) // Its line is of no file that anyone has.
	}
	if err != nil {
		return nil, fmt.Errorf("with the other sets, %w", err)
	}
	return set, nil
}
