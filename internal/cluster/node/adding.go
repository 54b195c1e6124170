package node

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// A node whose --peers name no other founds a cluster on an empty folder, and runs by itself on a backup
// of its time alone. Nothing tells that from a first start, so such a node is never one of several members.

const askCandidacy = transport.Method[none, candidacy]("candidacy")

// candidacy is what a node says of itself before nodes are added.
type candidacy struct {
	// Peerless says that its --peers name no other node, and Aside that it stands aside.
	Peerless, Aside bool
	// Roster is the version that it has, or is opening, or 0.
	Roster uint64
}

func (n *Node) tellCandidacy(context.Context, none) (candidacy, error) {
	v := n.view.Load()
	c := candidacy{Peerless: len(n.cfg.Peers) == 1, Aside: v.aside != nil}
	if roster := cmp.Or(v.roster, n.folder.opened); roster != nil {
		c.Roster = roster.Version
	}
	return c, nil
}

func peerless(address string, cluster []string) error {
	return api.Errorf(api.CodeConflict, "%s has no other node in its --peers, so it would found a second cluster if it lost its disk; restart it with --peers %s",
		address, strings.Join(slices.Sorted(slices.Values(cluster)), ","))
}

// checkPeers keeps a node from running as one of several members, if its --peers name no other.
func (c *Config) checkPeers(roster *placement.Roster) error {
	if roster == nil || len(c.Peers) > 1 || len(roster.Members) == 1 || roster.ID(c.Address) == 0 {
		return c.checkRestoredPeers(roster)
	}
	return peerless(c.Address, addressesIn(roster))
}

func addressesIn(roster *placement.Roster) (addresses []string) {
	for _, m := range roster.Members {
		addresses = append(addresses, m.Address)
	}
	return addresses
}

// checkAdding fails unless the nodes can be made members. Of the present ones only a lone member is asked,
// since no other starts without peers.
func (n *Node) checkAdding(ctx context.Context, added []string) error {
	if err := n.learnRoster(ctx); err != nil {
		return err
	}
	roster := n.view.Load().roster
	all, asked := union(addressesIn(roster), added), added
	if len(roster.Members) == 1 {
		asked = all
	}
	return cmp.Or(inParallel(len(asked), func(i int) error {
		switch c, err := n.awaitCandidacy(ctx, asked[i], roster.Version); {
		case err != nil:
			return err
		case c.Peerless && len(all) > 1:
			return peerless(asked[i], all)
		case c.Aside:
			return api.Errorf(api.CodeConflict, "%s keeps a folder that may have events which the cluster lacks; its log says how to read them. "+
				"To add it, empty the folder and start it again", asked[i])
		case !slices.Contains(addressesIn(roster), asked[i]):
			return n.checkNewcomersRelease(ctx, asked[i])
		}
		return nil
	})...)
}

// awaitCandidacy waits until a node with an older roster has either taken the given version or stood aside.
func (n *Node) awaitCandidacy(ctx context.Context, address string, version uint64) (candidacy, error) {
	for {
		c, err := askCandidacy.Call(ctx, n.calls, address, false)
		if err != nil {
			// The connection may have been kept from before that node restarted. This call dials anew.
			c, err = askCandidacy.Call(ctx, n.calls, address, false)
		}
		if err != nil {
			return c, api.Errorf(api.CodeConflict, "start the new node first, with this cluster among its --peers: %v", err)
		}
		if c.Aside || c.Roster == 0 || c.Roster >= version {
			return c, nil
		}
		if !ctxtime.Sleep(ctx, searchEvery) {
			return c, api.Errorf(api.CodeNoQuorum, "%s has an old folder, and has yet to catch up with the cluster's members; "+
				"try again, or empty the folder and start it again", address)
		}
	}
}
