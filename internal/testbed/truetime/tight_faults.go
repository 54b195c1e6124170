package truetime

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Fault returns the first way in which the verdicts differ from what happened.
func (s *Tight) Fault() error {
	held, mayHaveHeld := s.held(0), s.held(s.blur)
	for _, v := range s.Verdicts {
		if v.Status != verdict.Violated {
			continue
		}
		allowed := mayHaveHeld
		if leeway := s.leeway(v); leeway > s.blur {
			allowed = s.held(leeway)
		}
		err := cmp.Or(s.faultOfAlarm(v, held, allowed), s.faultOfTerms(v))
		if err != nil {
			return fmt.Errorf("%w at %v", err, time.Duration(v.From-t0))
		}
	}
	for _, r := range held {
		err := s.faultOfViolation(r)
		if err != nil {
			return fmt.Errorf("%w at %v to %v", err, time.Duration(r.Lo), time.Duration(r.Hi))
		}
	}
	return cmp.Or(s.faultOfCoverage(), s.faultOfProofs(fineOffsets), s.faultOfProofs(fineBounds))
}

// leeway is how far a violation may move events. Once a member with an offset has had an early message, a group is searched by epsilon.
// That excuses no proof, and no violation that was complete before the message.
func (s *Tight) leeway(v *verdict.Verdict) int64 {
	complete := v.From - t0 + max(s.lasts, 0) + 5*ms + s.blur
	for _, m := range s.moments {
		if v.Proven || m.at > complete {
			break
		}
		if m.gauge == fineOffsets && slices.ContainsFunc(m.Received, func(sent event.Stamp) bool { return sent.Full && sent.Time-m.Time > event.HLCGrain }) {
			return max(s.blur, 5*ms+2*m.width)
		}
	}
	return s.blur
}

// held lists the times for which the condition held, if each member may take its best state within some time either way.
func (s *Tight) held(slack int64) (held []event.Range) {
	var times []int64
	for _, m := range s.moments {
		times = append(times, m.at-slack, m.at+slack)
	}
	slices.Sort(times)
	times = slices.Compact(times)
	for i, at := range times[:len(times)-1] {
		switch last := len(held) - 1; {
		case !s.holds(at-slack, at+slack, truly):
		case last >= 0 && held[last].Hi == at:
			held[last].Hi = times[i+1]
		default:
			held = append(held, event.Range{Lo: at, Hi: times[i+1]})
		}
	}
	return held
}

func (s *Tight) holds(first, last int64, date func(*moment) int64) bool {
	total, all := int64(0), true
	for _, a := range s.members {
		most, absent := int64(0), first < date(a.moments[0])
		for i, m := range a.moments {
			if date(m) <= last && (i+1 == len(a.moments) || first < date(a.moments[i+1])) {
				most, absent = max(most, m.weight), absent || m.weight < 0
			}
		}
		if !s.sum {
			most = min(most, 1)
		}
		total, all = total+most, all && (most > 0 || absent && s.pattern)
	}
	return total >= max(s.need, 1) && (all || s.need > 0)
}

// cited returns the events that open and close an interval.
func (s *Tight) cited(in *verdict.Interval) (opening, closing *moment) {
	for _, m := range s.moments {
		switch {
		case m.Stream != in.Stream:
		case m.Seq == in.Seq:
			opening = m
		case m.Seq > in.Seq && (m.HasState || m.Last):
			return opening, m
		}
	}
	panic("every run ends")
}

// shared returns the time from the last start of a violation's intervals to their first end.
func (s *Tight) shared(v *verdict.Verdict, date func(*moment) int64) event.Range {
	r := event.Range{Lo: math.MinInt64, Hi: math.MaxInt64}
	for i := range v.Intervals {
		opening, closing := s.cited(&v.Intervals[i])
		r = event.Range{Lo: max(r.Lo, date(opening)), Hi: min(r.Hi, date(closing))}
	}
	return r
}

func truly(m *moment) int64 { return m.at }
func dated(m *moment) int64 { return m.label }

func meet(a, b event.Range) bool { return max(a.Lo, b.Lo) < min(a.Hi, b.Hi) }

func (s *Tight) near(at int64) event.Range { return event.Range{Lo: at - s.blur, Hi: at + s.blur + 1} }

// faultOfAlarm requires that a proven violation happened, and that the evidence allows any other.
func (s *Tight) faultOfAlarm(v *verdict.Verdict, held, mayHaveHeld []event.Range) error {
	i := slices.IndexFunc(mayHaveHeld, func(r event.Range) bool { return meet(r, s.near(v.From-t0)) && r.Width() >= s.lasts })
	if i < 0 {
		return fmt.Errorf("false alarm")
	}
	happened := func(r event.Range) bool { return meet(r, s.shared(v, truly)) }
	if s.lasts >= 0 {
		// A stretch is dated by the first time at which it may have held.
		happened = func(r event.Range) bool {
			return r.Width() >= s.lasts && slices.ContainsFunc(mayHaveHeld[i:], func(may event.Range) bool { return meet(may, r) && meet(may, s.near(v.From-t0)) })
		}
	}
	if v.Proven && !slices.ContainsFunc(held, happened) {
		return fmt.Errorf("false proof")
	}
	return nil
}

