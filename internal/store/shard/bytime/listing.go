package bytime

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// listBytes of a listing make a record.
const listBytes = 8 << 10

// listing keeps, by time, what a report cannot learn from the verdicts around its ends. Each item follows its predicate's key.
type listing struct {
	records tree
	// items are not in the spool yet, and lie in span.
	items []byte
	span  past.Period
	// key is that of the last of them. An empty key there repeats the one before, since a group's is long.
	key string
}

// add takes an item that concerns a period. Without a spool, it stays in memory.
func (l *listing) add(s *spool.Spool, key string, p past.Period, appendItem func([]byte) []byte) {
	written := key
	if key == l.key {
		written = ""
	}
	l.items, l.span, l.key = appendItem(varint.AppendBytes(l.items, written)), l.span.Join(p), key
	if len(l.items) >= listBytes+len(key) && s != nil {
		l.records.add(s, node{Period: l.span, record: s.Append(l.items)}, nil)
		// A view may share the old one.
		l.items, l.span, l.key = nil, past.Period{}, ""
	}
}

// snapshot returns a copy for a view, which adds no records.
func (l *listing) snapshot() listing {
	return listing{records: tree{[][]node{l.records.roots()}}, items: slices.Clip(l.items)}
}

// each passes on the items that may concern a period. readItem must read the whole of one.
func (l *listing) each(s *spool.Spool, p past.Period, pace func() error, readItem func(key []byte, r *varint.Reader)) error {
	read := func(items []byte) {
		var key []byte
		r := varint.NewReader(items)
		for r.Len() > 0 {
			next := r.Bytes()
			if len(next) > 0 {
				key = next
			}
			readItem(key, &r)
		}
	}
	read(l.items)
	return walk(s, l.records.roots(), p, func(n *node) (deeper bool, _ error) {
		if !n.leaf() {
			return true, pace()
		}
		items, err := s.Read(n.record)
		read(items)
		return false, err
	})
}

func (l *listing) append(b []byte) []byte {
	return varint.AppendBytes(appendPeriod(varint.AppendBytes(l.records.append(b), l.items), l.span), l.key)
}

func readListing(r *varint.Reader) listing {
	return listing{readTree(r), slices.Clone(r.Bytes()), readPeriod(r), r.Text()}
}
