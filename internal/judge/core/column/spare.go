package column

import (
	"math/bits"
	"sync"

	"github.com/skewmon/skewmon/internal/model/event"
)

// spares keeps the memory of dropped pages, by their size. In one heap, each would soon have grown to the size of a hub's.
type spares [largestSpare + 1]sync.Pool

// A page of 2 to the power of largestSpare bytes or more is not kept.
const largestSpare = 20

// room is how many items a page has in its longest columns.
type room struct{ events, stamps, values, fulls, runs int32 }

func (p *Page) used() room {
	return room{int32(len(p.Records)), int32(len(p.Table.Links)), int32(len(p.Table.Values)), int32(len(p.Table.Fulls)), int32(len(p.Runs))}
}

func (p *Page) held() room {
	return room{int32(cap(p.Records)), int32(cap(p.Table.Links)), int32(cap(p.Table.Values)), int32(cap(p.Table.Fulls)), int32(cap(p.Runs))}
}

// scaled returns the room for so many events and frames, if they are like those that used this.
func (r room) scaled(events, frames int) room {
	if r.events == 0 {
		return r
	}
	times := func(n int32) int32 { return int32(min(int64(n)*int64(events)/int64(r.events), 1<<largestSpare)) }
	return room{times(r.events), times(r.stamps), times(r.values), times(r.fulls), max(r.runs, int32(frames))}
}

func (r room) size() int { return bits.Len(uint(r.bytes())) }

func (r room) bytes() int {
	const event, stamp, full, run = 64, 4, 24, 256
	return int(r.events)*event + int(r.stamps)*stamp + int(r.values) + int(r.fulls)*full + int(r.runs)*run
}

// put takes a page that nothing reads any longer.
func (s *spares) put(p *Page) {
	if size := p.held().size(); size <= largestSpare {
		s[size].Put(p)
	}
}

// get returns a page for about so much. To let a new one grow instead would leave several times its size in garbage.
func (s *spares) get(like room) *Page {
	size := like.size()
	if size == 0 || size > largestSpare {
		return &Page{}
	}
	for ; size <= min(like.size()+2, largestSpare); size++ {
		if p, ok := s[size].Get().(*Page); ok {
			return p
		}
	}
	more := func(n int32) int { return int(n + n/8) }
	p, events := &Page{}, more(like.events)
	p.Records, p.Starts, p.opens = make([]event.Record, 0, events), make([]int64, 0, events), make([]opening, 0, events)
	p.Runs, p.Receipts.Of = make([]Run, 0, more(like.runs)), make([]Receipt, 0, events)
	p.Table.Reserve(events, more(like.stamps), more(like.values), more(like.fulls))
	return p
}
