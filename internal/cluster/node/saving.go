package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/ingest"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// sink takes the SDK's frames.
type sink struct{ n *Node }

// Submit implements ingest.Sink. A client goes to a node that holds its shard,
// so that frames cross the network no more often than replication needs.
func (s sink) Submit(f *event.Frame, age time.Duration, r ingest.Receipt) {
	v := s.n.view.Load()
	if v.layout != nil {
		home := v.layout.Home(f.Process)
		holders := v.roster.Shards[home].Holders
		h := v.held[home]
		serving := h != nil && h.Serving()
		if serving && (len(v.held) == 1 || !h.cutOff()) {
			if why := s.n.gate.refusesFrame(f); why != "" {
				host.Refuse(f, r, wire.Outcome{Code: wire.Overloaded, Message: why})
			} else {
				h.offer(f, age, r)
			}
			return
		}
		if serving || !slices.Contains(holders, v.id) || h != nil && (h.joining || h.cutOff() || h.StandsBy()) {
			others := slices.DeleteFunc(slices.Clone(holders), func(id uint64) bool { return id == v.id })
			host.Refuse(f, r, wire.Outcome{Code: wire.Moved, Nodes: v.roster.Addresses(others)})
			return
		}
	}
	host.Refuse(f, r, notCaughtUp)
}

// holdsAll reports whether the node has a replica of every shard, and something is true of each.
func (v *view) holdsAll(is func(*held) bool) bool {
	return len(v.held) > 0 && !slices.ContainsFunc(v.held, func(h *held) bool { return h == nil || !is(h) })
}

// Gather implements ingest.Gatherer.
func (s sink) Gather() {
	for _, h := range s.n.view.Load().held {
		if h != nil {
			h.Gather()
		}
	}
}

// Gathered implements ingest.Gatherer.
func (s sink) Gathered() {
	for _, h := range s.n.view.Load().held {
		if h != nil {
			h.Gathered()
		}
	}
}

// Status implements ingest.Sink.
func (s sink) Status() ingest.Status {
	v := s.n.view.Load()
	if v.rules.Set == nil {
		return ingest.Status{Cluster: v.introduction()}
	}
	limits := s.n.clockLimits(v.rules)
	status := ingest.Status{Cluster: v.cluster(), Epsilon: limits.Epsilon, MaxDrift: limits.MaxDrift}
	// An upgrade may have left the node nothing to judge.
	status.Ready, status.SitsOut = s.n.inStep() == nil && !v.holdsAll((*held).LogOnly), v.holdsAll((*held).StandsBy)
	status.Nodes, status.Phase = s.n.Nodes(), v.phase()
	var replicas time.Duration
	for _, h := range v.held {
		if h != nil {
			h.cutOff() // This keeps its answer current, for a probe of the node that comes only now and then.
			status.Ready = status.Ready && (!h.Serving() || !h.last.Load())
			// An outdated replica sends its clients on. If its node lagged too, those of a shard that it still judges would stay with an heir.
			status.Lags = status.Lags || h.Machine.Succession().Role == shard.Rehearsing || h.Serving() && h.Replica.Lags()
			// A client that came now would resend what it has under way, and fall behind the others.
			status.Lags = status.Lags || h.late.Crowded(socktime.Now())
			status.Backlog = status.Backlog || h.Machine.Backlog()
			status.Marks += h.Machine.NewestMark()
			status.Queued = max(status.Queued, h.Queued())
			status.Busy, replicas = status.Busy+h.Replica.Busy(), replicas+1
		}
	}
	status.Busy /= max(replicas, 1)
	// No shard has two slow replicas, so the clients have somewhere to go.
	if status.Ready && replicas > 0 && !slices.ContainsFunc(v.held, func(h *held) bool { return h != nil && !h.slow() }) {
		status.Ready, status.SitsOut = false, true
	}
	return status
}

// phase has the holders of the node's first shard take turns with their clients' flushes. But a busy judge
// waits for all their frames, so the first would only wait for the last. See journal/decisions/the-node-around-the-judge.md.
func (v *view) phase() wire.Phase {
	for shard, h := range v.held {
		holders := v.roster.Shards[shard].Holders
		switch i := slices.Index(holders, v.id); {
		case i < 0:
		case h != nil && h.Machine.Busy():
			return 0
		default:
			return wire.PhaseOf(i, len(holders))
		}
	}
	return 0
}

var (
	saveCall = shardCall[[]event.Frame, none]{"save", api.QuorumTimeout}
	syncCall = shardCall[none, synced]{"sync", api.QuorumTimeout}
)

