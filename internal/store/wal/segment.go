package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// A segment file starts with the magic, which carries the version, its first
// index, the term of the entry before that, and a checksum.
const (
	segmentMagic       = "SKL1"
	indexMagic         = "SKI1"
	segmentHeaderBytes = 24
	segmentName        = "%016x.log"
	indexName          = "%016x.idx"
)

// segment is one file of consecutive entries.
type segment struct {
	file  vfs.File
	first uint64
	// offsets holds where each record starts, and then where the last ends.
	offsets []uint32
	// terms holds each change of term, starting with the entry before first.
	terms []termRun
	// base is the log's running total of bytes where the file starts.
	base              int64
	allocated, zeroed int64
	// unlinked are the files that Relink has replaced, which a reader may still be using.
	unlinked vfs.Trash
}

type termRun struct{ from, term uint64 }

func (s *segment) next() uint64 { return s.first + uint64(len(s.offsets)) - 1 }
func (s *segment) end() uint32  { return s.offsets[len(s.offsets)-1] }

func (s *segment) term(index uint64) uint64 {
	return s.terms[sort.Search(len(s.terms), func(i int) bool { return s.terms[i].from > index })-1].term
}

func (s *segment) add(term uint64, size int) {
	if term != s.terms[len(s.terms)-1].term {
		s.terms = append(s.terms, termRun{s.next(), term})
	}
	s.offsets = append(s.offsets, s.end()+uint32(recordBytes(size)))
}

// cut forgets the entries from index on.
func (s *segment) cut(index uint64) {
	s.offsets = s.offsets[:index-s.first+1]
	for s.terms[len(s.terms)-1].from >= index {
		s.terms = s.terms[:len(s.terms)-1]
	}
}

// folder holds a log's files.
type folder struct {
	fs  vfs.FS
	dir string
}

func (d folder) path(format string, first uint64) string {
	return path.Join(d.dir, fmt.Sprintf(format, first))
}

// list returns the first index of each segment, in order.
func (d folder) list() ([]uint64, error) {
	names, err := d.fs.List(d.dir)
	var firsts []uint64
	for _, name := range names {
		var first uint64
		if _, err := fmt.Sscanf(name, segmentName, &first); err == nil && first > 0 && name == fmt.Sprintf(segmentName, first) {
			firsts = append(firsts, first)
		}
	}
	return firsts, err
}

// remove durably deletes a segment's files.
func (d folder) remove(first uint64) error {
	if err := d.removeIndex(first); err != nil {
		return err
	}
	if err := vfs.RemoveIfExists(d.fs, d.path(segmentName, first)); err != nil {
		return err
	}
	return d.fs.SyncDir(d.dir)
}

func (d folder) removeIndex(first uint64) error {
	if err := vfs.RemoveIfExists(d.fs, d.path(indexName, first)); err != nil {
		return err
	}
	return d.fs.SyncDir(d.dir)
}

// create makes a segment. Its header appears atomically, so a bad one is damage.
func (d folder) create(first, priorTerm uint64) (*segment, error) {
	head := le.AppendUint64(le.AppendUint64([]byte(segmentMagic), first), priorTerm)
	if err := vfs.WriteFile(d.fs, d.path(segmentName, first), vfs.Seal(head)); err != nil {
		return nil, err
	}
	return d.open(first)
}

// open opens a segment without looking at its records.
func (d folder) open(first uint64) (*segment, error) {
	f, err := d.fs.Open(d.path(segmentName, first))
	if err != nil {
		return nil, err
	}
	priorTerm, err := readSegmentHeader(f, first)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", d.path(segmentName, first), err), f.Close())
	}
	return &segment{file: f, first: first, offsets: []uint32{segmentHeaderBytes}, terms: []termRun{{first - 1, priorTerm}}}, nil
}

func readSegmentHeader(f vfs.File, first uint64) (priorTerm uint64, err error) {
	b := make([]byte, segmentHeaderBytes)
	if err := vfs.ReadFull(f, b, 0); err != nil {
		return 0, err
	}
	switch head, ok := vfs.Unseal(b); {
	case !ok || le.Uint64(head[4:]) != first:
		return 0, vfs.ErrDamaged
	case string(head[:4]) != segmentMagic:
		return 0, ErrVersion
	default:
		return le.Uint64(head[12:]), nil
	}
}

// scan indexes the records as far as they can be found, but for a torn last write. It lists those among
// them whose data is bad, and reports whether something that was synced lies beyond them.
func (s *segment) scan() (bad []uint64, damaged bool, err error) {
	b, err := vfs.ReadAll(s.file)
	if damaged = errors.Is(err, vfs.ErrDamaged); err != nil && !damaged {
		return nil, false, err
	}
	b = b[:min(int64(len(b)), math.MaxUint32)]
	var synced uint32
	for {
		h, ok := parseHeader(b[s.end():], s.first, s.end())
		if !ok || !h.fits(b[s.end():]) {
			break
		}
		if _, ok := parseRecord(b[s.end():], s.first, s.next(), s.end()); !ok {
			bad = append(bad, s.next())
		}
		synced = max(synced, h.synced)
		s.add(h.term, int(h.size))
	}
	written := len(bytes.TrimRight(b, "\x00"))
	for off := int(s.end()); off < written && synced <= s.end(); off++ {
		if h, ok := parseHeader(b[off:], s.first, uint32(off)); ok {
			synced = max(synced, h.synced)
		}
	}
	if torn := slices.IndexFunc(bad, func(index uint64) bool { return s.offsets[index-s.first] >= synced }); torn >= 0 {
		s.cut(bad[torn])
		bad = bad[:torn]
	}
	return bad, damaged || synced > s.end(), nil
}

// resyncLastWrite makes durable the records that no later one vouches for.
func (s *segment) resyncLastWrite() error {
	from := s.end()
	if records := len(s.offsets) - 1; records > 0 {
		b, off := make([]byte, headerBytes), s.offsets[records-1]
		if err := vfs.ReadFull(s.file, b, int64(off)); err != nil {
			return err
		}
		if h, ok := parseHeader(b, s.first, off); ok {
			from = h.synced
		}
	}
	return vfs.Resync(s.file, int64(from), int64(s.end()))
}

// writeIndex saves a full segment's offsets and terms, so that a restart need
// not scan it. The next segment's creation syncs its name.
func (d folder) writeIndex(s *segment) error {
	b := varint.AppendUints([]byte(indexMagic), s.first, uint64(len(s.terms)-1))
	for _, run := range s.terms[1:] {
		b = varint.AppendUints(b, run.from, run.term)
	}
	for i, off := range s.offsets[1:] {
		b = varint.AppendUints(b, uint64(off-s.offsets[i]))
	}
	f, err := d.fs.Create(d.path(indexName, s.first))
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(vfs.Seal(b), 0); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// readIndex fills in s from its index file, if that is whole and fits the segment.
func (d folder) readIndex(s *segment) (ok bool, err error) {
	b, err := vfs.ReadSealed(d.fs, d.path(indexName, s.first))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrDamaged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	b, ok = bytes.CutPrefix(b, []byte(indexMagic))
	r := varint.NewReader(b)
	if !ok || r.Uint() != s.first {
		return false, nil
	}
	read := *s
	for range r.Count() {
		read.terms = append(read.terms, termRun{r.Uint(), r.Uint()})
	}
	for r.Len() > 0 {
		read.offsets = append(read.offsets, read.end()+uint32(r.Uint()))
	}
	size, err := s.file.Size()
	if ok = err == nil && r.Err() == nil && size >= int64(read.end()); ok {
		*s = read
	}
	return ok, err
}
