package column

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// Rules come and go between steps, on the judge's own goroutine.

// noRule is in a track's slot that is free.
const noRule = -1

// AddRule returns the index by which tracks and readers know a rule. That of one which was dropped is used again.
func (s *Store) AddRule(rule *rules.Rule) int {
	return occupy(&s.config.Rules, nil, rule)
}

// ReplaceRule gives an index to another form of its rule. Each track that it classifies must then Reclassify.
func (s *Store) ReplaceRule(index int, rule *rules.Rule) { s.config.Rules[index] = rule }

// DropRule frees a rule's index. No track may still be classified by it.
func (s *Store) DropRule(index int) { s.config.Rules[index] = nil }

// occupy puts an item in a list's first free place, or at its end.
func occupy[T comparable](list *[]T, free, item T) int {
	i := slices.Index(*list, free)
	if i < 0 {
		i, *list = len(*list), append(*list, free)
	}
	(*list)[i] = item
	return i
}

// Classify has a rule classify all the track's states, past ones too, and returns its slot.
func (t *Track) Classify(rule int, r *Reader) (slot int) {
	slot = occupy(&t.rules, noRule, rule)
	t.Reclassify(slot, r)
	return slot
}

// Reclassify has a slot's rule classify the states that are in memory.
func (t *Track) Reclassify(slot int, r *Reader) {
	for _, s := range t.slots {
		for p := range s.inMemory {
			if slot == len(p.Classes) {
				p.Classes = append(p.Classes, Classes{})
			}
			p.Classes[slot] = Classes{}
			r.Matcher(t.rules[slot]).classify(p, &p.Classes[slot])
		}
	}
}

// Unclassify frees a slot.
func (t *Track) Unclassify(slot int) { t.rules[slot] = noRule }

// Matcher returns the evaluator of one of the store's rules.
func (r *Reader) Matcher(index int) *Matcher {
	rule := r.store.config.Rules[index]
	if index >= len(r.matchers) {
		r.matchers = append(r.matchers, make([]*Matcher, index+1-len(r.matchers))...)
	}
	if known := r.matchers[index]; known == nil || known.rule != rule {
		m := &Matcher{Matcher: newMatcher(rule), rule: rule}
		m.price, r.matchers[index] = pricerOf(rule, m.Matcher), m
		if rule.Sum == "" {
			if sharing := rule.NewSharing(rules.RoleA | rules.RoleB); sharing != nil {
				m.elements = sharing.Borrow()
			}
		}
	}
	return r.matchers[index]
}
