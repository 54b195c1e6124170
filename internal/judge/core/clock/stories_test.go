package clock_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

const (
	ms    = coretest.Ms
	clash = "epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [a, b], when: a.ch == b.ch}]"
)

// story tells its times in milliseconds.
type story struct{ *coretest.Story }

func newStory(t *testing.T) story { return story{coretest.NewStory(t, clash)} }

// option changes a draft.
type option func(*event.Event)

func (s story) send(process string, reading, channel int64, options ...option) *event.Event {
	s.Helper()
	return s.receive(nil, process, reading, channel, options...)
}

func (s story) receive(sent *event.Event, process string, reading, channel int64, options ...option) *event.Event {
	s.Helper()
	var heard []*event.Event
	if sent != nil {
		heard = append(heard, sent)
	}
	ev := s.Draft(process, reading, channel, heard...)
	if sent != nil {
		ev.Received[0] = event.Stamp{Stream: sent.Stream, Seq: sent.Seq, Full: true, Time: sent.Time, HLC: sent.HLC}
	}
	for _, o := range options {
		o(ev)
	}
	s.Save(coretest.FrameOf(ev))
	s.Restore()
	return ev
}

// both gives a and b heartbeats.
func (s story) both(reading int64, options ...option) {
	s.Helper()
	s.send("a", reading, 0, options...)
	s.send("b", reading, 0, options...)
}

// end finishes the trace, and expects all its verdicts, with the spans that continue each other joined.
func (s story) end(lines ...string) {
	s.Helper()
	var joined []verdict.Verdict
	for _, v := range s.Finish() {
		if n := len(joined) - 1; n >= 0 && v.Status != verdict.Violated && joined[n].To == v.From && joined[n].Reason == v.Reason {
			joined[n].To = v.To
		} else {
			joined = append(joined, v)
		}
	}
	s.Verdicts = joined
	s.Expect(lines...)
}

func (s story) basisOfViolation() string {
	for i := range s.Verdicts {
		if v := &s.Verdicts[i]; v.Status == verdict.Violated {
			return jsonl.BasisOf(v)
		}
	}
	return ""
}

func arrived(at int64) option {
	return func(ev *event.Event) { ev.Measured.Arrived = coretest.T0 + at*ms }
}

func live(ev *event.Event) { ev.Measured.Arrived = ev.Time + ms }

func offset(at int64) option {
	return func(ev *event.Event) {
		ev.HasOffset, ev.Offset = true, event.Range{Lo: at*ms - ms/10, Hi: at*ms + ms/10}
	}
}

func measured(ref uint64, lo, hi int64) option {
	return func(ev *event.Event) {
		m := &ev.Measured
		m.N, m.Arrived, m.Bounds[0] = 1, ev.Time-lo*ms, event.Bound{Ref: ref, Range: event.Range{Lo: lo * ms, Hi: hi * ms}}
	}
}

func TestWhatAProofRestsOn(t *testing.T) {
	for name, c := range map[string]struct {
		options          []option
		certainty, basis string
	}{
		"a history":      {nil, "proven", "declared"},
		"a live sender":  {[]option{live}, "possible", "declared"},
		"offsets":        {[]option{live, offset(0)}, "proven", "reported"},
		"bounds":         {[]option{measured(1, -1, 1)}, "proven", "measured"},
		"wide bounds":    {[]option{measured(1, -9, 9)}, "proven", "measured"},
		"a false offset": {[]option{live, offset(-2)}, "possible", "declared"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.send("a", 0, 7, c.options...)
			s.send("b", 0, 7, c.options...)
			s.both(100, c.options...)
			s.Finish()
			if v := s.Verdicts[0]; jsonl.Certainty(v.Proven) != c.certainty || s.basisOfViolation() != c.basis {
				t.Errorf("%s", jsonl.AppendVerdict(nil, &v, ""))
			}
		})
	}
}

func TestWhatCanNeverBeProvenIsPublishedAtOnce(t *testing.T) {
	s := newStory(t)
	bare := func(ev *event.Event) { ev.HLC = event.HLC{} }
	s.send("a", 0, 7, live, bare)
	s.send("b", 0, 7, live, bare)
	s.both(100, live, bare)
	s.Expect("r ab possible 0")
}

