package placement

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// Format 1 had no splits.
const rosterFormat = 2

// Roster says which nodes make up a cluster, and which hold each shard. It is
// never changed in place: each change returns the next version.
type Roster struct {
	Format int `json:"format"`
	// Cluster is the cluster's identity, drawn at random when it is founded.
	Cluster uint64 `json:"cluster"`
	// Alias, if not 0, is the identity that a restored cluster gives its clients: its own, or that of the cluster which it replaces.
	Alias   uint64   `json:"alias,omitempty"`
	Version uint64   `json:"version"`
	Members []Member `json:"members"`
	Shards  []Seats  `json:"shards"`
	// LastID is the highest ID ever given, so that none is given twice.
	LastID uint64 `json:"last_id"`
	// Orders names the latest changes of members by their times, in Unix nanoseconds. Those never go back.
	Orders []int64 `json:"orders,omitempty"`
	// Leaps has the latest, oldest first.
	Leaps []Leap `json:"leaps,omitempty"`
	// Wanted is the count that shards are being split towards, or 0. Fixed says that they never are.
	Wanted int  `json:"wanted,omitempty"`
	Fixed  bool `json:"fixed,omitempty"`
	// Founding says that some shard may have yet to form. The cluster gets its first rules once
	// all have, and each node then clears this in its own copy, which keeps its version.
	Founding bool `json:"founding,omitempty"`
	// Unstarted says that this version is as a restore wrote it, and so the cluster may never have run.
	Unstarted bool `json:"unstarted,omitempty"`
	// FromBackup says that a shard may have yet to learn of the cluster's restore. The fourth release drops this and Unstarted.
	FromBackup bool `json:"from_backup,omitempty"`
}

// Member is one node.
type Member struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	// Draining members leave the roster once they hold nothing.
	Draining bool `json:"draining,omitempty"`
}

// Seats are the nodes that hold one shard.
type Seats struct {
	// Holders should be the voters. The first should lead.
	Holders []uint64 `json:"holders"`
	// Coming are the holders that may not vote yet. Leaving nodes keep their
	// replica until all do.
	Coming  []uint64 `json:"coming,omitempty"`
	Leaving []uint64 `json:"leaving,omitempty"`
	// Moved says that the holders are no longer the shard's founders.
	Moved bool `json:"moved,omitempty"`
	// Split is where the shard came from, unless it was founded with the cluster. It is Young
	// until it is known to run. After is then the parent's last verdict before the split.
	Split *Split `json:"split,omitempty"`
	Young bool   `json:"young,omitempty"`
	After uint64 `json:"after,omitempty"`
	// Lost counts the verdicts up to After that a restore has taken from the parent, and Redone
	// those that the parent then gave before it parted from this shard again.
	Lost   uint64 `json:"lost,omitempty"`
	Redone uint64 `json:"redone,omitempty"`
	// Wide names the `all` rules of that time, which were the parent's whatever their processes.
	Wide []string `json:"wide,omitempty"`
	// Rejudged says that the parent had judged its own parent's lost time. No other shard gives those
	// verdicts, so the Redone ones under RULE/via/ count whatever their pair.
	Rejudged bool `json:"rejudged,omitempty"`
}

// Gate is the parent's verdict up to which a reader must have come, before it reads this shard from there on.
func (s Seats) Gate() uint64 { return s.After - s.Lost }

// All lists the nodes that run a replica, holders first.
func (s Seats) All() []uint64 { return slices.Concat(s.Holders, s.Leaving) }

// Has reports whether a node has a seat, and is not still on its way to it.
func (s Seats) Has(id uint64) bool {
	return slices.Contains(s.All(), id) && !slices.Contains(s.Coming, id)
}

// Moving reports whether the shard is on its way to other nodes.
func (s Seats) Moving() bool { return len(s.Coming)+len(s.Leaving) > 0 }

// give returns the seats as they start to move to the given holders.
func (s Seats) give(holders []uint64) Seats {
	coming := outside(holders, outside(s.Holders, s.Coming))
	s.Holders, s.Coming, s.Leaving, s.Moved = holders, coming, outside(s.All(), holders), s.Moved || len(coming) > 0
	return s
}

// Found returns the first roster of a cluster.
func Found(cluster uint64, addresses []string, shards int) *Roster {
	r := &Roster{Format: rosterFormat, Cluster: cluster, Version: 1, Shards: make([]Seats, shards), Founding: true}
	for _, address := range addresses {
		r.admit(address)
	}
	for shard, holders := range r.spread(nil) {
		r.Shards[shard].Holders = holders
	}
	return r
}

// Given returns the same version, for a node that was told this count of shards, or 0. Format 1
// did not record that the count was given, since it never changed.
func (r *Roster) Given(shards int) *Roster {
	if r.Format > 1 || r.Fixed || shards != len(r.Shards) {
		return r
	}
	fixed := *r
	fixed.Fixed = true
	return &fixed
}

// Founded returns the same version, for a cluster whose shards have all formed.
func (r *Roster) Founded() *Roster {
	founded := *r
	founded.Founding = false
	return &founded
}

func (r *Roster) admit(address string) {
	r.LastID++
	r.Members = append(r.Members, Member{ID: r.LastID, Address: address})
}

// ID returns the number of the member at an address, or 0.
func (r *Roster) ID(address string) uint64 {
	if i := r.index(address); i >= 0 {
		return r.Members[i].ID
	}
	return 0
}

func (r *Roster) index(address string) int {
	return slices.IndexFunc(r.Members, func(m Member) bool { return m.Address == address })
}

