package node

import (
	"log/slog"

	"github.com/skewmon/skewmon/internal/cluster/placement"
)

// A node that has been replaced may have events which its cluster lacks. It then stands
// aside: it keeps the folder, runs no replica, stops nobody, and says why.

const whyAside = "this node is not a member of the cluster, which has replaced it, and keeps its folder because that has events which the cluster lacks; " +
	"to read them, start it and its former fellows, empty if need be, out of the cluster's reach and after `skewmon trust-disk`; to rejoin, empty the folder and run `skewmon cluster add`"

// standAside closes the node's replicas, unless it has meanwhile gone on from the roster that was ruled on.
func (n *Node) standAside(own *placement.Roster) {
	n.arranging.Lock()
	defer n.arranging.Unlock()
	next := *n.view.Load()
	if n.life.Err() != nil || next.roster.Version != own.Version {
		return
	}
	running, voters := next.held, map[int][]uint64{}
	for shard := range running {
		voters[shard] = next.voters(shard)
	}
	next.aside, next.held = voters, make([]*held, len(running))
	n.obstruct(slog.LevelError, whyAside)
	n.view.Store(&next)
	for _, h := range running {
		if h != nil {
			_ = h.close() // What it has acknowledged is on disk.
		}
	}
}

// resume ends standAside.
func (n *Node) resume() {
	n.arranging.Lock()
	next := *n.view.Load()
	next.aside = nil
	n.view.Store(&next)
	n.arranging.Unlock()
}
