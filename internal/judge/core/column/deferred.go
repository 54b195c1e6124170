package column

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// A rule over all evaluates its whole condition to classify a state. If that were done as frames are saved, a costly one
// would hold up every other rule. So it is put off until the rule views the state, in its own share of a step.
// Such a rule has one task, so no two workers write its classes.

func newMatcher(rule *rules.Rule) rules.Matcher {
	if rule.Sum != "" {
		return rule.NewSummer()
	}
	return rule.NewMatcher()
}

// pricerOf returns nil unless the rule's classes are put off.
func pricerOf(rule *rules.Rule, m rules.Matcher) rules.Pricer {
	if rule.Over != rules.All {
		return nil
	}
	return rules.PricerOf(m)
}

// spellsTo counts the page's spells up to the first that begins at or after a label, which shows that the one before has ended.
func (p *Page) spellsTo(label int64) int {
	return min(Search(p.Starts[:len(p.opens)], label)+1, len(p.opens))
}

// endAt cuts a view of deferred classes, as if its last page ended just past a label. How many more are known depends on the cache.
func (v *View) endAt(label int64) {
	p := v.pages[len(v.pages)-1]
	n := int(p.Spell-v.First) + p.spellsTo(label)
	v.Starts, v.Classes = v.Starts[:n+1], v.Classes[:n]
	v.Wild = v.Wild && slices.Contains(v.Classes, rules.Wild)
}

// classifyLate is classify for a rule that defers. It takes only the first spells, since a whole page may take seconds.
func (m *Matcher) classifyLate(p *Page, c *Classes, spells int) {
	for i := len(c.Of); i < spells; i++ {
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
