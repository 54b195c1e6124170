package node

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// A shard keeps what another has yet to copy for as long as it has room, or that one might never know what it has
// missed. So a leader keeps asking the others how far they are, and says so in its ticks. It also keeps its own for as long
// as it has yet to copy another's, or a process that has left would be forgotten before its partners came.
//
// All the others are asked, whatever the rules. Any may come to need a relay, or a member under older rules, for time that it has yet to decide.

// The others are asked at each step of expiry, within these bounds.
const quickestSurvey, slowestSurvey = 250 * time.Millisecond, 5 * time.Second

// partnerPatience is how much later than a process's last event its partners' may be saved, and still find it.
const partnerPatience = 5 * time.Second

var (
	uncopiedCall = shardCall[int, time.Duration]{"uncopied", quickWait}
	horizonCall  = shardCall[none, int64]{"horizon", quickWait}
)

// uncopied is for entry.Tick.
func (h *held) uncopied() time.Duration {
	if len(h.n.view.Load().roster.Shards) == 1 {
		return 0
	}
	copied := h.copied.Load()
	if copied != 0 && h.owesMark() {
		// What the others have copied since their marks will not be in the backup.
		copied = 0
	}
	return sinceOrEver(copied)
}

// sinceOrEver takes the instant 0 for one that has never been.
func sinceOrEver(at int64) time.Duration {
	if at == 0 {
		return math.MaxInt64
	}
	return time.Duration(socktime.Now() - at)
}

// partnersUpTo returns an instant such that the partners of all that was saved before it have been copied, or 0.
func (h *held) partnersUpTo(shards int) int64 {
	upTo, patience := socktime.Now(), min(cmp.Or(h.n.cfg.Retain, partnerPatience), partnerPatience)
	for home := range shards {
		if home == h.shard || !h.importer.Needs(home) {
			continue
		}
		ago, ever := h.importer.Uncopied(home)
		if !ever {
			return 0
		}
		upTo = min(upTo, socktime.Now()-int64(ago+2*outpacedAfter+patience))
	}
	return upTo
}

// surveyEvery allows for a budget that keeps less than --retain would.
func (h *held) surveyEvery() time.Duration {
	kept := min(cmp.Or(h.n.cfg.Retain, math.MaxInt64), h.Machine.Usage().Age)
	return min(max(kept/16, quickestSurvey), slowestSurvey)
}

func (h *held) surveyCopies(ctx context.Context) {
	known, usage, warned := map[int]int64{}, shard.Usage{}, false
	for again := true; again; again = ctxtime.Sleep(ctx, h.surveyEvery()) {
		layout, began := h.n.view.Load().layout, socktime.Now()
		horizons := slices.Repeat([]int64{math.MaxInt64}, layout.Shards)
		upTo := inParallel(layout.Shards, func(shard int) int64 {
			if shard == h.shard {
				return began
			}
			ago, err := uncopiedCall.through(h)(ctx, shard, h.shard)
			if err != nil {
				return known[shard]
			}
			// This comes second, so that it allows for what those copies have left undecided.
			horizon, err := horizonCall.through(h)(ctx, shard, false)
			if err != nil {
				return known[shard]
			}
			horizons[shard] = horizon
			// The replica that it copied from may have been a little behind.
			return began - int64(ago+2*outpacedAfter)
		})
		undecided := max(began-int64(h.savedFor(slices.Min(horizons))+2*outpacedAfter), 0)
		for shard := range upTo {
			if horizons[shard] != math.MaxInt64 {
				upTo[shard] = min(upTo[shard], undecided)
			}
			known[shard] = upTo[shard]
		}
		h.copied.Store(min(slices.Min(upTo), h.partnersUpTo(layout.Shards)))
		was, behind := usage, sinceOrEver(slices.Min(upTo))
		if usage = h.Machine.Usage(); expiredForRoom(was, usage) && behind > max(usage.Age, slowestSurvey) && !warned {
			h.log.Warn("a nearly full disk has expired history that another shard may have yet to copy; violations across the two in that time may get no verdict",
				"other", slices.Index(upTo, slices.Min(upTo)), "kept", usage.Age)
			warned = true
		}
		warned = warned && behind > usage.Age
	}
}

// expiredForRoom reports whether some history has expired near the limit. Elsewhere only what is copied does, though a new leader may not know of that.
func expiredForRoom(was, now shard.Usage) bool {
	return now.Age < was.Age && now.Limit > 0 && max(was.Bytes, now.Bytes) >= now.Limit/2
}

// savedFor returns for how long the shard has been saving events from a time or later, as far as relays are kept.
func (h *held) savedFor(from int64) time.Duration {
	age := min(h.Machine.SavedFor(from), shard.RelayPatience)
	if now := h.n.now(); 0 < from && from < now {
		// One clock that is far ahead would otherwise keep everything.
		age = min(age, time.Duration(now-from))
	}
	return age
}

func (h *held) tellHorizon(context.Context, none) (int64, error) {
	if !h.Leads() {
		return 0, errNotServing
	}
	return h.importer.Horizon(), nil
}

// tellUncopied is answered only by the leader, since no other copies.
func (h *held) tellUncopied(_ context.Context, home int) (time.Duration, error) {
	if ago, ever := h.importer.Uncopied(home); ever && h.Leads() {
		return ago, nil
	}
	return 0, errNotServing
}