// faultOfTerms requires that a sum cites its largest terms first, and none that it does not need.
func (s *Tight) faultOfTerms(v *verdict.Verdict) error {
	total, least := int64(0), int64(math.MaxInt64)
	for i := 0; s.sum && i < len(v.Intervals); i++ {
		opening, _ := s.cited(&v.Intervals[i])
		if opening.weight > least {
			return fmt.Errorf("terms out of order")
		}
		total, least = total+opening.weight, opening.weight
	}
	if s.sum && (total-least >= s.need || total < s.need || v.Total != float64(total)) {
		return fmt.Errorf("wrong terms")
	}
	return nil
}

// extent returns the time for which a violation stands: until its first interval ends, or under `for` until the next span.
func (s *Tight) extent(i int, date func(*moment) int64) event.Range {
	v := s.Verdicts[i]
	r := event.Range{Lo: v.From - t0, Hi: s.shared(v, date).Hi}
	if s.lasts >= 0 {
		r.Hi = 2 * tightLength
		next := slices.IndexFunc(s.Verdicts[i+1:], func(next *verdict.Verdict) bool { return next.Status != verdict.Violated })
		if next >= 0 {
			r.Hi = s.Verdicts[i+1+next].From - t0
		}
	}
	r.Hi = max(r.Hi, r.Lo+1)
	return r
}

// faultOfViolation requires that a time in which the condition held for long enough has a verdict, and is not clear.
func (s *Tight) faultOfViolation(held event.Range) error {
	if held.Width() < s.lasts {
		return nil
	}
	// Such bounds may put two clocks over epsilon apart. No span says so after a listed member's final event in a file.
	ended := slices.ContainsFunc(s.members, func(a *actor) bool { return a.moments[len(a.moments)-1].at <= held.Lo+s.blur })
	reported := s.coarse() && s.file && !s.pattern && ended && !slices.ContainsFunc(s.Verdicts, func(v *verdict.Verdict) bool { return v.To-t0 > held.Lo })
	for i, v := range s.Verdicts {
		switch {
		case v.Status == verdict.Clear && meet(event.Range{Lo: v.From - t0 + s.blur, Hi: v.To - t0 - s.blur}, held):
			// A span's ends are dated to within the clocks' uncertainty.
			return fmt.Errorf("false clear")
		case v.Status == verdict.Clear && v.From < v.To && held.Lo+s.blur <= v.From-t0 && v.To-t0 <= held.Hi-s.blur:
			// However short it is, the condition must have failed at some time for which it can stand.
			return fmt.Errorf("clear within a violation at %v, held", time.Duration(v.From-t0))
		case v.Reason == verdict.Skew && s.coarse():
			reported = reported || meet(event.Range{Lo: v.From - t0 - s.blur, Hi: v.To - t0 + s.blur}, held)
		case v.Status == verdict.Violated:
			reported = reported || meet(s.extent(i, truly), event.Range{Lo: held.Lo - s.blur, Hi: held.Hi + s.blur})
		}
	}
	if !reported {
		return fmt.Errorf("never reported")
	}
	return nil
}

func (s *Tight) coarse() bool {
	return slices.ContainsFunc(s.members, func(a *actor) bool { return a.gauge == coarseBounds })
}

// faultOfCoverage requires a verdict for each label at which all the members run.
func (s *Tight) faultOfCoverage() error {
	if s.coarse() {
		return nil
	}
	from, to := int64(math.MinInt64), int64(math.MaxInt64)
	for _, a := range s.members {
		first := slices.IndexFunc(a.moments, func(m *moment) bool { return m.Last })
		from, to = max(from, a.moments[0].label), min(to, a.moments[first].label)
	}
	for i, v := range s.Verdicts {
		r := event.Range{Lo: v.From - t0, Hi: v.To - t0}
		if v.Status == verdict.Violated {
			r = s.extent(i, dated)
		}
		if r.Lo <= from {
			from = max(from, r.Hi)
		}
	}
	if from < to {
		return fmt.Errorf("no verdict at %v", time.Duration(from))
	}
	return nil
}

// faultOfProofs requires one of a small count's stretch, wherever the members of one gauge suffice for long enough with no change among them.
func (s *Tight) faultOfProofs(g gauge) error {
	if s.need == 0 || s.lasts <= 0 || s.large || s.coarse() {
		return nil
	}
	weights, since := map[*actor]int64{}, int64(0)
	for _, m := range s.moments {
		if m.gauge != g || !m.HasState && !m.Last {
			continue
		}
		total := int64(0)
		for _, weight := range weights {
			total += weight
		}
		// The default drift is a thousandth.
		held := event.Range{Lo: since, Hi: m.at}
		if total >= s.need && held.Width() > s.lasts+s.lasts/1000+2*m.width && !s.provenIn(held) {
			return fmt.Errorf("never proven at %v to %v", time.Duration(held.Lo), time.Duration(held.Hi))
		}
		if weights[m.actor], since = max(m.weight, 0), m.at; !s.sum {
			weights[m.actor] = min(weights[m.actor], 1)
		}
	}
	return nil
}

func (s *Tight) provenIn(held event.Range) bool {
	for i, v := range s.Verdicts {
		if v.Proven && meet(s.extent(i, truly), held) {
			return true
		}
	}
	return false
}
