package clock_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

func TestAContradictionIsKeptAmongMoreEarlySendersThanAreToldApart(t *testing.T) {
	l := newLiar(t, 3, 400)
	for i := range int64(event.MostLeads + 10) {
		l.put("b", 50, 0, live, func(ev *event.Event) {
			ev.HLC = event.HLC{L: coretest.T0 + 54*ms, C: uint64(i + 1)}
			ev.Received = []event.Stamp{{Stream: event.Stream{Process: fmt.Sprint("n", i), Incarnation: 1}, Seq: 1, Full: true, Time: ev.HLC.L, HLC: event.HLC{L: ev.HLC.L}}}
		})
	}
	l.receive(l.a(100, 0, 500), "b", 101, 0, live)
	l.rounds(1000, 5000, func(at int64) int64 { return at + 400 })
	l.check(1000, 5000)
}

// Five clocks are ahead and say so. Neither they nor a sixth, which is right, lose a proof by writing to b.
func TestTrueOffsetsStillProveBesideManyEarlySenders(t *testing.T) {
	l := newLiar(t, 0, 1)
	for i := range int64(5) {
		l.receive(l.put(fmt.Sprint("n", i), 52+i, 1, live, offset(2)), "b", 50+i, 0, live)
	}
	l.receive(l.a(100, 0, 101), "b", 101, 0, live)
	l.a(1000, 7, 1001)
	l.put("b", 1200, 7, live)
	l.a(1208, -1, 1209)
	l.put("b", 1300, -2, live)
	if !slices.ContainsFunc(l.Finish(), func(v verdict.Verdict) bool { return v.Proven }) {
		t.Error("an overlap of 8 ms is not proven")
	}
}

// a is 3 ms fast, which only its message to c shows. b and c are right.
func TestAnOffsetThatAMessageToAThirdMemberContradictedProvesAndRefutesNothing(t *testing.T) {
	for name, rule := range map[string]string{
		"a count":     "when: p.ch > 0, at_least: 2",
		"an all rule": "when: p.ch > 0",
	} {
		play := func(t *testing.T, first, second string, apart int64) []verdict.Verdict {
			l := &liar{ahead: 3, story: newStory(t)}
			l.Rig = coretest.NewRig(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: [a, b, c], "+rule+"}]", core.Config{})
			set := func(process string, at, channel int64, options ...option) {
				if process == "a" {
					l.a(at, channel, at+400, options...)
				} else {
					l.put(process, at, channel, append(options, live)...)
				}
			}
			set("a", 0, -1, offset(0))
			set("b", 0, -1, offset(0))
			set("c", 0, map[string]int64{"a count": -1, "an all rule": 1}[name], offset(0))
			l.receive(l.a(100, 0, 500), "c", 101, 0, live)
			set(first, 1000, 1)
			set(first, 1200, -1)
			set(second, 1200+apart, 1)
			set(second, 1400, -1)
			for _, process := range []string{"a", "b", "c"} {
				set(process, 2000, 0)
			}
			return slices.DeleteFunc(l.Finish(), func(v verdict.Verdict) bool { return v.Status != verdict.Violated })
		}
		t.Run(name, func(t *testing.T) {
			if slices.ContainsFunc(play(t, "a", "b", 1), func(v verdict.Verdict) bool { return v.Proven }) {
				t.Error("states that lay apart are proven")
			}
			if len(play(t, "b", "a", -1)) == 0 {
				t.Error("states that overlapped are not reported")
			}
		})
	}
}

// Both are 3 ms slow, and only a says so. b's state begins as it hears from a, whose own has ended, and the event that sent this is saved last.
func TestOffsetsProveNothingAgainstAStampWhoseEventIsYetToBeSaved(t *testing.T) {
	l := newLiar(t, 0, 1)
	l.a(1000, 7, 1010, offset(-3))
	l.a(1200, -1, 1210)
	sent := l.Draft("a", 1200, 0)
	arrived(1210)(sent)
	opening := l.Draft("b", 1201, 7, sent)
	live(opening)
	l.Put(coretest.FrameOf(opening))
	l.put("b", 1400, -2, live)
	l.Settle()
	l.Put(coretest.FrameOf(sent))
	l.a(1400, 0, 1410)
	if i := slices.IndexFunc(l.Finish(), func(v verdict.Verdict) bool { return v.Status == verdict.Violated }); i >= 0 {
		t.Errorf("a message parts the states of %s", coretest.Tell(l.Finish()[i]))
	}
}

func TestTheSixthReleasesEarlySendersKeepTheirContradiction(t *testing.T) {
	claim := event.Range{Lo: -ms / 10, Hi: ms / 10}
	f := clock.Follower{Claims: true, OffsetLo: claim.Lo, OffsetHi: claim.Hi, Drag: 8 * ms, HLC: coretest.T0}
	f.Early[0] = event.EarlySender{Name: clock.NameOf("a"), Until: coretest.T0 + 10_000*ms}
	var c clock.Clock
	for _, at := range []int64{1, 60_000} {
		events := clock.Events{Process: clock.NameOf("b"), Records: []event.Record{{Time: coretest.T0 + at*ms}}, Measured: &event.Measurement{}}
		f.Next(&events, 5*ms, &c)
		for name, want := range map[string]bool{"a": true, "c": false} {
			if got := c.Belies(&clock.Clock{Name: clock.NameOf(name), Traits: clock.Claims, Offset: claim}); got != want {
				t.Errorf("at %d ms, the offset of %s is contradicted: %t", at, name, got)
			}
		}
		if c.Belies(&clock.Clock{Name: clock.NameOf("a"), Traits: clock.Claims, Offset: event.Range{Lo: 7 * ms, Hi: 9 * ms}}) {
			t.Errorf("at %d ms, an offset that allows the drag is contradicted", at)
		}
	}
}
