package column

import "github.com/skewmon/skewmon/internal/model/rules"

// A rule over all evaluates its whole condition to classify a state. If that were done as frames are saved, a costly one
// would hold up every other rule. So it is put off until the rule views the page, in its own share of a step.
// Such a rule has one task, so no two workers write its classes.

// Defers reports whether a rule's classes are put off.
func Defers(rule *rules.Rule) bool { return pricerOf(rule, newMatcher(rule)) != nil }

func newMatcher(rule *rules.Rule) rules.Matcher {
	if rule.Sum != "" {
		return rule.NewSummer()
	}
	return rule.NewMatcher()
}

// pricerOf returns nil unless they are.
func pricerOf(rule *rules.Rule, m rules.Matcher) rules.Pricer {
	const ordinary = 4000
	if rule.Over != rules.All || m.Cost() <= ordinary {
		return nil
	}
	return rules.PricerOf(m)
}

// classifyLate is classify for a rule that defers.
func (m *Matcher) classifyLate(p *Page, c *Classes) {
	for i := len(c.Of); i < len(p.opens); i++ {
		class, cost := rules.Never, 0
		if !p.opens[i].gap() {
			class, cost = m.price(p.state(i))
		}
		c.Of, c.costs, c.Wild = append(c.Of, class), append(c.costs[:i], int32(cost)), c.Wild || class == rules.Wild
	}
}

// Charge adds to Spent what the classes cost of the spells that begin in a window, if they were deferred.
// Which of those were known already depends on the cache, so they count whenever they are judged.
func (m *Matcher) Charge(v *View, from, to int64) {
	if m.price == nil {
		return
	}
	for spell, end := v.Between(from, to); spell < end; spell++ {
		if v.Starts[spell] >= from {
			p, i := v.page(spell)
			m.Spent += int(p.Classes[v.slot].costs[i])
		}
	}
}