// Addresses returns the addresses of the given members, in that order.
func (r *Roster) Addresses(ids []uint64) (addresses []string) {
	for _, id := range ids {
		if i := slices.IndexFunc(r.Members, func(m Member) bool { return m.ID == id }); i >= 0 {
			addresses = append(addresses, r.Members[i].Address)
		}
	}
	return addresses
}

// Busiest returns the most replicas that take room on any one of a shard's nodes.
func (r *Roster) Busiest(shard int) (replicas int) {
	for _, id := range r.Shards[shard].All() {
		replicas = max(replicas, r.Stored(id))
	}
	return replicas
}

// Held counts the replicas that a member runs.
func (r *Roster) Held(id uint64) (count int) {
	for _, seats := range r.Shards {
		if slices.Contains(seats.All(), id) {
			count++
		}
	}
	return count
}

// Moving counts the shards that are on their way to other nodes, or have yet to be split off.
// It is not 0 while the cluster grows.
func (r *Roster) Moving() int {
	if r.Wanted == 0 {
		return r.underWay()
	}
	return max(r.underWay()+r.Wanted-len(r.Shards), 1)
}

func (r *Roster) underWay() (count int) {
	for _, seats := range r.Shards {
		if seats.Moving() || seats.Young {
			count++
		}
	}
	return count
}

func (r *Roster) staying() (ids []uint64) {
	for _, m := range r.Members {
		if !m.Draining {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func (r *Roster) holders() (sets [][]uint64) {
	for _, seats := range r.Shards {
		sets = append(sets, seats.Holders)
	}
	return sets
}

func (r *Roster) spread(room Room, down ...uint64) [][]uint64 {
	return Spread(r.holders(), r.staying(), room, down...)
}

func (r *Roster) next() *Roster {
	next := *r
	next.Version, next.Format, next.Founding = r.Version+1, rosterFormat, false
	next.Members, next.Shards = slices.Clone(r.Members), slices.Clone(r.Shards)
	return &next
}

// Change adds a list of addresses, with commas between, and drains one. Either may be empty.
// It evens out the shards among the members that are not down. Asking for what is already under way changes nothing.
func (r *Roster) Change(add, drain string, room Room, down ...uint64) (*Roster, error) {
	next := r.next()
	for address := range strings.SplitSeq(add, ",") {
		if address != "" && address == drain {
			return nil, fmt.Errorf("%s cannot replace itself; a new machine at the same address needs only to be started", drain)
		}
		if i := next.index(address); i >= 0 {
			next.Members[i].Draining = false
		} else if address != "" {
			next.admit(address)
		}
	}
	if i := next.index(drain); i >= 0 {
		next.Members[i].Draining = true
	} else if drain != "" {
		return nil, fmt.Errorf("%s is not a member", drain)
	}
	if same := slices.Equal(next.Members, r.Members); same && add != "" {
		return r.Even(room, down...), nil
	} else if same {
		return r, nil
	}
	if left := len(next.staying()); left < min(Replicas, len(r.staying())) {
		return nil, fmt.Errorf("that would leave %d nodes, and a shard needs %d; add or replace a node instead", left, Replicas)
	}
	if drain != "" && next.LastID == r.LastID+1 {
		next.succeed(next.ID(drain), next.LastID)
	}
	next.even(room, down...)
	return next, nil
}

// succeed gives a new member the seats of the one that it replaces. Those are known to fit
// together, whereas shards that have no history in common may not.
func (r *Roster) succeed(old, successor uint64) {
	for shard, seats := range r.Shards {
		if slices.Contains(seats.Holders, old) && !r.splitting(shard) {
			r.Shards[shard] = seats.exchange(old, successor)
		}
	}
}

// splitting reports whether a shard is a half of a split that is under way.
func (r *Roster) splitting(shard int) bool {
	youngest := r.Shards[len(r.Shards)-1]
	return youngest.Young && (r.Shards[shard].Young || shard == youngest.Split.Parent)
}

// Even gives their share to members that were down, or had no room, when the replicas were last spread. It returns r itself if there are none, or while shards are moving.
func (r *Roster) Even(room Room, down ...uint64) *Roster {
	next := r.next()
	next.even(room, down...)
	if r.Moving() > 0 || next.underWay() == 0 {
		return r
	}
	return next
}

// even spreads the replicas. The halves of a split that is under way must stay together.
func (r *Roster) even(room Room, down ...uint64) {
	for shard, holders := range r.spread(room, down...) {
		if !r.splitting(shard) {
			r.Shards[shard] = r.Shards[shard].give(holders)
		}
	}
	r.dismiss()
}

// Settle records that the given shards' voters are now exactly their holders.
func (r *Roster) Settle(shards []int) *Roster {
	next := r.next()
	for _, shard := range shards {
		next.Shards[shard].Coming, next.Shards[shard].Leaving = nil, nil
	}
	next.dismiss()
	return next
}

func (r *Roster) dismiss() {
	r.Members = slices.DeleteFunc(r.Members, func(m Member) bool { return m.Draining && r.Held(m.ID) == 0 })
}

// Marshal returns the roster's stored form.
func (r *Roster) Marshal() []byte {
	b, _ := json.Marshal(r) // Numbers and strings always encode.
	return b
}

// ParseRoster reads what Marshal wrote.
func ParseRoster(b []byte) (*Roster, error) {
	r := new(Roster)
	if err := json.Unmarshal(b, r); err != nil {
		return nil, fmt.Errorf("roster: %w", err)
	}
	if r.Format < 1 || r.Format > rosterFormat || len(r.Shards) == 0 {
		return nil, fmt.Errorf("the roster has format %d and %d shards, which this build cannot use", r.Format, len(r.Shards))
	}
	return r, nil
}
