package host

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestBatchesAreBoundedAndAreProposedAgainIfNoneIsSaved(t *testing.T) {
	t.Parallel()
	b := batcher{patience: commitRetry}
	for i, step := range []struct {
		saved, after uint64
		now          time.Duration
		room         bool
	}{
		{0, 0, time.Hour, true},
		{0, 10, time.Hour, true},
		{0, 20, time.Hour + commitRetry, false},
		{10, 20, time.Hour + time.Minute, true},
		{10, 10, time.Hour + 2*time.Minute, true},
		{15, 15, time.Hour + 2*time.Minute, true},
		{50, 50, time.Hour + 2*time.Minute, true},
	} {
		after, room := b.next(step.saved, step.now)
		if after != step.after || room != step.room {
			t.Fatalf("at step %d the next batch begins after %d, and room is %t", i, after, room)
		}
		if room {
			b.flights = append(b.flights, flight{after, after + 10, mostInFlight / 2})
		}
	}
}

func pairRules(b *entry.Builder) {
	b.Rules(entry.Rules{Version: 1, Source: []byte("{epsilon: 5ms, topology: [[a, b]], rules: [{name: r, over: neighbours, when: a.x == b.x}]}")})
}

// matching adds so many states of a and of b, which are the same and have some bytes of padding.
func matching(states uint64, padding int) func(*entry.Builder) {
	return func(b *entry.Builder) {
		for _, process := range []string{"a", "b"} {
			var e event.Encoder
			for seq := uint64(1); seq <= states; seq++ {
				state, _ := event.NewState(
					event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: seq}},
					event.Field{Name: "y", Value: event.Value{Kind: event.String, Text: string(make([]byte, padding))}})
				e.Add(&event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: seq, Time: int64(seq) * 1e9, HasState: true, State: state})
				b.Frame(new(e.Cut(nil)), 0, nil)
			}
		}
	}
}

func TestABurstOfVerdictsIsSavedInParts(t *testing.T) {
	t.Parallel()
	g := startAlone(t, vfs.NewMem(1), false, func(*shard.Outcome) {})
	defer g.Close()
	const matches = 2000
	commit(t, g, pairRules)
	commit(t, g, matching(matches, 1000))
	await.Until(t, "all verdicts to be saved", func() bool {
		_, last := g.Machine.Verdicts().Bounds()
		return last >= matches-1 && !g.Machine.Backlog() && g.Saved() == last
	})
	if v, err := g.Machine.Batch(0, g.Saved(), batchBytes); err != nil || len(v.Data) > 2*batchBytes || v.Last > g.Saved()/8 {
		t.Errorf("the first batch takes %d bytes for %d of %d verdicts: %v", len(v.Data), v.Last, g.Saved(), err)
	}
}

// trio is three replicas, whose digests are passed on as a node passes them.
type trio struct {
	groups [4]atomic.Pointer[Group]
	// stalled is the one whose judge stands still, and lossy says that every digest is lost.
	stalled atomic.Uint64
	lossy   atomic.Bool
}

type trioLink struct {
	*trio
	from uint64
}

func (l trioLink) Send(to uint64, parts [][]byte) bool {
	g, message := l.groups[to].Load(), slices.Concat(parts...)
	if g != nil {
		go func() { _ = g.Replica.Receive(l.from, message) }()
	}
	return g != nil
}

func (l trioLink) tell(to uint64, d shard.Digest) {
	if g := l.groups[to].Load(); g != nil && !l.lossy.Load() && g.Told(d) {
		l.groups[6-to-l.from].Load().Told(d)
	}
}

func startTrio(t *testing.T) (c *trio, leader uint64) {
	t.Helper()
	c = new(trio)
	for id := uint64(1); id <= 3; id++ {
		link := trioLink{c, id}
		g, err := Start(Config{
			Replica: replica.Config{ID: id, Members: []uint64{1, 2, 3}, FS: vfs.NewMem(id), Dir: "shard", Transport: link, ElectionTimeout: time.Minute, Fresh: true},
			Limits:  func() entry.Tick { return entry.Tick{} }, Stages: NewStages(time.Now().UnixNano),
			Applied:   func(*shard.Outcome) { _ = outlast(t.Context(), func() bool { return c.stalled.Load() == id }) },
			Withdrawn: func() {}, Starting: func() bool { return false }, Alone: func() bool { return false },
			Ask: func(context.Context, Question) map[uint64]Answer { return nil }, Tell: link.tell,
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = g.Close() })
		c.groups[id].Store(g)
	}
	commit(t, c.groups[1].Load(), pairRules)
	leader, _ = c.groups[1].Load().Replica.Leader()
	return c, leader
}

func TestALeaderWhoseJudgeStandsStillHoldsBackNoVerdict(t *testing.T) {
	t.Parallel()
	c, leader := startTrio(t)
	c.stalled.Store(leader)
	follower := c.groups[leader%3+1].Load()
	commit(t, follower, pairRules)
	commit(t, follower, matching(10, 0))
	await.Until(t, "a saved verdict", func() bool { return follower.Saved() > 0 })
	if g := c.groups[leader].Load(); !g.Leads() || g.Saved() > 0 {
		t.Error("the lead has moved, or the leader has judged")
	}
}

func TestALostDigestIsToldAgain(t *testing.T) {
	t.Parallel()
	c, leader := startTrio(t)
	c.lossy.Store(true)
	g := c.groups[leader].Load()
	commit(t, g, matching(10, 0))
	for id := range uint64(3) {
		commit(t, c.groups[id+1].Load(), pairRules)
	}
	if _, last := g.Machine.Verdicts().Bounds(); last == 0 || g.Saved() > 0 {
		t.Fatalf("%d of %d verdicts are saved with no second", g.Saved(), last)
	}
	c.lossy.Store(false)
	await.Until(t, "a saved verdict", func() bool { return g.Saved() > 0 })
}
