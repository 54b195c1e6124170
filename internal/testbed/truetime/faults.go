package truetime

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Fault returns the first way in which the verdicts differ from what happened.
func (p *Play) Fault() error {
	return cmp.Or(p.faultOfWitnesses(), p.faultOfTimeline(), p.faultOfDelay())
}

// FaultOfStatus requires the verdicts to show each violation that the status does, and the status to date it by its start.
func (p *Play) FaultOfStatus() error {
	for _, now := range p.Report(10).Troubled {
		if now.Status != verdict.Violated {
			continue
		}
		last := new(verdict.Verdict)
		for _, v := range p.Verdicts {
			if v.ID == now.ID {
				last = v
			}
		}
		switch held := p.ViolationAt(last.From); {
		case last.Status != verdict.Violated || now.Since > last.From:
			return errors.New("only the status is violated")
		case now.Since < held.From || now.Since > held.From && !held.Empty() && p.Steady(past.Between(now.Since-Slot, last.From+1)):
			return fmt.Errorf("the status dates a violation at %d", (now.Since-t0)/ms)
		}
	}
	return nil
}

// extents returns the time that readers give each verdict, in nanoseconds from the start.
func extents(verdicts []*verdict.Verdict) []event.Range {
	all := make([]event.Range, len(verdicts))
	for i, v := range verdicts {
		all[i] = event.Range{Lo: v.From - t0, Hi: max(v.From, v.To) - t0}
		if v.Status != verdict.Violated || past.Late(v) {
			continue
		}
		all[i].Hi = math.MaxInt64
		for _, next := range slices.Backward(verdicts[i+1:]) {
			if next.Rule == v.Rule && slices.Equal(next.Processes, v.Processes) && past.Ends(next, v.From) {
				all[i].Hi = past.EndOfLast(next) - t0
			}
		}
	}
	return all
}

// faultOfWitnesses holds the violations that were reported to those that happened.
func (p *Play) faultOfWitnesses() error {
	verdicts := p.Verdicts
	truth, covers := p.violations(), extents(verdicts)
	reports := make([][]*verdict.Verdict, len(truth))
	for n, v := range verdicts {
		if v.Status != verdict.Violated {
			continue
		}
		at := (v.From - t0) / ms
		i := slices.IndexFunc(truth, func(r event.Range) bool { return r.Lo <= at && at <= r.Hi })
		if i < 0 {
			return fmt.Errorf("false alarm at %d", at)
		}
		for k, known := range verdicts[:n] {
			if p.repeats(v, known, past.Between(past.Extent(known).From, t0+min(covers[k].Hi, past.Latest-t0))) {
				return fmt.Errorf("repeat at %d", at)
			}
		}
		if !v.Extends() {
			reports[i] = append(reports[i], v)
		}
	}
	for i, r := range truth {
		if r.Lo < p.reworded && p.reworded < r.Hi && max(p.reworded-r.Lo, r.Hi-p.reworded) < p.lasts {
			// It was long enough under neither version.
			continue
		}
		if len(reports[i]) == 0 {
			return fmt.Errorf("never reported at %d to %d", r.Lo, r.Hi)
		}
		if p.need > 0 && !slices.ContainsFunc(reports[i], func(v *verdict.Verdict) bool { return v.Proven }) {
			return fmt.Errorf("never proven at %d to %d", r.Lo, r.Hi)
		}
	}
	return nil
}

// faultOfDelay requires a verdict within 10 s for each violation that punctual events show.
func (p *Play) faultOfDelay() error {
	verdicts := p.Verdicts
	for _, r := range p.violations() {
		due := p.Due(periodOf(r))
		for slot := r.Lo; slot <= r.Lo+p.lasts; slot += playSlot {
			due = due && p.at(slot).punctual
		}
		first := slices.IndexFunc(verdicts, func(v *verdict.Verdict) bool {
			return v.Status == verdict.Violated && t0+r.Lo*ms <= v.From && v.From < t0+r.Hi*ms
		})
		if due && first >= 0 && p.told[first] > r.Lo+p.lasts+10_000 {
			return fmt.Errorf("late verdict at %d for %d", p.told[first], r.Lo)
		}
	}
	return nil
}

