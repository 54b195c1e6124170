// Package spool keeps checksummed records in append-only files, and finds them
// again by key with a fixed amount of memory.
//
// A record's address is its offset in the imagined concatenation of all the
// files, each of which is named after the address at which it starts.
package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

var (
	// ErrExpired says that retention has removed what was asked for.
	ErrExpired = errors.New("expired")
	// ErrClosed says that the replica is stopped, or is repairing itself.
	ErrClosed = errors.New("the shard is not open on this node")
)

const (
	sumBytes = 4
	// writeBytes is how much is gathered in memory for one write.
	writeBytes = 64 << 10
)

// Ref locates a record.
type Ref struct{ Address, Size uint64 }

type segment struct {
	start uint64
	file  vfs.File
	// sum is the checksum of all that is written to it. Only the writer may use its parity.
	sum    uint32
	parity replica.Parity
	// listed says that a checkpoint may have it, and distinct that it differed from a relative's.
	listed, distinct bool
}

// Spool has one writer, and any number of concurrent readers. The first failure
// of either is kept for Err, so that the writer need check only now and then.
type Spool struct {
	store  replica.Store
	prefix string

	mu       sync.Mutex
	segments []segment
	// pending holds the bytes from written onwards.
	pending []byte
	written uint64
	closed  bool
	err     error
}

// Open opens those of the files that have the prefix, which are in the order that
// Files gave, or starts a new spool.
func Open(store replica.Store, prefix string, files []replica.File) (*Spool, error) {
	s := &Spool{store: store, prefix: prefix + "-"}
	for _, f := range files {
		digits, ours := strings.CutPrefix(f.Name, s.prefix)
		start, err := strconv.ParseUint(digits, 16, 64)
		if !ours || err != nil {
			continue
		}
		file, err := store.FS.Open(path.Join(store.Dir, f.Name))
		if err != nil {
			s.Close()
			return nil, err
		}
		s.segments, s.written = append(s.segments, segment{start: start, file: file, sum: f.Sum, parity: replica.Parity(f.Parity), listed: true}), start+uint64(f.Size)
	}
	if len(s.segments) == 0 {
		s.Roll()
	}
	return s, s.err
}

func (s *Spool) name(start uint64) string { return fmt.Sprintf("%s%016x", s.prefix, start) }

// End is the address of the next record. Only the writer may call it.
func (s *Spool) End() uint64 { return s.written + uint64(len(s.pending)) }

// Size counts the bytes that are kept. Only the writer may call it.
func (s *Spool) Size() uint64 { return s.End() - s.segments[0].start }

// Append adds a record. Its checksum covers its address, so that a record in
// the wrong place is caught too.
func (s *Spool) Append(record []byte) Ref {
	ref := Ref{s.End(), uint64(len(record))}
	sum := varint.Sum(uint32(ref.Address), record)
	s.mu.Lock()
	s.pending = binary.LittleEndian.AppendUint32(append(s.pending, record...), sum)
	s.mu.Unlock()
	if len(s.pending) >= writeBytes {
		s.write()
	}
	return ref
}

func (s *Spool) write() {
	if len(s.pending) == 0 || s.Err() != nil {
		return
	}
	last := s.segments[len(s.segments)-1]
	if _, err := last.file.WriteAt(s.pending, int64(s.written-last.start)); err != nil {
		s.fail(err)
		return
	}
	last.sum = varint.Sum(last.sum, s.pending)
	last.parity.Add(int64(s.written-last.start), s.pending)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments[len(s.segments)-1] = last
	s.written, s.pending = s.End(), s.pending[:0]
}

// Roll starts a new file, so that all before it can be dropped, and returns its
// address.
func (s *Spool) Roll() uint64 {
	s.write()
	start := s.End()
	if n := len(s.segments); s.Err() != nil || n > 0 && s.segments[n-1].start == start {
		return start
	}
	file, err := s.store.FS.Create(path.Join(s.store.Dir, s.name(start)))
	if err != nil {
		s.fail(err)
		return start
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments = append(s.segments, segment{start: start, file: file})
	return start
}

// Newest names the only file that is still appended to. Only the writer may call it.
func (s *Spool) Newest() string { return s.name(s.segments[len(s.segments)-1].start) }

// Drop forgets the files before an address that Roll gave. The replica deletes those that
// Files has listed, once it has saved a checkpoint without them. It knows of no others.
func (s *Spool) Drop(before uint64) {
	for len(s.segments) > 1 && s.segments[1].start <= before {
		s.mu.Lock()
		oldest := s.segments[0]
		s.segments = s.segments[1:]
		s.mu.Unlock()
		// Nothing in it is wanted any more, and the next start removes what is left.
		if _ = oldest.file.Close(); !oldest.listed {
			_ = s.store.FS.Remove(path.Join(s.store.Dir, s.name(oldest.start)))
		}
	}
}

// Files writes out what is pending, and lists the files for a checkpoint.
func (s *Spool) Files() ([]replica.File, error) {
	s.write()
	s.mu.Lock()
	defer s.mu.Unlock()
	files, end := make([]replica.File, len(s.segments)), s.written
	for i, seg := range slices.Backward(s.segments) {
		files[i], end = replica.File{Name: s.name(seg.start), Size: int64(end - seg.start), Sum: seg.sum, Parity: string(seg.parity)}, seg.start
		s.segments[i].listed = true
	}
	return files, s.err
}

// Read returns a record in new memory.
func (s *Spool) Read(ref Ref) ([]byte, error) {
	b := make([]byte, ref.Size+sumBytes)
	seg, err := s.find(ref.Address, b)
	if seg.file != nil {
		err = vfs.ReadFull(seg.file, b, int64(ref.Address-seg.start))
	}
	record, sum := b[:ref.Size], binary.LittleEndian.Uint32(b[ref.Size:])
	if err == nil && sum != varint.Sum(uint32(ref.Address), record) {
		err = vfs.ErrDamaged
	}
	if err == nil {
		return record, nil
	}
	// The file may have been closed under the read, which is no fault of the disk.
	if _, gone := s.find(ref.Address, nil); gone != nil {
		return nil, gone
	}
	name := s.name(seg.start)
	err = &replica.FileError{Name: name, Err: fmt.Errorf("reading %s: %w", path.Join(s.store.Dir, name), err)}
	s.fail(err)
	return nil, err
}

// find returns the file that holds an address, or fills b from memory.
func (s *Spool) find(address uint64, b []byte) (segment, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return segment{}, ErrClosed
	}
	if address >= s.written {
		copy(b, s.pending[min(address-s.written, uint64(len(s.pending))):])
		return segment{}, nil
	}
	for _, seg := range slices.Backward(s.segments) {
		if seg.start <= address {
			return seg, nil
		}
	}
	return segment{}, ErrExpired
}

func (s *Spool) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = err
	}
}

// Err returns the first failure to write or read.
func (s *Spool) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// Close releases the files, without writing what is pending.
func (s *Spool) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		_ = seg.file.Close() // What a checkpoint rests on, the replica has synced.
	}
	s.closed, s.segments = true, nil
}
