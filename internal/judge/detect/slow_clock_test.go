package detect_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// plainSender is a process that holds channel 1 between two true times, in milliseconds.
type plainSender struct {
	name     string
	from, to int64
	// Its clock is slow by so much, and its events take 1 ms and delay more to arrive.
	slow, delay int64
	clock       func(*event.Event)
	// arrival, if set, gives each event's arrival instead.
	arrival func(at int64) int64
}

// sendPlainly has each sender report every 50 ms for 3 s, and returns the violations' certainties.
func (r *rig) sendPlainly(senders ...plainSender) []bool {
	for at := int64(0); at <= 3000; at += 50 {
		var events []*event.Event
		for i, s := range senders {
			var parts []func(*event.Event)
			switch at {
			case s.from:
				parts = append(parts, ch(1))
			case 0, s.to:
				parts = append(parts, ch(int64(2+i)))
			}
			if s.clock != nil {
				parts = append(parts, s.clock)
			}
			if s.arrival == nil {
				parts = append(parts, arrived(at+1+s.delay))
			} else {
				parts = append(parts, arrived(s.arrival(at)))
			}
			events = append(events, r.draft(s.name, at-s.slow, parts...))
		}
		r.saveAll(events)
	}
	r.finish()
	return r.certainties()
}

// certainties says of each violation whether it is proven. An extension counts only if it claims more than the verdicts before it.
func (r *rig) certainties() (proven []bool) {
	for _, v := range r.verdicts {
		if v.Status == verdict.Violated && (!v.Extends() || len(proven) == 0 || v.Proven && !slices.Contains(proven, true)) {
			proven = append(proven, v.Proven)
		}
	}
	return proven
}

func TestASlowClockProvesNothing(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	var others []plainSender
	for i := range 70 {
		others = append(others, plainSender{name: fmt.Sprint("other-", i), from: -1, to: -1})
	}
	holding := slices.Clone(others)
	for i := range holding {
		holding[i].from = 0
	}
	groups := map[string]struct {
		over   string
		others []plainSender
	}{
		"a pair":        {"pairs, when: a.ch == b.ch", nil},
		"a large group": {"pairs, when: a.ch == b.ch", others[:20]},
		"all":           {"all, when: p.ch == 1", holding[:1]},
		"a crowd":       {"all, when: p.ch == 1", holding},
	}
	const hour = 3_600_000
	vouches := func(ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: -ms, Hi: ms} }
	for name, c := range map[string]struct {
		a, b   plainSender
		proven bool
	}{
		"it never coexisted":             {plainSender{from: 1000, to: 1100}, plainSender{from: 1200, to: 1300, slow: 200}, false},
		"against a measured clock":       {plainSender{from: 1000, to: 1100, clock: measured(-100, 100)}, plainSender{from: 1200, to: 1300, slow: 200}, false},
		"two seconds slow":               {plainSender{from: 500, to: 600}, plainSender{from: 2500, to: 2600, slow: 2000}, false},
		"both are over a second slow":    {plainSender{from: 2000, to: 2100, slow: 1500}, plainSender{from: 2500, to: 2600, slow: 2000}, false},
		"both paths take seconds":        {plainSender{from: 2000, to: 2100, delay: 5000}, plainSender{from: 2200, to: 2300, slow: 200, delay: 5000}, false},
		"both paths are as slow":         {plainSender{from: 1000, to: 1100, delay: 200}, plainSender{from: 1200, to: 1300, slow: 200}, false},
		"it ends just before that start": {plainSender{from: 900, to: 1200}, plainSender{from: 1200, to: 1400, slow: 200}, false},
		"it outlasts any slowness":       {plainSender{from: 900, to: 1250}, plainSender{from: 1200, to: 1400, slow: 200}, false},
		"only one gives an offset":       {plainSender{from: 1000, to: 1100}, plainSender{from: 1000, to: 1100, delay: 200, clock: vouches}, false},
		"both give offsets":              {plainSender{from: 1000, to: 1100, clock: vouches}, plainSender{from: 1000, to: 1100, delay: 200, clock: vouches}, true},
		"both are hours late":            {plainSender{from: 1000, to: 1100, delay: hour}, plainSender{from: 1000, to: 1100, delay: 2 * hour}, false},
		"histories that are sent later":  {plainSender{from: 1000, to: 1100, delay: hour, clock: fromFile}, plainSender{from: 1000, to: 1100, delay: 2 * hour, clock: fromFile}, true},
	} {
		for kind, group := range groups {
			t.Run(name+", in "+kind, func(t *testing.T) {
				t.Parallel()
				a, b, names := c.a, c.b, "a, b"
				a.name, b.name = "a", "b"
				senders := []plainSender{a, b}
				for _, s := range group.others {
					s.delay = a.delay
					if c.proven {
						s.clock = a.clock
					}
					senders, names = append(senders, s), names+", "+s.name
				}
				r := newRig(t, fmt.Sprintf("epsilon: 5ms\nrules:\n  - {name: clash, over: %s, processes: [%s]}\n", group.over, names))
				if got := r.sendPlainly(senders...); !slices.Equal(got, []bool{c.proven}) {
					t.Errorf("the violations are proven: %v, want one with %v", got, c.proven)
				}
			})
		}
	}
}

