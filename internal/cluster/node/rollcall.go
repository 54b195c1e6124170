package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/node/volume"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// The control shard numbers the versions of the rules and the roster, but after a restore any shard may have the newest.
// So it takes no request to change them until each has said what it has. No node can tell a restore from a restart,
// so the answers are kept only in memory, where the control shard's nodes pass them to one another.

// unheardVersions is how many versions of the rules are left to the shards that a change does not wait for.
const unheardVersions = 1000

var rollCall = shardCall[versions, answers]{"roll", newsWait}

// answers lists shards that had no newer rules than the News, or than the asker's if that has none.
type answers struct {
	Shards []int
	News   news
}

func (fresh *news) versions() versions {
	if fresh.Roster == nil {
		return versions{Rules: fresh.Rules.Version}
	}
	return versions{fresh.Roster.Version, fresh.Rules.Version}
}

// roll holds the shards whose news the node has taken in.
type roll struct {
	mu     sync.Mutex
	shards []int
	// shared says that shareRoll has ended.
	shared atomic.Bool
}

func (r *roll) list() []int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.shards
}

func (r *roll) add(shards []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shards = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.shards, shards))))
}

// unheard lists the shards that may have newer rules than the node. One that is being split off has its parent's.
func (n *Node) unheard() (shards []int) {
	heard, roster := n.roll.list(), n.view.Load().roster
	for shard := 0; roster != nil && shard < roster.Born(); shard++ {
		if shard != controlShard && !slices.Contains(heard, shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// keepRoll hears each shard as soon as it runs, so that the rules can change if it goes away later.
func (n *Node) keepRoll(ctx context.Context) {
	for ctxtime.Sleep(ctx, tendEvery) {
		if n.view.Load().replica(controlShard) != nil {
			n.callRoll(ctx, newsWait)
		}
	}
}

// callRoll asks the unheard shards once, and the control shard's other nodes about them.
func (n *Node) callRoll(ctx context.Context, patience time.Duration) {
	unheard := n.unheard()
	if len(unheard) == 0 {
		return
	}
	ctx, cancel := n.briefly(ctx, patience)
	defer cancel()
	v := n.view.Load()
	has := versions{v.rosterVersion(), v.rules.Version}
	take := func(a answers) {
		adds := slices.ContainsFunc(unheard, func(shard int) bool { return slices.Contains(a.Shards, shard) })
		if adds && n.learnInTime(ctx, a.News) == nil && n.knows(a.News.versions()) {
			if n.roll.add(a.Shards); len(n.unheard()) == 0 {
				cancel()
			}
		}
	}
	var asking sync.WaitGroup
	for _, shard := range unheard {
		asking.Go(func() {
			if fresh, err := controlNewsCall.ask(ctx, n, shard, has); err == nil {
				take(answers{[]int{shard}, fresh})
			}
		})
	}
	for _, p := range n.replicasOf(controlShard) {
		asking.Go(func() {
			if out, err := rollCall.askAt(ctx, n, p, addressed[versions]{Shard: controlShard, Request: has}); err == nil {
				take(out.Reply)
			}
		})
	}
	asking.Wait()
}

func (h *held) tellRoll(ctx context.Context, has versions) (a answers, err error) {
	// The news must be no older than the list.
	a.Shards = h.n.roll.list()
	a.News, err = h.n.tellNews(ctx, has)
	return a, err
}

// checkRoll fails unless every shard has been heard, or the operator has said to go on without any.
func (n *Node) checkRoll(ctx context.Context) (partial bool, _ error) {
	n.callRoll(ctx, surveyWait)
	unheard := n.unheard()
	if partial = len(unheard) > 0; partial && !n.trusts() {
		return true, api.Errorf(api.CodeNoQuorum, "shard %d may have newer rules or members, and has not answered since the nodes of shard 0 all started; "+
			"start its nodes, or if it is lost for good, restart those of shard 0 after `skewmon trust-disk`, and ask again within %.0f minutes", unheard[0], volume.TrustLasts.Minutes())
	}
	return partial, nil
}
