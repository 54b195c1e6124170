package wal

import (
	"errors"
	"fmt"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Check reads entries back from the disk, within the bounds of Entries, and returns how many it has read.
// It fails with ErrUnlinked if their file has been deleted.
func (l *Log) Check(lo, hi uint64, limit int) (int, error) {
	l.mu.RLock()
	at, err := l.locate(lo, hi, limit)
	l.mu.RUnlock()
	if err != nil {
		return 0, err
	}
	if vfs.Unlinked(at.file) {
		return 0, ErrUnlinked
	}
	entries, err := l.readSpan(at, lo)
	return len(entries), err
}

// Mendable reports whether the log is damaged, and still has the entries that follow.
func (l *Log) Mendable() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.damage != nil && l.damage.Index > 0 && l.damage.Index < l.tail().next() && !l.cutShort
}

// Mend writes a peer's consecutive entries over those of this log that are bad. They must start at the Damage.
// That is then nil, unless the next entry is bad too.
func (l *Log) Mend(entries []Entry) error {
	if damage := l.Damage(); !l.Mendable() || len(entries) == 0 || entries[0].Index != damage.Index {
		return errors.New("the entries do not start at the damage")
	}
	s, next := l.segments[max(l.find(entries[0].Index), 0)], entries[0].Index
	for _, e := range entries {
		if e.Index < s.first || e.Index >= s.next() {
			break
		}
		if err := s.mend(e); err != nil {
			return err
		}
		next++
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	l.Overlook()
	_, _ = l.Check(next, next+1, 0) // It records what it finds.
	return nil
}

func (s *segment) mend(e Entry) error {
	from, to := s.offsets[e.Index-s.first], s.offsets[e.Index-s.first+1]
	record := appendRecord(nil, e, s.first, from, from)
	if e.Term != s.term(e.Index) || len(record) != int(to-from) {
		return fmt.Errorf("the copy of entry %d is not the one that this log had", e.Index)
	}
	// One that reads well is written too, as it reads, since an earlier try may have failed to sync it.
	if stored, sound := s.record(e.Index); sound {
		record = stored
	}
	if _, err := s.file.WriteAt(record, int64(from)); err != nil {
		return err
	}
	if _, sound := s.record(e.Index); !sound {
		return fmt.Errorf("entry %d does not read back: %w", e.Index, vfs.ErrDamaged)
	}
	return nil
}

// record returns an entry as it is stored.
func (s *segment) record(index uint64) (stored []byte, sound bool) {
	from, to := s.offsets[index-s.first], s.offsets[index-s.first+1]
	stored = make([]byte, to-from)
	if vfs.ReadFull(s.file, stored, int64(from)) == nil {
		_, sound = parseRecord(append([]byte(nil), stored...), s.first, index, from)
	}
	return stored, sound
}

// Overlook forgets Mendable damage, until a read meets it again.
func (l *Log) Overlook() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.damage = nil
}

// SaveDamage has the next Open look at the damaged entry, which it would not otherwise read.
func (l *Log) SaveDamage() error {
	if damage := l.Damage(); damage != nil {
		l.meta.suspect = damage.Index
	}
	return l.SaveState(l.meta.state)
}
