package shard

import (
	"bytes"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// a's home loses all its events twice, and a numbers its next ones from 1. b is saved only then, and clashes with every second state.
func TestACopyJudgesEachRunOfEventsUnderTheSameNumbers(t *testing.T) {
	t.Parallel()
	const runs, events, apart = 3, 900, int64(20 * time.Millisecond)
	steady, flaky := newPair(t), newPair(t)
	both := func(write func(*entry.Builder)) (results []admission.Result) {
		steady.propose(write)
		return flaky.propose(write).Results
	}
	pass := func(seconds int, retain time.Duration) {
		for range seconds {
			both(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: time.Second, Retain: retain}) })
			for flaky.outcome.Backlog {
				both(func(*entry.Builder) {})
			}
			steady.checkpoint()
			flaky.checkpoint()
			flaky.restart()
		}
	}
	a, began := event.Stream{Process: "a", Incarnation: 1}, steady.now
	steady.send("b", 1, began, "channel")
	flaky.send("b", 1, began, "channel")
	now := began
	for range runs {
		now += int64(time.Second)
		home := newPair(t)
		home.send("a", 1, now, "other")
		chunk, err := home.Chunk("a", 0)
		home.must(err)
		memo, err := home.MemoAt(&chunk, 0, true)
		home.must(err)
		for _, want := range []admission.Status{admission.Saved, admission.Duplicate} {
			got := both(func(b *entry.Builder) { b.Frame(&chunk.Frames[0], 0, MemoAnew(MemoSince(memo, now), now)) })
			if got[0].Status != want {
				t.Fatalf("the first frame is %+v, and not %v", got[0], want)
			}
		}
		for seq := uint64(2); seq <= events+1; seq++ {
			now += apart
			both(func(b *entry.Builder) { b.Frame(scripted(a, seq, now, []string{"channel", "other"}[seq%2]), 0, nil) })
		}
		pass(2, time.Second)
	}
	steady.send("b", 1, now+apart, "beat")
	flaky.send("b", 1, now+apart, "beat")
	pass(2, 0)
	starts := map[int64]bool{}
	flaky.read(func(v *verdict.Verdict) {
		if v.Status == verdict.Violated && v.From == v.Intervals[0].Start && v.Intervals[0].End == v.From+apart {
			starts[v.From] = true
		}
	})
	if len(starts) != runs*events/2 {
		t.Errorf("%d violations are reported, of %d", len(starts), runs*events/2)
	}
	pass(5, time.Second)
	if first, _ := flaky.Extent("a"); first <= (runs-1)*(events+1) {
		t.Errorf("only %d of a's events have expired", first)
	}
	steady.checkpoint()
	flaky.checkpoint()
	last, sum := steady.Verdicts().Digest()
	if flakyLast, flakySum := flaky.Verdicts().Digest(); last != flakyLast || sum != flakySum || !bytes.Equal(steady.saved.State, flaky.saved.State) {
		t.Errorf("one member is at verdict %d with sum %x, and the other at %d with %x", last, sum, flakyLast, flakySum)
	}
}
