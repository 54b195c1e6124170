package clock_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// liar plays a pair by true time, in milliseconds. b's clock is right, and a's is ahead.
type liar struct {
	story
	ahead int64
	// options go on each of a's events.
	options []option
}

func plainStory(t *testing.T) story {
	s := newStory(t)
	s.Rig = coretest.NewRig(t, clash, core.Config{})
	return s
}

// put spares the story's restores, since these are long.
func (l *liar) put(process string, reading, channel int64, options ...option) *event.Event {
	l.Helper()
	ev := l.Draft(process, reading, channel)
	for _, o := range options {
		o(ev)
	}
	l.Put(coretest.FrameOf(ev))
	return ev
}

func (l *liar) a(at, channel, arrives int64, options ...option) *event.Event {
	l.Helper()
	return l.put("a", at+l.ahead, channel, slices.Concat([]option{arrived(arrives)}, l.options, options)...)
}

// rounds plays one each second, in which two states lie a millisecond apart, and then two overlap for one. It gives a's events their arrivals.
func (l *liar) rounds(from, to int64, arrives func(at int64) int64) {
	l.Helper()
	for at := from; at < to; at += 1000 {
		for _, change := range [][2]int64{{at, at}, {at + 200, -1}, {at + 700, at + 1}, {at + 900, -1}} {
			l.a(change[0], change[1], arrives(change[0]))
		}
		for _, change := range [][2]int64{{at + 201, at}, {at + 400, -2}, {at + 500, at + 1}, {at + 701, -2}} {
			l.put("b", change[0], change[1], live)
		}
		l.Settle()
	}
}

// check fails if states that lay apart are proven, or ones that overlapped are clear, in the rounds of some time.
func (l *liar) check(from, to int64) {
	l.Helper()
	if fault := l.fault(from, to); fault != "" {
		l.Fatal(fault)
	}
}

func (l *liar) fault(from, to int64) string {
	verdicts := l.Finish()
	for at := from; at < to; at += 1000 {
		cites := func(channel int64, proven bool) bool {
			state := l.Draft("none", 0, channel).State
			return slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool {
				return v.Status == verdict.Violated && (v.Proven || !proven) && v.Intervals[0].State.Equal(state)
			})
		}
		met := coretest.T0 + (at+700)*ms
		isClear := slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.Status == verdict.Clear && v.From <= met && met < v.To })
		if cites(at, true) || isClear && !cites(at+1, false) {
			return fmt.Sprintf("at %d: the states that lay apart are proven: %t; those that overlapped are reported: %t", at, cites(at, true), cites(at+1, false))
		}
	}
	return ""
}

// recovers fails unless an overlap at some time is proven, and the time after it is clear.
func (l *liar) recovers(at int64) {
	l.Helper()
	l.a(at, 7, at+1)
	l.put("b", at, 7, live)
	l.a(at+100, -1, at+101)
	l.a(at+1000, 0, at+1001)
	l.put("b", at+1000, 0, live)
	verdicts := l.Finish()
	proven := slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.Proven && v.From >= coretest.T0+(at-5)*ms })
	if last := verdicts[len(verdicts)-1]; !proven || last.Status != verdict.Clear {
		l.Errorf("the overlap is proven: %t; the last verdict is %s", proven, coretest.Tell(last))
	}
}

// newLiar has both vouch for their clocks. a's first event arrives after a delay.
func newLiar(t *testing.T, ahead, delay int64) *liar {
	l := &liar{story: plainStory(t), ahead: ahead}
	l.a(0, -1, delay, offset(0))
	l.put("b", 0, -2, live, offset(0))
	return l
}

// wavering is the offset of a time daemon whose every answer differs.
func wavering(ev *event.Event) {
	lo := int64(ev.Seq%2)*ms/2 - ms/4
	ev.HasOffset, ev.Offset = true, event.Range{Lo: lo - ms/10, Hi: lo + ms/10}
}

