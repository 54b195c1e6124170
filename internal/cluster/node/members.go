package node

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/workerpool"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

const (
	// rosterKey names the roster in the control shard's store, from its second version on.
	rosterKey = "roster"
	// settleEvery is how often moving shards are asked whether they have arrived.
	settleEvery = 100 * time.Millisecond
)

var (
	membersCall = shardCall[Change, *placement.Roster]{"members", api.QuorumTimeout}
	settledCall = shardCall[[]uint64, bool]{"settled", quickWait}
)

// ClusterPath answers GET with the roster. POST takes a Change, and answers with
// the roster that begins it.
const ClusterPath = api.RosterPath

// Change adds nodes, with commas between, drains one, or replaces one by doing both.
type Change struct {
	Add   string `json:"add,omitempty"`
	Drain string `json:"drain,omitempty"`
}

func (n *Node) clusterRoutes() []api.Route {
	return []api.Route{
		{Pattern: "GET " + ClusterPath, Role: secure.Read, Handle: func(w http.ResponseWriter, r *http.Request) error {
			return n.answerChange(w, r, Change{})
		}},
		{Pattern: "POST " + ClusterPath, Role: secure.Admin, Handle: func(w http.ResponseWriter, r *http.Request) error {
			var change Change
			if err := readJSON(w, r, &change, `{"add":"HOST:PORT","drain":"HOST:PORT"}`); err != nil {
				return err
			}
			return n.answerChange(w, r, change)
		}},
		{Pattern: "GET " + api.ShardsPath, Role: secure.Read, Handle: n.getShards},
		{Pattern: "POST " + RetirePath, Role: secure.Admin, Handle: n.postRetire},
		{Pattern: "POST /v1/superseded", Role: secure.Send, Handle: n.postSuperseded},
	}
}

// readJSON decodes a small body, which should be like the example.
func readJSON(w http.ResponseWriter, r *http.Request, into any, example string) error {
	body := json.NewDecoder(http.MaxBytesReader(w, r.Body, 4<<10))
	body.DisallowUnknownFields()
	if err := body.Decode(into); err != nil {
		return api.Errorf(api.CodeBadInput, "the body should be like %s: %v", example, err)
	}
	return nil
}

func (n *Node) answerChange(w http.ResponseWriter, r *http.Request, change Change) error {
	ctx, cancel := context.WithTimeout(r.Context(), api.QuorumTimeout)
	defer cancel()
	if added := strings.FieldsFunc(change.Add, func(c rune) bool { return c == ',' }); len(added) > 0 {
		if err := n.checkAdding(ctx, added); err != nil {
			return err
		}
	}
	roster, err := membersCall.insist(ctx, n, controlShard, change)
	if err == nil {
		_ = n.learnInTime(ctx, news{Roster: roster}) // The change is made all the same.
		api.WriteJSON(w, roster.Brief())
	}
	return err
}

// learnRoster returns once the node has the roster that was newest at the call.
func (n *Node) learnRoster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, api.QuorumTimeout)
	defer cancel()
	roster, err := membersCall.insist(ctx, n, controlShard, Change{})
	if err != nil {
		return err
	}
	err = n.learnInTime(ctx, news{Roster: roster})
	for err == nil && n.view.Load().rosterVersion() < roster.Version {
		if !ctxtime.Sleep(ctx, searchEvery) {
			return api.Errorf(api.CodeNoQuorum, "this node is holding back a change to the cluster; ask another")
		}
	}
	return err
}

