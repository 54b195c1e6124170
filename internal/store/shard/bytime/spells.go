package bytime

import (
	"cmp"
	"errors"
	"strings"
	"unique"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// MostSpells bounds those of one answer.
const MostSpells = 1 << 18

// ErrManySpells says that a period has more.
var ErrManySpells = errors.New("the range has too many spells of violation; ask for a shorter one, or for one rule")

// Spells returns the times in a period at which any predicate of a rule was violated. It reads all the period's verdicts.
func (v *View) Spells(p past.Period) (past.Spells, error) {
	all := past.Spells{Holes: v.holes(p, false)}
	full := false
	add := func(key string, during past.Period, proven, ongoing bool) {
		// Intervals that may have overlapped, though their labels do not, take an instant.
		if during = during.Join(past.Instant(during.From)).Clip(p); during.Empty() || full {
			return
		}
		rule, _ := cutName(key)
		rule, _, _ = strings.Cut(rule, verdict.Via)
		rule = unique.Make(rule).Value()
		if all.List = append(all.List, past.Spell{Rule: rule, Period: during, Proven: proven, Ongoing: ongoing && during.To < p.To}); len(all.List) >= 2*MostSpells {
			all.Merge()
			full = len(all.List) > MostSpells
		}
	}
	addStretch := func(key string, s stretch, ongoing bool) {
		if v.counts(key, s.ordinal) && !s.onlyPossible() {
			add(key, s.Period, s.proven || s.proof != 0, ongoing)
		}
	}
	ended := func(key string, s stretch) { addStretch(key, s, false) }
	v.eachOpen(addStretch)
	_, err := v.replay(p, nil, ended, func(key string, next *verdict.Verdict) {
		if next.Status == verdict.Violated && past.Late(next) && ofGroup(next) {
			// Its stretches have only the time that no other verdict has covered, and not its certainty.
			add(key, past.Period{From: next.From, To: past.Extent(next).To}, next.Proven, false)
		}
		switch column, span := spanOf(next, past.Late(next)); {
		case span.Empty():
		case column == past.Folded:
			add(key, span, next.Proven, false)
		default:
			all.Uncertain = all.Uncertain.Join(span.Clip(p))
		}
	})
	err = cmp.Or(err, v.eachLong(p, ended), v.checkKept())
	if all.Merge(); full || len(all.List) > MostSpells {
		return past.Spells{}, ErrManySpells
	}
	return all, err
}
