package placement

import "cmp"

// KnownAs returns the identity that clients are given, or 0 if a restored cluster has yet to draw one.
func (r *Roster) KnownAs() uint64 {
	if r.Unstarted {
		return r.Alias
	}
	return cmp.Or(r.Alias, r.Cluster)
}

// RestoredAs returns the cluster's own identity if its shards must be told of its restore, or else 0.
func (r *Roster) RestoredAs() uint64 {
	if r.Unstarted || r.FromBackup {
		return r.Cluster
	}
	return 0
}

// Started returns the successor of an Unstarted roster, with the given identity unless it has one.
func (r *Roster) Started(identity uint64) *Roster {
	next := r.next()
	next.Alias, next.Unstarted, next.FromBackup = cmp.Or(r.Alias, identity), false, true
	return next
}

// Marked is for a node that has a shard as a restore left it, and all of them if untouched. It keeps the version.
func (r *Roster) Marked(untouched bool) *Roster {
	marked := *r
	marked.FromBackup, marked.Unstarted = true, r.Unstarted || untouched
	return &marked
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
	next.Cluster, next.Alias, next.Members, next.Wanted = cluster, 0, nil, 0
	next.Unstarted, next.FromBackup = true, false
	for _, address := range addresses {
		next.admit(address)
	}
	// The new members take the seats of the old in turn, since those are known to fit.
	sets, old := make([][]uint64, len(r.Shards)), r.staying()
	for i, id := range old[:min(len(old), len(addresses))] {
		for _, shard := range shardsOn(r.holders(), id) {
			sets[shard] = append(sets[shard], next.Members[i].ID)
		}
	}
	for shard, holders := range Spread(sets, next.staying(), r.provenRoom) {
		seats := &next.Shards[shard]
		seats.Holders, seats.Coming, seats.Leaving, seats.Moved = holders, nil, nil, true
	}
	return next
}