// fromFile marks an event of sendPlainly as send does, when one file has them all.
func fromFile(ev *event.Event) { ev.Measured.History, ev.Measured.Sequel = true, t0+3000*ms }

// Each is sent 20 s later, in parts. No pace tells that from the backlogs of slow clocks.
func TestRecentEventsAreJudgedByEpsilonAloneOnlyFromAFile(t *testing.T) {
	t.Parallel()
	for _, quarters := range []int64{3, 4, 5} {
		for _, source := range []func(*event.Event){nil, fromFile} {
			a := plainSender{name: "a", from: 2800, to: 2900, clock: source, arrival: func(at int64) int64 { return 20_000 + at*quarters/4 }}
			b := a
			b.name = "b"
			if got, want := newRig(t, clash).sendPlainly(a, b), source != nil; !slices.Equal(got, []bool{want}) {
				t.Errorf("at a pace of %d/4 the violations are proven: %v, want one with %v", quarters, got, want)
			}
		}
	}
}

// a and b are two hours slow, and b by half a second more. c is live, and outlasts them
// however slow they are, so that only their own two states leave the violation unproven.
func TestOneLiveMemberShowsThatSlowClocksSendNoHistory(t *testing.T) {
	t.Parallel()
	const slow = 7_200_000
	for form, holds := range map[string]int64{"": 1, "for: 50ms, ": 1, "at_least: 2, ": 2, "at_least: 2, for: 50ms, ": 2} {
		r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: all, over: all, processes: [a, b, c], "+form+"when: p.ch == 1}\n")
		r.send("c", 0, ch(holds), arrived(1))
		for i, name := range []string{"a", "b"} {
			late := int64(slow + 500*i)
			r.send(name, 400, ch(2), arrived(400+late))
			r.send(name, 500, ch(1), arrived(500+late))
			r.send(name, 600, ch(2), arrived(600+late))
		}
		r.send("c", slow+3000, arrived(slow+3001))
		r.finish()
		if got := r.certainties(); !slices.Equal(got, []bool{false}) {
			t.Errorf("with %q the violations are proven: %v, want one that is not", form, got)
		}
	}
}

// firstBatches has a and b each send all their events at once. Each begins at 0, holds channel 1 between the
// first two readings, and last reports at the third. They arrive 1 ms after a's last.
var firstBatches = map[string][2][3]int64{
	"two good clocks":            {{10, 110, 500}, {10, 110, 500}},
	"their batches take seconds": {{10, 110, 3000}, {10, 110, 3000}},
	"b is 200 ms slow":           {{1000, 1100, 3000}, {1000, 1100, 2800}},
}

// provesFirstBatch calls beforeLast between a process's state and its last report.
func (r *rig) provesFirstBatch(readings [2][3]int64, beforeLast func(f *jsonl.Framer, process string, heartbeat func())) bool {
	r.Helper()
	var framer jsonl.Framer
	for i, name := range []string{"a", "b"} {
		add := func(at int64, parts ...func(*event.Event)) {
			if err := framer.Add(r.draft(name, at, append(parts, arrived(readings[0][2]+1))...), 0); err != nil {
				r.Fatal(err)
			}
		}
		at, own := readings[i], ch(int64(2+i))
		add(0, own)
		add(at[0], ch(1))
		add(at[1], own)
		beforeLast(&framer, name, func() { add(at[1]) })
		add(at[2])
	}
	for _, f := range framer.Flush() {
		r.offer(f.Frame)
	}
	r.finish()
	if len(r.certainties()) != 1 {
		r.Fatalf("there is not one violation:\n%s", r.transcript())
	}
	return slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Proven })
}

func TestCertaintyDoesNotDependOnHowManyFramesAnArrivalFills(t *testing.T) {
	t.Parallel()
	for name, readings := range firstBatches {
		for frames := range 3 {
			got := newRig(t, clash).provesFirstBatch(readings, func(_ *jsonl.Framer, _ string, heartbeat func()) {
				for range frames * event.MaxFrameEvents {
					heartbeat()
				}
			})
			if got {
				t.Errorf("%s, with %d full frames: live senders are proven by epsilon", name, frames)
			}
		}
	}
}

