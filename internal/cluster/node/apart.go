package node

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Nodes that start from old backups may run while all who know better are away. When the two sides meet, the
// newer roster must not undo what the older has saved meanwhile. So a node holds back a roster with a move or
// a split that it has missed, until the lineages of that shard's copies show which side has what.

// aloneFile marks the folder of a node that has run alone beside its cluster.
const aloneFile = "alone"

var errRanAlone = errors.New("this node has run alone on an old folder, while a larger cluster had it as a member, and that " +
	"cluster lacks what it has saved since; to rejoin, start it on an empty folder; `skewmon trust-disk` runs it alone again, so that its events can be read")

const tellApart = transport.Method[*placement.Roster, none]("superseded")

func (v *view) voters(shard int) []uint64 {
	h := v.replica(shard)
	if h == nil {
		return v.aside[shard]
	}
	return slices.Sorted(slices.Values(h.Replica.Status().Voters))
}

// lived returns the roster with each move as far as the node's own replica has seen it go. A backup from
// the middle of one names the newcomers, and yet may have run without them.
func (v *view) lived() *placement.Roster {
	r := v.roster
	for shard, seats := range v.roster.Shards {
		if len(seats.Coming) == 0 || slices.Contains(v.released, shard) {
			continue
		}
		voters := v.voters(shard)
		if v.replica(shard) == nil && voters == nil {
			voters = slices.DeleteFunc(seats.All(), func(id uint64) bool { return slices.Contains(seats.Coming, id) })
		}
		if slices.Contains(voters, v.id) {
			r = r.Seating(shard, voters)
		}
	}
	return r
}

// missed reports whether a newer roster has a move or a split which the node has not seen. It may then
// undo what the node has saved, or what others have while it lagged.
func (v *view) missed(newer *placement.Roster) bool {
	return v.roster != nil && newer.Version > v.roster.Version && len(v.roster.SplitBy(newer))+len(v.lived().MovedBy(newer)) > 0
}

// dismissedBy reports whether a newer roster lacks the node. To take it deletes every copy.
func (v *view) dismissedBy(newer *placement.Roster) bool {
	return v.id != 0 && newer.Version > v.roster.Version && len(newer.Addresses([]uint64{v.id})) == 0
}

// hasSaved reports whether a replica has saved anything since it caught up.
func (v *view) hasSaved() bool {
	return slices.ContainsFunc(v.held, func(h *held) bool { return h != nil && h.saved.Load() })
}

func savesData(o *shard.Outcome) bool {
	return o.Ordered || slices.ContainsFunc(o.Results, func(r admission.Result) bool { return r.Status == admission.Saved })
}

// shuns reports whether a replica may lead a history which the node has doubts about.
func (n *Node) shuns(v *view, shard int, from uint64) bool {
	newer := n.doubted.Load()
	return from > v.roster.LastID || newer != nil && newer.Version > v.roster.Version && slices.Contains(v.lived().Strangers(newer, shard), from)
}

// ruling is what becomes of a doubted roster.
type ruling int

const (
	take ruling = iota
	// takeIfLatest is for backups that may have saved events, and could refuse a later roster.
	takeIfLatest
	putOff
	// replaced is for a node that has left the cluster, with data which that lacks.
	replaced
	refuse
)

// rule asks the holders of the shards that a doubted roster changes.
func (n *Node) rule(ctx context.Context, v *view, newer *placement.Roster) ruling {
	own := v.lived()
	shards := slices.Compact(slices.Sorted(slices.Values(slices.Concat(own.SplitBy(newer), own.MovedBy(newer)))))
	return slices.Max(append(inParallel(len(shards), func(i int) ruling { return n.ruleOnShard(ctx, v, own, newer, shards[i]) }), take))
}

func (n *Node) ruleOnShard(ctx context.Context, v *view, own, newer *placement.Roster, shard int) ruling {
	// The witnesses are asked last, so that they are no older than a copy that follows them.
	copies := n.copiesOf(ctx, own, shard, own.Shards[shard].Holders)
	w := n.witnessesSince(ctx, own, newer, shard, copies)
	ruleBy := func(w witnesses) ruling {
		return n.weigh(ctx, v, own, newer, shard, n.poll(v, own, newer, shard, copies, w))
	}
	r := ruleBy(w)
	switch {
	case r == refuse:
		n.saveTestimony(shard, newer, w)
	case r == putOff && len(w.lineages) == 0 && ruleBy(n.testimony(shard, own, newer)) == refuse:
		// Only a witness that answers can show that a copy may be given up.
		return refuse
	}
	return r
}