func TestASlowerMessageDoesNotEndTheDoubtOfAnEarlyOne(t *testing.T) {
	s := newStory(t)
	// a is 15 ms fast, which its slow path hides.
	s.send("a", 0, 1, arrived(400))
	s.send("b", 0, 2, live)
	s.receive(s.send("a", 115, 0, arrived(500)), "b", 101, 0, live)
	s.receive(s.send("a", 215, 0, arrived(600)), "b", 230, 0, live)
	s.both(20_000, arrived(20_400))
	s.send("a", 21_000, 2, arrived(21_400))
	s.send("a", 21_100, 1, arrived(21_500))
	s.both(22_000, arrived(22_400))
	s.end("r ab uncertain skew 0-21000", "r ab possible 21000", "r ab uncertain skew 21100-22000")
}

func TestTrueOffsetsAreTrustedAgainOnceTheEarlySenderIsHeardInTime(t *testing.T) {
	for _, heardAgain := range []bool{true, false} {
		s := newStory(t)
		s.send("a", 0, 1, offset(0))
		s.send("b", 0, 2, offset(0))
		s.receive(s.send("c", 1100, 0), "b", 100, 0)
		if later := s.send("c", 2000, 0); heardAgain {
			s.receive(later, "b", 2001, 0)
		}
		s.both(11_000)
		s.send("a", 11_500, 2)
		s.both(11_900)
		if heardAgain {
			s.end("r ab uncertain skew 0-11000", "r ab clear 11000-11500", "r ab proven 11500")
		} else {
			s.end("r ab uncertain skew 0-11500", "r ab possible 11500")
		}
	}
}

func TestADraggedMeasuredClockHidesNoViolationWithACredibleOffset(t *testing.T) {
	s := newStory(t)
	fine := measured(1, -1, 1)
	s.send("a", 0, 1, fine)
	s.send("b", 0, 7, live, offset(0))
	s.receive(s.send("c", 140, 0), "a", 100, 7, fine)
	s.send("a", 200, 0, fine)
	s.send("b", 200, 0, live)
	s.end("r ab uncertain skew 0-100", "r ab possible 100")
}

func TestALeapAheadMakesNothingClearAndEndsWithItself(t *testing.T) {
	const year = int64(365 * 24 * time.Hour / time.Millisecond)
	s := newStory(t)
	s.send("a", 0, 1, live)
	s.send("b", 0, 2, live)
	s.both(100, live)
	s.send("a", 200+year, 0, arrived(201))
	s.send("a", 300, 0, live)
	s.both(400, live)
	s.end("r ab clear 0-100", "r ab uncertain skew 100-300", "r ab clear 300-400")
}

func TestALateFrameIsClearOnlyWhereItsBoundsExcludeAMatch(t *testing.T) {
	s := newStory(t)
	fine, late := measured(1, -1, 1), measured(1, -31, 1)
	s.send("a", 0, 7, fine)
	s.send("b", 0, 2, fine)
	s.send("a", 100, 1, late)
	s.send("b", 120, 7, fine)
	s.send("b", 130, 2, fine)
	s.send("b", 140, 7, fine)
	s.both(300, fine)
	s.end("r ab clear 0-120", "r ab uncertain skew 120-120", "r ab clear 120-300")
}

func TestALateFrameWhoseBoundsAreOutOfReachIsUncertain(t *testing.T) {
	s := newStory(t)
	fine := measured(1, -1, 1)
	s.send("a", 0, 1, fine)
	s.send("b", 0, 2, fine)
	s.both(100, fine)
	s.send("a", 200, 0, measured(1, -2000, 1))
	s.both(300, fine)
	s.both(400, fine)
	s.end("r ab clear 0-100", "r ab uncertain skew 100-300", "r ab clear 300-400")
}

// A backlog is one frame with one date. While the cluster's time runs slow, that is wrong by a twelfth of its length.
func TestABacklogInASlewHidesNoViolation(t *testing.T) {
	s := newStory(t)
	fine := measured(1, -1, 1)
	misdated := func(ev *event.Event) { ev.Measured.Wall, ev.Measured.Slewing = 300*ms, true }
	s.send("a", 0, 1, fine)
	s.send("b", 0, 2, fine)
	s.send("a", 1000, 7, fine, misdated)
	s.send("b", 1010, 7, fine)
	s.send("a", 1050, 1, fine, misdated)
	s.send("b", 1060, 2, fine)
	s.both(2000, fine)
	s.Finish()
	if s.basisOfViolation() != "measured" {
		t.Error("the overlap is not proven by its bounds")
	}
}

