package node

import (
	"context"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/replica"
)

// A node that was down during a move has a last run which the roster does not list, and so has a backup that
// has run apart. The shard's log tells which it is: it has the first entry that the run saved, or another in its place.

// unlisted returns that entry, unless the runs show that the cluster has it.
func (s *savingMark) unlisted(shard int, known placement.Runs) replica.Landmark {
	if last := (*s.last.Load())[shard]; !slices.Contains(known.Latest, last.Run) {
		return last.Entry
	}
	return replica.Landmark{}
}

// guard keeps a replica that has missed a move from being overwritten, if it may have saved events since.
func (h *held) guard(voters []uint64) replica.Guard {
	roster := h.n.view.Load().roster
	if newer := h.n.doubted.Load(); newer != nil && newer.Version > roster.Version && h.shard < len(newer.Shards) {
		roster = newer
	}
	seats, known := roster.Shards[h.shard], roster.Runs[h.id]
	if !slices.ContainsFunc(seats.Holders, func(id uint64) bool { return id != h.id && !slices.Contains(voters, id) && seats.Has(id) }) {
		return replica.Guard{}
	}
	return replica.Guard{Landmark: h.n.saving.unlisted(h.shard, known), Apart: known.Lack(*h.n.saving.runs.Load())}
}

// findSaved says whether a shard, as a roster has it, holds what the node's replica has saved.
func (n *Node) findSaved(ctx context.Context, v *view, roster *placement.Roster, shard int) replica.Finding {
	h, first := v.replica(shard), (*n.saving.last.Load())[shard].Entry
	if h == nil || first.Index == 0 || shard >= len(roster.Shards) {
		return replica.Unsure
	}
	found := n.find(ctx, v, roster, shard, first)
	if found != replica.Expired {
		return found
	}
	// A long run outlasts its first entry.
	if last := h.Replica.Landmark(math.MaxUint64); last.Index > first.Index {
		return n.find(ctx, v, roster, shard, last)
	}
	return found
}

// find asks a shard's holders for an entry. A former fellow that has it may have run apart with the node, so a newcomer must.
func (n *Node) find(ctx context.Context, v *view, roster *placement.Roster, shard int, entry replica.Landmark) replica.Finding {
	ctx, cancel := context.WithTimeout(ctx, canvassWait/4)
	defer cancel()
	seats, fellows := roster.Shards[shard], append([]uint64{v.id}, v.voters(shard)...)
	strangers := slices.DeleteFunc(slices.Clone(seats.Holders), func(id uint64) bool { return slices.Contains(fellows, id) || !seats.Has(id) })
	holders, strangers := roster.Addresses(seats.Holders), append(strangers, v.lived().Strangers(roster, shard)...)
	findings := inParallel(len(holders), func(i int) replica.Finding {
		a, err := askApart.Call(ctx, n.calls, holders[i], apartQuestion{Shard: shard, Entry: entry})
		counts := a.Ready
		if id := roster.ID(holders[i]); a.Found != replica.Differs && len(strangers) > 0 {
			counts = slices.Contains(strangers, id) && slices.Contains(a.Voters, id)
		}
		if err != nil || a.Version < roster.Version || !counts {
			return replica.Unsure
		}
		return a.Found
	})
	for _, found := range []replica.Finding{replica.Differs, replica.Holds, replica.Expired} {
		if slices.Contains(findings, found) {
			return found
		}
	}
	return replica.Unsure
}

// hasUnlisted reports whether the node has a copy of a shard, with events from a run that the roster does not list.
func (n *Node) hasUnlisted(v *view, roster *placement.Roster, shard int) bool {
	h, first := v.replica(shard), n.saving.unlisted(shard, roster.Runs[v.id])
	if h == nil {
		return first.Index != 0 && slices.Contains(v.roster.Shards[shard].All(), v.id)
	}
	return first.Index != 0 && first.Index <= h.Replica.Status().Last && h.Replica.Find(first) != replica.Differs
}

// ruleOnLeaving is for a roster that is otherwise to be taken. If that lacks the node, taking it deletes every copy.
func (n *Node) ruleOnLeaving(ctx context.Context, v *view, newer *placement.Roster) ruling {
	if newer.ID(n.cfg.Address) != 0 {
		return take
	}
	return slices.Max(append(inParallel(min(len(v.roster.Shards), len(newer.Shards)), func(shard int) ruling {
		if !n.hasUnlisted(v, newer, shard) {
			return take
		}
		switch n.findSaved(ctx, v, newer, shard) {
		case replica.Holds:
			return take
		case replica.Unsure:
			return putOff
		default:
			return replaced
		}
	}), take))
}

// findLeft says whether the shard holds what a replica that has left it has saved, if there is reason to ask.
func (h *held) findLeft(ctx context.Context, v *view) replica.Finding {
	if !h.n.hasUnlisted(v, v.roster, h.shard) {
		return replica.Holds
	}
	found := h.n.findSaved(ctx, v, v.roster, h.shard)
	if found == replica.Expired && !slices.Contains(h.n.saving.shardsApart(v.roster.Version, v.roster.Grown, v.roster.Runs[v.id]), h.shard) {
		return replica.Holds
	}
	return found
}
