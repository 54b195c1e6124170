package quota

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/store/shard"
)

// Histories are those of some shards on one node. What two have from before a split counts once.
type Histories struct {
	Of []shard.Footprint
	// PartedAt gives the byte up to which any two of them are the same. Nil says that none are related.
	PartedAt [][]uint64
	// Twice is how much of what they have in common takes room again, for want of hard links.
	Twice uint64
}

// Only returns the histories at some indexes.
func (h Histories) Only(indexes []int) Histories {
	some := Histories{Twice: h.Twice}
	for _, i := range indexes {
		var parted []uint64
		for _, j := range indexes {
			parted = append(parted, h.partedAt(i, j))
		}
		some.Of, some.PartedAt = append(some.Of, h.Of[i]), append(some.PartedAt, parted)
	}
	return some
}

func (h Histories) partedAt(i, j int) uint64 {
	if h.PartedAt == nil {
		return 0
	}
	return h.PartedAt[i][j]
}

// Stored is the room that they take.
func (h Histories) Stored() uint64 { return h.Within(math.MaxInt64) }

// Within is the room taken by the steps that ended no longer ago than an age.
func (h Histories) Within(age time.Duration) uint64 { return h.bytesFrom(h.startsWithin(age)) }

// Shared is how much of them repeats another's.
func (h Histories) Shared() uint64 { return h.sharedFrom(h.startsWithin(math.MaxInt64)) }

// Reach is the age up to which none of them has expired anything.
func (h Histories) Reach() time.Duration {
	reach := time.Duration(math.MaxInt64)
	for _, f := range h.Of {
		if f.Expired > 0 && len(f.Steps) > 0 {
			reach = min(reach, f.Age(f.Steps[0]))
		}
	}
	return reach
}

func (h Histories) startsWithin(age time.Duration) (starts []uint64) {
	for _, f := range h.Of {
		starts = append(starts, f.StartWithin(age))
	}
	return starts
}

// bytesFrom is the room that they take, if each is kept from its given byte on.
func (h Histories) bytesFrom(starts []uint64) (bytes uint64) {
	for i, f := range h.Of {
		bytes += f.End() - min(starts[i], f.End())
	}
	shared := h.sharedFrom(starts)
	return bytes - shared + min(shared, h.Twice)
}

func (h Histories) sharedFrom(starts []uint64) (shared uint64) {
	for i := range h.PartedAt {
		repeatsTo := starts[i]
		for j, parted := range h.PartedAt[i] {
			if parted > repeatsTo && cmp.Or(cmp.Compare(starts[j], starts[i]), j-i) < 0 {
				repeatsTo = max(repeatsTo, min(parted, h.Of[j].End(), h.Of[i].End()))
			}
		}
		shared += repeatsTo - starts[i]
	}
	return shared
}

// Use is what a replica tells its leader of all the history on its node.
type Use struct {
	// Replicas counts those that have any, and Others is the room that all but this one add.
	Replicas int
	Others   uint64
	// Copied is the part of it all that expiry has copied forward.
	Copied uint64
	// Steps are this replica's, oldest first.
	Steps []Step
}

// Step is one of a shard's, which ends before an Entry. Bytes is what its node would keep, were that its oldest.
type Step struct{ Entry, Bytes uint64 }

// Use describes the histories for the leader of the first.
func (h Histories) Use() Use {
	own, stored := h.Of[0], h.Stored()
	u := Use{Replicas: len(h.Of), Others: stored - min(stored, own.Kept)}
	for _, f := range h.Of {
		u.Copied += f.Copied
	}
	for k := 1; k < len(own.Steps); k++ {
		start, end := own.Steps[k-1], own.Steps[k]
		starts := h.startsWithin(own.Age(end))
		for i, f := range h.Of {
			// Ages cannot tell apart the steps of one burst, and the halves of a split count time apart.
			if i == 0 || end.Bytes <= h.partedAt(0, i) {
				starts[i] = max(start.Bytes, f.Expired)
			}
		}
		u.Steps = append(u.Steps, Step{end.Entry, h.bytesFrom(starts)})
	}
	return u
}

// due returns the entry that ends the newest step which does not fit a budget beside all that is newer, or 0.
// So a node's oldest history goes first, whichever shard has it, and none goes while all of it fits.
func (u Use) due(budget uint64) uint64 {
	// No expiry frees the processes' last events, so they must never be enough to fill it.
	uncharged := u.Copied - min(u.Copied, budget/2)
	for _, step := range slices.Backward(u.Steps) {
		if step.Bytes >= shard.Keeps(budget)+uncharged {
			return step.Entry
		}
	}
	return 0
}

// part returns how far the replica may grow under a limit for its node: by what the others leave,
// and to an equal part in any case, so that one shard's backlog does not stop the others.
func (u Use) part(limit uint64) uint64 {
	return max(limit-min(limit, u.Others), limit/uint64(max(u.Replicas, 1)))
}