func (n *Node) weigh(ctx context.Context, v *view, own, newer *placement.Roster, shard int, t headcount) ruling {
	holders, isLeft := own.Shards[shard].Holders, slices.Contains(own.LeftBy(newer), shard)
	holds, quorum := slices.Contains(holders, v.id), len(holders)/2+1
	// A shard splits or moves only once most of its holders have that roster. If they have not, they are
	// from backups, or were given up for lost.
	wentOn := t.behind >= quorum && t.apart > 0
	suspects := t.apart + t.unsure
	mayHave := t.behind >= quorum && suspects > 0 || suspects+n.awaited(ctx, v, newer, t, holds) >= quorum
	switch {
	case own.AloneBeside(newer) && wentOn:
		return refuse
	case wentOn && t.members == 0 && t.behind < len(holders) && t.outdone:
		// The cluster may have gone on from the one copy that was left, and has data of its own. These keep theirs.
		return take
	case isLeft && wentOn:
		return refuse
	case (isLeft || own.AloneBeside(newer)) && mayHave:
		return putOff
	case t.ahead == 0 && mayHave && (!holds || t.ready < t.members+t.silent):
		// One newcomer's copy gives way to a group that runs without it. Other nodes go after
		// the holders, or by two small moves they could reach a roster that those refuse.
		return putOff
	case suspects > 0:
		return takeIfLatest
	}
	return take
}

// awaited counts the silent holders that the node waits for. Those that have left the newer roster may never
// answer, so it needs a reason to think that they will, and no word from a fellow that the newer is right.
func (n *Node) awaited(ctx context.Context, v *view, newer *placement.Roster, t headcount, holds bool) int {
	switch member := newer.ID(n.cfg.Address) != 0; {
	case t.silent+t.gone == 0, n.trusts() && !t.suspect, !holds && !n.controlIsBehind(ctx, v):
		return 0
	case n.trusts(), member && t.ahead > 0, t.cutOff, !t.suspect && t.silent == 0:
		return t.silent
	}
	return t.silent + t.gone
}

// controlIsBehind reports whether most of the control shard has no newer roster. It is then from backups.
func (n *Node) controlIsBehind(ctx context.Context, v *view) bool {
	copies := n.copiesOf(ctx, v.roster, controlShard, v.roster.Shards[controlShard].Holders)
	quorum := len(copies)/2 + 1
	return len(slices.DeleteFunc(withoutSilent(copies), func(c *shardCopy) bool { return c.Roster > v.roster.Version })) >= quorum
}

// headcount counts a shard's holders.
type headcount struct {
	// Those behind have the node's own roster. Those that do not answer are silent, or gone if they have left the newer.
	behind, ahead, silent, gone int
	// These are among those behind: members of the newer roster, and those of them that are ready. One that
	// is apart has data which the newer history lacks, and one that is unsure may have.
	members, ready, apart, unsure int
	// outdone says that the newer history has data which one that is apart lacks.
	outdone bool
	// The node's own copy is suspect if it is apart or unsure. It was cutOff, and is no backup, if
	// it has served since it started and has still not forked.
	suspect, cutOff bool
}

func head(is bool) int { return int(varint.Bit(is, 1)) }

func (n *Node) poll(v *view, own, newer *placement.Roster, shard int, copies []*shardCopy, w witnesses) (t headcount) {
	holders, moving := own.Shards[shard].Holders, len(v.roster.Shards[shard].Coming) > 0
	for i, address := range own.Addresses(holders) {
		c, member := copies[i], newer.ID(address) != 0
		switch {
		case c == nil && member:
			t.silent++
		case c == nil:
			t.gone++
		case c.Roster > own.Version, c.Shards > len(own.Shards):
			t.ahead++
		case c.Roster < own.Version:
		case moving && len(c.Voters) == 0:
			t.silent++
		case moving && !slices.Equal(c.Voters, slices.Sorted(slices.Values(holders))):
			// Its replica has seen more of the move, or less.
			t.ahead++
		default:
			found := w.find(c.Lineage)
			t.behind++
			t.members += head(member)
			t.ready += head(member && c.Ready)
			t.apart += head(found == replica.Lacks)
			t.unsure += head(found == replica.Unsure)
			t.outdone = t.outdone || found == replica.Lacks && slices.ContainsFunc(w.lineages, func(l *replica.Lineage) bool { return c.Lineage.Find(l) != replica.Holds })
			if h := v.replica(shard); address == n.cfg.Address {
				t.suspect = found != replica.Holds
				t.cutOff = h != nil && h.Serving() && slices.ContainsFunc(w.lineages, func(l *replica.Lineage) bool { return l.Extends(c.Lineage) })
			}
		}
	}
	return t
}

