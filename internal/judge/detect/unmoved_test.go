package detect_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// teller is a sender that reports each jump of its clock, and says what else is known of that.
type teller struct {
	fast, delay func(at int64) int64
	tells       func(fast int64) func(*event.Event)
}

func (s teller) draft(r *rig, process string, at int64, parts ...func(*event.Event)) *event.Event {
	if by := s.fast(at) - s.fast(max(at-100, 0)); max(by, -by) > 5 {
		parts = append(parts, stepped(by))
	}
	if s.tells != nil {
		parts = append(parts, s.tells(s.fast(at)))
	}
	return r.draft(process, at+s.fast(at), append(parts, arrived(at+1+s.delay(at)))...)
}

// tellOnce runs a and b for 6 s, with one message from a to b at 3.2 s. A trace has no times of arrival.
func tellOnce(r *rig, a, b teller, relayed, trace bool) {
	for at := int64(0); at <= 6000; at += 100 {
		events, got := []*event.Event{a.draft(r, "a", at, ch(1))}, ch(2)
		if at == 3200 && relayed {
			events = append(events, teller{never, never, nil}.draft(r, "c", at, heard(events[0])))
		}
		if at == 3200 {
			got = heard(events[len(events)-1])
		}
		events = append(events, b.draft(r, "b", at, ch(2), got))
		for _, e := range events {
			if trace {
				e.Measured.Arrived = 0
			}
		}
		r.saveAll(events)
	}
	r.finish()
}

// A message from a to b at 3.2 s is early, while a step has one of them in doubt.
func TestAClockInDoubtExplainsAMessageOnlyIfItMovesAsFar(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	fine := func(fast int64) func(*event.Event) { return around(fast, 100) }
	coarse := func(fast int64) func(*event.Event) { return around(fast, 20_000) }
	honest := func(fast int64) func(*event.Event) { return offset(fast*1000-200, fast*1000+200) }
	constant := func(int64) func(*event.Event) { return honest(0) }
	drifts := func(at int64) int64 { return until(3000, -min(at/300, 8), 0)(at) }
	slews := func(at int64) int64 { return from(3000, min(max(82-at/100*2, 0), 18))(at) }
	lagging := func(fast int64) func(*event.Event) { return honest(fast % 18) }
	dips, leaps, hiccup := between(3000, 3500, -8), between(3000, 3500, 30), between(3400, 3500, 15)
	slow, good := teller{always(-20), never, nil}, teller{never, never, nil}
	for name, c := range map[string]struct {
		a, b teller
		want verdict.Status
	}{
		"measured finely":             {teller{dips, never, fine}, slow, verdict.Uncertain},
		"measured coarsely":           {teller{dips, never, coarse}, slow, verdict.Uncertain},
		"both measured coarsely":      {teller{dips, never, coarse}, teller{slow.fast, never, coarse}, verdict.Uncertain},
		"a constant offset":           {teller{drifts, never, constant}, slow, verdict.Uncertain},
		"two constant offsets":        {teller{drifts, never, constant}, teller{slow.fast, never, constant}, verdict.Uncertain},
		"a true and a false offset":   {teller{dips, never, honest}, teller{slow.fast, never, constant}, verdict.Uncertain},
		"a late frame":                {teller{drifts, hiccup, nil}, slow, verdict.Uncertain},
		"the receipt's frame is late": {teller{always(20), always(20), nil}, teller{dips, between(3200, 3300, 15), nil}, verdict.Uncertain},
		"the receiver is measured":    {teller{always(20), always(20), nil}, teller{dips, never, coarse}, verdict.Uncertain},
		"it moves, measured finely":   {teller{leaps, never, fine}, good, verdict.Clear},
		"it moves, measured coarsely": {teller{leaps, never, coarse}, good, verdict.Clear},
		"it moves, both measured":     {teller{leaps, never, coarse}, teller{never, never, coarse}, verdict.Clear},
		"it moves, with an offset":    {teller{leaps, never, constant}, good, verdict.Clear},
		"it moves after a late frame": {teller{leaps, between(3200, 3300, 25), nil}, good, verdict.Clear},
		"its offsets follow a slew":   {teller{slews, never, lagging}, good, verdict.Clear},
		"none is early":               {teller{drifts, hiccup, nil}, good, verdict.Clear},
		"the other moves":             {teller{leaps, never, honest}, teller{dips, never, constant}, verdict.Clear},
	} {
		for _, relayed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", relayed), func(t *testing.T) {
				t.Parallel()
				forBoth(t, func(r *rig) {
					tellOnce(r, c.a, c.b, relayed, false)
					r.expectAt(5700, c.want)
				})
			})
		}
	}
}

