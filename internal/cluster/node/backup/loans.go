package backup

import (
	"io"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/replica"
)

// maxLoans bounds the files that a node keeps open for backups.
const maxLoans = 8

var errNoLoan = api.Errorf(api.CodeExpired,
	"the node has let go of this backup's files: it has restarted, needs their space, or has not heard from the backup for %v", Lease)

// Loans are the files that a node keeps open for backups. The zero value is ready.
type Loans struct {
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

// Lend keeps a snapshot of each shard, or nil, for one Lease. It closes them if it fails.
func (l *Loans) Lend(id uint64, snapshots []*replica.Snapshot) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	fresh := &loan{snapshots, time.Now().Add(Lease)}
	if len(l.of) >= maxLoans || l.of[id] != nil {
		fresh.close()
		return api.Errorf(api.CodeOverloaded, "%d backups are under way", maxLoans)
	}
	if l.of == nil {
		l.of = map[uint64]*loan{}
	}
	l.of[id] = fresh
	return nil
}

// Renew says how much longer a backup needs its loan.
func (l *Loans) Renew(id uint64, length time.Duration) {
	l.mu.Lock()
	if lent := l.of[id]; lent != nil {
		lent.until = time.Now().Add(length)
	}
	l.mu.Unlock()
	l.End(false)
}

// Snapshot returns nil if the node has none.
func (l *Loans) Snapshot(id uint64, shard int) *replica.Snapshot {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lent := l.of[id]; lent != nil && shard >= 0 && shard < len(lent.snapshots) {
		return lent.snapshots[shard]
	}
	return nil
}

// End ends those that have lapsed, or all, and counts them.
func (l *Loans) End(all bool) (ended int) {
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

// Open reads a piece of a lent file.
func (l *Loans) Open(p Piece) (io.Reader, error) {
	s := l.Snapshot(p.Backup, p.Shard)
	if s == nil {
		return nil, errNoLoan
	}
	f := s.File(p.File)
	if f == nil {
		return nil, api.Errorf(api.CodeNotFound, "the backup has no file %q", p.File)
	}
	return io.NewSectionReader(f, p.Offset, p.Size), nil
}
