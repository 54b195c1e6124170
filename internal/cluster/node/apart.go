package node

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Nodes that start from old backups, or a first node on an empty disk, may run while all who know
// better are away. When the two sides meet, the newer roster must not undo what the older has saved
// meanwhile. So a folder records when its node last began to save events, and a roster when the
// cluster last grew. A folder that was unpacked from an archive needs no clock to know that it has saved since.
// Either only makes a node ask before it takes a roster.

// aloneFile marks the folder of a node that has run alone beside its cluster.
const aloneFile = "alone"

var errRanAlone = errors.New("this node has run alone on an empty or old folder, while a larger cluster had it as a member, and that " +
	"cluster lacks what it has saved since; to rejoin, start it on an empty folder; --trust-disk runs it alone again, so that its events can be read")

const (
	askApart  = transport.Method[apartQuestion, bool]("apart")
	tellApart = transport.Method[int, none]("superseded")
)

// apartQuestion asks whether a node has a version of the roster, and has begun to save events after a time or a restore.
type apartQuestion struct {
	Version uint64
	After   int64
}

func (n *Node) answerApart(_ context.Context, q apartQuestion) (bool, error) {
	return n.view.Load().rosterVersion() == q.Version && n.saving.apart(q.Version, q.After), nil
}

// mayLoseBy reports whether a newer roster may undo what the node has saved.
func (n *Node) mayLoseBy(own, newer *placement.Roster) bool {
	return own != nil && newer.Version > own.Version && n.saving.apart(own.Version, newer.Grown) &&
		(own.AloneBeside(newer) || len(own.SplitBy(newer))+len(own.MovedBy(newer)) > 0)
}

// ruling is what becomes of a doubted roster.
type ruling int

const (
	take ruling = iota
	putOff
	refuse
)

// rule asks the node's fellow holders about a doubted roster.
func (n *Node) rule(ctx context.Context, v *view, newer *placement.Roster) (r ruling) {
	// A child runs only once most of its parent's holders have its roster. If they have not, they are from backups.
	for _, parent := range v.roster.SplitBy(newer) {
		quorum := len(v.roster.Shards[parent].Holders)/2 + 1
		switch apart, _, silent := n.poll(ctx, v.roster, newer, parent); {
		case apart >= quorum:
			return refuse
		case apart+silent >= quorum:
			r = putOff
		}
	}
	// A newcomer's copy gives way to a group that runs without it, but may outvote one that is starting.
	for _, moved := range v.roster.MovedBy(newer) {
		if id := v.id; slices.Contains(v.roster.Shards[moved].Holders, id) && (v.replica(moved) == nil || !v.replica(moved).Ready()) {
			if apart, not, silent := n.poll(ctx, v.roster, newer, moved); not == 0 && apart+silent > 1 {
				r = putOff
			}
		}
	}
	return r
}

// poll counts a shard's holders by whether they have run apart from the newer roster. One
// that is silent counts only if it is still a member there.
func (n *Node) poll(ctx context.Context, own, newer *placement.Roster, shard int) (apart, not, silent int) {
	ctx, cancel := context.WithTimeout(ctx, canvassWait/2)
	defer cancel()
	holders := own.Addresses(own.Shards[shard].Holders)
	answers := inParallel(len(holders), func(i int) *int {
		switch yes, err := askApart.Call(ctx, n.calls, holders[i], apartQuestion{own.Version, newer.Grown}); {
		case err == nil && yes:
			return &apart
		case err == nil:
			return &not
		case newer.ID(holders[i]) != 0:
			return &silent
		}
		return new(int)
	})
	for _, count := range answers {
		*count++
	}
	return apart, not, silent
}

// settleDoubts rules on each roster that learn has held back.
func (n *Node) settleDoubts(ctx context.Context) {
	for ctxtime.Sleep(ctx, searchEvery) {
		var newer *placement.Roster
		select {
		case newer = <-n.doubted:
		case <-ctx.Done():
			return
		}
		v := n.view.Load()
		if !n.mayLoseBy(v.roster, newer) {
			continue
		}
		if v.roster.AloneBeside(newer) {
			n.stopAlone()
			continue
		}
		r := n.rule(ctx, v, newer)
		for ; r == putOff && n.view.Load().rosterVersion() == v.roster.Version && ctxtime.Sleep(ctx, gossipEvery); v = n.view.Load() {
			r = n.rule(ctx, v, newer)
		}
		switch r {
		case take:
			n.learn(news{Roster: newer, sure: true})
		case refuse:
			n.turnAway(ctx, newer, len(v.roster.Shards))
		case putOff:
		}
	}
}

// turnAway stops the nodes that know of more shards than the cluster has.
func (n *Node) turnAway(ctx context.Context, newer *placement.Roster, shards int) {
	ctx, cancel := context.WithTimeout(ctx, canvassWait)
	defer cancel()
	inParallel(len(newer.Members), func(i int) error {
		_, err := tellApart.Call(ctx, n.calls, newer.Members[i].Address, shards)
		return err // One that is away will offer its roster again.
	})
}

func (n *Node) hearApart(_ context.Context, shards int) (none, error) {
	if roster := n.view.Load().roster; roster != nil && len(roster.Shards) > shards {
		n.halt(supersededFile, errSuperseded)
	}
	return false, nil
}

// claims reports whether the node is sure that an address is a member of its cluster.
func (n *Node) claims(address string) bool {
	v := n.view.Load()
	return v.confirmed && v.id != 0 && v.roster.ID(address) != 0
}

// claimed hears that another cluster has the node as a member. A lone node would have joined that, had it been in touch.
func (n *Node) claimed(by string) {
	if roster := n.view.Load().roster; roster != nil && len(roster.Members) == 1 && !n.cfg.TrustDisk {
		n.halt(aloneFile, fmt.Errorf("%s has dialled from another cluster: %w", by, errRanAlone))
	}
}

func (n *Node) stopAlone() {
	if !n.cfg.TrustDisk {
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
