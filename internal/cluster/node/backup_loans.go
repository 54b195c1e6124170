package node

import (
	"context"
	"io"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/store/replica"
)

// Every replica lends its files to a backup, so that one which loses a node has to copy again only that node's shard.

var (
	askLoan   = transport.Method[uint64, none]("lend")
	askParts  = transport.Method[partsQuery, map[int]backup.Source]("parts")
	askPiece  = transport.Method[backup.Piece, []byte]("piece")
	tellLease = transport.Method[lease, none]("lease")
)

func (n *Node) handleBackups() {
	markCall.handle(n, (*held).markUpTo)
	askLoan.Handle(n.calls, n.lend)
	askParts.Handle(n.calls, n.tellParts)
	askPiece.Handle(n.calls, n.tellPiece)
	tellLease.Handle(n.calls, n.hearLease)
}

func (n *Node) lend(_ context.Context, id uint64) (none, error) {
	v := n.view.Load()
	return false, n.loans.Lend(id, inParallel(len(v.held), func(shard int) *replica.Snapshot {
		h := v.held[shard]
		if h == nil || !h.Serving() {
			return nil
		}
		s, err := h.Replica.Snapshot()
		if err != nil {
			h.log.Warn("a backup cannot copy this replica", "error", err)
		}
		return s
	}))
}

// lease says how much longer a backup needs its loans.
type lease struct {
	Backup uint64
	For    time.Duration
}

func (n *Node) hearLease(_ context.Context, l lease) (none, error) {
	n.loans.Renew(l.Backup, l.For)
	return false, nil
}

// watchLoans ends those that have lapsed, and all once they hold half of the disk's room.
func (n *Node) watchLoans(ctx context.Context) {
	defer n.loans.End(true)
	for ctxtime.Sleep(ctx, 5*tendEvery) {
		n.loans.End(false)
		withheld := n.withheld()
		if withheld == 0 {
			continue
		}
		free, _, err := n.cfg.FS.Space(n.cfg.Dir)
		ended := n.loans.End(err == nil && free < withheld)
		if ended > 0 && free < withheld {
			n.cfg.Log.Warn("a backup loses this node's files, since the disk needs the space of those that have expired", "bytes", withheld)
		}
	}
}

// withheld is the disk space that would be free but for backups.
func (n *Node) withheld() (bytes int64) {
	for _, h := range n.view.Load().held {
		if h != nil {
			bytes += h.Replica.Withheld()
		}
	}
	return bytes
}

// partsQuery has each shard's last entry.
type partsQuery struct {
	Backup uint64
	Lasts  []uint64
}

// tellParts leaves out a replica that is slow to reach its entry. Another has, since it reported the mark.
func (n *Node) tellParts(ctx context.Context, q partsQuery) (map[int]backup.Source, error) {
	ctx, cancel := context.WithTimeout(ctx, quickWait)
	defer cancel()
	sources := map[int]backup.Source{}
	for shard, last := range q.Lasts {
		h, s := n.view.Load().replica(shard), n.loans.Snapshot(q.Backup, shard)
		if h == nil || s == nil || !h.awaitApplied(ctx, last) || !h.Serving() {
			continue
		}
		if parts, err := s.Through(last); err == nil {
			sources[shard] = backup.Source{Node: n.cfg.Address, Leads: h.Leads(), Parts: parts}
		}
	}
	return sources, nil
}

func (h *held) awaitApplied(ctx context.Context, index uint64) bool {
	for h.Replica.Status().Applied < index {
		if !ctxtime.Sleep(ctx, time.Millisecond) {
			return false
		}
	}
	return true
}

func (n *Node) tellPiece(_ context.Context, p backup.Piece) ([]byte, error) {
	piece, err := n.loans.Open(p)
	if err != nil {
		return nil, err
	}
	data := make([]byte, p.Size)
	_, err = io.ReadFull(piece, data)
	return data, err
}
