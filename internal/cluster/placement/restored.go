package placement

import "cmp"

// KnownAs returns the identity that clients are given, or 0 if a restored cluster has yet to draw one.
func (r *Roster) KnownAs() uint64 {
	if r.Unstarted {
		return r.Alias
	}
	return cmp.Or(r.Alias, r.Cluster)
}

// RestoredAs returns the cluster's own identity if it was made from a backup, or else 0.
func (r *Roster) RestoredAs() uint64 {
	if r.Unstarted || r.Alias != 0 {
		return r.Cluster
	}
	return 0
}

// Started returns the successor of an Unstarted roster, with the given identity unless it has one.
func (r *Roster) Started(identity uint64) *Roster {
	next := r.next()
	next.Alias, next.Unstarted = cmp.Or(r.Alias, identity), false
	return next
}

// UnmarkedBy drops Unstarted if a peer has the same version without it. The fourth release has then run that, and drawn no identity.
func (r *Roster) UnmarkedBy(peers *Roster) *Roster {
	if !r.Unstarted || peers == nil || peers.Version != r.Version || peers.Unstarted {
		return r
	}
	unmarked := *r
	unmarked.Unstarted = false
	return &unmarked
}

// Restored returns the first roster of another cluster, which has the same shards on the given nodes. The control shard's
// log still has r, so this must pass for its successor: the version is higher, and no member's number is used again.
func (r *Roster) Restored(cluster uint64, addresses []string) *Roster {
	next := r.next()
	next.Cluster, next.Alias, next.Members, next.Wanted, next.Unstarted = cluster, 0, nil, 0, true
	for _, address := range addresses {
		next.admit(address)
	}
	for shard, holders := range next.spread() {
		seats := &next.Shards[shard]
		seats.Holders, seats.Coming, seats.Leaving, seats.Moved = holders, nil, nil, true
	}
	return next
}
