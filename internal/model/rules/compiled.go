package rules

// Compiled returns a copy of the rule whose matchers share one compilation of its condition, which takes
// about 4 µs a character. They also use a distance beside an equality. The frozen judges must
// count their work as they did, and so do without that.
func (r *Rule) Compiled() *Rule {
	compiled := *r
	if compiled.compiled, _ = compile(r.When, r.Over); compiled.compiled != nil {
		compiled.compiled.bandsKeys = true
	}
	return &compiled
}

func (r *Rule) condition() (*condition, []string) {
	if r.compiled != nil {
		return r.compiled, nil
	}
	return compile(r.When, r.Over)
}
