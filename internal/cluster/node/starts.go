package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// A reader with no cursor is given a real place in every shard before it is given any verdict.
// A cursor that still meant "the oldest" or "now" would mean something else when it was resumed.

// askEnds needs no quorum. What a replica has decided is never later than the shard's end.
const askEnds = transport.Method[endsQuery, logEnds]("ends")

// endsQuery is for a reader that has waited so long. What a replica has decided meanwhile is new to it.
type endsQuery struct {
	Shard  int
	Waited time.Duration
}

// logEnds are those of a replica's verdicts. Known says that it has caught up since it started, and Fresh that it is in step with its shard, and was then.
type logEnds struct {
	Expired, Last uint64
	Known, Fresh  bool
	// Eras covers them.
	Eras shard.Eras
}

func (n *Node) tellEnds(_ context.Context, q endsQuery) (ends logEnds, _ error) {
	if h := n.view.Load().replica(q.Shard); h != nil {
		ends = h.ends()
		if last, inStep, ok := h.Outset(q.Waited, n.clock.Now()); ok {
			ends.Last, ends.Fresh = last, ends.Fresh && inStep
		}
	}
	return ends, nil
}

func (h *held) ends() logEnds {
	ends := logEnds{Known: h.Serving(), Fresh: h.fresh()}
	ends.Expired, ends.Last = h.Machine.Verdicts().Bounds()
	ends.Eras = h.Machine.Eras()
	return ends
}

// endsOf returns the first fresh answer of a shard's replicas, or else the furthest.
func (n *Node) endsOf(shard int, waited time.Duration) logEnds {
	q := endsQuery{shard, waited}
	best, _ := n.tellEnds(n.life, q)
	if best.Fresh {
		return best
	}
	ctx, cancel := context.WithTimeout(n.life, slowWait)
	defer cancel()
	peers := slices.DeleteFunc(n.replicasOf(shard), func(p *peer) bool { return p == nil })
	answers := make(chan logEnds, len(peers))
	for _, p := range peers {
		go func() {
			attempt, stop := p.link.WhileLively(ctx)
			defer stop()
			ends, _ := askEnds.Call(attempt, n.calls, p.address, q) // Without an answer, nothing is known.
			answers <- ends
		}()
	}
	for range peers {
		ends := <-answers
		if ends.Fresh {
			return ends
		}
		if ends.Last > best.Last {
			best.Last, best.Eras = ends.Last, ends.Eras
		}
		best.Expired, best.Known = max(best.Expired, ends.Expired), best.Known || ends.Known
	}
	return best
}

// startingPoints places a reader in each shard. Where no replica can say what "now" is, it gets all that is kept.
func (n *Node) startingPoints(cursor string) ([]feed, error) {
	cursor, waited := api.CutWait(cursor)
	asked := time.Now().Add(-waited)
	ordinals, err := n.parseCursor(n.life, cursor)
	if err != nil {
		return nil, err
	}
	shards := n.view.Load().roster.Shards[:len(ordinals)]
	feeds := make([]feed, len(ordinals))
	for shard, ordinal := range ordinals {
		feeds[shard].gate = shards[shard].Gate()
		// Earlier releases, and searches, give out cursors that lack a shard's place.
		if feeds[shard].after = ordinal; ordinal < 0 {
			feeds[shard].after = int64(shards[shard].Gate())
		} else if shards[shard].Lost == 0 || ordinal != int64(shards[shard].Gate()) {
			// Otherwise the era may be that of where the gate was.
			feeds[shard].eras = onlyEra(ordinal, eraIn(cursor, shard))
		}
	}
	if cursor != "" && cursor != api.Now {
		return feeds, nil
	}
	all := inParallel(len(feeds), func(shard int) logEnds { return n.endsOf(shard, waited) })
	for shard, ends := range all {
		f := &feeds[shard]
		if f.after <= int64(ends.Last) {
			f.eras = ends.Eras
		}
		if f.skipsExpired = cursor == "" || !ends.Known; f.skipsExpired {
			f.after = max(f.after, int64(ends.Expired))
		}
		if cursor == api.Now {
			if f.after = max(f.after, int64(ends.Last)); !ends.Known {
				f.unplaced = asked
			}
		}
	}
	if cursor == "" {
		closeHoles(feeds, shards)
		return feeds, nil
	}
	for child, seats := range slices.Backward(shards) {
		// What the parent decided before the split must not come after the child's later verdicts.
		// If the child had none and was not running, the reader may have asked before the split.
		if seats.Split != nil && (all[child].Fresh || feeds[child].after > int64(seats.Gate())) {
			all[seats.Split.Parent].Fresh = true
			feeds[seats.Split.Parent].skipTo(seats.Gate())
		}
	}
	return feeds, nil
}

// Placed implements api.Subscription.
func (s *subscription) Placed() bool {
	return !slices.ContainsFunc(s.feeds, func(f feed) bool { return f.skipsExpired || !f.unplaced.IsZero() })
}

var errUnplaced = errors.New("the shard can now say where the reader began")

// placeLate moves a feed on to where its shard stood when the reader asked for "now".
func (s *subscription) placeLate(f *feed) {
	if ends := s.n.endsOf(f.shard, time.Since(f.unplaced)); f.after < int64(ends.Last) {
		f.after, f.eras = int64(ends.Last), ends.Eras
	}
	f.unplaced = time.Time{}
	s.pull(f)
}

// skipTo puts a reader at a child's gate, unless it is past it. Having read nothing there, it has no era.
func (f *feed) skipTo(gate uint64) {
	if f.after < int64(gate) {
		f.after, f.eras = int64(gate), nil
	}
}

// putAt reports whether skipTo gave the reader its place.
func (f *feed) putAt(gate uint64) bool { return f.after == int64(gate) && f.era() == 0 }

// closeHoles keeps a reader from getting a predicate's verdicts from before a split, and then
// missing those that have expired in the shard that took it over.
func closeHoles(feeds []feed, shards []placement.Seats) {
	for child, seats := range slices.Backward(shards) {
		// A child that an earlier release split off starts at After, having kept none of its parent's verdicts.
		if after := uint64(feeds[child].after); seats.Split != nil && after > seats.Gate() && after != seats.After {
			feeds[seats.Split.Parent].skipTo(seats.Gate())
		}
	}
	for child, seats := range shards {
		if seats.Split != nil && feeds[seats.Split.Parent].after < int64(seats.Gate()) {
			// What expires from now on would leave such a hole, so the read must fail instead.
			feeds[child].skipsExpired = false
		}
	}
}
