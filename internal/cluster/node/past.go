package node

import (
	"context"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/node/lookback"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/model/past"
)

// This is the node's side of package lookback.

// pastWait is how long a peer may take over a question about the past, which gives way to live events.
const pastWait = transport.MaxCallTime

var (
	selectCall   = shardCall[lookback.SelectQuery, lookback.Selected]{"select", slowWait}
	describeCall = shardCall[past.Selection, []past.Process]{"describe", pastWait}
	statesCall   = shardCall[past.Selection, []past.State]{"states", pastWait}
	planCall     = shardCall[past.Selection, past.Plan]{"plan", pastWait}
	chunksCall   = shardCall[[]past.Ask, [][]past.Chunk]{"chunks", pastWait}
	chunkCall    = shardCall[lookback.ChunkQuery, lookback.ChunkReply]{"chunk", slowWait}
	windowCall   = shardCall[pastQuery, lookback.WindowReply]{"window", pastWait}
	totalsCall   = shardCall[pastQuery, past.Report]{"totals", pastWait}
	spellsCall   = shardCall[pastQuery, lookback.SpellsReply]{"spells", pastWait}
	estateCall   = shardCall[none, lookback.Estate]{"estate", slowWait}
)

// pastQuery is a tieRequest.
type pastQuery lookback.Query

func (q pastQuery) suitsTie(h *held) bool { return lookback.Query(q).SuitsTie(h.past()) }

// handlePast says what answers each call, and gives the node its History.
func (n *Node) handlePast() {
	estateCall.handle(n, func(h *held, _ context.Context, _ none) (lookback.Estate, error) { return h.past().Estate(), nil })
	n.History = lookback.NewHistory(pastCluster{readCluster{n}}, lookback.Calls{
		Select:   bindPast(n, selectCall, lookback.Replica.Select),
		Describe: bindPast(n, describeCall, lookback.Replica.Describe),
		States:   bindPast(n, statesCall, lookback.Replica.States),
		Plan:     bindPast(n, planCall, lookback.Replica.Plan),
		Chunks:   bindPast(n, chunksCall, lookback.Replica.Chunks),
		Window:   bindQuery(n, windowCall, lookback.Replica.Window),
		Totals:   bindQuery(n, totalsCall, lookback.Replica.Totals),
		Spells:   bindQuery(n, spellsCall, lookback.Replica.Spells),
		Estate: func(ctx context.Context, shard int) (lookback.Estate, error) {
			return estateCall.ask(ctx, n, shard, false)
		},
		Chunk: func(ctx context.Context, process string, q lookback.ChunkQuery) (lookback.ChunkReply, error) {
			return chunkCall.insistHome(ctx, n, process, q)
		},
	})
}

// bindPast has the node's replicas serve a call, and returns what makes it.
func bindPast[Request, Reply any](n *Node, c shardCall[Request, Reply], serve func(lookback.Replica, context.Context, Request) (Reply, error)) lookback.Call[Request, Reply] {
	c.handle(n, func(h *held, ctx context.Context, q Request) (Reply, error) { return serve(h.past(), ctx, q) })
	return func(ctx context.Context, shard int, q Request) (Reply, error) { return c.ask(ctx, n, shard, q) }
}

// bindQuery is bindPast for a call that may be answered in a tie.
func bindQuery[Reply any](n *Node, c shardCall[pastQuery, Reply], serve func(lookback.Replica, context.Context, lookback.Query) (Reply, error)) lookback.Call[lookback.Query, Reply] {
	ask := bindPast(n, c, func(r lookback.Replica, ctx context.Context, q pastQuery) (Reply, error) {
		return serve(r, ctx, lookback.Query(q))
	})
	return func(ctx context.Context, shard int, q lookback.Query) (Reply, error) {
		return ask(ctx, shard, pastQuery(q))
	}
}

func (h *held) chunk(ctx context.Context, q lookback.ChunkQuery) (lookback.ChunkReply, error) {
	return h.past().Chunk(ctx, q)
}

func (h *held) past() lookback.Replica {
	return lookback.Replica{
		Group: h.Group, Shard: h.shard, Cluster: pastCluster{readCluster{h.n}}, History: h.n.History,
		CatchUp: h.catchUp, AwaitVerdict: h.awaitVerdict, Homes: h.homes, NotServing: errNotServing,
	}
}

func (h *held) awaitVerdict(ctx context.Context, ordinal uint64) error {
	ctx, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	return h.AwaitSaved(ctx, ordinal)
}

// pastCluster implements lookback.Cluster.
type pastCluster struct{ readCluster }

func (c pastCluster) Oldest() ([]int64, error)              { return c.n.readers.Oldest() }
func (c pastCluster) Pace(ctx context.Context) func() error { return c.n.Pace(ctx) }

// Present bounds what is decided, even where no predicate waits.
func (c pastCluster) Present() int64 { return c.n.clock.View().Wall(socktime.Now()) }

func (pastCluster) Persist(ctx context.Context, ask func() error) error {
	_, err := persist(ctx, func() (none, error) { return false, ask() })
	return err
}