func TestAnOffsetThatAnArrivalContradictedIsNotBelievedAgainForTimeAlone(t *testing.T) {
	for name, arrives := range map[string]func(at int64) int64{
		"an outage":          func(at int64) int64 { return max(at+1, 25_000) },
		"a slow backlog":     func(at int64) int64 { return max(at+1, 15_000+at/2) },
		"rare posts":         func(at int64) int64 { return (at/12_000 + 1) * 12_000 },
		"a path that slowed": func(at int64) int64 { return at + 300 },
	} {
		for claim, options := range map[string][]option{"once": nil, "each time": {offset(0)}, "anew each time": {wavering}} {
			t.Run(name+"/"+claim, func(t *testing.T) {
				l := newLiar(t, 100, 1)
				l.options = options
				l.rounds(1000, 40_000, arrives)
				l.check(1000, 40_000)
			})
		}
	}
}

func TestAnOffsetThatBoundsContradictedIsNotBelievedAgainInAnOutage(t *testing.T) {
	l := &liar{story: plainStory(t), ahead: 100}
	l.a(0, -1, 1, offset(0), measured(1, 99, 101))
	l.put("b", 0, -2, live, offset(0))
	l.options = []option{measured(1, -20_000, 200)}
	l.rounds(12_000, 20_000, func(at int64) int64 { return at })
	l.check(12_000, 20_000)
}

func TestLaterEvidenceMendsAnOffset(t *testing.T) {
	for name, mend := range map[string]func(l *liar){
		"a step":               func(l *liar) { l.a(2000, 0, 2001, func(ev *event.Event) { ev.Step = -100 * ms }) },
		"a reading that falls": func(l *liar) { l.a(1030, 0, 1031) },
		"a narrow measurement": func(l *liar) { l.a(2000, 0, 2001, measured(1, -1, 1)) },
		"a restart":            func(l *liar) { l.Restart("a"); l.a(2000, -1, 2001, offset(0)) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLiar(t, 100, 1)
			l.a(1000, 0, 1001, func(ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: -2 * ms, Hi: 2 * ms} })
			l.ahead = 0
			mend(l)
			for at := int64(3000); at < 15_000; at += 1000 {
				l.a(at, 0, at+1)
			}
			l.recovers(15_000)
		})
	}
}

func TestNewOffsetsAndPromptArrivalsMendASlightContradiction(t *testing.T) {
	l := newLiar(t, 0, -2)
	l.options = []option{wavering}
	for at := int64(1000); at < 15_000; at += 1000 {
		l.a(at, 0, at+1)
	}
	l.recovers(15_000)
}

// a's frames are slow, so its arrivals show nothing. Only its first message is quick.
func TestOffsetsThatAMessageBetweenTheirProcessesContradictedProveAndRefuteNothing(t *testing.T) {
	for _, ahead := range []int64{3, 4, 15, 100} {
		for _, later := range []int64{ahead + 1, ahead + 50} {
			t.Run(fmt.Sprint(ahead, " ahead, messages of ", later), func(t *testing.T) {
				l := newLiar(t, ahead, 400)
				l.receive(l.a(100, 0, 500), "b", 101, 0, live)
				l.receive(l.a(300, 0, 700), "b", 300+later, 0, live)
				l.rounds(1000, 25_000, func(at int64) int64 { return at + 400 })
				l.check(1000, 25_000)
			})
		}
	}
}

// Only b's HLC shows that some clock is ahead of its own.
func TestOffsetsThatAChainMayHaveContradictedProveOnlyWhatEpsilonWould(t *testing.T) {
	play := func() *liar {
		l := newLiar(t, 4, 400)
		relayed := l.receive(l.a(100, 0, 500), "r", 101, 0, live)
		l.receive(relayed, "b", 102, 0, live)
		l.rounds(1000, 15_000, func(at int64) int64 { return at + 400 })
		return l
	}
	if slices.ContainsFunc(play().Finish(), func(v verdict.Verdict) bool { return v.Proven }) {
		t.Error("states that lay apart are proven")
	}
	l := play()
	l.ahead = 0
	l.recovers(16_000)
}

// b's clock is the wrong one, and four others are further ahead of it than a, which once filled its list.
func TestAContradictionIsNotForgottenBehindGreaterOnes(t *testing.T) {
	l := newLiar(t, 3, 400)
	for i := range int64(4) {
		l.receive(l.put(fmt.Sprint("n", i), 54+i, 1, live), "b", 50+i, 0, live)
	}
	l.receive(l.a(100, 0, 500), "b", 101, 0, live)
	l.rounds(1000, 25_000, func(at int64) int64 { return at + 400 })
	l.check(1000, 25_000)
}
