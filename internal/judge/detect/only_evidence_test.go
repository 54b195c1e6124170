package detect_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestNoGuessEndsADoubt(t *testing.T) {
	t.Parallel()
	far, slowing := always(15_000), func(at int64) int64 { return 2000 + min(at/4, 800) }
	for name, d := range map[string]duet{
		"a step behind a lag":        {b: voice{fast: from(1000, 1_500_000), steps: true, out: always(2_000_000)}},
		"a step of just the lag":     {b: voice{fast: from(1000, 2_000_000), steps: true, out: always(2_000_100)}},
		"a step to the nodes' time":  {a: voice{fast: always(-25_000), out: far, back: far}, b: voice{fast: until(1000, -25_000, 0), steps: true, out: far, back: far}},
		"a path that slows a little": {a: voice{back: always(100)}, b: voice{fast: always(6500), out: slowing, back: slowing}},
		"a path that was barely quick enough": {a: voice{back: always(100)},
			b: voice{fast: always(6500), out: until(1000, 2300, 2600), back: until(1000, 2300, 2600)}},
	} {
		d.handover, d.overlap, d.want = 8000, 1, "uncertain"
		t.Run(name, d.play)
	}
}

// b is 12 ms slow, on a path that takes 50 ms out and 80 ms back.
func TestASlowMessageEndsNoDoubtUnderVeryWideBounds(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		a, b := around(0, 100), measured(-62_000, 68_000)
		for at := int64(0); at <= 3000; at += 100 {
			sent := r.send("a", at, ch(1), a)
			switch r.send("b", at-12, ch(2), b); at {
			case 1000:
				r.send("b", at-12, b, heard(sent))
			case 2000:
				r.send("b", at+18, b, heard(sent))
			}
		}
		r.finish()
		r.expectAt(2700, verdict.Uncertain)
	})
}

// b is cut off for 12 s. One end of its bounds ages from the cut while the other nears the return, so they slide.
func TestTheBoundsOfAnOutageAreNotTakenForDrift(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		for at := int64(0); at <= 15_000; at += 100 {
			b := r.draft("b", at, ch(2), around(0, 100))
			if cut := at - 1000; cut > 0 && cut < 12_000 {
				measured(-20_000-(12_000-cut)*11/10, 100+cut*11/10)(b)
				b.Measured.Acked = 10
			}
			r.offer(frameOf(r.draft("a", at, ch(1), around(0, 100))))
			r.offer(frameOf(b))
		}
		r.finish()
		r.expect("clash clear 0-15000")
	})
}

func TestNoOneNodesClockTimesAStretch(t *testing.T) {
	t.Parallel()
	for _, over := range []string{"pairs, when: a.ch == b.ch", "all, when: p.ch == 1"} {
		for _, c := range []struct{ percent, lasts int64 }{{4, 9750}, {-4, 10_150}, {0, 10_150}} {
			for refs := 1; refs <= 3; refs++ {
				r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: long, for: 10s, processes: [a, b], over: "+over+"}\n")
				for at := int64(0); at <= 12_000; at += 50 {
					clock := func(ev *event.Event) {
						gained := at * c.percent * 10
						measured(-gained-100, -gained+100)(ev)
						ev.Measured.N, ev.Measured.Wall = refs, -gained*us
						for i := 1; i < refs; i++ {
							ev.Measured.Bounds[i] = event.Bound{Ref: uint64(i), Range: event.Range{Lo: -100 * us, Hi: 100 * us}}
						}
					}
					r.offer(frameOf(r.draft("a", at, ch(1), clock)))
					r.offer(frameOf(r.draft("b", at, ch(between(500, 500+c.lasts, 1)(at)), clock)))
				}
				r.finish()
				if got := r.certainties(); c.lasts > 10_000 && len(got) != 1 || slices.Contains(got, true) != (c.percent == 0) {
					t.Errorf("over %s, with the first of %d references %d%% fast, %d ms give:\n%s", over, refs, c.percent, c.lasts, r.transcript())
				}
			}
		}
	}
}

