package verdictlog

import (
	"cmp"
	"math"
	"sort"
	"sync"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// A sealed table is pages of consecutive slots, and then a record that lists those. A reader fetches only the pages that it needs.

// A page ends once it has pageBytes. The cache holds up to twice cachedBytes of slots.
const pageBytes, cachedBytes = 4 << 10, 24 << 20

// sealedTable has the slots of the verdicts after ordinal generation, and up to last. It never changes.
type sealedTable struct {
	generation, last uint64
	count            int
	pages            []pageRef
	cache            *pageCache
}

// pageRef locates the slots from number first on.
type pageRef struct {
	first int
	spool.Ref
}

// page has nil for a number that was free.
type page struct {
	first    int
	slots    []*slot
	lastUsed []uint64
}

// writeSealed returns the record that readSealed reads. last is the ordinal of the table's last verdict.
func writeSealed(to *spool.Spool, t *table, last uint64) spool.Ref {
	list := varint.AppendUints(nil, last)
	var b []byte
	count := uint64(0)
	for number, s := range t.slots {
		if count++; s == nil {
			b = append(b, 0)
		} else {
			b = s.append(varint.AppendUints(b, 1+last-t.lastUsed[number]))
		}
		if len(b) >= pageBytes || number == len(t.slots)-1 {
			ref := to.Append(b)
			list, b, count = varint.AppendUints(list, count, ref.Address, ref.Size), b[:0], 0
		}
	}
	return to.Append(list)
}

func readSealed(path spool.Path, cache *pageCache) (*sealedTable, error) {
	generation, list, err := path.Read()
	if err != nil {
		return nil, err
	}
	r := varint.NewReader(list)
	t := &sealedTable{generation: generation, last: r.Uint(), cache: cache}
	for r.Len() > 0 {
		count := int(r.Uint())
		t.pages, t.count = append(t.pages, pageRef{t.count, spool.Ref{Address: r.Uint(), Size: r.Uint()}}), t.count+count
	}
	return t, r.Err()
}

func (t *sealedTable) covers(ordinal uint64) bool {
	return t != nil && t.generation < ordinal && ordinal <= t.last
}

// readPage passes the cache by.
func (t *sealedTable) readPage(i int) (*page, error) {
	record, err := t.cache.spool.Read(t.pages[i].Ref)
	if err != nil {
		return nil, err
	}
	p, r := &page{first: t.pages[i].first}, varint.NewReader(record)
	for r.Len() > 0 {
		var s *slot
		lastUsed := t.generation
		if age := r.Uint(); age > 0 {
			s, lastUsed = readSlot(&r), t.last+1-age
			// Its first use is not kept, so every stretch spells it.
			s.since.Store(math.MaxUint64)
		}
		p.slots, p.lastUsed = append(p.slots, s), append(p.lastUsed, lastUsed)
	}
	return p, r.Err()
}

// pageOf returns the one with a number, which must be below count.
func (t *sealedTable) pageOf(number int) (p *page, err error) {
	i := sort.Search(len(t.pages), func(i int) bool { return t.pages[i].first > number }) - 1
	if p = t.cache.get(t.pages[i].Address); p == nil {
		if p, err = t.readPage(i); err == nil {
			t.cache.put(t.pages[i].Address, p)
		}
	}
	return p, err
}

// pageCache shares the pages of one spool among its readers, by their addresses.
type pageCache struct {
	spool *spool.Spool

	mu sync.Mutex
	// fresh has those that were wanted since older took the others, and bytes is their size.
	fresh, older map[uint64]*page
	bytes        int
}

func (c *pageCache) get(address uint64) *page {
	c.mu.Lock()
	p, older := c.fresh[address], c.older[address]
	c.mu.Unlock()
	if p == nil && older != nil {
		c.put(address, older)
	}
	return cmp.Or(p, older)
}

func (c *pageCache) put(address uint64, p *page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fresh == nil || c.bytes >= cachedBytes {
		c.fresh, c.older, c.bytes = map[uint64]*page{}, c.fresh, 0
	}
	c.fresh[address] = p
	for _, s := range p.slots {
		if s != nil {
			c.bytes += s.bytes()
		}
	}
}

// age drops the pages that nobody has wanted since the last call.
func (c *pageCache) age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fresh, c.older = nil, c.fresh
}

// slotView finds the slots of one generation, whether or not that is sealed. It is not safe for concurrent use.
type slotView struct {
	generation uint64
	open       []*slot
	sealed     *sealedTable
	// page is the one that was used last, and err the failure to read one.
	page *page
	err  error
}

// at returns nil if there is no such slot, or it cannot be read.
func (v *slotView) at(number uint64) *slot {
	if number < uint64(len(v.open)) {
		return v.open[number]
	}
	return v.sealedAt(number)
}

func (v *slotView) sealedAt(number uint64) *slot {
	if v.sealed == nil || number >= uint64(v.sealed.count) {
		return nil
	}
	if p := v.page; p == nil || number-uint64(p.first) >= uint64(len(p.slots)) {
		if v.page, v.err = v.sealed.pageOf(int(number)); v.err != nil {
			return nil
		}
	}
	return v.page.slots[int(number)-v.page.first]
}

// release keeps a reader that waits from holding on to a table that has since been sealed.
func (v *slotView) release() { v.open, v.page = nil, nil }

// failure says why at has returned nil for a record's slot.
func (v *slotView) failure() error { return cmp.Or(v.err, varint.ErrMalformed) }
