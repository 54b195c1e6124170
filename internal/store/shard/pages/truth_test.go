package pages_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/pages/pagestest"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// trueOpener returns the event that set the state which a process truly had at a time, or nil if that is unknown.
func trueOpener(events []*oracle.Event, at int64) (opener *oracle.Event) {
	for i, e := range events {
		breaks := e.Gap || i > 0 && e.Stream != events[i-1].Stream
		switch {
		case e.True > at && breaks:
			return nil
		case e.True > at:
			return opener
		case e.HasState && !e.Last:
			opener = e
		case breaks || e.Last:
			opener = nil
		}
	}
	return nil
}

func TestAStateThatIsNotUncertainIsAmongThoseGiven(t *testing.T) {
	for _, world := range slices.Concat(coretest.GoodWorlds, coretest.BadWorlds) {
		t.Run(world.Name, func(t *testing.T) {
			t.Parallel()
			proven := 0
			for seed := range 4 * *seeds {
				proven += checkStates(t, seed, world.Features)
			}
			if proven == 0 {
				t.Error("no state is proven")
			}
		})
	}
}

func checkStates(t *testing.T, seed uint64, features oracle.Features) (proven int) {
	t.Helper()
	script, delivery := coretest.Draw(seed, features)
	x, random := script.Run(), rand.New(rand.NewPCG(seed, 1))
	shard, byProcess := pagestest.New(oracle.Epsilon, 1+int(seed%16)), map[string][]*oracle.Event{}
	for _, f := range delivery.Frames(x) {
		f.Measured.History = check.IsHistory(&f.Measured)
		if err := shard.Save(f); err != nil {
			t.Fatal(err)
		}
	}
	for _, e := range x.Events {
		byProcess[e.Process] = append(byProcess[e.Process], e)
	}
	for _, e := range x.Events {
		if shard.Reader(e.Process) == nil || random.IntN(len(x.Events)) > 100 {
			continue
		}
		if seed%2 == 1 && random.IntN(20) == 0 {
			shard.Expire(e.Process, e.Seq/2)
		}
		reach := int64(1) << random.IntN(26)
		r, at := shard.Reader(e.Process), e.True+random.Int64N(2*reach)-reach
		s, want := r.StateAt(at), trueOpener(byProcess[e.Process], at)
		isTrue := func(in verdict.Interval) bool {
			return want != nil && in.Stream == want.Stream && in.Seq == want.Seq && in.Start == want.Time && in.State.Equal(want.State)
		}
		if r.Err() != nil || s.Doubt == "" && !slices.ContainsFunc(s.Intervals, isTrue) {
			t.Fatalf("seed %d: at %d the state is %+v, and not that of %+v: %v", seed, at, s, want, r.Err())
		}
		if s.Certainty() != "proven" {
			continue
		}
		proven++
		if excerpt, _ := r.Excerpt(past.Selection{Period: past.Instant(at)}); excerpt.First == excerpt.End {
			t.Fatalf("seed %d: an export of %d lacks the state %+v", seed, at, s)
		}
	}
	return proven
}
