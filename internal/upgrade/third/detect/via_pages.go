package detect

import (
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/upgrade/third/track"
)

// A relay may be waited for during max_silence, with thousands of pairs postponed each second.
// So only both ends of a via's queue stay in memory. What lies between is in pages on a Shelf.

// pageIntervals is how many intervals the pairs of a page have, as it is first written.
const pageIntervals = 256

// Shelf keeps records out of memory. Each hand may call Get.
type Shelf interface {
	Put(record []byte) Shelved
	Get(Shelved) ([]byte, error)
}

// Shelved locates a record. Later ones have higher addresses.
type Shelved struct{ Address, Size uint64 }

// page is a stretch of a queue, from the pair with the label first. It has items, or is shelved.
type page struct {
	first   int64
	items   []postponed
	shelved Shelved
	// lapsed says that those on the shelf are no longer waited for.
	lapsed bool
}

func (p *page) shelve(shelf Shelf) {
	if len(p.items) == 0 {
		return
	}
	c := serial.Writer(checkpointVersion, nil)
	visitPostponed(c, &p.items)
	p.items, p.shelved, p.lapsed = nil, shelf.Put(c.Bytes()), false
}

// load must run under the store's Guard.
func (p *page) load(shelf Shelf) {
	if len(p.items) > 0 {
		return
	}
	record, err := shelf.Get(p.shelved)
	track.Must(err)
	c := serial.Reader(releasedVersion, checkpointVersion, record)
	visitPostponed(c, &p.items)
	track.Must(c.Close())
	if p.shelved = (Shelved{}); p.lapsed {
		setDeadlines(p.items, 0)
	}
}

func setDeadlines(items []postponed, deadline time.Duration) {
	for i := range items {
		items[i].deadline = deadline
	}
}

// abandon ends the wait of all that are postponed so far.
func (v *via) abandon(now time.Duration) {
	setDeadlines(v.queue, now)
	for i := range v.later {
		setDeadlines(v.later[i].items, now)
		v.later[i].lapsed = true
	}
}

// insert keeps the pairs in order of label, and reports whether the new one is first.
func (v *via) insert(item postponed, shelf Shelf) (first bool) {
	at, items := sort.Search(len(v.later), func(i int) bool { return v.later[i].first > item.label }), &v.queue
	if at > 0 {
		if p := &v.later[at-1]; len(p.items) == 0 {
			v.shelveMiddle(shelf)
			p.load(shelf)
		}
		items = &v.later[at-1].items
	}
	place := sort.Search(len(*items), func(i int) bool { return (*items)[i].label > item.label })
	*items = slices.Insert(*items, place, item)
	if size := max(pageIntervals/len(v.of), 2); shelf != nil && len(*items) >= 2*size {
		var pages []page
		for part := range slices.Chunk((*items)[size:], size) {
			pages = append(pages, page{first: part[0].label, items: slices.Clone(part)})
		}
		*items = slices.Clone((*items)[:size])
		v.later = slices.Insert(v.later, at, pages...)
		v.shelveMiddle(shelf)
	}
	return at == 0 && place == 0
}

// shelveMiddle leaves the last page, which most new pairs join.
func (v *via) shelveMiddle(shelf Shelf) {
	for i := range len(v.later) - 1 {
		v.later[i].shelve(shelf)
	}
}

// pop drops the first pair. The queue shows whether another follows the next.
func (v *via) pop(shelf Shelf) {
	for v.queue, v.proofDeadline = v.queue[1:], 0; len(v.queue) < 2 && len(v.later) > 0; v.later = v.later[1:] {
		p := &v.later[0]
		p.load(shelf)
		v.queue, p.items = append(slices.Clip(v.queue), p.items...), nil
	}
}

// Reshelve puts anew on the Shelf whatever lies before an address, which may then be dropped.
func (d *Detector) Reshelve(before uint64) error {
	return d.store.Guard(func() {
		for p := range d.live {
			v, _ := p.body.(*via)
			for i := 0; v != nil && i < len(v.later); i++ {
				if p := &v.later[i]; len(p.items) == 0 && p.shelved.Address < before {
					p.load(d.config.Shelf)
					p.shelve(d.config.Shelf)
				}
			}
		}
	})
}

func visitPostponed(c *serial.Codec, items *[]postponed) {
	serial.Slice(c, items, func(item *postponed) { item.visit(c) })
}

func (v *via) visitQueue(c *serial.Codec) {
	if visitPostponed(c, &v.queue); !c.Since(20) {
		return
	}
	serial.Slice(c, &v.later, func(p *page) {
		serial.Ints(c, &p.first)
		serial.Ints(c, &p.shelved.Address, &p.shelved.Size)
		c.Bools(&p.lapsed)
		visitPostponed(c, &p.items)
	})
}
