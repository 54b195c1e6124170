package host

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// amid starts a lone leader, and returns a way to say how others' answers differ from its own.
func amid(t *testing.T) (*Group, func(...func(*Answer))) {
	t.Helper()
	var group atomic.Pointer[Group]
	var others atomic.Pointer[[]func(*Answer)]
	others.Store(new([]func(*Answer)))
	g, err := Start(Config{
		Replica: replica.Config{ID: 1, Members: []uint64{1}, FS: vfs.NewMem(1), Dir: "shard", Logger: slog.New(slog.DiscardHandler), Name: func(uint64) string { return "peer" }},
		Limits:  func() entry.Tick { return entry.Tick{} }, Stages: NewStages(time.Now().UnixNano),
		Applied: func(*shard.Outcome) {}, Withdrawn: func() {}, Starting: func() bool { return false },
		Ask: func(_ context.Context, q Question) map[uint64]Answer {
			answers := map[uint64]Answer{}
			for i, change := range *others.Load() {
				a := group.Load().Answer(q)
				change(&a)
				answers[uint64(i+2)] = a
			}
			return answers
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = g.Close() })
	group.Store(g)
	commit(t, g, someRules)
	await.Until(t, "the replica to serve", g.Serving)
	return g, func(changes ...func(*Answer)) { others.Store(&changes) }
}

func agrees(*Answer)    {}
func differs(a *Answer) { a.Sum++ }

func staysFor3Comparisons(t *testing.T, g *Group, serving bool) {
	t.Helper()
	for began := time.Now(); time.Since(began) < 3*compareEvery; time.Sleep(time.Millisecond) {
		if g.Serving() != serving {
			t.Fatalf("serving is %t: %s", !serving, g.Dispute())
		}
	}
}

func TestATieStopsAReplicaUntilAnotherAgreesWithIt(t *testing.T) {
	t.Parallel()
	g, others := amid(t)
	others(differs, agrees)
	staysFor3Comparisons(t, g, true)

	others(differs)
	await.Until(t, "the replica to stop", func() bool { return !g.Serving() })
	// The rival goes away, and a third is still at an entry from before the difference.
	others(func(a *Answer) { *a = g.Answer(Question{Index: 1}) })
	staysFor3Comparisons(t, g, false)

	others(differs, agrees)
	await.Until(t, "the replica to serve again", g.Serving)
	if repairs := g.Replica.Status().Repairs; repairs != 0 {
		t.Errorf("a tie led to %d repairs", repairs)
	}
}

func TestALeaderThatTwoOthersContradictGivesUpItsState(t *testing.T) {
	t.Parallel()
	g, others := amid(t)
	others(differs, differs)
	await.Until(t, "the replica to look for a checkpoint", func() bool { return strings.Contains(g.Replica.Status().Waiting, "no usable checkpoint") })
	staysFor3Comparisons(t, g, false)
}

func TestAReplicaWithAnotherJudgeStopsAndKeepsItsState(t *testing.T) {
	t.Parallel()
	g, others := amid(t)
	newer := func(a *Answer) { a.Judge++ }
	others(newer, newer)
	await.Until(t, "the replica to stop", func() bool { return !g.Serving() })
	staysFor3Comparisons(t, g, false)
	if why, repairs := g.Dispute(), g.Replica.Status().Repairs; !strings.Contains(why, "run the same release") || repairs != 0 {
		t.Errorf("it says %q, after %d repairs", why, repairs)
	}
}

func TestTheNewestVerdictIsSecondedOnlyByAReplicaThatHasTheSame(t *testing.T) {
	t.Parallel()
	g, others := amid(t)
	behind := func(a *Answer) { a.Index-- }
	for i, answers := range [][]func(*Answer){{behind, agrees}, {behind}, {behind, differs}} {
		others(answers...)
		if _, seconded := g.SecondedEnd(t.Context()); seconded != (i == 0) {
			t.Errorf("with answers %d, seconded is %v", i, seconded)
		}
	}
}
