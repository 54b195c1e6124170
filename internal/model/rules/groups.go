package rules

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
)

// Groups says which processes of a rule over pairs may be a, and which b. If it is nil, any may be either.
type Groups struct{ a, b Rule }

// Role returns what a process may be.
func (g *Groups) Role(process string) (role Role) {
	if g == nil || g.a.Includes(process) {
		role |= RoleA
	}
	if g == nil || g.b.Includes(process) {
		role |= RoleB
	}
	return role
}

// Lists reports whether the rule spells out a process's name in its group.
func (r *Rule) Lists(process string) bool {
	return r.members[process] || r.members == nil && slices.Contains(r.Processes, process)
}

// RolesOfPattern returns what the processes that one of the rule's patterns matches may be. It is 0 if the rule has no such pattern.
func (r *Rule) RolesOfPattern(pattern string) (roles Role) {
	a, b := r, r
	if r.Groups != nil {
		a, b = &r.Groups.a, &r.Groups.b
	}
	if slices.Contains(a.Patterns, pattern) {
		roles |= RoleA
	}
	if slices.Contains(b.Patterns, pattern) {
		roles |= RoleB
	}
	return roles
}

// Matches reports whether a pattern names a process.
func Matches(pattern, process string) bool {
	matched, _ := matchGlob(pattern, process)
	return matched
}

// Ways returns what the first of two processes may be, while the second is the other. With 0 they are no pair.
func (g *Groups) Ways(first, second string) Role {
	other := Link{First: g.Role(second)}.Reversed()
	return g.Role(first) & other.First
}

// Pairs reports whether two members of the rule make a predicate.
func (g *Groups) Pairs(first, second string) bool { return g.Ways(first, second) != 0 }

// String returns a text that is the same only for equal groups, and empty for none.
func (g *Groups) String() string {
	if g == nil {
		return ""
	}
	return string(g.append(nil))
}

func (g *Groups) append(b []byte) []byte {
	b = appendList(append(b, "    a: "...), slices.Concat(g.a.Processes, g.a.Patterns))
	return appendList(append(b, "    b: "...), slices.Concat(g.b.Processes, g.b.Patterns))
}

func newGroups() *Groups { return &Groups{Rule{Over: Pairs}, Rule{Over: Pairs}} }

// groupKeys reads a rule's two groups.
func (p *parser) groupKeys(r *Rule) yamlfile.Keys {
	g := newGroups()
	read := func(side *Rule) func(*yamlfile.Node) {
		return func(n *yamlfile.Node) {
			r.Groups = g
			p.group(n, side)
		}
	}
	return yamlfile.Keys{"a": read(&g.a), "b": read(&g.b)}
}

// joinGroups makes the rule's group of the members of both.
func (p *parser) joinGroups(r *Rule, found map[string]*yamlfile.Node) {
	a, b, over := &r.Groups.a, &r.Groups.b, found["over"]
	switch {
	case r.Over != Pairs:
		p.Fail(over, `the groups "a" and "b" are only for a rule over pairs`)
	case found["processes"] != nil:
		p.Fail(found["processes"], `give either "processes", or "a" and "b"`)
	case len(a.Processes)+len(a.Patterns) == 0 || len(b.Processes)+len(b.Patterns) == 0:
		p.Fail(over, `a rule between two groups needs both "a" and "b", each with a process or a pattern`)
	default:
		r.setGroups(r.Groups)
		p.checkGroup(r, over, found["a"])
	}
}

func (r *Rule) setGroups(g *Groups) {
	r.Groups, r.Processes, r.Patterns, r.members = g, nil, nil, map[string]bool{}
	for _, name := range slices.Concat(g.a.Processes, g.b.Processes) {
		if !r.members[name] {
			r.Processes, r.members[name] = append(r.Processes, name), true
		}
	}
	r.Patterns = slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.a.Patterns, g.b.Patterns))))
}
