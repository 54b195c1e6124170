package node

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/api"
	"github.com/skewmon/skewmon/internal/placement"
	"github.com/skewmon/skewmon/internal/replica"
	"github.com/skewmon/skewmon/internal/rules"
	"github.com/skewmon/skewmon/internal/secure"
	"github.com/skewmon/skewmon/internal/shard/entry"
)

const (
	// controlShard is where changes to the rules and the roster are committed.
	controlShard = 0
	// rosterKey names the roster in that shard's store, from its second version on.
	rosterKey = "roster"
	// spreadWait is how long a rule change waits for each other shard to take it.
	spreadWait = 2 * time.Second
	// settleEvery is how often moving shards are asked whether they have arrived.
	settleEvery = 100 * time.Millisecond
)

var (
	rulesCall   = shardCall[rulesChange, entry.Rules]{"rules", api.QuorumTimeout}
	spreadCall  = shardCall[entry.Rules, int64]{"spread", spreadWait}
	membersCall = shardCall[Change, *placement.Roster]{"members", api.QuorumTimeout}
	settledCall = shardCall[[]uint64, bool]{"settled", quickWait}
)

// refresh takes the newest roster and rules from a node of the control shard.
func (n *Node) refresh(ctx context.Context) {
	for _, p := range n.replicasOf(controlShard) {
		if p == nil {
			return
		}
		if fresh, err := n.fetchNews(ctx, p.address); err == nil {
			n.learn(fresh)
			return
		}
	}
}

// Rules implements api.Backend.
func (n *Node) Rules() (*rules.Set, api.RulesVersion) {
	inForce := n.view.Load().rules
	return inForce.Set, api.RulesVersion{Version: inForce.Version, From: api.Time(inForce.From)}
}

type rulesChange struct {
	Source    []byte
	From      int64
	IfVersion uint64
}

// ApplyRules implements api.Backend. The change is made, for good, by one entry
// of the control shard. A shard that has no quorum takes it when it next has one.
func (n *Node) ApplyRules(ctx context.Context, set *rules.Set, from int64, ifVersion uint64) (api.RulesVersion, error) {
	v, err := n.routable(ctx)
	if err != nil {
		return api.RulesVersion{}, err
	}
	source := set.Marshal()
	if size := len(source) + len(v.rules.Placement); size > replica.MaxEntryBytes-1<<10 {
		return api.RulesVersion{}, api.Errorf(api.CodeTooLarge, "the rules take %d bytes; the limit is %d", size, replica.MaxEntryBytes)
	}
	next, err := rulesCall.insist(ctx, n, controlShard, rulesChange{source, from, ifVersion})
	if err != nil {
		return api.RulesVersion{}, err
	}
	n.learn(news{Rules: next, parsed: set})
	ctx, cancel := context.WithTimeout(ctx, spreadWait)
	defer cancel()
	starts := inParallel(v.layout.Shards, func(shard int) int64 {
		start, _ := spreadCall.insist(ctx, n, shard, next) // Its leader keeps trying.
		return max(start, next.From)
	})
	return api.RulesVersion{Version: next.Version, From: api.Time(slices.Max(starts))}, nil
}

func (h *held) changeRules(ctx context.Context, change rulesChange) (entry.Rules, error) {
	for {
		if err := h.Replica.Barrier(ctx); err != nil {
			return entry.Rules{}, err
		}
		current := h.Machine.Rules()
		if change.IfVersion != 0 && change.IfVersion != current.Version {
			return entry.Rules{}, api.Errorf(api.CodeConflict, "the rules are at version %d, not %d", current.Version, change.IfVersion)
		}
		next := entry.Rules{Version: current.Version + 1, Source: change.Source, From: change.From, Placement: current.Placement}
		won, err := h.commitControl(ctx, func(b *entry.Builder) { b.Rules(next) })
		if now := h.Machine.Rules(); now.Version == next.Version && bytes.Equal(now.Source, next.Source) {
			return now.Rules, nil
		}
		if won || err != nil {
			return next, err
		}
	}
}

