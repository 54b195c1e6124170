package node

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node/reading"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// This is the node's side of package reading.

var (
	pageCall   = shardCall[pageQuery, reading.Page]{"page", slowWait}
	newestCall = shardCall[reading.SearchQuery, reading.SearchReply]{"newest", slowWait}
)

// pageQuery is a tieRequest.
type pageQuery reading.PageQuery

func (q pageQuery) suitsTie(h *held) bool { return reading.PageQuery(q).SuitsTie(h.readable()) }

func (h *held) page(ctx context.Context, q pageQuery) (reading.Page, error) {
	return h.n.readers.Answer(ctx, h.readable(), reading.PageQuery(q))
}

func (h *held) newest(ctx context.Context, q reading.SearchQuery) (reading.SearchReply, error) {
	return h.n.readers.Search(ctx, h.readable(), q)
}

// Subscribe implements api.Backend.
func (n *Node) Subscribe(after string, filter api.Filter) (api.Subscription, error) {
	return n.readers.Subscribe(after, filter)
}

// SubscribeKept implements alert.Cluster.
func (n *Node) SubscribeKept(after string, trail []uint32, filter api.Filter) (api.Subscription, error) {
	return n.readers.SubscribeKept(after, trail, filter)
}

// Trail implements alert.Cluster.
func (*Node) Trail(s api.Subscription, trail []uint32) []uint32 { return reading.Trail(s, trail) }

// Verdict shows look the verdict that came with a cursor.
func (n *Node) Verdict(ctx context.Context, cursor string, look func(*verdict.Verdict)) error {
	return n.readers.Verdict(ctx, cursor, look)
}

// Newest searches the verdicts backwards.
func (n *Node) Newest(ctx context.Context, search api.Search) (api.Found, error) {
	return n.readers.Newest(ctx, search)
}

// sluggishFrom is the mean lateness from which a slow replica's followers are better off elsewhere. Below that, it may be slow
// only because of them, and they would make the next one so.
const sluggishFrom = 12 * time.Millisecond

// Sluggish implements api.Backend.
func (n *Node) Sluggish() bool {
	sluggish := false
	for _, h := range n.view.Load().held {
		if h == nil {
			continue
		}
		own := h.delay.Load()
		if sluggish = h.outpaced.Load() || own != nil && own.Slow && (h.trails.Load() || own.Mean > sluggishFrom); !sluggish {
			break
		}
	}
	return sluggish
}

// getShards needs no quorum: a reader that goes by an old roster still gets all its verdicts.
func (n *Node) getShards(w http.ResponseWriter, r *http.Request) error {
	v, err := n.routable(r.Context())
	if err != nil {
		return err
	}
	answer := api.Holders{Version: v.roster.Version}
	for _, seats := range v.roster.Shards[:v.roster.Born()] {
		seated := slices.DeleteFunc(seats.All(), func(id uint64) bool { return !seats.Has(id) })
		answer.Shards = append(answer.Shards, v.roster.Addresses(seated))
	}
	api.WriteJSON(w, answer)
	return nil
}

// readCluster implements reading.Cluster.
type readCluster struct{ n *Node }

func (v *view) readable() reading.View { return reading.View{Roster: v.roster, Layout: v.layout} }

func (c readCluster) View() reading.View                    { return c.n.view.Load().readable() }
func (c readCluster) LearnRoster(ctx context.Context) error { return c.n.learnRoster(ctx) }
func (c readCluster) Obstacle() string                      { return *c.n.obstacle.Load() }
func (readCluster) Unavailable(err error) bool              { return errors.As(err, new(unavailableError)) }

func (c readCluster) Routable(ctx context.Context) (reading.View, error) {
	v, err := c.n.routable(ctx)
	if err != nil {
		return reading.View{}, err
	}
	return v.readable(), nil
}

func (c readCluster) Replica(shard int) reading.Replica {
	if h := c.n.view.Load().replica(shard); h != nil {
		return h.readable()
	}
	return reading.Replica{}
}

func (c readCluster) Ends(shard int, waited time.Duration) reading.Ends {
	return c.n.endsOf(shard, waited)
}

func (c readCluster) Page(ctx context.Context, shard int, q reading.PageQuery) (reading.Page, error) {
	return pageCall.insist(ctx, c.n, shard, pageQuery(q))
}

func (c readCluster) Search(ctx context.Context, shard int, q reading.SearchQuery) (reading.SearchReply, error) {
	return newestCall.ask(ctx, c.n, shard, q)
}

// readHealth implements reading.Health.
type readHealth struct{ h *held }

func (h *held) readable() reading.Replica {
	return reading.Replica{Group: h.Group, Shard: h.shard, Health: readHealth{h}}
}

func (r readHealth) Fresh() bool                                 { return r.h.fresh() }
func (r readHealth) Outpaced() bool                              { return r.h.outpaced.Load() }
func (r readHealth) Trails() bool                                { return r.h.trails.Load() }
func (r readHealth) Misgated() bool                              { return r.h.misgated() }
func (r readHealth) CatchUp(ctx context.Context) error           { return r.h.catchUp(ctx) }
func (r readHealth) SavedEnd(ctx context.Context) (int64, error) { return r.h.savedEnd(ctx) }
