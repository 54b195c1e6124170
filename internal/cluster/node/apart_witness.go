package node

import (
	"context"
	"errors"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// Whether a copy has saved events apart is decided by comparing its lineage with a witness's: a copy that has
// been through the move or the split in question. A former fellow is none, since it may have run apart too.

const (
	askCopy       = transport.Method[int, shardCopy]("lineage")
	askCopyBeside = transport.Method[copyQuery, shardCopy]("lineage-beside")
)

// copyQuery has the histories that a copy is to be compared with.
type copyQuery struct {
	Shard  int
	Beside []*replica.Lineage
}

// shardCopy is what a node has of a shard. Without a copy, its Lineage is empty and it has no Voters.
type shardCopy struct {
	// Roster is the version of the node's.
	Roster  uint64
	Lineage *replica.Lineage
	Voters  []uint64
	// Ready and Shards are those of a running replica, which knows of so many by its own splits.
	Ready  bool
	Shards int
}

var errDiskStuck = errors.New("the disk is stuck")

func (n *Node) tellCopy(ctx context.Context, shard int) (shardCopy, error) {
	return n.tellCopyBeside(ctx, copyQuery{Shard: shard})
}

func (n *Node) tellCopyBeside(_ context.Context, q copyQuery) (shardCopy, error) {
	shard := q.Shard
	if v := n.view.Load(); v.replica(shard) != nil {
		return v.runningCopy(shard, q.Beside), nil
	}
	// No replica starts or stops meanwhile.
	n.arranging.Lock()
	defer n.arranging.Unlock()
	v := n.view.Load()
	switch {
	case v.replica(shard) != nil:
		return v.runningCopy(shard, q.Beside), nil
	case v.roster == nil && n.folder.used:
		return shardCopy{}, errNotServing
	case n.storing != nil:
		return shardCopy{}, errDiskStuck
	}
	c, err := n.closedCopy(v, shard, q.Beside...)
	c.Roster = v.rosterVersion()
	return c, err
}

func (v *view) runningCopy(shard int, beside []*replica.Lineage) shardCopy {
	h := v.replica(shard)
	return shardCopy{v.roster.Version, h.Replica.Lineage(beside...), v.voters(shard), h.Ready(), h.Machine.Descent().Shards}
}

// closedCopy reads a folder on which no replica runs. Node.arranging must be held.
func (n *Node) closedCopy(v *view, index int, beside ...*replica.Lineage) (shardCopy, error) {
	if c, known := n.closed[index]; known && !slices.ContainsFunc(beside, c.Lineage.ShowsMoreBeside) {
		return c, nil
	}
	c := shardCopy{Lineage: new(replica.Lineage)}
	if v.id == 0 || index < 0 || index >= len(v.roster.Shards) {
		return c, nil
	}
	n.nursery.mu.Lock()
	defer n.nursery.mu.Unlock()
	dir := n.cfg.shardDir(index)
	planted, err := replica.Planted(n.cfg.FS, dir)
	if !planted || err != nil {
		return c, err
	}
	c.Lineage, c.Voters, err = replica.ReadLineage(replica.Config{ID: v.id, FS: n.cfg.FS, Dir: dir, Appraise: appraise, Date: dateOf}, beside...)
	if err == nil {
		c.Voters = slices.Sorted(slices.Values(c.Voters))
		n.closed[index] = c
	}
	return c, err
}

// copiesOf asks some members. It has nil for each that does not answer.
func (n *Node) copiesOf(ctx context.Context, roster *placement.Roster, shard int, ids []uint64, beside ...*replica.Lineage) []*shardCopy {
	ctx, cancel := context.WithTimeout(ctx, canvassWait/4)
	defer cancel()
	addresses := roster.Addresses(ids)
	return inParallel(len(addresses), func(i int) *shardCopy {
		c, err := askCopy.Call(ctx, n.calls, addresses[i], shard)
		if err == nil && slices.ContainsFunc(beside, c.Lineage.ShowsMoreBeside) {
			c, err = askCopyBeside.Call(ctx, n.calls, addresses[i], copyQuery{shard, beside})
		}
		if err != nil {
			return nil
		}
		return &c
	})
}

func withoutSilent(copies []*shardCopy) []*shardCopy {
	return slices.DeleteFunc(slices.Clone(copies), func(c *shardCopy) bool { return c == nil })
}

// witnesses are those that have answered. awaited says that there may be another.
type witnesses struct {
	lineages []*replica.Lineage
	awaited  bool
}

// find says whether the shard has a copy's data. If no copy of it has gone on, none can be at odds with that one.
func (w witnesses) find(of *replica.Lineage) replica.Finding {
	found := replica.Unsure
	if len(w.lineages) == 0 && !w.awaited || new(replica.Lineage).Find(of) == replica.Holds {
		return replica.Holds
	}
	for _, l := range w.lineages {
		found = max(found, l.Find(of))
	}
	return found
}

// witnessesSince asks those that have a shard, or a part of it, by moves and splits that the node's own roster lacks.
func (n *Node) witnessesSince(ctx context.Context, own, newer *placement.Roster, parent int, suspects []*shardCopy) (w witnesses) {
	var beside []*replica.Lineage
	for _, c := range withoutSilent(suspects) {
		beside = append(beside, c.Lineage)
	}
	strangers, shards := own.Strangers(newer, parent), append(own.ChildrenBy(newer, parent), parent)
	for i, copies := range inParallel(len(shards), func(i int) []*shardCopy {
		return n.copiesOf(ctx, newer, shards[i], newer.Shards[shards[i]].Holders, beside...)
	}) {
		child := shards[i] != parent
		// A trusted start does without one of a child's holders, as that child's own replicas do.
		excused := n.trusts() && 2*len(withoutSilent(copies)) > len(copies)
		for j, c := range copies {
			switch {
			case c == nil:
				w.awaited = w.awaited || child && !excused || !child && slices.Contains(strangers, newer.Shards[parent].Holders[j])
			case !c.Lineage.Empty() && (child || slices.ContainsFunc(strangers, func(id uint64) bool { return slices.Contains(c.Voters, id) })):
				w.lineages = append(w.lineages, c.Lineage)
			}
		}
	}
	return w
}

// findLeft says whether a shard that does without the node has all the data of the node's copy.
func (n *Node) findLeft(ctx context.Context, id uint64, roster *placement.Roster, shard int) replica.Finding {
	own, err := n.tellCopy(ctx, shard)
	if err != nil {
		return replica.Unsure
	}
	if own.Lineage.Empty() {
		return replica.Holds
	}
	w := witnesses{awaited: true}
	for _, c := range withoutSilent(n.copiesOf(ctx, roster, shard, roster.Shards[shard].Holders, own.Lineage)) {
		if !slices.Contains(c.Voters, id) {
			w.lineages = append(w.lineages, c.Lineage)
		}
	}
	found := w.find(own.Lineage)
	if found != replica.Holds || len(w.lineages) == 0 || slices.ContainsFunc(w.lineages, func(l *replica.Lineage) bool { return l.Proves(own.Lineage) }) {
		return found
	}
	aside, err := replica.SetAside(n.cfg.FS, n.cfg.shardDir(shard))
	if err != nil {
		n.cfg.Log.Warn("cannot set a log aside, so its folder is kept", "shard", shard, "error", err)
		return replica.Unsure
	}
	n.cfg.Log.Warn("nothing shows that the shard has had this copy's events from before the upgrade; they are set aside", "shard", shard, "folder", aside)
	return found
}

// These are for where the package's name is shadowed.
var appraise, dateOf = shard.Appraise, shard.Date