func (h *held) changeMembers(ctx context.Context, change Change) (*placement.Roster, error) {
	if change != (Change{}) {
		if _, err := h.n.checkRoll(ctx); err != nil {
			return nil, err
		}
	}
	return h.changeRoster(ctx, func(current *placement.Roster) (*placement.Roster, error) {
		next, err := current.Change(change.Add, change.Drain, h.n.room(ctx), h.n.down()...)
		if err != nil {
			return nil, api.Errorf(api.CodeConflict, "%v", err)
		}
		if next != current {
			next.Orders = current.OrdersWith(time.Now().UnixNano())
		}
		if next.Nodes() > current.Nodes() {
			next.Wanted = max(next.Wanted, next.Target(placement.DefaultShards(next.Nodes(), workerpool.Cores(), h.Machine.Rules().Set)))
		} else if next.Nodes() < current.Nodes() {
			next.Wanted = 0
		}
		return next, nil
	})
}

// down lists the members that this node has no link to.
func (n *Node) down() (ids []uint64) {
	for id, p := range n.view.Load().peers {
		if !p.link.State().Up {
			ids = append(ids, id)
		}
	}
	return ids
}

// changeRoster commits what change makes of the newest roster, unless that is the same.
func (h *held) changeRoster(ctx context.Context, change func(*placement.Roster) (*placement.Roster, error)) (*placement.Roster, error) {
	for {
		if err := h.Barrier(ctx); err != nil {
			return nil, err
		}
		kept, stored := h.storedRoster()
		h.report()
		current := h.n.view.Load().roster
		if kept != nil && (kept.Overrules(current) || kept.HasLeapt(current)) {
			h.n.rival.Store(kept)
			return nil, errNotServing
		}
		// The first roster is not in the store, whose versions therefore lag by one. If they lag
		// by more, the store is from an older backup than some node's roster, and catches up.
		if stored < current.Version-1 {
			if _, err := h.putRoster(ctx, current, stored); err != nil {
				return nil, err
			}
			continue
		}
		next, err := change(current)
		if err != nil || next == current {
			return next, err
		}
		if won, err := h.putRoster(ctx, next, current.Version-1); won || err != nil {
			return next, err
		}
	}
}

func (h *held) putRoster(ctx context.Context, roster *placement.Roster, ifVersion uint64) (won bool, _ error) {
	put := entry.Put{Key: rosterKey, Value: roster.Marshal(), IfVersion: ifVersion}
	return h.commitControl(ctx, func(b *entry.Builder) { b.Put(put) })
}

// finishMoves lets nodes delete the replicas that their shards no longer need, and sees to splits.
func (n *Node) finishMoves(ctx context.Context) {
	for ctxtime.Sleep(ctx, settleEvery) {
		v := n.view.Load()
		var arrived []int
		for shard, seats := range v.roster.Shards {
			if !seats.Moving() {
				continue
			}
			if done, _ := settledCall.ask(ctx, n, shard, seats.Holders); done {
				arrived = append(arrived, shard)
			}
		}
		if len(arrived) > 0 {
			n.propose(ctx, v, v.roster.Settle(arrived))
		} else {
			n.grow(ctx, v)
		}
	}
}

// settled reports whether the shard's members are exactly the holders.
func (h *held) settled(ctx context.Context, holders []uint64) (bool, error) {
	if !slices.Contains(holders, h.id) {
		return false, errNotServing
	}
	if err := h.Barrier(ctx); err != nil {
		return false, err
	}
	status := h.Replica.Status()
	return len(status.Learners) == 0 && slices.Equal(slices.Sorted(slices.Values(status.Voters)), slices.Sorted(slices.Values(holders))), nil
}

// propose commits the successor of a view's roster, unless that has one already.
func (n *Node) propose(ctx context.Context, v *view, next *placement.Roster) {
	control := v.replica(controlShard)
	if control == nil {
		return
	}
	_, err := control.changeRoster(ctx, func(current *placement.Roster) (*placement.Roster, error) {
		if current.Version != v.roster.Version {
			return current, nil
		}
		return next, nil
	})
	if err != nil {
		n.cfg.Log.Debug("the next roster is not yet saved", "error", err)
	} else if next.Born() != v.roster.Born() || len(next.Shards) != len(v.roster.Shards) {
		n.announce()
	}
}
