package reading

import (
	"errors"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/parallel"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// A reader with no cursor is given a real place in every shard before it is given any verdict.
// A cursor that still meant "the oldest" or "now" would mean something else when it was resumed.

// Ends are those of a replica's verdicts. Known says that it has caught up since it started, and Fresh that it is in step with its shard, and was then.
type Ends struct {
	Expired, Last uint64
	Known, Fresh  bool
	// Eras covers them.
	Eras shard.Eras
}

// startingPoints places a reader in each shard. Where no replica can say what "now" is, it gets all that is kept.
func (d *Desk) startingPoints(cursor string) ([]feed, error) {
	cursor, waited := api.CutWait(cursor)
	asked := time.Now().Add(-waited)
	ordinals, err := d.ParseCursor(d.life, cursor)
	if err != nil {
		return nil, err
	}
	shards := d.cluster.View().Roster.Shards[:len(ordinals)]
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
	all := parallel.Map(len(feeds), func(shard int) Ends { return d.cluster.Ends(shard, waited) })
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

// Oldest returns the ordinal in each shard after which a reader with no cursor begins.
func (d *Desk) Oldest() (ordinals []int64, _ error) {
	feeds, err := d.startingPoints("")
	for _, f := range feeds {
		ordinals = append(ordinals, f.after)
	}
	return ordinals, err
}

// Placed implements api.Subscription.
func (s *subscription) Placed() bool {
	return !slices.ContainsFunc(s.feeds, func(f feed) bool { return f.skipsExpired || !f.unplaced.IsZero() })
}

var errUnplaced = errors.New("the shard can now say where the reader began")

// placeLate moves a feed on to where its shard stood when the reader asked for "now".
func (s *subscription) placeLate(f *feed) {
	if ends := s.d.cluster.Ends(f.shard, time.Since(f.unplaced)); f.after < int64(ends.Last) {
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
