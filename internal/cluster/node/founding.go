package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/workerpool"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/store/replica"
)

// searchEvery is how often a node without a roster asks its peers for one.
const searchEvery = 25 * time.Millisecond

// join returns once the node has a roster, or ctx ends.
func (n *Node) join(ctx context.Context) error {
	for n.view.Load().roster == nil {
		switch problems := n.search(ctx); {
		case n.view.Load().roster != nil:
			continue
		case problems != "":
			n.obstruct(slog.LevelInfo, "waiting to find the cluster, or for all its first members: "+problems)
		case n.cfg.Peers[0] != n.cfg.Address:
			n.obstruct(slog.LevelInfo, "waiting for "+n.cfg.Peers[0]+" to found the cluster")
		default:
			return n.found()
		}
		if !ctxtime.Sleep(ctx, searchEvery) {
			return nil
		}
	}
	if shards := len(n.view.Load().held); n.cfg.Shards != 0 && n.cfg.Shards != shards {
		n.cfg.Log.Warn("--shards applies only to a new cluster", "shards", shards)
	}
	return n.cfg.checkPeers(n.view.Load().roster)
}

// search takes the roster from any peer that has one, or from any node that has dialled this
// one as a member. Otherwise it lists those that did not say that they know of no cluster: only
// if there are none may one be founded.
func (n *Node) search(ctx context.Context) string {
	asked := union(n.cfg.Peers, n.port.Callers())
	asking, stop := context.WithCancel(ctx)
	defer stop()
	problems := inParallel(len(asked), func(i int) string {
		address, listed := asked[i], slices.Contains(n.cfg.Peers, asked[i])
		switch fresh, err := n.fetchNews(asking, address); {
		case errors.Is(err, transport.ErrRefused):
			return err.Error()
		case err != nil:
			return address + " does not answer"
		case fresh.Roster != nil && (listed || fresh.Roster.ID(n.cfg.Address) != 0):
			n.learn(fresh)
			stop()
			return ""
		case fresh.Doubt != "":
			return address + " " + fresh.Doubt
		case listed && !slices.Equal(fresh.Peers, n.cfg.Peers):
			return address + " was given other peers"
		}
		n.port.ForgetCaller(address)
		return ""
	})
	return strings.Join(slices.DeleteFunc(problems, func(problem string) bool { return problem == "" }), "; ")
}

// doubt says why a node without a roster cannot vouch that it has no cluster, or nothing.
func (n *Node) doubt() string {
	switch callers := n.port.Callers(); {
	case n.folder.opened != nil:
		return "is opening its folder"
	case n.folder.used:
		return "has data, but its roster is damaged or missing, so start another member or restore its folder"
	case len(callers) > 0:
		return "is dialled by " + callers[0] + ", which has a cluster"
	case time.Since(n.began) < cmp.Or(n.cfg.FoundAfter, transport.RedialsWithin(n.cfg.Address)):
		return "has only just started"
	}
	return ""
}

func (n *Node) found() error {
	seed := n.view.Load().seed
	if seed == nil {
		return errors.New("this node is to found a new cluster, and for that it needs --rules")
	}
	shards := cmp.Or(n.cfg.Shards, placement.DefaultShards(len(n.cfg.Peers), workerpool.Cores(), seed))
	if err := checkFits(firstRules(seed, shards)); err != nil {
		return err
	}
	roster := placement.Found(rand.Uint64()|1, n.cfg.Peers, shards)
	roster.Fixed = n.cfg.Shards != 0
	n.arranging.Lock()
	err := n.cfg.storeRoster(roster)
	n.noteStored(roster, err)
	n.arranging.Unlock()
	if err != nil {
		return fmt.Errorf("cannot found the cluster: %w", err)
	}
	n.learn(news{Roster: roster})
	return nil
}

// askFormed is no shardCall, since a replica does not serve until it has rules.
const askFormed = transport.Method[int, bool]("formed")

func (n *Node) tellFormed(_ context.Context, shard int) (bool, error) {
	h := n.view.Load().replica(shard)
	return h != nil && h.Replica.Status().Ready, nil
}

// allFormed reports whether every shard has had a quorum. The first rules wait for that, so
// a node that has heard of any rules knows that an empty shard has lost its data.
func (n *Node) allFormed(ctx context.Context) bool {
	ctx, cancel := n.briefly(ctx, quickWait)
	defer cancel()
	roster := n.view.Load().roster
	return !slices.Contains(inParallel(len(roster.Shards), func(shard int) bool {
		return slices.ContainsFunc(roster.Addresses(roster.Shards[shard].Holders), func(address string) bool {
			formed, _ := askFormed.Call(ctx, n.calls, address, shard) // It is asked again.
			return formed
		})
	}), false)
}

func (h *held) age() replica.Age {
	if roster := h.n.view.Load().roster; roster.Founding || roster.Shards[h.shard].Young {
		return replica.Young
	}
	return replica.Established
}
