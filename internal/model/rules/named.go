package rules

// Named returns the rule that has a name, or nil.
func (s *Set) Named(name string) *Rule {
	for i := range s.Rules {
		if s.Rules[i].Name == name {
			return &s.Rules[i]
		}
	}
	return nil
}
