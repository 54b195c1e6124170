// Package viaqueue holds the matches that wait for a relay to save its events, to be judged again then.
//
// A relay may be waited for during max_silence, with thousands of matches postponed each second.
// So only both ends of a Queue stay in memory. What lies between is in pages on a Shelf.
// A call that takes a Storage may read it, and so must run under track.Store.Guard.
package viaqueue

import (
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Match locates the intervals of one match, by their positions in each process.
type Match struct {
	From, Start       []uint64
	Label             int64
	Measured, Partial bool
	Deadline          time.Duration
	// Lacks, if it has a process, names an event without which another judgement would find nothing new.
	Lacks event.Stamp
}

// Visit saves or restores the match.
func (item *Match) Visit(c *serial.Codec) {
	for _, positions := range []*[]uint64{&item.From, &item.Start} {
		serial.Slice(c, positions, func(pos *uint64) { serial.Ints(c, pos) })
	}
	c.Bools(&item.Measured, &item.Partial)
	serial.Ints(c, &item.Label)
	serial.Ints(c, &item.Deadline)
	if c.Since(21) {
		c.String(&item.Lacks.Process)
		serial.Ints(c, &item.Lacks.Incarnation, &item.Lacks.Seq)
	}
}

// Queue holds matches in order of label. The zero value is empty.
type Queue struct {
	// head has the first of them, and later the rest.
	head  []Match
	later []page
}

// Head returns the first matches, which are in memory. It has at least two, unless it has them all.
func (q *Queue) Head() []Match { return q.head }

// pageIntervals is how many intervals the matches of a page have, as it is first written.
const pageIntervals = 256

// Shelf keeps records out of memory. Get must be safe for concurrent use.
type Shelf interface {
	Put(record []byte) Shelved
	Get(Shelved) ([]byte, error)
}

// Storage is where pages go. They are written in Version, and read from OldestVersion on.
// With no Shelf they stay in memory.
type Storage struct {
	Shelf
	OldestVersion, Version byte
}

// Shelved locates a record. Later ones have higher addresses.
type Shelved struct{ Address, Size uint64 }

// page is a stretch of a queue, from the match with the label first. It has items, or is shelved.
type page struct {
	first   int64
	items   []Match
	shelved Shelved
	// lapsed says that those on the shelf are no longer waited for.
	lapsed bool
}

func (p *page) shelve(storage Storage) {
	if len(p.items) == 0 {
		return
	}
	c := serial.Writer(storage.Version, nil)
	visitPostponed(c, &p.items)
	p.items, p.shelved, p.lapsed = nil, storage.Put(c.Bytes()), false
}

// load must run under the store's Guard.
func (p *page) load(storage Storage) {
	if len(p.items) > 0 {
		return
	}
	record, err := storage.Get(p.shelved)
	track.Must(err)
	c := serial.Reader(storage.OldestVersion, storage.Version, record)
	visitPostponed(c, &p.items)
	track.Must(c.Close())
	if p.shelved = (Shelved{}); p.lapsed {
		setDeadlines(p.items, 0)
	}
}

func setDeadlines(items []Match, deadline time.Duration) {
	for i := range items {
		items[i].Deadline = deadline
	}
}

// Abandon ends the wait of all that are postponed so far.
func (q *Queue) Abandon(now time.Duration) {
	setDeadlines(q.head, now)
	for i := range q.later {
		setDeadlines(q.later[i].items, now)
		q.later[i].lapsed = true
	}
}

// Insert keeps the matches in order of label, and reports whether the new one is first.
func (q *Queue) Insert(item Match, storage Storage) (first bool) {
	at, items := sort.Search(len(q.later), func(i int) bool { return q.later[i].first > item.Label }), &q.head
	if at > 0 {
		if p := &q.later[at-1]; len(p.items) == 0 {
			q.shelveMiddle(storage)
			p.load(storage)
		}
		items = &q.later[at-1].items
	}
	place := sort.Search(len(*items), func(i int) bool { return (*items)[i].Label > item.Label })
	*items = slices.Insert(*items, place, item)
	if size := max(pageIntervals/len(item.From), 2); storage.Shelf != nil && len(*items) >= 2*size {
		var pages []page
		for part := range slices.Chunk((*items)[size:], size) {
			pages = append(pages, page{first: part[0].Label, items: slices.Clone(part)})
		}
		*items = slices.Clone((*items)[:size])
		q.later = slices.Insert(q.later, at, pages...)
		q.shelveMiddle(storage)
	}
	return at == 0 && place == 0
}

// shelveMiddle leaves the last page, which most new pairs join.
func (q *Queue) shelveMiddle(storage Storage) {
	for i := range len(q.later) - 1 {
		q.later[i].shelve(storage)
	}
}

// Pop drops the first match.
func (q *Queue) Pop(storage Storage) {
	for q.head = q.head[1:]; len(q.head) < 2 && len(q.later) > 0; q.later = q.later[1:] {
		p := &q.later[0]
		p.load(storage)
		q.head, p.items = append(slices.Clip(q.head), p.items...), nil
	}
}

// Reshelve puts anew on the Shelf whatever lies before an address.
func (q *Queue) Reshelve(before uint64, storage Storage) {
	for i := range q.later {
		if p := &q.later[i]; len(p.items) == 0 && p.shelved.Address < before {
			p.load(storage)
			p.shelve(storage)
		}
	}
}

func visitPostponed(c *serial.Codec, items *[]Match) {
	serial.Slice(c, items, func(item *Match) { item.Visit(c) })
}

// Visit saves or restores the queue.
func (q *Queue) Visit(c *serial.Codec) {
	visitPostponed(c, &q.head)
	serial.Slice(c, &q.later, func(p *page) {
		serial.Ints(c, &p.first)
		serial.Ints(c, &p.shelved.Address, &p.shelved.Size)
		c.Bools(&p.lapsed)
		visitPostponed(c, &p.items)
	})
}
