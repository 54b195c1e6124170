// Package wal is a checksummed log of numbered entries, kept in preallocated
// segment files. It is both Raft's log and the store that history is read from.
//
// One goroutine at a time may change the log. Any number may read it
// meanwhile, and they see only what is durable. A change that fails may be
// tried again. format.go describes the files.
package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Errors of reading and opening.
var (
	ErrDropped = errors.New("the entry is not in the log")
	ErrVersion = errors.New("written in a format that this version cannot read")
)

// DamageError says that synced data is bad, from the entry at Index. An Index
// of zero puts the whole log in doubt.
type DamageError struct{ Index uint64 }

func (e *DamageError) Error() string { return fmt.Sprintf("the log is damaged at entry %d", e.Index) }

// Options size a log.
type Options struct {
	// SegmentBytes is the size after which a new file is started, at most 1 GiB.
	SegmentBytes int64
	// CacheBytes of the newest entries are also kept in memory.
	CacheBytes int
	// Oldest, if not 0, is the oldest entry that the caller needs. Segments before it may be gone, whatever the meta file says.
	Oldest uint64
	// Relinked, if set, is told of each file that Relink has written.
	Relinked func(name string)
	// Kin, if set, has the logs with which this one may share files.
	Kin *Kin
}

// Log is an open log.
type Log struct {
	folder
	opts Options

	// These belong to the writer.
	meta   meta
	buffer []byte
	// usualWrite is a running mean of the bytes for each sync.
	usualWrite int64
	// untidy says that the files may hold more than segments describes.
	untidy bool

	blocks blockCache

	mu         sync.RWMutex
	segments   []*segment
	cache      []Entry
	cacheBytes int
	// awaited is set by WillRead.
	awaited uint64
	damage  *DamageError
	// cutShort says that opening stopped at damage.
	cutShort bool
}

// Open opens or creates the log in dir. A torn last write is dropped. If synced
// data is so bad that what follows cannot be found, the log ends before it and
// Damage says so; the files are left as they are until Repair.
func Open(fsys vfs.FS, dir string, opts Options) (*Log, error) {
	opts.SegmentBytes = min(opts.SegmentBytes, 1<<30)
	l := &Log{folder: folder{fsys, dir}, opts: opts, untidy: true}
	if err := l.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the log: %w", err), l.closeFiles())
	}
	l.joinKin()
	return l, nil
}

func (l *Log) load() (err error) {
	if err := l.fs.MkdirAll(l.dir); err != nil {
		return err
	}
	var found bool
	if l.meta, found, err = l.openMeta(); err != nil {
		return err
	}
	firsts, err := l.list()
	if err != nil {
		return err
	}
	if !found && len(firsts) == 0 {
		return l.Reset(0, 0)
	}
	firsts = firsts[max(0, slices.Index(firsts, l.meta.keep)):]
	if len(firsts) > 0 && firsts[0] <= max(l.meta.keep, l.opts.Oldest) {
		l.meta.keep = firsts[0]
		if err := l.loadSegments(firsts); err != nil {
			return err
		}
	}
	if len(l.segments) == 0 {
		l.segments, l.damage = []*segment{{first: 1, offsets: []uint32{0}, terms: []termRun{{}}}}, &DamageError{}
		return nil
	}
	if l.cutShort = l.damage != nil; !l.cutShort {
		_, _ = l.Check(l.meta.suspect, l.meta.suspect+1, 0) // It records what it finds.
	}
	// The last write may be only in the page cache, and must not pass for durable.
	return errors.Join(l.tail().resyncLastWrite(), l.fs.SyncDir(l.dir))
}

// loadSegments loads consecutive segments, as far as they are whole.
func (l *Log) loadSegments(firsts []uint64) error {
	for i, first := range firsts {
		if i > 0 && l.tail().next() != first {
			l.damage = &DamageError{l.tail().next()}
			return nil
		}
		s, err := l.open(first)
		if errors.Is(err, vfs.ErrDamaged) {
			l.damage = &DamageError{first}
			return nil
		} else if err != nil {
			return err
		}
		l.push(s)
		if err := l.loadRecords(s, i == len(firsts)-1); err != nil || l.damage != nil {
			return err
		}
	}
	return nil
}

func (l *Log) loadRecords(s *segment, last bool) error {
	if !last {
		if ok, err := l.readIndex(s); ok || err != nil {
			return err
		}
	}
	_, damaged, err := s.scan()
	if damaged {
		l.damage = &DamageError{s.next()}
	}
	return err
}

func (l *Log) tail() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) push(s *segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) > 0 {
		s.base = l.tail().base + int64(l.tail().end())
	}
	l.segments = append(l.segments, s)
}

// State returns what SaveState last saved, or nil. It is for the writer.
func (l *Log) State() []byte { return l.meta.state }

// SaveState durably saves up to 4,000 bytes beside the log, even on a full disk.
func (l *Log) SaveState(state []byte) error {
	if err := l.meta.save(l.meta.keep, slices.Clone(state)); err != nil {
		return err
	}
	return l.relinkIfGone(l.meta.file)
}

// Close closes the files.
func (l *Log) Close() error {
	l.opts.Kin.leave(l)
	return l.closeFiles()
}

func (l *Log) closeFiles() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := closeSegments(l.segments)
	if l.meta.file != nil {
		err = errors.Join(err, l.meta.file.Close())
	}
	return err
}

func closeSegments(segments []*segment) (err error) {
	for _, s := range segments {
		if s.file != nil {
			err = errors.Join(err, s.file.Close(), s.unlinked.Close())
		}
	}
	return err
}
