package node

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A split begins in the roster, which gives the new shard its processes and its parent's nodes.
// The parent's leader then commits it, and each replica forks when it applies that. Once
// the new shard runs, the roster records where its verdicts begin, and moves it to other nodes.

// nursery keeps a node from both forking a shard's folder and starting on it.
type nursery struct {
	mu sync.Mutex
	// fresh holds the shards that may take part at once, and started those that have run.
	fresh, started map[int]bool
	// forks holds the latest forecast for a restored parent's child.
	forks map[int]bool
}

// forked makes the folder of the replica's new child, unless it is replaying an old split.
func (h *held) forked(seed replica.Seed) error {
	n, v := h.n, h.n.view.Load()
	seated := seed.Group >= len(v.roster.Shards) || slices.Contains(v.roster.Shards[seed.Group].All(), h.id)
	if h.Machine.Descent().Shard != h.shard || !seated || !slices.Contains(seed.Voters, h.id) {
		return nil
	}
	n.nursery.mu.Lock()
	defer n.nursery.mu.Unlock()
	if n.nursery.started[seed.Group] || n.predates(seed.Group) {
		return nil
	}
	dir := n.cfg.shardDir(seed.Group)
	if planted, err := replica.Planted(n.cfg.FS, dir); planted || err != nil {
		return err
	}
	if err := seed.Write(dir); err != nil {
		return fmt.Errorf("splitting off shard %d: %w", seed.Group, err)
	}
	n.nursery.fresh[seed.Group] = seed.Fresh
	h.log.Info("the shard has split", "child", seed.Group)
	n.tasks.Go(func() { n.catchUpWithRoster(n.life, seed.Group+1) })
	return nil
}

// predates reports whether a shard was known to run before the node started. The node may then
// have run it too, and lost that. A second fork would pass for a sound copy, so it starts empty.
// A forecast overrules that. It needs the nursery's lock.
func (n *Node) predates(shard int) bool {
	if forks, told := n.nursery.forks[shard]; told {
		return !forks
	}
	return shard < n.first.Born()
}

// mayStart reports whether a shard's replica need not wait for its parent's to fork.
func (n *Node) mayStart(v *view, shard int) (may, fresh bool, _ error) {
	seats := v.roster.Shards[shard]
	if seats.Split == nil {
		return true, false, nil
	}
	parent := v.replica(seats.Split.Parent)
	n.nursery.mu.Lock()
	defer n.nursery.mu.Unlock()
	missed := n.predates(shard) || slices.Contains(seats.Coming, v.id) || !slices.Contains(v.roster.Shards[seats.Split.Parent].All(), v.id) ||
		parent != nil && parent.Machine.Descent().Parted > shard
	planted, err := replica.Planted(n.cfg.FS, n.cfg.shardDir(shard))
	if err != nil || !planted && !missed {
		return false, false, err
	}
	fresh = n.nursery.fresh[shard] && !n.nursery.started[shard]
	n.nursery.started[shard] = true
	return true, fresh, nil
}

// catchUpWithRoster starts what waited for a fork. If the node knows of fewer than the given
// number of shards, it first asks the control shard.
func (n *Node) catchUpWithRoster(ctx context.Context, shards int) {
	if len(n.view.Load().roster.Shards) < shards {
		n.refresh(ctx)
	}
	n.learn(news{})
}

// dueSplit returns the split that the replica should see into its shard's log, or nil.
func (h *held) dueSplit(ctx context.Context) *entry.Split {
	v := h.n.view.Load()
	child := missingChild(h.Machine, h.shard, v.roster)
	if child == 0 || v.layout == nil || !h.Leads() {
		return nil
	}
	splits := v.roster.Splits()
	split := &entry.Split{Child: child, Placement: v.layout.With(splits[:len(splits)-(len(v.roster.Shards)-1-child)]).Marshal()}
	if seats := v.roster.Shards[child]; seats.Young {
		split.Voters = seats.Holders
		return split
	}
	var err error
	if split.Voters, err = h.repart(ctx, v.roster, child); err != nil {
		return nil
	}
	return split
}