// faultOfTimeline holds each slot's verdicts to what was so then.
func (p *Play) faultOfTimeline() error {
	verdicts := p.Verdicts
	truth, covers, begun := p.violations(), extents(verdicts), false
	for slot := int64(0); slot <= playBeats*playBeat; slot += playSlot {
		middle, said := (slot+playSlot/2)*ms, map[verdict.Status]bool{}
		for i, c := range covers {
			if c.Lo <= middle && middle < c.Hi {
				said[verdicts[i].Status] = true
			}
		}
		now, violated := p.at(slot), slices.ContainsFunc(truth, func(r event.Range) bool { return r.Lo <= slot && slot < r.Hi })
		begun = begun || len(said) > 0 || p.pattern || now.members == 1<<len(p.players)-1 && slot >= playBeat
		exists := now.members != 0 || p.sized && slot < int64(p.players[0].end())*playBeat
		switch {
		case violated && said[verdict.Clear]:
			return fmt.Errorf("false clear at %d", slot)
		case violated && !said[verdict.Violated] && !p.shownAt(middle) && p.ownsStretch(slot):
			return fmt.Errorf("only doubt at %d", slot)
		case !violated && (said[verdict.Violated] || p.shownAt(middle)):
			return fmt.Errorf("violated for too long at %d", slot)
		case said[verdict.Uncertain] && !p.inDoubt(slot):
			return fmt.Errorf("needless doubt at %d", slot)
		case len(said) == 0 && begun && exists:
			return fmt.Errorf("no verdict at %d", slot)
		}
	}
	return nil
}

// shownAt reports whether some violation's own extent holds a time, in nanoseconds from the start.
func (p *Play) shownAt(at int64) bool {
	return slices.ContainsFunc(p.Verdicts, func(v *verdict.Verdict) bool {
		// A late proof lasts as long as the verdict that it confirms.
		return v.Status == verdict.Violated && !past.Confirms(v) && past.Extent(v).Meets(past.Instant(t0+at))
	})
}

// ownsStretch reports whether the condition held for long enough around a slot, with one set of members and one rule.
func (p *Play) ownsStretch(slot int64) bool {
	alike := func(other int64) bool {
		return p.at(other).holds && p.at(other).members == p.at(slot).members && other < p.reworded == (slot < p.reworded) && !p.givesUpAt(other)
	}
	first, last := slot, slot
	for alike(first - playSlot) {
		first -= playSlot
	}
	for alike(last) {
		last += playSlot
	}
	// A bystander joins in the first beat.
	return last-first > p.lasts && slot >= playBeat
}

// Fail fails the test. The first time, it also tells the story and the verdicts.
func (p *Play) Fail(format string, args ...any) {
	p.tb.Helper()
	first := !p.tb.Failed()
	if p.tb.Errorf("seed %d: %s", p.Seed, fmt.Sprintf(format, args...)); !first {
		return
	}
	text := fmt.Appendf(nil, "%s\nexpires: %t, bounded: %t, bystander: %t, talks: %t, reworded: %d, violated: %v\n",
		p.rules(playWhen), p.expires, p.bounded, p.bystander, p.talks, p.reworded, p.violations())
	for _, a := range p.players {
		text = fmt.Appendln(text, a.name, "runs", a.runs, "stalls", a.stall, "freezes", a.freezes, "crashes", a.crashes, "is retired at", a.retired)
	}
	p.tb.Log(string(p.appendVerdicts(text)))
}

func (s *stage) appendVerdicts(text []byte) []byte {
	for _, v := range s.Verdicts {
		text = fmt.Appendf(text, "%s %v %v %v proven=%t %d", v.Rule, v.Processes, v.Status, v.Reason, v.Proven, (v.From-t0)/ms)
		for i, at := range []int64{v.To, v.Since, v.Until} {
			if at != 0 {
				text = fmt.Appendf(text, " %s %d", []string{"to", "since", "until"}[i], (at-t0)/ms)
			}
		}
		for _, in := range v.Intervals {
			text = fmt.Appendf(text, " %s/%d", in.Process, in.Seq)
		}
		text = append(text, '\n')
	}
	return text
}

// repeats reports whether a violation says again what an earlier verdict did of the time that it covers, for any group.
func (p *Play) repeats(v, known *verdict.Verdict, covered past.Period) bool {
	same := slices.EqualFunc(v.Intervals, known.Intervals, func(a, b verdict.Interval) bool { return a.Stream == b.Stream && a.Seq == b.Seq })
	if known.Status != verdict.Violated || v.Proven && !known.Proven {
		return false
	}
	// A change of members or of the rule has it reported again, and a doubt begins a new stretch.
	first, last := min(known.From, v.From), max(known.From, v.From)
	anew := p.lasts > 0 || first < t0+p.reworded*ms && t0+p.reworded*ms <= last ||
		slices.ContainsFunc(p.Verdicts, func(o *verdict.Verdict) bool { return o.Ended && first <= o.To && o.To <= last })
	switch {
	case same && !v.Extends() && !anew:
		return true
	case !past.Late(v):
		return same && v.From == known.From && !past.Late(known)
	}
	// A late verdict may run on into time that is published, but must not begin there.
	// The rest of a late stretch may, since that is an extension of it.
	return (same && p.lasts == 0 || p.lasts > 0 && !v.Extends()) && past.Instant(v.From).Within(covered)
}
