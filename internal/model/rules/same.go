package rules

import "slices"

// SameCondition reports whether another version of the rule differs at most in its members: their names, roles, number or edges.
func (r *Rule) SameCondition(o *Rule) bool {
	return r.Name == o.Name && r.Over == o.Over && r.When == o.When && r.For == o.For && r.Lasts == o.Lasts && r.Count == o.Count
}

// SameGroup reports whether another rule has the same names and patterns, in the same roles, and the same size.
func (r *Rule) SameGroup(o *Rule) bool {
	return slices.Equal(r.Processes, o.Processes) && slices.Equal(r.Patterns, o.Patterns) && r.Size == o.Size && r.Groups.String() == o.Groups.String()
}
