package truetime

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Fault returns the first way in which the verdicts differ from what happened, though the events show it.
func (s *Skewed) Fault() error {
	for _, v := range s.Verdicts {
		if err := cmp.Or(s.faultOfWitness(v), s.faultOfSpan(v)); err != nil {
			return fmt.Errorf("%w for %v", err, v.Processes)
		}
	}
	return s.faultOfBlame()
}

// evident reports whether any fault of some processes' clocks had shown by a time. A hidden one misdates what is near.
func (s *Skewed) evident(processes []string, at int64) bool {
	return s.hidden == nil || s.pairs() && !slices.Contains(processes, s.hidden.name) ||
		slices.ContainsFunc(processes, func(p string) bool { return s.shown[p] != 0 && s.shown[p]+clockFault < at })
}

// held returns the time around a slot for which enough of some processes held.
func (s *Skewed) held(processes []string, slot int64) event.Range {
	holds := func(slot int64) bool {
		n := 0
		for i, m := range s.members {
			if beat := int(slot+playBeat-int64(i*playSlot))/playBeat - 1; m.first <= beat && beat < skewedBeats && m.holds[beat] && slices.Contains(processes, m.name) {
				n++
			}
		}
		return n >= cmp.Or(s.need, len(processes))
	}
	r := event.Range{Lo: slot, Hi: slot}
	for holds(r.Hi) {
		r.Hi += playSlot
	}
	for r.Hi > slot && holds(r.Lo-playSlot) {
		r.Lo -= playSlot
	}
	return r
}

func (s *Skewed) faultOfWitness(v *verdict.Verdict) error {
	at := (v.From - t0) / ms
	if v.Status != verdict.Violated || !s.mustBeTrue(v) {
		return nil
	}
	together := s.together(v)
	if s.lasts > 0 && s.hidden != nil && s.lasted(v) {
		return nil
	}
	group := v.Processes
	if s.need > 0 {
		// A count's stretch may go on through a member that has yet to join.
		group = skewedNames
	}
	if together.Lo >= together.Hi || s.held(group, together.Lo).Width() < s.lasts && v.Proven {
		return fmt.Errorf("false alarm at %d", at)
	}
	return nil
}

// lasted reports whether the condition held for long enough at some time of a stretch. Nothing dates a hidden clock's
// changes to within its fault, so the stretch's first witness may be only possible, and lie that far from the rest.
func (s *Skewed) lasted(v *verdict.Verdict) bool {
	end := int64(skewedBeats * playBeat)
	for _, next := range s.Verdicts {
		if next.From > v.From && next.To > next.From && slices.Equal(next.Processes, v.Processes) {
			end = min(end, (next.From-t0)/ms)
		}
	}
	for slot := (v.From - t0) / Slot * playSlot; slot < end; slot += playSlot {
		if s.held(v.Processes, slot).Width() >= s.lasts {
			return true
		}
	}
	return false
}

// mustBeTrue reports whether a violation must have happened. One sign of skew hides none, but every
// proof must be true, except in a history of a clock that breaks epsilon unseen.
func (s *Skewed) mustBeTrue(v *verdict.Verdict) bool {
	return v.Proven && (s.arrivals || s.hidden == nil || s.lasts == 0 && !slices.Contains(v.Cited(), s.hidden.name))
}

// trusted returns those of some processes whose violations must not lie in clear time, at a slot.
// The judge remembers nothing of a pair, so a count's other members trust a clock that has only dragged one.
func (s *Skewed) trusted(processes []string, slot int64) []string {
	switch {
	case s.need > 0 && s.hidden != nil:
		return slices.DeleteFunc(slices.Clone(processes), func(p string) bool { return p == s.hidden.name })
	case s.evident(processes, slot):
		return processes
	}
	return nil
}

