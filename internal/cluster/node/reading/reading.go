// Package reading gives readers the verdicts of the whole cluster. It makes and reads cursors, merges the
// shards' logs in an order that survives splits and restores, and serves pages to nodes that hold no replica.
package reading

import (
	"context"
	"strconv"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/clusterid"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// Cluster is what reading needs of its node.
type Cluster interface {
	View() View
	// Routable returns the view once it has a layout.
	Routable(context.Context) (View, error)
	// LearnRoster returns once the view has the roster that was newest at the call.
	LearnRoster(context.Context) error
	// Obstacle says why the view has no roster.
	Obstacle() string
	// Replica returns the node's replica of a shard, or the zero value.
	Replica(shard int) Replica
	// Ends is for a reader that has waited so long. It needs no quorum.
	Ends(shard int, waited time.Duration) Ends
	// Page gets Desk.Answer from any replica of a shard, and Search gets Desk.Search.
	Page(ctx context.Context, shard int, q PageQuery) (Page, error)
	Search(ctx context.Context, shard int, q SearchQuery) (SearchReply, error)
	// Unavailable reports whether their error says only that no replica answered.
	Unavailable(error) bool
}

// Replica is one that runs on the node.
type Replica struct {
	*host.Group
	Shard  int
	Health Health
}

// Health is how a replica stands beside the others of its shard.
type Health interface {
	// Fresh says that it is applying entries, and is not Outpaced by another. Trails says that another releases verdicts much sooner.
	Fresh() bool
	Outpaced() bool
	Trails() bool
	// Misgated says that the roster would lead readers wrongly from the shard to its children.
	Misgated() bool
	// CatchUp returns once it has all that was committed before the call. SavedEnd then also waits for its newest verdict to be saved.
	CatchUp(context.Context) error
	SavedEnd(context.Context) (int64, error)
}

// Desk serves one node's readers.
type Desk struct {
	life       context.Context
	cluster    Cluster
	checkEvery time.Duration
	notServing error
	// filters are those of other nodes' subscribers.
	filters filters
	// batches reads the pages of all this node's subscribers.
	batches verdictlog.BatchReader
}

// NewDesk returns one whose work ends with life. Its subscriptions look for a moved shard at checkEvery,
// and its replicas answer notServing where another must be asked.
func NewDesk(life context.Context, cluster Cluster, checkEvery time.Duration, notServing error) *Desk {
	return &Desk{life: life, cluster: cluster, checkEvery: checkEvery, notServing: notServing}
}

// View is what the node knows at one moment. Roster is nil until it has found its cluster, and Layout until that has rules.
type View struct {
	Roster *placement.Roster
	Layout *placement.Layout
}

// tag tells the cluster's cursors from another's.
func (v View) tag() string {
	var id clusterid.ID
	if v.Roster != nil {
		id = clusterid.ID(v.Roster.KnownAs())
	}
	return strconv.FormatUint(id.Family(), 36)
}

// blind reports whether the node has yet to learn the plan, without which it cannot tell what to hide.
func (v View) blind() bool { return v.Layout == nil && v.Roster.Regated() }

// shows reports whether readers get a verdict of a shard's log. The view must not be blind.
func (v View) shows(shard int, ordinal uint64, p *verdict.Predicate) bool {
	return v.Layout == nil || v.Roster.Shows(v.Layout.Plan, shard, ordinal, p.Rule, p.Processes)
}