// missingChild returns the shard's first child that its machine has not split off, or 0.
func missingChild(m *shard.Machine, parent int, roster *placement.Roster) int {
	for child := m.Descent().Shards; child > 0 && child < len(roster.Shards); child++ {
		if split := roster.Shards[child].Split; split != nil && split.Parent == parent {
			return child
		}
	}
	return 0
}

// lacksSplit reports whether the machine would judge predicates that a running child has taken over.
func (h *held) lacksSplit(m *shard.Machine) bool { return h.lacksSplitIn(m, h.n.view.Load().roster) }

func (h *held) lacksSplitIn(m *shard.Machine, roster *placement.Roster) bool {
	child := missingChild(m, h.shard, roster)
	return child > 0 && child < roster.Born()
}

// mayLackSplit also goes by a roster that the node has yet to rule on or to store. The child may have
// a copy of its own, and would then never get the events that the parent saved after the ruling.
func (h *held) mayLackSplit(m *shard.Machine) bool {
	// The doubt ends after the view has changed, so it is read first.
	newer := h.n.doubted.Load()
	own := h.n.view.Load().roster
	mayTake := newer != nil && newer.Version > own.Version && (!h.n.deferred.Load() || h.n.pledged.Load() > own.Version)
	return h.lacksSplitIn(m, own) || mayTake && h.lacksSplitIn(m, newer)
}

// grow takes the next step towards the wanted number of shards.
func (n *Node) grow(ctx context.Context, v *view) {
	r, room := v.roster, n.room(ctx)
	next := r.Grow(v.layout, room)
	if len(next.Shards) > len(r.Shards) && !n.maySplit(ctx, v, next.Shards[len(r.Shards)].Split.Parent) {
		return
	}
	if r.Born() < len(r.Shards) {
		if after, agreed := n.agreedBirth(ctx, v, r.Born()); agreed {
			old, _ := n.oldHolders(ctx, v, r.Shards[r.Born()].Split.Parent)
			next = r.Bear(after, room, append(n.down(), old...)...)
		}
	} else if next != r {
		if fits, err := n.affords(ctx, next); err != nil {
			return
		} else if !fits {
			next = r.Grown()
		}
	}
	if next != r {
		n.propose(ctx, v, next)
	}
}

// splitWait is why the split that would follow a version of the roster does not begin.
type splitWait struct {
	roster uint64
	why    string
}

// maySplit reports whether each of a shard's holders that answers would fork.
func (n *Node) maySplit(ctx context.Context, v *view, parent int) bool {
	old, sure := n.oldHolders(ctx, v, parent)
	if len(old) > 0 {
		n.splitWait.Store(&splitWait{v.roster.Version, fmt.Sprintf("the split of shard %d waits until %s is upgraded", parent, n.nameOf(old[0]))})
	}
	return len(old) == 0 && sure
}

// oldHolders lists those of a shard whose judge is older than that in charge. They apply nothing, so a child would lack their replicas.
func (n *Node) oldHolders(ctx context.Context, v *view, parent int) (old []uint64, sure bool) {
	ctx, cancel := n.briefly(ctx, quickWait)
	defer cancel()
	holders := v.roster.Shards[parent].Holders
	standings := inParallel(len(holders), func(i int) host.Standing {
		ctx, stop := v.whileLively(ctx, holders[i])
		defer stop()
		standing, _ := askStanding.Call(ctx, n.calls, n.nameOf(holders[i]), addressed[none]{Shard: parent}) // It then names no judge.
		return standing
	})
	inCharge := slices.MaxFunc(standings, func(a, b host.Standing) int { return a.InCharge - b.InCharge }).InCharge
	for i, s := range standings {
		if s.Role == shard.Outdated || s.Own != 0 && s.Own < inCharge {
			old = append(old, holders[i])
		}
	}
	// One that is in touch, but too slow to answer, may be old too.
	return old, ctx.Err() == nil
}

// homes reports whether the replica is still the processes' home. Ask after reading about
// them, since what it has of those that have moved away is only a copy.
func (h *held) homes(processes ...string) bool {
	layout := h.n.view.Load().layout
	return layout != nil && layout.Shards >= h.Machine.Descent().Shards &&
		!slices.ContainsFunc(processes, func(process string) bool { return layout.Home(process) != h.shard })
}
