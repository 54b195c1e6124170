package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"

	"github.com/skewmon/skewmon/internal/cluster/node/reading"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A shard that is restored from before a split parts from its child again, once its disk is trusted. If some node has a copy
// of the child, that goes on, and gives readers the verdicts that the parent has lost. If none has,
// the parent founds it afresh. Until then the parent judges predicates that are not its own, so it is not read.

const (
	askHasCopy   = transport.Method[int, bool]("has-copy")
	tellForecast = transport.Method[forecast, none]("forecast")
)

var (
	inheritanceCall = shardCall[none, heritage]{"inheritance", slowWait}
	rejudgeCall     = shardCall[entry.Rejudge, none]{"rejudge", slowWait}
	regateCall      = shardCall[placement.Parting, none]{"regate", quickWait}
)

// heritage describes a child's verdicts, and the rules that they may be of.
type heritage struct {
	Ends   reading.Ends
	Narrow placement.Narrow
}

// forecast tells a restored parent's node whether the child will be forked there.
type forecast struct {
	Child int
	Forks bool
}

// repart prepares a split of which the child is already born, and returns the voters that it is to found, if any.
func (h *held) repart(ctx context.Context, roster *placement.Roster, child int) (voters []uint64, _ error) {
	n, parent := h.n, roster.Shards[h.shard]
	if err := h.catchUp(ctx); err != nil || missingChild(h.Machine, h.shard, roster) != child {
		return nil, errNotServing
	}
	if !n.trusts() {
		n.refuseMixed(h.shard)
		return nil, errNotServing
	}
	copied, err := n.anyCopy(ctx, roster.Addresses(slices.Concat(roster.Shards[child].All(), parent.All())), child)
	if err != nil {
		return nil, err
	}
	var kept heritage
	if copied {
		// The child may need those nodes for its quorum, or may not.
		_ = n.foretell(ctx, roster.Addresses(parent.All()), forecast{Child: child})
		if kept, err = inheritanceCall.ask(ctx, n, child, false); err != nil {
			return nil, err
		}
	} else if settled, _ := h.settled(ctx, parent.Holders); settled {
		voters = parent.Holders
	} else {
		return nil, errNotServing
	}
	wide := h.addKinds(kept.Narrow).WideRules()
	// The last verdict must stay the last until the split.
	if won, err := h.awaitControl(ctx, func(b *entry.Builder) { b.Hold(entry.Hold{Version: h.Machine.Rules().Version + 1}) }); !won {
		return nil, cmp.Or(err, errNotServing)
	}
	last, seconded := h.SecondedEnd(ctx)
	if !seconded {
		return nil, errNotServing
	}
	parting := placement.Parting{Child: child, Common: last, Last: last, Founders: voters, Wide: wide, Rejudged: h.Machine.HasRejudged()}
	if copied {
		shared, after := h.Machine.Eras().Shared(kept.Ends.Eras, last), roster.Shards[child].After
		if parting.Common = min(last, max(kept.Ends.Expired, shared), after); shared < min(kept.Ends.Expired, after) {
			// Neither has the verdicts that follow.
			if _, err := rejudgeCall.ask(ctx, n, child, entry.Rejudge{Shared: shared}); err != nil {
				return nil, err
			}
		}
	}
	if _, err := regateCall.ask(ctx, n, controlShard, parting); err != nil {
		return nil, err
	}
	if err := h.record(ctx, parting); err != nil {
		return nil, err
	}
	return voters, n.foretell(ctx, roster.Addresses(voters), forecast{child, true})
}

func partingKey(child int) string { return "parting/" + strconv.Itoa(child) }

// record keeps a parting in the parent's own store, since an archive that starts later may have a newer roster without it.
func (h *held) record(ctx context.Context, p placement.Parting) error {
	p.Founders = nil
	put := entry.Put{Key: partingKey(p.Child)}
	put.Value, _ = json.Marshal(p) // Numbers and strings always encode.
	_, put.IfVersion = h.Machine.Get(put.Key)
	if won, err := h.commitControl(ctx, func(b *entry.Builder) { b.Put(put) }); !won {
		return cmp.Or(err, errNotServing)
	}
	return nil
}

// undoneParting returns one of the shard's partings that the roster lacks, or nil.
func (h *held) undoneParting() *placement.Parting {
	roster := h.n.view.Load().roster
	for child, seats := range roster.Shards[:roster.Born()] {
		if seats.Split == nil || seats.Split.Parent != h.shard || child >= h.Machine.Descent().Shards {
			continue
		}
		if value, version := h.Machine.Get(partingKey(child)); version > 0 {
			if p := new(placement.Parting); json.Unmarshal(value, p) == nil && roster.Regate(*p) != roster {
				return p
			}
		}
	}
	return nil
}

