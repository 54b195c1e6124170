package referee

import (
	"math"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/testbed/towers"
)

const (
	// unsaved is the channel of a refused change, and of a tower that has not begun.
	unsaved = math.MinInt32 / 2
	// forever is the end of an interval that is still open.
	forever = math.MaxInt64
)

// ring is a queue whose items keep their index when older ones are dropped.
type ring[T any] struct {
	items      []T
	first, end int
}

func (r *ring[T]) at(i int) *T { return &r.items[i&(len(r.items)-1)] }

func (r *ring[T]) push(item T) {
	if r.end-r.first == len(r.items) {
		old := *r
		r.items = make([]T, max(2, 2*len(old.items)))
		for i := r.first; i < r.end; i++ {
			*r.at(i) = *old.at(i)
		}
	}
	*r.at(r.end) = item
	r.end++
}

// search returns the first index whose item satisfies the monotone test, or end.
func (r *ring[T]) search(test func(*T) bool) int {
	return r.first + sort.Search(r.end-r.first, func(i int) bool { return test(r.at(r.first + i)) })
}

// change opens an interval, which lasts until the tower's next change.
type change struct {
	// at is the true time, and reading the tower's own.
	at, reading int64
	seq         uint64
	// heardFrom is where its messages start in history.heard.
	heardFrom  int
	lateMicros int32
	channel    int32
}

// due is the moment for which the change was scheduled.
func (c *change) due() int64 { return c.at - int64(c.lateMicros)*int64(time.Microsecond) }

// message packs its sender and the sender's seq, since a long outage keeps hundreds of millions.
type message uint64

const senderBits = 24

func (m message) from() int32 { return int32(m & (1<<senderBits - 1)) }
func (m message) seq() uint64 { return uint64(m >> senderBits) }

// history is the recent truth about one tower.
type history struct {
	incarnation uint64
	changes     ring[change]
	heard       ring[message]
	// faulty says that its clock was disturbed, so its citations may be clipped.
	faulty bool
	// restarted says that the monitor sealed it, so its seqs began again.
	restarted bool
	// slowest and fastest bound the true offsets of its clock so far.
	slowest, fastest int64
}

func (h *history) add(c *towers.Change, heard []towers.Heard) {
	offset := c.Reading - c.At
	if h.changes.end == 0 {
		h.slowest, h.fastest = offset, offset
	}
	h.slowest, h.fastest = min(h.slowest, offset), max(h.fastest, offset)
	item := change{at: c.At, reading: c.Reading, seq: c.Seq, heardFrom: h.heard.end, channel: c.Channel}
	item.lateMicros = int32(min(math.MaxInt32, time.Duration(c.At-c.Due).Microseconds()))
	if c.Refused {
		item.channel = unsaved
	}
	h.restarted = h.restarted || h.changes.end > 0 && c.Incarnation != h.incarnation
	h.incarnation = c.Incarnation
	h.changes.push(item)
	for _, m := range heard {
		h.heard.push(message(m.Seq<<senderBits) | message(m.From))
	}
}

// find gives the index of the change that event seq made.
func (h *history) find(seq uint64) (index int, found bool) {
	c := &h.changes
	if c.end == c.first || c.at(c.end-1).seq < seq {
		return c.end, false
	}
	// Few events are not changes, so the search begins close by, and not in the middle of seconds of them.
	low := c.end - 1 - int(min(c.at(c.end-1).seq-seq, uint64(c.end-1-c.first)))
	high := low
	for low > c.first && c.at(low-1).seq >= seq {
		low, high = max(c.first, 2*low-high-1), low
	}
	for c.at(high).seq < seq {
		low, high = high, min(c.end-1, 3*high-2*low+1)
	}
	index = low + sort.Search(high-low, func(i int) bool { return c.at(low+i).seq >= seq })
	return index, c.at(index).seq == seq && c.at(index).channel != unsaved
}

// forgotten reports whether event seq is older than all that is kept.
func (h *history) forgotten(seq uint64) bool {
	return h.changes.first > 0 && seq <= h.changes.at(h.changes.first).seq
}

// forget drops the intervals that ended before one time, and the messages
// heard before another, which is no earlier.
func (h *history) forget(changesBefore, heardBefore int64) {
	if h.changes.end == 0 {
		return
	}
	current := func(t int64) int {
		return max(h.changes.first, h.changes.search(func(c *change) bool { return c.at > t })-1)
	}
	h.changes.first = current(changesBefore)
	h.heard.first = max(h.heard.first, h.changes.at(current(heardBefore)).heardFrom)
}

// messages gives the range in heard of what is still known to precede a change.
func (h *history) messages(index int) (first, end int) {
	if end = h.heard.end; index+1 < h.changes.end {
		end = h.changes.at(index + 1).heardFrom
	}
	return max(h.heard.first, h.changes.at(index).heardFrom), end
}