// A node also cuts a request where a steady clock shows a jump, whether or not it can measure it.
func TestCertaintyDoesNotDependOnHowAnArrivalIsCut(t *testing.T) {
	t.Parallel()
	for name, readings := range firstBatches {
		if newRig(t, clash).provesFirstBatch(readings, func(f *jsonl.Framer, process string, _ func()) { f.Cut(process) }) {
			t.Errorf("%s: live senders are proven by epsilon", name)
		}
	}
}

// a's first request reaches the present and then leaps an hour. b is 2 s slow.
func TestALeapInTheRestOfAnArrivalMakesNoHistoryOfIt(t *testing.T) {
	t.Parallel()
	for _, cut := range []bool{false, true} {
		r := newRig(t, clash)
		var framer jsonl.Framer
		for i, readings := range [][]int64{{10, 110, 3000, 3_600_000}, {10, 110, 1000}} {
			name := []string{"a", "b"}[i]
			for n, at := range readings {
				if err := framer.Add(r.draft(name, at, ch(int64(1+min(n, 1)*(1+i))), arrived(3001)), 0); err != nil {
					t.Fatal(err)
				}
				if cut {
					framer.Cut(name)
				}
			}
		}
		for _, f := range framer.Flush() {
			r.offer(f.Frame)
		}
		r.finish()
		if got := r.certainties(); !slices.Equal(got, []bool{false}) {
			t.Errorf("with cut %v the violations are proven: %v, want one that is not", cut, got)
		}
	}
}

func TestALastingViolationThatNothingCanProveDoesNotWait(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	unstamped := func(ev *event.Event) { ev.HLC = event.HLC{} }
	r.send("a", 0, ch(1), arrived(1), unstamped)
	r.send("b", 0, ch(1), arrived(1), unstamped)
	r.send("a", 50, arrived(51), unstamped)
	r.send("b", 50, arrived(51), unstamped)
	r.expectViolations("clash possible 0 a/1 b/1")
}

func TestAnEarlierIncarnationDoesNotVouchForASlowClock(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	r.send("a", 0, ch(2), arrived(1))
	r.send("b", 0, ch(3), arrived(1))
	r.send("b", 900, restarted, ch(3), arrived(1101))
	r.send("a", 1000, ch(1), arrived(1001))
	r.send("a", 1100, ch(2), arrived(1101))
	r.send("b", 1000, ch(1), arrived(1201))
	r.send("b", 1100, ch(3), arrived(1301))
	r.expectViolations("clash possible 1000 a/2 b/2")
}

// b is 200 ms slow, but for one reading that is an hour ahead.
func TestALeapDoesNotVouchForASlowClock(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	leaps := func(ev *event.Event) {
		if ev.Time == t0+100*ms {
			ev.Time += 3_600_000 * ms
		}
	}
	got := r.sendPlainly(plainSender{name: "a", from: 2000, to: 2100}, plainSender{name: "b", from: 2200, to: 2300, slow: 200, clock: leaps})
	if !slices.Equal(got, []bool{false}) {
		t.Errorf("the violations are proven: %v, want one that is not", got)
	}
}

func TestTheReportNamesAClockThatMayBeSlow(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	for at, delay := range []int64{30, 1, 40} {
		r.offer(frameOf(r.draft("a", int64(at)*100, arrived(int64(at)*100+delay))))
		r.offer(frameOf(r.draft("b", int64(at)*100-20_000, arrived(int64(at)*100+delay))))
		r.offer(frameOf(r.draft("c", int64(at)*100, measured(-100, 100), arrived(int64(at)*100+500))))
	}
	if got, want := r.Report(10).SlowClocks, []detect.SlowClock{{Process: "b", By: 20_001 * ms}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// c is 200 ms slow. By the readings it leaves before a and b hold, but it truly leaves after they have stopped.
func TestASlowClockProvesNoLeaving(t *testing.T) {
	t.Parallel()
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: all, over: all, processes: [w-*], size: 2, when: p.ch == 1}\n")
	for at := int64(0); at <= 8000; at += 50 {
		state := ch(2)
		if at == 1000 {
			state = ch(1)
		}
		events := []*event.Event{r.draft("w-a", at, state, arrived(at+1)), r.draft("w-b", at, state, arrived(at+1))}
		if at <= 1100 {
			events = append(events, r.draft("w-c", at-200, ch(2), arrived(at+1), func(ev *event.Event) { ev.Last = at == 1100 }))
		}
		r.saveAll(events)
	}
	r.finish()
	r.expectViolations("all possible 1000 w-a/21 w-b/21")
}
