package rules

import "slices"

// SameCondition reports whether another version of the rule differs at most in which processes or edges it is over.
func (r *Rule) SameCondition(o *Rule) bool {
	return r.Name == o.Name && r.Over == o.Over && r.When == o.When && r.Size == o.Size && r.For == o.For && r.Lasts == o.Lasts && r.Count == o.Count &&
		r.Groups.String() == o.Groups.String()
}

// SameGroup reports whether another rule has the same names and patterns.
func (r *Rule) SameGroup(o *Rule) bool {
	return slices.Equal(r.Processes, o.Processes) && slices.Equal(r.Patterns, o.Patterns)
}
