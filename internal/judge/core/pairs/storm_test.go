package pairs_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// The condition has no equality, so with several channels half or more of the hits are no violations.
const (
	stormRules = "epsilon: 5ms\ntopology: [[a, b]]\nrules:\n  - {name: clash, over: neighbours, when: a.ch - b.ch == 0}\n"
	stormFrame = 5 * ms
)

// stormer takes a random channel every few microseconds.
type stormer struct {
	event.Event
	random *rand.Rand
}

func newStormers() (both [2]stormer) {
	random := rand.New(rand.NewPCG(1, 2))
	for i, name := range []string{"a", "b"} {
		both[i] = stormer{event.Event{Stream: event.Stream{Process: name, Incarnation: 1}, Time: t0}, random}
	}
	return both
}

// frame has its events up to a time.
func (s *stormer) frame(to int64, channels uint64) event.Frame {
	var e event.Encoder
	for s.Time < to {
		s.Seq, s.Time, s.HasState = s.Seq+1, s.Time+1+s.random.Int64N(12_000), true
		s.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: s.random.Uint64N(channels)}})
		e.Add(&s.Event)
	}
	return narrow(e.Cut(nil))
}

// narrow gives a frame bounds of 100 ns.
func narrow(f event.Frame) event.Frame {
	f.Measured.N, f.Measured.Bounds[0] = 1, event.Bound{Ref: 1, Range: event.Range{Lo: -100, Hi: 100}}
	return f
}

// storm lasts 2.4 s. From 1.1 s on, there are more channels to choose from.
func storm(t *testing.T, source string, later uint64) (verdicts []verdict.Verdict, trials int) {
	r, senders := coretest.NewRig(t, source, core.Config{}), newStormers()
	for to := t0 + stormFrame; to < t0+2400*ms; to += stormFrame {
		channels := uint64(2)
		if to > t0+1100*ms {
			channels = later
		}
		for i := range senders {
			r.Save(senders[i].frame(to, channels))
		}
	}
	return r.Finish(), r.Work().Trials
}

// An edge rests within its fold, so a checkpoint must have that, and a silence must end it.
func TestAStormGoesOnAfterRestoresAndEndsInASilence(t *testing.T) {
	if testing.Short() {
		t.Skip("it judges a million events")
	}
	t.Parallel()
	const end = t0 + 870*ms
	play := func(restore bool) (spelt []string, last verdict.Verdict) {
		r, senders := coretest.NewRig(t, stormRules, core.Config{}), newStormers()
		for to := t0 + stormFrame; to <= end; to += stormFrame {
			r.Save(senders[0].frame(to, 1), senders[1].frame(to, 1))
			if restore && to%(7*stormFrame) == 0 {
				r.Restore()
			}
		}
		for range 5 {
			r.Tick(time.Second / 2)
			r.Settle()
		}
		for _, last = range r.Verdicts[len(r.Verdicts)-5:] {
			spelt = append(spelt, coretest.Spell(last))
		}
		return spelt, last
	}
	want, last := play(false)
	if !last.Folded || last.To < end-ms {
		t.Errorf("after a silence, the last verdict is %s", coretest.Spell(last))
	}
	if got, _ := play(true); !slices.Equal(got, want) {
		t.Errorf("with restores the last verdicts are %q, and without %q", got, want)
	}
}

func TestAStormTriesFewViolationsAndHidesNone(t *testing.T) {
	if testing.Short() {
		t.Skip("it judges a million events")
	}
	t.Parallel()
	for _, later := range []uint64{2, 16} {
		plain, allTrials := storm(t, stormRules+"fold: false\n", later)
		folded, trials := storm(t, stormRules, later)
		if later == 2 && trials > allTrials/2 {
			t.Errorf("%d trials, and %d with no folds", trials, allTrials)
		}
		folded = slices.DeleteFunc(folded, func(v verdict.Verdict) bool { return v.Status != verdict.Violated })
		// Nothing folds once the trace has ended, which reaches back into the last fold's time.
		if last := folded[slices.IndexFunc(folded, func(v verdict.Verdict) bool { return v.From > t0+2150*ms })]; last.Folded != (later == 2) {
			t.Errorf("with %d channels, a late violation is %s", later, coretest.Spell(last))
		}
		for _, v := range plain {
			for len(folded) > 0 && max(folded[0].From+1, folded[0].To) <= v.From {
				folded = folded[1:]
			}
			if v.Status == verdict.Violated && (len(folded) == 0 || folded[0].From > v.From) {
				t.Fatalf("nothing stands for %s", describe(v))
			}
		}
	}
}

// A leap lands on one of b's changes. The near miss that begins there too waits for a relay, and meanwhile the fold is published.
func TestTheTimeThatAStormLeaptOverIsNotClear(t *testing.T) {
	t.Parallel()
	const relayed, period = t0 + 400*ms, 7_000
	r, senders := coretest.NewRig(t, stormRules, core.Config{}), newStormers()
	senders[1].Time += 50
	for to := t0 + stormFrame; to <= relayed+150*ms; to += stormFrame {
		for i := range senders {
			var e event.Encoder
			for s := &senders[i]; s.Time < to; e.Add(&s.Event) {
				s.Seq, s.Time, s.HasState = s.Seq+1, s.Time+period, true
				s.HLC.L = s.Time
				s.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int}})
				if i == 1 && s.Time > relayed {
					s.Received = []event.Stamp{{Stream: event.Stream{Process: "relay", Incarnation: 1}, Seq: s.Seq}}
				}
			}
			r.Put(narrow(e.Cut(nil)))
		}
		r.Settle()
	}
	r.Tick(2 * time.Second)
	r.Settle()
	verdicts := r.Finish()
	if !slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.Folded && v.From < relayed && relayed < v.To }) {
		t.Error("no fold reaches the relayed time")
	}
	for _, v := range verdicts {
		if v.Status == verdict.Clear && v.To > v.From {
			t.Fatalf("the rule was always violated, but got %s", describe(v))
		}
	}
}

// The storm ends with both on one channel for good. That is seen either at once, or a little at a time.
func TestAViolationThatStandsAfterAStormIsCitedOnce(t *testing.T) {
	t.Parallel()
	const end = t0 + 570*ms
	for _, piecemeal := range []bool{false, true} {
		r, senders := coretest.NewRig(t, stormRules, core.Config{}), newStormers()
		for to := t0 + stormFrame; to <= end; to += stormFrame {
			r.Settle()
			r.Put(senders[0].frame(to, 1), senders[1].frame(to, 1))
		}
		last := [2]uint64{senders[0].Seq, senders[1].Seq}
		for at := end + 10*ms; at < end+2000*ms; at += 10 * ms {
			if piecemeal {
				r.Settle()
				r.Restore()
			}
			for i := range senders {
				s := &senders[i]
				s.Seq, s.Time, s.HasState = s.Seq+1, at, false
				r.Put(narrow(coretest.FrameOf(&s.Event)))
			}
		}
		r.Settle()
		cites := func(v verdict.Verdict) bool {
			return len(v.Intervals) == 2 && [2]uint64{v.Intervals[0].Seq, v.Intervals[1].Seq} == last
		}
		i := slices.IndexFunc(r.Verdicts, cites)
		if i < 1 || i != len(r.Verdicts)-1 || !r.Verdicts[i].Proven || r.Verdicts[i].From > end+ms || !r.Verdicts[i-1].Folded {
			t.Errorf("piecemeal=%t: it is verdict %d of %d, and the last is %s", piecemeal, i+1, len(r.Verdicts), describe(r.Verdicts[len(r.Verdicts)-1]))
		}
	}
}