// together returns the true time that a violation's intervals share.
func (s *Skewed) together(v *verdict.Verdict) event.Range {
	r := event.Range{Hi: skewedBeats * playBeat}
	for _, in := range v.Intervals {
		events := s.Events[in.Process][in.Seq-1:]
		r.Lo = max(r.Lo, s.happened[events[0]])
		if i := slices.IndexFunc(events[1:], func(ev *event.Event) bool { return ev.HasState }); i >= 0 {
			r.Hi = min(r.Hi, s.happened[events[1+i]])
		}
	}
	return r
}

func (s *Skewed) faultOfSpan(v *verdict.Verdict) error {
	// Only bounds that confirm epsilon end a doubt.
	recovered := s.hidden == nil && !slices.ContainsFunc(s.members, func(m *clocked) bool { return m.ahead[settledBeat] != 0 || !m.confirms() })
	for slot := max(v.From-t0+Slot/2, 0) / Slot * playSlot; t0+slot*ms+Slot/2 < v.To; slot += playSlot {
		trusted := s.trusted(v.Processes, slot)
		switch {
		case v.Status == verdict.Clear && len(trusted) > 0 && s.held(trusted, slot).Width() > s.lasts && s.undivided(s.held(trusted, slot)):
			return fmt.Errorf("false clear at %d", slot)
		case v.Reason == verdict.Skew && recovered && slot > (settledBeat+15)*playBeat && slot < (skewedBeats-5)*playBeat:
			return fmt.Errorf("needless doubt at %d", slot)
		}
	}
	return nil
}

// undivided reports whether a time makes one stretch, under one rule. A plain `all` rule's needs the members that join in it too.
func (s *Skewed) undivided(r event.Range) bool {
	within := func(at int) bool { return r.Lo < int64(at) && int64(at) < r.Hi }
	for i, m := range s.members {
		if s.lasts > 0 && s.pattern && s.need == 0 && !s.pairs() && within(m.first*playBeat+i*playSlot) {
			return false
		}
	}
	return s.lasts == 0 || !within(s.reworded*playBeat)
}

// faultOfBlame requires a count to report the violations of its good clocks, whatever the others do.
func (s *Skewed) faultOfBlame() error {
	var good []string
	for _, m := range s.members {
		if m.ahead == [skewedBeats]int64{} {
			good = append(good, m.name)
		}
	}
	for slot := int64(0); s.need > 0 && slot < skewedBeats*playBeat; slot += playSlot {
		r := s.held(good, slot)
		if r.Lo == slot && r.Width() > s.lasts && s.undivided(r) && !s.reported(r) {
			return fmt.Errorf("never reported at %d to %d", r.Lo, r.Hi)
		}
	}
	return nil
}

// reported reports whether some violation stands at a time.
func (s *Skewed) reported(r event.Range) bool {
	for i, stands := range extents(s.Verdicts) {
		if s.Verdicts[i].Status == verdict.Violated && meet(stands, event.Range{Lo: r.Lo * ms, Hi: r.Hi * ms}) {
			return true
		}
	}
	return false
}

// String tells the story and the verdicts.
func (s *Skewed) String() string {
	text := fmt.Appendf(nil, "%s\narrivals: %t, relayed: %t, reworded: %d, shown: %v\n", s.rules(""), s.arrivals, s.relayed, s.reworded*playBeat, s.shown)
	for _, m := range s.members {
		text = fmt.Appendf(text, "%s has gauge %d, slews: %t", m.name, m.gauge, m.slews)
		for i, ev := range s.Events[m.name] {
			if beat := m.first + i; i == 0 || m.ahead[beat] != m.ahead[beat-1] {
				text = fmt.Appendf(text, ", is %+d at %d", m.ahead[beat], s.happened[ev])
			}
			for _, stamp := range ev.Received {
				if s.relayed {
					stamp = s.Events[stamp.Process][stamp.Seq-1].Received[0]
				}
				text = fmt.Appendf(text, ", hears %s at %d", stamp.Process, s.happened[ev])
			}
		}
		text = append(text, '\n')
	}
	return string(s.appendVerdicts(text))
}
