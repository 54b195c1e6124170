package export

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
)

// The SDK's stamps name an event, and leave out its time and HLC. An export looks those up in the sender's chunks.

const (
	// keptBytes bounds the senders' chunks that one export has at hand.
	keptBytes    = 64 << 20
	readingBytes = 24
	// A sender that is needed again is read this many events ahead, shared among all senders, and at most mostAhead.
	allAhead, mostAhead = 1 << 17, 1 << 13
	// recentSenders bounds what a worker remembers by itself.
	recentSenders = 4096
)

// run is a sender's events from seq up to end. It has no frames if they are not kept.
type run struct {
	event.Stream
	seq, end uint64
	size     int
	// decode gives the reading of each.
	decode func() ([]event.Reading, error)
	// next, if set, is what to ask for once the run is first needed, so that it has come when it is needed in turn.
	next atomic.Pointer[past.Ask]
}

func (r *run) holds(seq uint64) bool { return r != nil && r.seq <= seq && seq < r.end }

// readings holds the newest runs. It is safe for concurrent use.
type readings struct {
	source past.Source
	// One of asking is held for each request, by its sender, since all workers come to lack the same run at once.
	asking  [64]sync.Mutex
	seed    maphash.Seed
	mu      sync.Mutex
	senders map[event.Stream][]*run
	oldest  []*run
	size    int
}

func newReadings(source past.Source) *readings {
	return &readings{source: source, seed: maphash.MakeSeed(), senders: map[event.Stream][]*run{}}
}

// offer keeps a chunk, and decodes it if it is ever needed.
func (all *readings) offer(c past.Chunk) *run {
	first, count := &c.Frames[0], c.End-c.Pos
	return all.keep(&run{Stream: first.Stream, seq: first.Seq, end: first.Seq + count, size: c.Size() + readingBytes*int(count), decode: sync.OnceValues(func() ([]event.Reading, error) {
		d, _ := decoders.Get().(*event.Decoder)
		defer decoders.Put(d)
		list := make([]event.Reading, 0, count)
		for i := range c.Frames {
			for d.Open(&c.Frames[i]); d.Next(); {
				list = append(list, event.Reading{Time: d.Head.Time, HLC: d.Head.HLC})
			}
			if d.Err() != nil {
				return nil, d.Err()
			}
		}
		return list, nil
	})})
}

var decoders = sync.Pool{New: func() any { return new(event.Decoder) }}

func (all *readings) keep(r *run) *run {
	all.mu.Lock()
	defer all.mu.Unlock()
	runs := all.senders[r.Stream]
	all.senders[r.Stream] = slices.Insert(runs, startedBy(runs, r.seq), r)
	all.oldest, all.size = append(all.oldest, r), all.size+r.size
	for ; all.size > keptBytes; all.oldest = all.oldest[1:] {
		old := all.oldest[0]
		all.size, all.oldest[0] = all.size-old.size, nil
		all.senders[old.Stream] = slices.DeleteFunc(all.senders[old.Stream], func(r *run) bool { return r == old })
		if len(all.senders[old.Stream]) == 0 {
			delete(all.senders, old.Stream)
		}
	}
	return r
}

func startedBy(runs []*run, seq uint64) int {
	return sort.Search(len(runs), func(i int) bool { return runs[i].seq > seq })
}

// find returns the run of an event, or else how many events are worth asking for.
func (all *readings) find(stream event.Stream, seq uint64) (_ *run, events uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	runs := all.senders[stream]
	switch i := startedBy(runs, seq); {
	case i > 0 && runs[i-1].holds(seq):
		return runs[i-1], 0
	case i > 1 && seq-runs[i-1].end < event.KeyEvents:
		return nil, uint64(min(allAhead/len(all.senders)+1, mostAhead))
	}
	return nil, 1
}

// lacking cuts an ask short at the next run that is at hand, since workers need runs out of order.
func (all *readings) lacking(stream event.Stream, ask past.Ask) past.Ask {
	all.mu.Lock()
	defer all.mu.Unlock()
	runs := all.senders[stream]
	if i := startedBy(runs, ask.Seq); i < len(runs) {
		ask.Events = min(ask.Events, runs[i].seq-ask.Seq)
	}
	return ask
}

func (all *readings) get(ctx context.Context, s *event.Stamp) (r *run, err error) {
	r, events := all.find(s.Stream, s.Seq)
	if r == nil {
		r, err = all.fetch(ctx, past.Ask{Process: s.Process, Incarnation: s.Incarnation, Seq: s.Seq, Events: events})
	}
	if err != nil {
		return nil, err
	}
	if next := r.next.Swap(nil); next != nil {
		go func() { _, _ = all.fetch(ctx, *next) }() // After a failure, it is asked for again when it is needed.
	}
	return r, nil
}

// fetch returns the first run of an ask, which another goroutine may have fetched meanwhile.
func (all *readings) fetch(ctx context.Context, ask past.Ask) (*run, error) {
	stream, asking := event.Stream{Process: ask.Process, Incarnation: ask.Incarnation}, &all.asking[maphash.String(all.seed, ask.Process)%uint64(len(all.asking))]
	asking.Lock()
	defer asking.Unlock()
	if r, _ := all.find(stream, ask.Seq); r != nil {
		return r, nil
	}
	answers, err := all.source.Chunks(ctx, []past.Ask{all.lacking(stream, ask)})
	if err != nil {
		return nil, err
	}
	var first *run
	for _, c := range answers[0] {
		if len(c.Frames) == 0 {
			none := func() ([]event.Reading, error) { return nil, nil }
			return all.keep(&run{Stream: stream, seq: ask.Seq, end: ask.Seq + min(c.End-c.Pos, ^ask.Seq), size: event.KeyEvents, decode: none}), nil
		}
		r := all.offer(c)
		if _, err := r.decode(); err != nil {
			return nil, err
		}
		first, ask.Seq = cmp.Or(first, r), r.end
	}
	if ask.Events > 1 {
		first.next.Store(&ask)
	}
	return first, nil
}

// StampFiller gives stamps the readings of the events that they name. It is not safe for concurrent use.
type StampFiller struct {
	*readings
	recent map[string]*decoded
}

// NewStampFiller returns one that reads from a source.
func NewStampFiller(from past.Source) *StampFiller { return &StampFiller{readings: newReadings(from)} }

// decoded is the run that a sender was last needed in.
type decoded struct {
	*run
	list []event.Reading
}

// Fill leaves out a reading whose HLC is not below ev's, since no reader of the export would accept it.
func (f *StampFiller) Fill(ctx context.Context, ev *event.Event) (err error) {
	for i := range ev.Received {
		s := &ev.Received[i]
		if s.Full {
			continue
		}
		d := f.recent[s.Process]
		if d == nil || d.Incarnation != s.Incarnation || !d.holds(s.Seq) {
			d, err = f.recall(ctx, s)
		}
		if err != nil {
			return err
		}
		if at := s.Seq - d.seq; at < uint64(len(d.list)) && d.list[at].HLC.Less(ev.HLC) {
			s.Full, s.Time, s.HLC = true, d.list[at].Time, d.list[at].HLC
		}
	}
	return nil
}

func (f *StampFiller) recall(ctx context.Context, s *event.Stamp) (*decoded, error) {
	r, err := f.get(ctx, s)
	if err != nil {
		return nil, err
	}
	if f.recent == nil || len(f.recent) >= recentSenders {
		f.recent = map[string]*decoded{}
	}
	list, err := r.decode()
	f.recent[s.Process] = &decoded{r, list}
	return f.recent[s.Process], err
}