// ruleOnLeaving is for a roster that dismisses the node.
func (n *Node) ruleOnLeaving(ctx context.Context, v *view, newer *placement.Roster) ruling {
	return slices.Max(inParallel(min(len(v.roster.Shards), len(newer.Shards)), func(shard int) ruling {
		switch n.findLeft(ctx, v.id, newer, shard) {
		case replica.Holds:
			return take
		case replica.Lacks:
			return replaced
		default:
			return putOff
		}
	}))
}

// settleDoubts rules on the roster that learn has held back, until it is taken or refused.
func (n *Node) settleDoubts(ctx context.Context) {
	for ctxtime.Sleep(ctx, searchEvery) {
		v, newer := n.view.Load(), n.doubted.Load()
		if newer == nil {
			continue
		}
		r := take
		if v.missed(newer) {
			r = n.ruleAtRest(ctx, v, newer)
		}
		if r == takeIfLatest && n.hearsOfLater(ctx, newer) {
			continue
		}
		if r <= takeIfLatest && v.dismissedBy(newer) {
			r = n.ruleOnLeaving(ctx, v, newer)
		}
		switch {
		case r <= takeIfLatest:
			n.resume()
			n.learn(news{Roster: newer, sure: true, ruled: true})
		case r == refuse && v.roster.AloneBeside(newer):
			n.stopAlone()
		case r == refuse:
			n.resume()
			n.turnAway(ctx, v.lived(), newer)
		default:
			if r == replaced && v.aside == nil {
				n.standAside(v.roster)
			}
			ctxtime.Sleep(ctx, gossipEvery)
			continue
		}
		n.doubted.CompareAndSwap(newer, nil)
		n.mixed.Store(nil)
		n.pledged.Store(0)
	}
}

// hearsOfLater asks a doubted roster's members for theirs, and reports whether a later one is now doubted in its place.
// A member that lags may offer the first of two small moves, which together are to be refused.
func (n *Node) hearsOfLater(ctx context.Context, newer *placement.Roster) bool {
	ctx, cancel := context.WithTimeout(ctx, canvassWait/4)
	defer cancel()
	latest := newer
	for _, theirs := range inParallel(len(newer.Members), func(i int) *placement.Roster {
		fresh, _ := n.fetchNews(ctx, newer.Members[i].Address) // One that is away has none.
		return fresh.Roster
	}) {
		if theirs != nil && theirs.Version > latest.Version {
			latest = theirs
		}
	}
	if latest == newer {
		return false
	}
	n.learn(news{Roster: latest})
	return n.doubted.Load() != newer
}

// turnAway stops the nodes whose rosters the node's own excludes.
func (n *Node) turnAway(ctx context.Context, own, newer *placement.Roster) {
	ctx, cancel := context.WithTimeout(ctx, canvassWait)
	defer cancel()
	inParallel(len(newer.Members), func(i int) error {
		_, err := tellApart.Call(ctx, n.calls, newer.Members[i].Address, own.Brief())
		return err // One that is away will offer its roster again.
	})
}

func (n *Node) hearApart(_ context.Context, theirs *placement.Roster) (none, error) {
	if roster := n.view.Load().roster; roster != nil && theirs.Excludes(roster) {
		n.halt(supersededFile, errSuperseded)
	}
	return false, nil
}

func (n *Node) stopAlone() {
	if !n.trusts() {
		n.halt(aloneFile, errRanAlone)
	}
}

// halt ends Run with an error, and marks the folder so that the next does not begin.
func (n *Node) halt(mark string, why error) {
	n.halting.Do(func() {
		n.halted = errors.Join(why, vfs.WriteFile(n.cfg.FS, path.Join(n.cfg.Dir, mark), nil))
		n.stop()
	})
}
