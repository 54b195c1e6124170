package rules

import (
	"fmt"
	"math"
	"strconv"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
)

// Count says how much of its group violates an `all` rule. The zero value asks for every member.
//
// Each member that satisfies the condition has a weight, and the rule is violated when those add up to Need.
// Weights are whole numbers, so that a total does not depend on the order in which it was added.
type Count struct {
	// AtLeast is how many members must satisfy the condition.
	AtLeast int
	// Sum is the CEL source of a member's term, and Above what the terms must exceed.
	Sum   string
	Above float64
}

const (
	// maxAtLeast bounds the intervals that a violation cites.
	maxAtLeast = 50_000
	// A sum is reckoned to sumDigits of its limit.
	sumDigits, leastAbove, maxAbove = 15, 1e-15, 1e15
)

// Counts reports whether part of the group can violate the rule.
func (c Count) Counts() bool { return c.AtLeast > 0 || c.Sum != "" }

// Need returns the total weight that violates the rule.
func (c Count) Need() int64 {
	if c.Sum == "" {
		return int64(c.AtLeast)
	}
	return int64(math.Ceil(c.Above*c.scale()*(1-decimalError))) + 1
}

// Heaviest returns the most that one member can weigh.
func (c Count) Heaviest() int64 {
	if c.Sum == "" {
		return 1
	}
	return c.Need()
}

// scale is the weight of a term of 1. It is a power of ten, so that 0.1 and 0.2 do not exceed 0.3.
func (c Count) scale() float64 {
	power := 0
	for power < 2*sumDigits && c.Above*math.Pow10(power+1) < maxAbove {
		power++
	}
	return math.Pow10(power)
}

// Describe says in words what violates a rule with this count and condition.
func (c Count) Describe(when string) string {
	switch {
	case c.AtLeast > 0:
		return fmt.Sprintf("at least %d with %s", c.AtLeast, when)
	case c.Sum == "":
		return when
	case when == always:
		return fmt.Sprintf("sum of %s above %s", c.Sum, c.above())
	}
	return fmt.Sprintf("sum of %s above %s, of those with %s", c.Sum, c.above(), when)
}

func (c Count) above() string { return strconv.FormatFloat(c.Above, 'f', -1, 64) }

func (c Count) appendCount(b []byte) []byte {
	if c.AtLeast > 0 {
		b = fmt.Appendf(b, "    at_least: %d\n", c.AtLeast)
	}
	if c.Sum != "" {
		b = fmt.Appendf(b, "    sum: %q\n    above: %s\n", c.Sum, c.above())
	}
	return b
}

// always is the condition of a sum that gives none.
const always = "true"

func (p *parser) countKeys(r *Rule) yamlfile.Keys {
	return yamlfile.Keys{
		"at_least": p.Int("at_least", &r.AtLeast, 1, maxAtLeast),
		"sum":      p.String("sum", &r.Sum),
		"above":    p.Float("above", &r.Above, 0, maxAbove),
	}
}

func (p *parser) checkCount(r *Rule, found map[string]*yamlfile.Node) {
	for _, key := range []string{"at_least", "sum", "above"} {
		if found[key] != nil && r.Over != All {
			p.Fail(found[key], "%q is only for a rule over all", key)
			return
		}
	}
	switch {
	case found["sum"] != nil && found["at_least"] != nil:
		p.Fail(found["sum"], `a rule may have "at_least" or "sum", but not both`)
	case found["sum"] != nil && found["above"] == nil:
		p.Fail(found["sum"], `a sum needs "above", which its terms must exceed`)
	case found["sum"] == nil && found["above"] != nil:
		p.Fail(found["above"], `"above" needs a "sum", such as p.reserved`)
	case r.Above > 0 && r.Above < leastAbove:
		p.Fail(found["above"], "above is %v, but must be 0 or at least %v", r.Above, leastAbove)
	case len(r.Patterns) == 0 && len(r.Processes) > 0 && r.AtLeast > len(r.Processes) && !p.saved:
		// A saved outline keeps only two of them.
		p.Fail(found["at_least"], "at_least is %d, but the rule has only %d processes", r.AtLeast, len(r.Processes))
	}
	if r.Sum != "" && !p.saved {
		_, problems := compileTerm(r.Sum)
		for _, problem := range problems {
			p.Fail(found["sum"], "sum: %s", problem)
		}
	}
}
