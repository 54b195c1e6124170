package reading

import (
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// A subscription to one shard keeps the others' feeds where its cursor had them. It is served only while no
// shard's verdicts have to wait for another's, so its reader may interleave the shards in any way.

// reads reports whether the reader wants a shard's verdicts.
func (s *subscription) reads(shard int) bool { return s.strand.Of == 0 || s.strand.Shard == shard }

// Apart implements api.Subscription.
func (s *subscription) Apart() int {
	if s.strand.Of != 0 || !s.Placed() || slices.ContainsFunc(s.feeds, func(f feed) bool { return !f.open }) {
		return 0
	}
	return len(s.feeds)
}

// checkStrand refuses a cursor that is from before a split, or that has had to be moved for a restored one.
func (s *subscription) checkStrand(cursor string, roster *placement.Roster) error {
	places := api.PlacesOf(cursor).Shards
	if len(places) != len(s.feeds) {
		return api.ErrRegroup
	}
	for i := range s.feeds {
		f := &s.feeds[i]
		given, _, _ := cutPlace(places[i])
		if f.open = s.opens(f, roster.Shards[i]); !f.open || f.after != given {
			return api.ErrRegroup
		}
	}
	return nil
}

// outdated reports whether a shard has been split off, or a gate has moved, since the feeds were placed.
func (s *subscription) outdated(roster *placement.Roster) bool {
	return roster.Born() != len(s.feeds) || slices.ContainsFunc(s.feeds, func(f feed) bool { return f.gate != roster.Shards[f.shard].Gate() })
}