// misgated reports whether the roster would lead readers wrongly from the shard to its children.
func (h *held) misgated() bool { return h.lacksSplit(h.Machine) || h.undoneParting() != nil }

// keepGates puts an undone parting back in the roster.
func (h *held) keepGates(ctx context.Context) {
	if p := h.undoneParting(); p != nil && h.Leads() {
		_, _ = regateCall.ask(ctx, h.n, controlShard, *p) // It is tried until the roster has it.
	}
}

func (h *held) rejudge(ctx context.Context, r entry.Rejudge) (none, error) {
	_, err := h.commitControl(ctx, func(b *entry.Builder) { b.Rejudge(r) })
	return false, err
}

// addKinds adds those of all the rules that the shard has had. What its node has heard may be more, or less.
func (h *held) addKinds(others placement.Narrow) placement.Narrow {
	narrow := placement.Narrow{}
	maps.Copy(narrow, others)
	own := h.Machine.Rules()
	for _, set := range own.Sets() {
		narrow.Add(set)
	}
	return narrow
}

// anyCopy reports whether one of the nodes has anything of a shard. It takes them all to say no.
func (n *Node) anyCopy(ctx context.Context, addresses []string, shard int) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, slowWait)
	defer cancel()
	failures := make([]error, len(addresses))
	if slices.Contains(inParallel(len(addresses), func(i int) (has bool) {
		if has, failures[i] = askHasCopy.Call(ctx, n.calls, addresses[i], shard); has {
			cancel()
		}
		return has
	}), true) {
		return true, nil
	}
	return false, errors.Join(failures...)
}

func (n *Node) tellHasCopy(_ context.Context, shard int) (bool, error) {
	v := n.view.Load()
	if h := v.replica(shard); h != nil {
		return !h.Replica.Status().Blank, nil
	}
	n.nursery.mu.Lock()
	defer n.nursery.mu.Unlock()
	if planted, err := replica.Planted(n.cfg.FS, n.cfg.shardDir(shard)); planted || err != nil || v.roster == nil {
		// Only a replica can tell what its folder holds.
		return false, errNotServing
	}
	return false, nil
}

func (n *Node) foretell(ctx context.Context, addresses []string, f forecast) error {
	ctx, cancel := context.WithTimeout(ctx, slowWait)
	defer cancel()
	return errors.Join(inParallel(len(addresses), func(i int) error {
		_, err := tellForecast.Call(ctx, n.calls, addresses[i], f)
		return err
	})...)
}

func (n *Node) hearForecast(_ context.Context, f forecast) (none, error) {
	if f.Forks {
		return false, n.makeWay(f.Child)
	}
	n.nursery.mu.Lock()
	forks, told := n.nursery.forks[f.Child]
	n.nursery.forks[f.Child] = false
	n.nursery.mu.Unlock()
	if forks || !told {
		n.learn(news{})
	}
	return false, nil
}

// makeWay has the node wait for a fork, in place of any empty replica that it runs.
func (n *Node) makeWay(child int) error {
	n.arranging.Lock()
	defer n.arranging.Unlock()
	v := *n.view.Load()
	if v.roster == nil || child < 0 || child >= len(v.held) || !v.roster.Shards[child].Has(v.id) {
		return errNotServing
	}
	h := v.replica(child)
	if h != nil {
		if !h.Replica.Status().Blank {
			return errNotServing
		}
		v.held = slices.Clone(v.held)
		v.held[child] = nil
		n.view.Store(&v)
		_ = h.close() // It has nothing to save.
	}
	n.nursery.mu.Lock()
	defer n.nursery.mu.Unlock()
	if h != nil {
		if err := replica.Uproot(n.cfg.FS, h.dir); err != nil {
			return err
		}
	}
	n.nursery.forks[child], n.nursery.started[child] = true, false
	return nil
}

// inheritance says which of its parent's verdicts the shard has.
func (h *held) inheritance(ctx context.Context, _ none) (heritage, error) {
	if err := h.catchUp(ctx); err != nil || h.Machine.Descent().Shard != h.shard {
		return heritage{}, errNotServing
	}
	return heritage{h.ends(), h.addKinds(nil)}, nil
}

func (h *held) regate(ctx context.Context, p placement.Parting) (none, error) {
	_, err := h.changeRoster(ctx, func(current *placement.Roster) (*placement.Roster, error) {
		if p.Child < 0 || p.Child >= len(current.Shards) || current.Shards[p.Child].Split == nil {
			return nil, errNotServing
		}
		return current.Regate(p), nil
	})
	if err == nil {
		h.n.announce()
	}
	return false, err
}
