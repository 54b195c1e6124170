package rules

import (
	"fmt"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
)

// Count says how much of its group violates an `all` rule. The zero value asks for every member.
type Count struct {
	// AtLeast is how many members must satisfy the condition.
	AtLeast int
}

// maxAtLeast bounds the intervals that a violation cites.
const maxAtLeast = 50_000

// Counts reports whether part of the group can violate the rule.
func (c Count) Counts() bool { return c != Count{} }

// Need returns the total weight that violates the rule.
func (c Count) Need() int64 { return int64(c.AtLeast) }

// Heaviest returns the most that one member can weigh.
func (c Count) Heaviest() int64 { return 1 }

func (c Count) appendCount(b []byte) []byte {
	if c.AtLeast > 0 {
		b = fmt.Appendf(b, "    at_least: %d\n", c.AtLeast)
	}
	return b
}

func (p *parser) checkCount(r *Rule, found map[string]*yamlfile.Node) {
	switch {
	case r.AtLeast == 0:
	case r.Over != All:
		p.Fail(found["at_least"], `"at_least" is only for a rule over all`)
	case len(r.Patterns) == 0 && len(r.Processes) > 0 && r.AtLeast > len(r.Processes):
		p.Fail(found["at_least"], "at_least is %d, but the rule has only %d processes", r.AtLeast, len(r.Processes))
	}
}