// One clock is far out, and is set right by 4 s. A message at 3.2 s was earlier still, if the other is 15 ms out.
func TestAClockExplainsNoMoreOfAMessageThanItsError(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	coarse := func(fast int64) func(*event.Event) { return around(fast, 20_000) }
	honest := func(fast int64) func(*event.Event) { return offset(fast*1000-200, fast*1000+200) }
	fine := func(fast int64) func(*event.Event) { return around(fast, 100) }
	slews := func(at int64) int64 { return min(max((4000-at)/20, 0), 40) }
	out := func(by int64) func(int64) int64 { return between(3000, 3500, by) }
	for skew, want := range map[int64]verdict.Status{15: verdict.Uncertain, 3: verdict.Clear} {
		fast, slow := teller{always(skew), always(20), nil}, teller{always(-skew), never, nil}
		for name, c := range map[string]struct {
			a, b  teller
			trace bool
		}{
			"the receiver's":   {a: fast, b: teller{out(-400), never, nil}},
			"with an offset":   {a: fast, b: teller{out(-400), never, honest}},
			"the sender's":     {a: teller{out(400), never, nil}, b: slow},
			"measured":         {a: teller{out(400), never, coarse}, b: slow},
			"both measured":    {a: teller{out(400), never, coarse}, b: teller{slow.fast, never, coarse}},
			"a leap":           {a: teller{out(5000), never, nil}, b: slow},
			"it began fast":    {a: teller{until(3500, 400, 0), never, nil}, b: slow},
			"a slew":           {a: teller{slews, never, fine}, b: slow},
			"with no arrivals": {a: teller{out(400), never, nil}, b: slow, trace: true},
		} {
			for _, relayed := range []bool{false, true} {
				t.Run(fmt.Sprint(name, "/", skew, "/", relayed), func(t *testing.T) {
					t.Parallel()
					forBoth(t, func(r *rig) {
						tellOnce(r, c.a, c.b, relayed, c.trace)
						r.expectAt(5700, want)
					})
				})
			}
		}
	}
}

func TestAClockThatBeganSecondsAheadExplainsNoMoreOfAMessageThanItsStep(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for skew, want := range map[int64]verdict.Status{15: verdict.Uncertain, 3: verdict.Clear} {
		for _, relayed := range []bool{false, true} {
			forBoth(t, func(r *rig) {
				tellOnce(r, teller{until(3500, 2000, 0), never, nil}, teller{always(-skew), never, nil}, relayed, false)
				r.expectAt(5700, want)
			})
		}
	}
}

// a is 400 ms fast, and is set right with no reported step. Only arrivals or coarse bounds show how far it moved.
func TestARoughMoveExplainsNoMoreOfAMessageThanItsSize(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	coarse := func(fast int64) func(*event.Event) { return around(fast, 20_000) }
	slews := func(at int64) int64 { return min(max((4000-at)/2, 0), 400) }
	for skew, want := range map[int64]verdict.Status{15: verdict.Uncertain, 3: verdict.Clear} {
		slow := teller{always(-skew), never, nil}
		for name, c := range map[string]struct{ a, b teller }{
			"a jump":             {teller{until(3500, 400, 0), never, nil}, slow},
			"a slew":             {teller{slews, never, coarse}, slow},
			"both are measured":  {teller{slews, never, coarse}, teller{slow.fast, never, coarse}},
			"the receiver jumps": {teller{always(skew), always(20), nil}, teller{between(3000, 3500, -400), never, nil}},
		} {
			for _, relayed := range []bool{false, true} {
				t.Run(fmt.Sprint(name, "/", skew, "/", relayed), func(t *testing.T) {
					t.Parallel()
					forBoth(t, func(r *rig) {
						tellOnce(r, c.a.silently(), c.b.silently(), relayed, false)
						r.expectAt(5700, want)
					})
				})
			}
		}
	}
}

// silently returns a sender that reports no step.
func (s teller) silently() teller {
	tells := s.tells
	s.tells = func(fast int64) func(*event.Event) {
		return func(ev *event.Event) {
			if ev.Step = 0; tells != nil {
				tells(fast)(ev)
			}
		}
	}
	return s
}
