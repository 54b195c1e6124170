package wal

import (
	"errors"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Copies of related logs may come from different members, whose segments end at different entries.
// Their common entries would then take room twice.

// Realignment writes copied Extents again as they arrive, so that they share files with their relatives.
type Realignment struct {
	arrivals  folder
	log       *Log
	relatives []*Log
}

// Realign begins that for the copy that will be made in dir. The relatives are the folders of closed logs.
func Realign(fsys vfs.FS, dir string, relatives []string) (_ *Realignment, err error) {
	r, opts := &Realignment{arrivals: folder{fsys, dir}}, Options{Kin: new(Kin)}
	for _, dir := range relatives {
		relative, err := Open(fsys, dir, opts)
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
		r.relatives = append(r.relatives, relative)
	}
	if r.log, err = Open(fsys, dir+"-realigned", opts); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// Take moves the segments that have arrived into the new log. They must be whole, and arrive in order.
func (r *Realignment) Take() error {
	if err := r.arrivals.fs.MkdirAll(r.arrivals.dir); err != nil {
		return err
	}
	firsts, err := r.arrivals.list()
	for i := 0; err == nil && i < len(firsts); i++ {
		err = errors.Join(r.take(firsts[i]), r.arrivals.remove(firsts[i]))
	}
	return err
}

func (r *Realignment) take(first uint64) error {
	s, err := r.arrivals.open(first)
	if err != nil {
		return err
	}
	defer s.file.Close()
	if _, _, err = s.scan(); err == nil && r.log.opts.SegmentBytes == 0 {
		err = r.log.Reset(first-1, s.term(first-1))
	}
	r.log.opts.SegmentBytes = max(r.log.opts.SegmentBytes, int64(s.end()))
	source := &Log{folder: r.arrivals, segments: []*segment{s}}
	for index := first; err == nil && index < s.next(); index = r.log.tail().next() {
		var entries []Entry
		if entries, err = source.Entries(index, s.next(), allocateBytes); err == nil {
			err = r.log.Append(entries)
		}
	}
	return err
}

// Finish puts the new log, which must end at an entry, in the copy's place.
func (r *Realignment) Finish(last uint64) error {
	fsys, made, next := r.arrivals.fs, r.log.dir, r.log.tail().next()
	if next != last+1 {
		return &DamageError{next}
	}
	if err := errors.Join(r.Close(), vfs.Empty(fsys, r.arrivals.dir), fsys.Remove(r.arrivals.dir)); err != nil {
		return err
	}
	return fsys.Rename(made, r.arrivals.dir)
}

// Close releases the files. It does nothing after Finish.
func (r *Realignment) Close() (err error) {
	for _, l := range append(r.relatives, r.log) {
		if l != nil {
			err = errors.Join(err, l.Close())
		}
	}
	r.relatives, r.log = nil, nil
	return err
}
