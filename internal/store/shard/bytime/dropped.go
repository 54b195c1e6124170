package bytime

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// dropped holds the folded and uncertain time of the predicates that have left memory, so that it does not count again.
// It is in the verdicts' spool, and expires with them. A tree by time has a leaf for each sweep, which is a listing by
// the hash of a key. So a verdict that is newer than all of it reads nothing, and a late one reads few of a sweep's predicates.
type dropped struct{ sweeps tree }

// spanColumns are those of spanOf. They have no least and most that could make up for what is forgotten.
var spanColumns = []past.Column{past.Folded, past.Uncertain}

// hashOf stands for a key, since a group's is long.
func hashOf(key string) string {
	hash := sha256.Sum256([]byte(key))
	return string(hash[:16])
}

// placeOf takes the part of a period in a listing by hash.
func placeOf(hash string) past.Period {
	return past.Instant(int64(binary.BigEndian.Uint32([]byte(hash))))
}

// add takes the predicates of one sweep.
func (d *dropped) add(s *spool.Spool, predicates []*predicate) {
	type item struct {
		hash    string
		columns []byte
	}
	var items []item
	var all past.Period
	for _, p := range predicates {
		var own past.Period
		var columns []byte
		for _, c := range spanColumns {
			own = own.Join(p.spans.in(c).span()).Join(p.spans.archiveOf(c).span())
			columns = p.spans.archiveOf(c).append(p.spans.in(c).append(columns))
		}
		if !own.Empty() {
			items, all = append(items, item{hashOf(p.key), columns}), all.Join(own)
		}
	}
	if len(items) == 0 {
		return
	}
	slices.SortFunc(items, func(a, b item) int { return strings.Compare(a.hash, b.hash) })
	var byHash listing
	for _, each := range items {
		byHash.add(s, each.hash, placeOf(each.hash), func(b []byte) []byte { return varint.AppendBytes(b, each.columns) })
	}
	d.sweeps.add(s, node{Period: all, record: s.Append(byHash.append(nil))}, nil)
}

// around returns some periods, and those that touch p of what a key had counted in a column whenever it was dropped.
func (d *dropped) around(s *spool.Spool, key string, c past.Column, counted periods, p past.Period) periods {
	if len(d.sweeps.levels) == 0 {
		return counted
	}
	// If the spool has failed, it says so itself.
	_ = walk(s, d.sweeps.roots(), p, func(n *node) (deeper bool, _ error) {
		if !n.leaf() {
			return true, nil
		}
		record, err := s.Read(n.record)
		if err != nil {
			return false, err
		}
		hash, byHash := hashOf(key), readListing(new(varint.NewReader(record)))
		return false, byHash.each(s, placeOf(hash), func() error { return nil }, func(of []byte, r *varint.Reader) {
			columns := r.Bytes()
			if string(of) != hash {
				return
			}
			recent, older := readColumn(columns, c)
			found, _ := older.around(s, recent, p)
			counted = slices.Clone(counted)
			for _, each := range found {
				counted = counted.with(each)
			}
		})
	})
	return counted
}

// readColumn picks one of a dropped predicate's spanColumns.
func readColumn(columns []byte, c past.Column) (recent periods, older *archive) {
	r := varint.NewReader(columns)
	for range slices.Index(spanColumns, c) + 1 {
		recent, older = readPeriods(&r), readArchive(&r, withArchives)
	}
	return recent, older
}
