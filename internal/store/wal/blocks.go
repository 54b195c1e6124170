package wal

import (
	"sync/atomic"
)

// Processes that fall behind do so together, and each reads its own few bytes of the same blocks. So the
// blocks that small reads have checked are kept, by their place on disk, which lets no neighbours compete.

const (
	// smallRead is the most bytes that a read may have to use the cache.
	smallRead = blockBytes / 2
	// The cache spans cachedLines * lineBytes of the log, and holds about as much.
	cachedLines = 1 << 15
	lineBytes   = 256
)

// blockCache takes no memory until it is used.
type blockCache struct {
	lines atomic.Pointer[[cachedLines]atomic.Pointer[cachedBlock]]
}

// blockID has the term, since a truncated entry is replaced under its index.
type blockID struct {
	index, term uint64
	number      int
}

type cachedBlock struct {
	blockID
	data []byte
}

// read returns the data of a block of the span's first entry. It is empty beyond the entry's end.
func (c *blockCache) read(at span, id blockID) ([]byte, error) {
	if c.lines.Load() == nil {
		c.lines.CompareAndSwap(nil, new([cachedLines]atomic.Pointer[cachedBlock]))
	}
	place := at.segment.base + int64(at.from) + int64(id.number)*storedBlock
	line := &c.lines.Load()[uint64(place)/lineBytes%cachedLines]
	if b := line.Load(); b != nil && b.blockID == id {
		return b.data, nil
	}
	data, err := at.readBlocks(new([]byte), id.index, id.number, id.number)
	if err == nil {
		line.Store(&cachedBlock{id, data})
	}
	return data, err
}

// fill copies from byte off of the entry into p, as far as the entry goes, and returns how much that was.
func (c *blockCache) fill(p []byte, at span, index, term uint64, off int) (n int, _ error) {
	for n < len(p) {
		data, err := c.read(at, blockID{index, term, (off + n) / blockBytes})
		from := (off + n) % blockBytes
		if err != nil || from >= len(data) {
			return n, err
		}
		n += copy(p[n:], data[from:])
	}
	return n, nil
}
