package referee

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// wide follows the rule over all towers.
type wide struct {
	predicate
	nexts []int
	total int
}

func (c *Config) weight(channel int32) int {
	if channel == unsaved {
		return 0
	}
	return c.Weights[channel]
}

// sweep notes each moment at which the total rose to what violates the rule.
func (w *wide) sweep(histories []history, through int64, config *Config) {
	type turn struct {
		*change
		by int
	}
	var turns []turn
	for t := range histories {
		changes := &histories[t].changes
		for i := &w.nexts[t]; coming(changes, *i) < through; *i++ {
			if by := config.weight(changes.at(*i).channel) - config.weight(held(changes, *i)); by != 0 {
				turns = append(turns, turn{changes.at(*i), by})
			}
		}
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.at, b.at) })
	for _, t := range turns {
		if w.total < config.Need && w.total+t.by >= config.Need {
			w.awaited = append(w.awaited, violation{begin: t.at, due: t.due()})
		}
		w.total += t.by
		w.violated.note(t.at, w.total >= config.Need)
	}
}

// checkWide accepts a witness for every true violation near it, since a rule
// over all towers need not report each one.
func (r *Referee) checkWide(l *line) error {
	p, alone := &r.wide.predicate, len(r.pairs) == 0
	if alone {
		r.countAlarm(l)
	} else {
		r.score.WideAlarms++
	}
	intervals, err := r.resolve(l)
	if err != nil {
		return err
	}
	total := 0
	for _, in := range intervals {
		if r.config.weight(in.channel) == 0 {
			return fmt.Errorf("the state of %s does not satisfy the rule", in.Process)
		}
		total += r.config.weight(in.channel)
	}
	if total < r.config.Need {
		return errors.New("the total of the states does not satisfy the rule")
	}
	if l.foldsTooMuch() {
		return errLongFold
	}
	last, first, err := r.overlap(l, intervals)
	if alone {
		if r.score.Judged++; last.truth.at <= first.ended {
			r.score.Real++
		}
		r.scoreEstimate(l, first.ended-last.truth.at)
	}
	end := max(last.truth.at, min(first.ended, l.arrived), int64(l.To)-r.labels.ahead)
	begin := last.truth.at - slack
	if l.Folded {
		// It may cite a proven witness that came after its first.
		from, _ := r.labels.span(&l.verdict)
		begin = min(begin, from)
	}
	r.cover(p, begin, end, r.reportedBy(p, l))
	return err
}
