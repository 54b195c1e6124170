package placement

import (
	"encoding/json"
	"hash/fnv"
	"math/rand/v2"
	"slices"
)

// A restored cluster may go on from an older roster than some archive has. Both lines then use the same
// versions and members' numbers. The control shard keeps its own line, and leaps past the rival's versions.

// These bound Roster.Leaps and Roster.Orders.
const keptLeaps, keptOrders = 16, 64

// Leap says that the versions after From, up to To, were only a rival's. Digest is that of version From.
type Leap struct {
	From   uint64 `json:"from"`
	To     uint64 `json:"to"`
	Digest uint32 `json:"digest"`
}

// Digest tells two rosters of one version apart.
func (r *Roster) Digest() uint32 {
	h := fnv.New32a()
	_ = json.NewEncoder(h).Encode([]any{r.Members, r.Shards}) // They always encode, and it takes any write.
	return h.Sum32()
}

// OrdersWith returns the Orders after one more. Two lines name theirs differently, even if both clocks have gone back.
func (r *Roster) OrdersWith(now int64) []int64 {
	return appendWithin(keptOrders, r.Orders, max(now, r.lastOrder()+1+rand.Int64N(1<<30)))
}

func (r *Roster) lastOrder() int64 { return slices.Max(append([]int64{0}, r.Orders...)) }

// appendWithin drops the oldest to make room, and leaves the list as it is.
func appendWithin[T any](most int, list []T, newest T) []T {
	return append(slices.Clone(list[max(0, len(list)+1-most):]), newest)
}

// Overrules reports whether another roster is no older, and yet does not follow from r. It lacks
// a change of members or a shard, or is another of the same version.
func (r *Roster) Overrules(rival *Roster) bool {
	if rival.Version <= r.Version {
		return rival.Version == r.Version && rival.Digest() != r.Digest()
	}
	return rival.lastOrder() < r.lastOrder() || rival.contradicts(r) && !rival.HasLeapt(r)
}

// contradicts reports whether r lacks an order, a shard or a number of an older roster, or gives that to another member.
func (r *Roster) contradicts(older *Roster) bool {
	if last := older.lastOrder(); last != 0 && !slices.Contains(r.Orders, last) && (len(r.Orders) < keptOrders || r.Orders[0] < last) {
		return true
	}
	return len(r.Shards) < len(older.Shards) || r.LastID < older.LastID || slices.ContainsFunc(r.Members, func(m Member) bool {
		return m.ID <= older.LastID && older.ID(m.Address) != m.ID
	})
}

// Outrank returns r's successor, under a version after the rival's.
func (r *Roster) Outrank(rival *Roster) *Roster {
	next := r.next()
	next.Version = rival.Version + 1
	next.Leaps = appendWithin(keptLeaps, r.Leaps, Leap{r.Version, rival.Version, r.Digest()})
	return next
}

// HasLeapt reports whether r has passed over the other.
func (r *Roster) HasLeapt(other *Roster) bool {
	return slices.ContainsFunc(r.Leaps, func(l Leap) bool {
		return l.From < other.Version && other.Version <= l.To || l.From == other.Version && l.Digest != other.Digest()
	})
}

// Strands reports whether r is newer than a node's own roster, is of another line, and has no place for what the node may hold.
func (r *Roster) Strands(own *Roster, address string) bool {
	if r.Version <= own.Version || !r.HasLeapt(own) && !own.Overrules(r) {
		return false
	}
	id := own.ID(address)
	return len(own.Shards) > len(r.Shards) || id != 0 && (id != r.ID(address) || len(r.LeftBy(own)) > 0)
}