// takeRules returns the time from which the shard applies the rules.
func (h *held) takeRules(ctx context.Context, next entry.Rules) (from int64, err error) {
	h.n.learn(news{Rules: next})
	if h.Machine.Rules().Version < next.Version {
		_, err = h.commitControl(ctx, func(b *entry.Builder) { b.Rules(next) })
	}
	return h.Machine.Rules().From, err
}

// ClusterPath answers GET with the roster. POST takes a Change, and answers with
// the roster that begins it.
const ClusterPath = "/v1/cluster"

// Change adds a node, drains one, or replaces one by doing both.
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
			body := json.NewDecoder(http.MaxBytesReader(w, r.Body, 4<<10))
			body.DisallowUnknownFields()
			if err := body.Decode(&change); err != nil {
				return api.Errorf(api.CodeBadInput, `the body should be like {"add":"HOST:PORT","drain":"HOST:PORT"}: %v`, err)
			}
			return n.answerChange(w, r, change)
		}},
	}
}

func (n *Node) answerChange(w http.ResponseWriter, r *http.Request, change Change) error {
	ctx, cancel := context.WithTimeout(r.Context(), api.QuorumTimeout)
	defer cancel()
	if change.Add != "" {
		if _, err := n.fetchNews(ctx, change.Add); err != nil {
			return api.Errorf(api.CodeConflict, "start the new node first, with this cluster among its --peers: %v", err)
		}
	}
	roster, err := membersCall.insist(ctx, n, controlShard, change)
	if err == nil {
		n.learn(news{Roster: roster})
		api.WriteJSON(w, roster)
	}
	return err
}

func (h *held) changeMembers(ctx context.Context, change Change) (*placement.Roster, error) {
	return h.changeRoster(ctx, func(current *placement.Roster) (*placement.Roster, error) {
		next, err := current.Change(change.Add, change.Drain)
		if err != nil {
			return nil, api.Errorf(api.CodeConflict, "%v", err)
		}
		return next, nil
	})
}

// changeRoster commits what change makes of the newest roster, unless that is the same.
func (h *held) changeRoster(ctx context.Context, change func(*placement.Roster) (*placement.Roster, error)) (*placement.Roster, error) {
	for {
		if err := h.Replica.Barrier(ctx); err != nil {
			return nil, err
		}
		h.report()
		current := h.n.view.Load().roster
		next, err := change(current)
		if err != nil || next == current {
			return next, err
		}
		// The first roster is not in the store, whose versions therefore lag by one.
		put := entry.Put{Key: rosterKey, Value: next.Marshal(), IfVersion: current.Version - 1}
		if won, err := h.commitControl(ctx, func(b *entry.Builder) { b.Put(put) }); won || err != nil {
			return next, err
		}
	}
}

// finishMoves lets nodes delete the replicas that their shards no longer need.
func (n *Node) finishMoves(ctx context.Context) {
	for pause(ctx, settleEvery) {
		v := n.view.Load()
		var arrived []int
		for shard, seats := range v.roster.Shards {
			if len(seats.Leaving) == 0 {
				continue
			}
			if done, _ := settledCall.ask(ctx, n, shard, seats.Holders); done {
				arrived = append(arrived, shard)
			}
		}
		if control := v.replica(controlShard); len(arrived) > 0 && control != nil {
			_, err := control.changeRoster(ctx, func(current *placement.Roster) (*placement.Roster, error) {
				if current.Version != v.roster.Version {
					return current, nil
				}
				return current.Settle(arrived), nil
			})
			if err != nil {
				n.cfg.Log.Debug("a finished move is not yet recorded", "error", err)
			}
		}
	}
}

// settled reports whether the shard's members are exactly the holders.
func (h *held) settled(ctx context.Context, holders []uint64) (bool, error) {
	if !slices.Contains(holders, h.id) {
		return false, errNotServing
	}
	if err := h.Replica.Barrier(ctx); err != nil {
		return false, err
	}
	status := h.Replica.Status()
	return len(status.Learners) == 0 && slices.Equal(slices.Sorted(slices.Values(status.Voters)), slices.Sorted(slices.Values(holders))), nil
}
