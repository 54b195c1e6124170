package node

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/replica"
)

// Every replica lends its files to a backup, so that one which loses a node has to copy again only that node's shard.

// maxLoans bounds the files that a node keeps open for backups.
const maxLoans = 8

var (
	askLoan   = transport.Method[uint64, none]("lend")
	askParts  = transport.Method[partsQuery, map[int]backup.Source]("parts")
	askPiece  = transport.Method[backup.Piece, []byte]("piece")
	tellLease = transport.Method[lease, none]("lease")
)

var errNoLoan = api.Errorf(api.CodeExpired,
	"the node has let go of this backup's files: it has restarted, needs their space, or has not heard from the backup for %v", backup.Lease)

// loans are the node's, by backup.
type loans struct {
	mu sync.Mutex
	of map[uint64]*loan
}

type loan struct {
	// snapshots has a place for each shard, and never changes.
	snapshots []*replica.Snapshot
	until     time.Time
}

func (l *loan) close() {
	for _, s := range l.snapshots {
		if s != nil {
			s.Close()
		}
	}
}

func (l *loans) add(id uint64, fresh *loan) (added bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.of) >= maxLoans || l.of[id] != nil {
		return false
	}
	l.of[id] = fresh
	return true
}

// snapshot returns nil if the node has none.
func (l *loans) snapshot(id uint64, shard int) *replica.Snapshot {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lent := l.of[id]; lent != nil && shard >= 0 && shard < len(lent.snapshots) {
		return lent.snapshots[shard]
	}
	return nil
}

// end ends those that have lapsed, or all, and counts them.
func (l *loans) end(all bool) (ended int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, lent := range l.of {
		if all || !time.Now().Before(lent.until) {
			lent.close()
			delete(l.of, id)
			ended++
		}
	}
	return ended
}

func (n *Node) handleBackups() {
	n.loans.of = map[uint64]*loan{}
	markCall.handle(n, (*held).markUpTo)
	askLoan.Handle(n.calls, n.lend)
	askParts.Handle(n.calls, n.tellParts)
	askPiece.Handle(n.calls, n.tellPiece)
	tellLease.Handle(n.calls, n.hearLease)
}

func (n *Node) lend(_ context.Context, id uint64) (none, error) {
	v := n.view.Load()
	lent := &loan{until: time.Now().Add(backup.Lease), snapshots: inParallel(len(v.held), func(shard int) *replica.Snapshot {
		h := v.held[shard]
		if h == nil || !h.Serving() {
			return nil
		}
		s, err := h.Replica.Snapshot()
		if err != nil {
			h.log.Warn("a backup cannot copy this replica", "error", err)
		}
		return s
	})}
	if !n.loans.add(id, lent) {
		lent.close()
		return false, api.Errorf(api.CodeOverloaded, "%d backups are under way", maxLoans)
	}
	return false, nil
}

// lease says how much longer a backup needs its loans.
type lease struct {
	Backup uint64
	For    time.Duration
}

func (n *Node) hearLease(_ context.Context, l lease) (none, error) {
	n.loans.mu.Lock()
	if lent := n.loans.of[l.Backup]; lent != nil {
		lent.until = time.Now().Add(l.For)
	}
	n.loans.mu.Unlock()
	n.loans.end(false)
	return false, nil
}

// watchLoans ends those that have lapsed, and all once they hold half of the disk's room.
func (n *Node) watchLoans(ctx context.Context) {
	defer n.loans.end(true)
	for ctxtime.Sleep(ctx, 5*tendEvery) {
		n.loans.end(false)
		withheld := n.withheld()
		if withheld == 0 {
			continue
		}
		free, _, err := n.cfg.FS.Space(n.cfg.Dir)
		ended := n.loans.end(err == nil && free < withheld)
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
		h, s := n.view.Load().replica(shard), n.loans.snapshot(q.Backup, shard)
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

func (n *Node) lentPiece(p backup.Piece) (io.Reader, error) {
	s := n.loans.snapshot(p.Backup, p.Shard)
	if s == nil {
		return nil, errNoLoan
	}
	f := s.File(p.File)
	if f == nil {
		return nil, api.Errorf(api.CodeNotFound, "the backup has no file %q", p.File)
	}
	return io.NewSectionReader(f, p.Offset, p.Size), nil
}

func (n *Node) tellPiece(_ context.Context, p backup.Piece) ([]byte, error) {
	piece, err := n.lentPiece(p)
	if err != nil {
		return nil, err
	}
	data := make([]byte, p.Size)
	_, err = io.ReadFull(piece, data)
	return data, err
}