// aroundAStep drafts an event. The cluster's time steps at 2 s, while b holds its events, so that those are dated unlike a's.
func (r *rig) aroundAStep(name string, at, step int64) *event.Event {
	ev := r.draft(name, at, around(0, 100))
	if at == 0 || name != "c" && (at == 1000 || at == 1030) {
		ch(between(1000, 1030, 1)(at))(ev)
	}
	if at >= 2000 || name == "b" && at >= 500 {
		ev.Measured.Wall = step * ms
	}
	return ev
}

func TestASmallStepOfTheNodesHidesNoGroupsViolation(t *testing.T) {
	t.Parallel()
	for _, form := range []string{"processes: [a, b]", "processes: [a, b, c], at_least: 2"} {
		for _, step := range []int64{80, -80} {
			t.Run(fmt.Sprint(form, step), func(t *testing.T) {
				r := newRig(t, "epsilon: 100ms\nrules:\n  - {name: both, over: all, when: p.ch == 1, "+form+"}\n")
				for at := int64(0); at <= 3000; at += 10 {
					r.saveAll([]*event.Event{r.aroundAStep("a", at, step), r.aroundAStep("b", at, step), r.aroundAStep("c", at, step)})
				}
				if r.finish(); !slices.Equal(r.certainties(), []bool{true}) {
					t.Errorf("want one proof:\n%s", r.transcript())
				}
			})
		}
	}
}

// The nodes were an hour slow, and the cluster's time is set right during a clash of 2 s.
func TestAJumpOfTheClustersTimeIsNoTimeInViolation(t *testing.T) {
	t.Parallel()
	const hour = 3_600_000
	for _, form := range []string{"pairs, when: a.ch == b.ch", "all, when: p.ch == 1"} {
		for lasting, violated := range map[string]bool{"": true, "for: 30m,": false} {
			r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: long, "+lasting+" processes: [a, b], over: "+form+"}\n")
			for at := int64(0); at <= 4000; at += 100 {
				dated := func(ev *event.Event) { ev.Measured.Wall = from(2000, hour)(at) * ms }
				r.send("a", at, ch(1), around(0, 100), dated)
				r.send("b", at, ch(between(1000, 3000, 1)(at)), around(0, 100), dated)
			}
			if r.finish(); len(r.certainties()) > 0 != violated {
				t.Errorf("over %s%s:\n%s", lasting, form, r.transcript())
			}
			r.expectAt(hour/2, verdict.Uncertain)
		}
	}
}

// b gains 300 ppm, and steps back whenever it is 0.6 ms fast. Its path takes 6 ms or 16 ms each way.
func TestSmallStepsDuringAChangeOfPathDoNotAddUp(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		for at := int64(0); at <= 121_360; at += 410 {
			fast, trip := at%2000*3/10, 6000+from(3000, 10_000)(at%12_000)
			r.offer(frameOf(r.draft("a", at, ch(1), around(0, 100))))
			r.offer(frameOf(r.draft("b", at, ch(2), measured(fast-trip, fast+trip), func(ev *event.Event) {
				if ev.Time += fast * us; at > 0 && at%2000 < 410 {
					ev.Step = -600 * us
				}
			})))
		}
		r.finish()
		r.expect("clash clear 0-121360")
	})
}

// a and b share a clock that is 0.8 s fast, and is set right at 2 s. They clash in the time that it then passes again.
func TestTimeThatASharedClockPassesAgainIsNotLeftClear(t *testing.T) {
	t.Parallel()
	for _, source := range []string{clash, everyone, largeDuet} {
		r, shared := newRig(t, source), teller{until(2000, 800, 0), never, nil}
		for at := int64(0); at <= 5000; at += 100 {
			clashes := between(2200, 2400, 1)(at)
			r.saveAll([]*event.Event{shared.draft(r, "a", at, ch(7)), shared.draft(r, "b", at, ch(7*clashes))})
			r.pass(100 * time.Millisecond)
		}
		r.finish()
		if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
			return v.Status == verdict.Uncertain && v.From <= t0+2200*ms && v.To >= t0+2400*ms
		}) {
			t.Errorf("the clash lies only in clear time:\n%s", r.transcript())
		}
		r.expectAt(4000, verdict.Clear)
	}
}
