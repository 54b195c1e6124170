package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/skewmon/skewmon/internal/base/build"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// No node keeps track of a backup, so each of its requests may go to another.

func (n *Node) backupRoutes() []api.Route {
	return []api.Route{
		{Pattern: "POST " + backup.Path, Role: secure.Admin, Handle: n.postBackup},
		{Pattern: "GET " + backup.Path + "/{id}", Role: secure.Admin, Handle: n.getPiece, Parameters: []string{"node", "file", "shard", "offset", "size"}},
		{Pattern: "PUT " + backup.Path + "/{id}", Role: secure.Admin, Handle: n.setLease(backup.Lease)},
		{Pattern: "DELETE " + backup.Path + "/{id}", Role: secure.Admin, Handle: n.setLease(0)},
	}
}

// askMembers calls this node and each member that is in touch. It returns their answers, which are zero
// where there is none, and one failure.
func askMembers[Request, Reply any](ctx context.Context, n *Node, method transport.Method[Request, Reply], request Request) ([]Reply, error) {
	ctx, cancel := n.briefly(ctx, 2*quickWait)
	defer cancel()
	addresses := []string{n.cfg.Address}
	for _, p := range n.view.Load().peers {
		if p.link.State().Lively {
			addresses = append(addresses, p.address)
		}
	}
	failures := make([]error, len(addresses))
	replies := inParallel(len(addresses), func(i int) (reply Reply) {
		reply, failures[i] = method.Call(ctx, n.calls, addresses[i], request)
		return reply
	})
	return replies, cmp.Or(failures...)
}

func (n *Node) postBackup(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), api.QuorumTimeout)
	defer cancel()
	if _, err := n.routable(ctx); err != nil {
		return err
	}
	id := rand.Uint64()
	plan, err := n.beginBackup(ctx, id)
	if err != nil {
		n.spreadLease(lease{id, 0})
		return err
	}
	n.cfg.Log.Info("a backup has begun", "backup", id)
	api.ListNodes(w, n)
	api.WriteJSON(w, plan)
	return nil
}

// beginBackup pins the checkpoints first, so that none is of a later entry than the moment's.
func (n *Node) beginBackup(ctx context.Context, id uint64) (*backup.Plan, error) {
	_, unlent := askMembers(ctx, n, askLoan, id)
	roster, lasts, err := n.takeMoment(ctx)
	if err != nil {
		return nil, err
	}
	plan := &backup.Plan{Moment: backup.Moment{ID: id, Time: time.Unix(0, n.now()).UTC(), Release: build.Version(), Protocol: transport.Version, Roster: roster}}
	lent, unlisted := askMembers(ctx, n, askParts, partsQuery{id, lasts})
	for shard, last := range lasts {
		offer := backup.Offer{Last: last}
		for _, sources := range lent {
			if source, has := sources[shard]; has {
				offer.Sources = append(offer.Sources, source)
			}
		}
		if len(offer.Sources) == 0 {
			return nil, api.Errorf(api.CodeNoQuorum, "no replica of shard %d can be copied: %v", shard, cmp.Or(unlent, unlisted, errNotServing))
		}
		plan.Shards = append(plan.Shards, offer)
	}
	return plan, nil
}

func (n *Node) spreadLease(l lease) {
	_, _ = askMembers(n.life, n, tellLease, l) // A node that misses them all lets its loan lapse.
}

func (n *Node) setLease(length time.Duration) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) error {
		id, err := backup.ParseID(r.PathValue("id"))
		if err == nil {
			n.spreadLease(lease{id, length})
			api.WriteJSON(w, struct{}{})
		}
		return err
	}
}

func (n *Node) getPiece(w http.ResponseWriter, r *http.Request) error {
	p, err := backup.ParsePiece(r.PathValue("id"), r.URL.Query())
	if err != nil {
		return err
	}
	piece, err := n.openPiece(r.Context(), p)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(p.Size, 10))
	_, _ = io.Copy(w, piece) // The client sees that the answer is short.
	return nil
}

func (n *Node) openPiece(ctx context.Context, p backup.Piece) (io.Reader, error) {
	if p.Node == n.cfg.Address {
		return n.loans.Open(p)
	}
	if roster := n.view.Load().roster; roster == nil || roster.ID(p.Node) == 0 {
		return nil, api.Errorf(api.CodeNotFound, "%q is not a member", p.Node)
	}
	ctx, cancel := n.briefly(ctx, slowWait)
	defer cancel()
	data, err := askPiece.Call(ctx, n.calls, p.Node, p)
	if errors.As(err, new(transport.RemoteError)) {
		return nil, api.Errorf(api.CodeExpired, "%v", err)
	} else if err != nil {
		return nil, api.Errorf(api.CodeNoQuorum, "%v", err)
	}
	return bytes.NewReader(data), nil
}
