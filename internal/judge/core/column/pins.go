package column

import "time"

// A candidate waits 5 s for a relay that is cut off, and is then cited from its two pages. To find those and read
// them back costs as much as a hundred trials, so they stay in memory, up to a limit.

const (
	pinnedFor       = 5500 * time.Millisecond
	mostPinnedBytes = 128 << 20
)

// Pin asks that the page of a spell stay in memory for as long as a candidate waits, if it is there.
func (t *Track) Pin(spell int64) {
	if n := Search(t.spells, spell+1); n > 0 && !t.slots[n-1].pinned.Load() {
		t.slots[n-1].pinned.Store(true)
	}
}

// pins lists the pages that are in memory only for that, oldest first.
type pins struct {
	pages []keptPage
	bytes int
}

// take reports whether it keeps a page that would otherwise be dropped.
func (p *pins) take(closed *slot, now time.Duration) bool {
	if !closed.pinned.Load() {
		return false
	}
	size := closed.page.Load().held().bytes()
	if p.bytes+size > mostPinnedBytes {
		return false
	}
	p.pages, p.bytes = append(p.pages, keptPage{slot: closed, since: now}), p.bytes+size
	return true
}

// expired returns a page that has been kept for long enough, or nil.
func (p *pins) expired(now time.Duration) *slot {
	if len(p.pages) == 0 || now < p.pages[0].since+pinnedFor {
		return nil
	}
	first := p.pages[0].slot
	p.pages[0], p.pages, p.bytes = keptPage{}, p.pages[1:], p.bytes-first.page.Load().held().bytes()
	return first
}
