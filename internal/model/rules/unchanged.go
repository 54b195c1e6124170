package rules

import "slices"

// Unchanged names the rules that another set has as they are, under the same settings.
func (s *Set) Unchanged(in *Set) (names []string) {
	if s.Epsilon != in.Epsilon || s.MaxDrift != in.MaxDrift || s.MaxSilence != in.MaxSilence || s.Refute != in.Refute || s.Fold != in.Fold {
		return nil
	}
	for _, r := range s.Rules {
		if i := slices.IndexFunc(in.Rules, r.equal); i >= 0 && s.GraphOf(&r).Equal(in.GraphOf(&in.Rules[i])) {
			names = append(names, r.Name)
		}
	}
	return names
}

// equal leaves out the pairs of rules over neighbours.
func (r *Rule) equal(to Rule) bool {
	return r.Name == to.Name && r.Over == to.Over && r.When == to.When && r.Size == to.Size && r.For == to.For && r.Lasts == to.Lasts && r.Count == to.Count &&
		slices.Equal(r.Processes, to.Processes) && slices.Equal(r.Patterns, to.Patterns) && r.Groups.String() == to.Groups.String()
}

// SameCondition reports whether another version of the rule differs at most in which processes or edges it is over.
func (r *Rule) SameCondition(o *Rule) bool {
	return r.Name == o.Name && r.Over == o.Over && r.When == o.When && r.Size == o.Size && r.For == o.For && r.Lasts == o.Lasts && r.Count == o.Count &&
		r.Groups.String() == o.Groups.String()
}

// SameGroup reports whether another rule has the same names and patterns.
func (r *Rule) SameGroup(o *Rule) bool {
	return slices.Equal(r.Processes, o.Processes) && slices.Equal(r.Patterns, o.Patterns)
}
