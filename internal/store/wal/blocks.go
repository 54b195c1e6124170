package wal

import (
	"sync/atomic"
)

// Processes that fall behind do so together, and each reads its own few bytes of the same blocks. So the
// blocks that small reads have checked are kept, by their place on disk, which lets no neighbours compete.

const (
	// A page is some blocks of one entry. To read them together costs little more than to read one.
	pageBlocks = 16
	pageBytes  = pageBlocks * blockBytes
	// smallRead is the most bytes that a read may have to use the cache.
	smallRead = pageBytes / 2
	// The cache spans cachedLines * lineBytes of the log, and holds about as much. That is seconds of a heavy load, as a slow process's page is.
	cachedLines = 3 << 16
	lineBytes   = 256
)

// blockCache takes no memory until it is used.
type blockCache struct {
	lines atomic.Pointer[[cachedLines]atomic.Pointer[cachedPage]]
}

// pageID has the term, since a truncated entry is replaced under its index.
type pageID struct {
	index, term uint64
	number      int
}

type cachedPage struct {
	pageID
	data []byte
}

// read returns the data of a page of the span's first entry. It is empty beyond the entry's end.
func (c *blockCache) read(at span, id pageID) ([]byte, error) {
	if c.lines.Load() == nil {
		c.lines.CompareAndSwap(nil, new([cachedLines]atomic.Pointer[cachedPage]))
	}
	lines, first := c.lines.Load(), id.number*pageBlocks
	line := uint64(at.segment.base+int64(at.from)+int64(first)*storedBlock) / lineBytes
	if page := lines[line%cachedLines].Load(); page != nil && page.pageID == id {
		return page.data, nil
	}
	data, err := at.readBlocks(new([]byte), id.index, first, first+pageBlocks-1)
	if err != nil {
		return nil, err
	}
	lines[line%cachedLines].Store(&cachedPage{id, data})
	// It takes the room of every line that it covers.
	for covered := line + 1; covered < line+uint64(len(data))/lineBytes; covered++ {
		if other := &lines[covered%cachedLines]; other.Load() != nil {
			other.Store(nil)
		}
	}
	return data, nil
}

// fill copies from byte off of the entry into p, as far as the entry goes, and returns how much that was.
func (c *blockCache) fill(p []byte, at span, index, term uint64, off int) (n int, _ error) {
	for n < len(p) {
		data, err := c.read(at, pageID{index, term, (off + n) / pageBytes})
		from := (off + n) % pageBytes
		if err != nil || from >= len(data) {
			return n, err
		}
		n += copy(p[n:], data[from:])
	}
	return n, nil
}
