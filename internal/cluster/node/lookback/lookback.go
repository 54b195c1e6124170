// Package lookback answers questions about the past. Each Replica gives its shard's part, and History asks
// for the parts and adds them up.
package lookback

import (
	"context"

	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/cluster/node/reading"
	"github.com/skewmon/skewmon/internal/model/past"
)

// Cluster is what this package needs of its node.
type Cluster interface {
	View() reading.View
	// Routable returns the view once it has a layout.
	Routable(context.Context) (reading.View, error)
	// Oldest is reading.Desk.Oldest.
	Oldest() ([]int64, error)
	// Present is the cluster's time.
	Present() int64
	// Pace returns what a long read calls, to give way to live events.
	Pace(context.Context) func() error
	// Persist repeats ask for as long as an election may take, while no replica answers.
	Persist(ctx context.Context, ask func() error) error
}

// Call is answered by any replica of a shard.
type Call[Request, Reply any] func(ctx context.Context, shard int, q Request) (Reply, error)

// Calls reach the methods of Replica that have their names.
type Calls struct {
	Select   Call[SelectQuery, Selected]
	Describe Call[past.Selection, []past.Process]
	States   Call[past.Selection, []past.State]
	Plan     Call[past.Selection, past.Plan]
	Chunks   Call[[]past.Ask, [][]past.Chunk]
	Window   Call[Query, WindowReply]
	Totals   Call[Query, past.Report]
	Spells   Call[Query, SpellsReply]
	Estate   func(ctx context.Context, shard int) (Estate, error)
	// Chunk goes to the process's home, and rides out an election or a split.
	Chunk func(ctx context.Context, process string, q ChunkQuery) (ChunkReply, error)
}

// History implements api.History for the whole cluster.
type History struct {
	cluster Cluster
	calls   Calls
	// passes has a token for each pass of a report that the node's replicas are making.
	passes chan struct{}
}

// NewHistory returns one that keeps nothing between questions.
func NewHistory(cluster Cluster, calls Calls) *History {
	return &History{cluster, calls, make(chan struct{}, passesAtOnce())}
}

// Replica is one that runs on the node.
type Replica struct {
	*host.Group
	Shard   int
	Cluster Cluster
	History *History
	// CatchUp returns once it has all that was committed before the call, and AwaitVerdict once a verdict
	// is saved. Both give up in time for another replica to be asked.
	CatchUp      func(context.Context) error
	AwaitVerdict func(ctx context.Context, ordinal uint64) error
	// Homes reports whether the processes all belong to the shard.
	Homes func(processes ...string) bool
	// NotServing is its answer where another must be asked.
	NotServing error
}

func persist[Reply any](ctx context.Context, c Cluster, ask func() (Reply, error)) (reply Reply, _ error) {
	err := c.Persist(ctx, func() (err error) {
		reply, err = ask()
		return err
	})
	return reply, err
}