// backlogWait is how long a read waits for the detector. A long backlog is no lack
// of quorum, so the read then gets what is decided so far.
const backlogWait = 3 * time.Second

// routable returns the view once it can say where each process lives.
func (n *Node) routable(ctx context.Context) (*view, error) {
	for began := time.Now(); ; {
		if v := n.view.Load(); v.layout != nil {
			return v, nil
		}
		if time.Since(began) > electionWait || !ctxtime.Sleep(ctx, retryEvery) {
			return nil, cmp.Or(n.inStep(), errNotServing)
		}
	}
}

// Nodes implements api.Backend.
func (n *Node) Nodes() (addresses []string) {
	if roster := n.view.Load().roster; roster != nil {
		for _, m := range roster.Members {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}

// Save implements api.Backend.
func (n *Node) Save(ctx context.Context, frames []event.Frame) error {
	v, err := n.routable(ctx)
	if err != nil || len(frames) == 0 {
		return err
	}
	if why := n.gate.refusesRequest(frames); why != "" {
		return api.Errorf(api.CodeOverloaded, "%s", why)
	}
	byHome, began := make([][]event.Frame, v.layout.Shards), socktime.Now()
	for _, f := range frames {
		home := v.layout.Home(f.Process)
		byHome[home] = append(byHome[home], f)
	}
	err = n.saveAll(ctx, byHome, began)
	several := slices.ContainsFunc(frames, func(f event.Frame) bool { return f.Process != frames[0].Process })
	if err != nil && (several && codeOf(err).Temporary() || codeOf(err) == api.CodeDiskFull) {
		n.tellHeldUp(ctx, byHome)
	}
	return err
}

func (n *Node) saveAll(ctx context.Context, byHome [][]event.Frame, began int64) (worst error) {
	for _, err := range inParallel(len(byHome), func(home int) (err error) {
		if len(byHome[home]) > 0 {
			_, err = saveCall.insist(ctx, n, home, byHome[home])
		}
		// An attempt that went unanswered at another replica may still be saved.
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code.Temporary() && n.doubts(home, began) {
			refusal.Outcome = api.Unknown
		}
		return err
	}) {
		worst = host.Worse(worst, err)
	}
	return worst
}

func (h *held) save(ctx context.Context, frames []event.Frame) (none, error) {
	return false, h.Save(ctx, frames, h.hearPoster)
}

func (h *held) hearPoster(r host.Rival) { h.n.hearRival(r, false) }

// Sync implements api.Backend. It starts again if any shard has split meanwhile.
func (n *Node) Sync(ctx context.Context) error {
	for {
		v, err := n.routable(ctx)
		if err != nil {
			return err
		}
		known := make([]synced, v.layout.Shards)
		err = cmp.Or(inParallel(len(known), func(shard int) (err error) {
			known[shard], err = syncCall.insist(ctx, n, shard, false)
			return n.blameTie(ctx, shard, err)
		})...)
		if err != nil {
			return err
		}
		settled := !slices.ContainsFunc(known, func(s synced) bool { return s.Shards > v.roster.Born() })
		if !settled || !n.knows(known[controlShard].Versions) {
			if err := n.SyncRules(ctx); err != nil {
				return err
			}
		}
		if settled {
			return nil
		}
		if !ctxtime.Sleep(ctx, retryEvery) {
			return api.Errorf(api.CodeNoQuorum, "a shard is being split")
		}
	}
}

// synced is what a replica's node knows of once the replica has caught up.
type synced struct {
	Shards   int
	Versions versions
}

func (n *Node) knows(other versions) bool {
	v := n.view.Load()
	return v.rosterVersion() >= other.Roster && v.rules.Version >= other.Rules
}

func (h *held) sync(ctx context.Context, _ none) (synced, error) {
	err := h.decide(ctx)
	v := h.n.view.Load()
	return synced{max(h.Machine.Descent().Shards, len(v.roster.Shards)), versions{v.rosterVersion(), v.rules.Version}}, err
}

// decide returns once the replica has decided all that was saved before the call, or has tried for long.
func (h *held) decide(ctx context.Context) error {
	if err := h.Barrier(ctx); err != nil {
		return err
	}
	if h.shard == controlShard || h.n.view.Load().layout == nil {
		h.report()
	}
	decide := h.Drain
	if layout := h.n.view.Load().layout; layout != nil && layout.Shards > 1 {
		decide = h.importer.CatchUp
	}
	deciding, cancel := context.WithTimeout(ctx, backlogWait)
	defer cancel()
	err := decide(deciding)
	if err == nil && h.AwaitEnds(deciding) {
		err = decide(deciding)
	}
	if deciding.Err() == nil {
		return err
	}
	return ctx.Err()
}