func TestAStateFromBeforeAllReferencesChangedIsStillProven(t *testing.T) {
	s := newStory(t)
	s.send("a", 0, 7, measured(1, -1, 1))
	s.send("b", 0, 2, measured(1, -1, 1))
	s.both(100, measured(2, -1, 1))
	s.send("b", 900, 7, measured(2, -1, 1))
	s.both(950, measured(2, -1, 1))
	s.end("r ab clear 0-900", "r ab proven 900")
}

func TestARunThatIsDatedBeforeTheLastOneIsNeverPassedInSilence(t *testing.T) {
	s := newStory(t)
	restarted := func(seq uint64) option {
		return func(ev *event.Event) { ev.Incarnation, ev.Seq = 2, seq }
	}
	s.send("a", 1000, 1)
	s.send("b", 1000, 2)
	s.both(1900)
	s.send("a", 0, 7, restarted(1))
	s.send("b", 0, 7, restarted(1))
	s.both(500, restarted(2))
	for _, v := range s.Finish() {
		if v.Reason == verdict.Skew {
			return
		}
	}
	t.Error("nothing is uncertain for skew")
}

func TestAStampThatItsEventContradictsLeavesAHandoverUncertain(t *testing.T) {
	s := newStory(t)
	relay := *s.send("c", 5, 0)
	s.send("a", 10, 7)
	s.send("b", 10, 2)
	relay.HLC = s.send("a", 20, 1).HLC
	relay.HLC.C++
	s.receive(&relay, "b", 22, 7)
	s.both(100)
	s.end("r ab clear 10-22", "r ab uncertain relay 22-22", "r ab clear 22-100")
}

func TestASealThatPassedARestartIsNoSignOfSkew(t *testing.T) {
	s := newStory(t)
	s.send("a", 0, 1)
	s.send("b", 0, 7)
	s.send("a", 100, 0)
	s.Seal("a", coretest.T0+120*ms)
	restarted := func(ev *event.Event) { ev.Incarnation, ev.Seq = 2, ev.Seq-2 }
	s.send("a", 106, 7, restarted)
	s.send("a", 300, 0, restarted)
	s.send("b", 300, 0)
	for _, v := range s.Finish() {
		if v.Reason == verdict.Skew {
			t.Error(jsonl.AppendVerdict(nil, &v, ""))
		}
	}
	if s.basisOfViolation() == "" {
		t.Error("the violation is lost")
	}
}

func TestOneReadingFromAnHourAheadLeavesAHistoryUncertain(t *testing.T) {
	s := newStory(t)
	var frames []event.Frame
	for _, ev := range []*event.Event{
		s.Draft("a", 0, 1), s.Draft("a", 3_600_000, 0), s.Draft("a", 100, 0), s.Draft("a", 200, 7), s.Draft("a", 300, 0),
		s.Draft("b", 0, 2), s.Draft("b", 200, 7), s.Draft("b", 300, 0),
	} {
		frames = append(frames, coretest.FrameOf(ev))
	}
	// A file is read before it is judged.
	s.Save(frames...)
	s.end("r ab clear 0-100", "r ab uncertain skew 100-300")
}

func TestAClockThatMovesWithinEpsilonOfTheOthersLosesAGroupNoViolation(t *testing.T) {
	s := story{coretest.NewStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: [a, b], when: p.ch == 7}]")}
	s.send("a", 0, 7, measured(1, 1, 1))
	s.send("b", 0, 2, measured(1, -2, -2))
	s.send("a", 55, 1, measured(1, -5, -5))
	s.send("b", 57, 7, measured(1, -2, -2))
	s.send("a", 100, 0, measured(1, -5, -5))
	s.send("b", 100, 0, measured(1, -2, -2))
	s.Finish()
	if s.basisOfViolation() == "" {
		t.Error("the overlap of 1 ms is lost")
	}
}
