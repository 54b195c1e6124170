package detect

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A forgotten process's events may be sent again, and must not then be judged again. The names
// that were forgotten last are recognised by a tombstone, and all the rest by their time.

// mostTombstones bounds what forgotten names cost: about 1 MB of a checkpoint.
const mostTombstones = 1 << 15

// tombstone says where a process's events stopped, and the label at which it left.
type tombstone struct {
	incarnation, nextSeq uint64
	until                int64
}

type tombstones struct {
	// byName has a hash of each name.
	byName map[uint64]tombstone
	// floor is the latest until of those that were dropped.
	floor int64
	// lastLeft is the latest label at which a stint that is no longer known ended.
	lastLeft int64
}

func newTombstones() tombstones {
	return tombstones{byName: map[uint64]tombstone{}, floor: math.MinInt64, lastLeft: math.MinInt64}
}

func hashName(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}

func (s *tombstones) find(name string) (stone tombstone, ok bool) {
	if len(s.byName) > 0 {
		stone, ok = s.byName[hashName(name)]
	}
	return stone, ok
}

// add makes room by dropping the earlier half. To go by labels, and not by the order of
// leaving, keeps a few clocks that were far ahead from raising the floor over everyone.
func (s *tombstones) add(name string, stone tombstone) {
	if len(s.byName) >= mostTombstones {
		type dated struct {
			until int64
			hash  uint64
		}
		all := make([]dated, 0, len(s.byName))
		for hash, each := range s.byName {
			all = append(all, dated{each.until, hash})
		}
		slices.SortFunc(all, func(a, b dated) int { return cmp.Or(cmp.Compare(a.until, b.until), cmp.Compare(a.hash, b.hash)) })
		for _, each := range all[:len(all)/2] {
			s.floor = max(s.floor, each.until)
			delete(s.byName, each.hash)
		}
	}
	s.byName[hashName(name)] = stone
}

// lose notes that a stint which ended at a label is no longer known.
func (s *tombstones) lose(until int64) { s.lastLeft = max(s.lastLeft, until) }

// until returns the latest label at which a forgotten process of that name can have left.
func (s *tombstones) until(name string) int64 {
	if stone, ok := s.find(name); ok {
		return stone.until
	}
	return s.floor
}

func (s *tombstones) visit(c *serial.Codec) {
	serial.Ints(c, &s.floor)
	serial.Ints(c, &s.lastLeft)
	hashes := slices.Sorted(maps.Keys(s.byName))
	serial.Slice(c, &hashes, func(hash *uint64) {
		serial.Ints(c, hash)
		stone := s.byName[*hash]
		serial.Ints(c, &stone.incarnation, &stone.nextSeq)
		serial.Near(c, &stone.until, s.floor)
		if c.Reading() {
			s.byName[*hash] = stone
		}
	})
}

// ErrTooOld is why a well-formed first frame is Malformed. One of the present time would be saved.
var ErrTooOld = errors.New("it cannot be told from a resend")

// refuseForgotten answers a frame that is, or may be, from a process that was forgotten.
func (d *Detector) refuseForgotten(f *event.Frame) (_ track.Result, refused bool) {
	last, begun := d.Process(f.Process)
	r := track.Result{Incarnation: last.Incarnation, NextSeq: last.NextSeq}
	switch {
	case begun:
		return r, false
	case d.config.Copied != nil && d.config.Copied(f.Process):
		// Its home has vouched for it. What may have been judged here is passed over when it joins.
		r.Status = track.Duplicate
		return r, last.Sealed && (f.Incarnation < last.Incarnation || f.Incarnation == last.Incarnation && f.Seq < last.NextSeq)
	case last.Sealed:
		r.Status = track.Sealed
		return r, f.Incarnation <= last.Incarnation
	}
	until := d.judgedUntil(f.Process)
	if until == math.MinInt64 || f.Seq != 1 {
		return r, false
	}
	if label, ok := track.FirstLabel(f); !ok || label >= until {
		return r, false
	}
	r.Status, r.Err = track.Malformed, fmt.Errorf(
		"its first event is from before %s. Names that left by then are forgotten, so %w",
		time.Unix(0, until).UTC().Format(time.RFC3339), ErrTooOld)
	return r, true
}
