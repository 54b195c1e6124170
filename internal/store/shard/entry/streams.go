package entry

import (
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Streams gives handles to streams, in the order in which a shard first saved
// them. It is safe for concurrent use. The zero value is empty.
type Streams struct {
	mu sync.RWMutex
	streamTable
}

type streamTable struct {
	// list is in order of handles. Readers may keep it, so it only grows.
	list    []event.Stream
	handles map[event.Stream]Handle
	streams map[Handle]event.Stream
	// last is the newest handle, which may be forgotten.
	last Handle
	// encoded is the list, ready for a checkpoint. A stream with no process stands
	// for as many forgotten handles as its incarnation says.
	encoded []byte
}

// Handle returns the stream's handle, or 0 if it has none.
func (t *Streams) Handle(s event.Stream) Handle {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.handles[s]
}

// Resolve fills in the frame's stream, and reports whether its handle is known.
func (t *Streams) Resolve(f *Frame) (known bool) {
	if f.Handle == 0 {
		return true
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	f.Stream, known = t.streams[f.Handle]
	return known
}

// Issued reports whether a stream ever had the handle.
func (t *Streams) Issued(h Handle) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return h <= t.last
}

// Add gives the stream a handle, unless it has one.
func (t *Streams) Add(s event.Stream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.handles[s] == 0 {
		t.add(s)
	}
}

func (t *streamTable) add(s event.Stream) {
	if t.handles == nil {
		t.handles, t.streams = map[event.Stream]Handle{}, map[Handle]event.Stream{}
	}
	t.last++
	t.list, t.handles[s], t.streams[t.last] = append(t.list, s), t.last, s
	t.encode(s)
}

// skipTo passes over the handles up to the given one.
func (t *streamTable) skipTo(last Handle) {
	if last > t.last {
		t.encode(event.Stream{Incarnation: uint64(last - t.last)})
		t.last = last
	}
}

func (t *streamTable) encode(s event.Stream) {
	t.encoded = varint.AppendUints(varint.AppendBytes(t.encoded, s.Process), s.Incarnation)
}

// Keep forgets all other streams than those wanted. It must not run at the same time as Add or Load.
func (t *Streams) Keep(wanted func(event.Stream) bool) {
	if !slices.ContainsFunc(t.list, func(s event.Stream) bool { return !wanted(s) }) {
		return
	}
	var kept streamTable
	for _, s := range t.list {
		if wanted(s) {
			kept.skipTo(t.handles[s] - 1)
			kept.add(s)
		}
	}
	kept.skipTo(t.last)
	t.replace(kept)
}

func (t *Streams) replace(table streamTable) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.streamTable = table
}

// Append appends the form that Load reads.
func (t *Streams) Append(b []byte) []byte {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return varint.AppendBytes(b, t.encoded)
}

// Load replaces the streams with those of a checkpoint.
func (t *Streams) Load(r *varint.Reader) {
	var loaded streamTable
	for list := varint.NewReader(r.Bytes()); list.Len() > 0; {
		if s := (event.Stream{Process: list.Text(), Incarnation: list.Uint()}); s.Process == "" {
			loaded.skipTo(loaded.last + Handle(s.Incarnation))
		} else {
			loaded.add(s)
		}
	}
	t.replace(loaded)
}

// Processes lists the streams' processes, each once, oldest first.
func (t *Streams) Processes() []string {
	t.mu.RLock()
	list := t.list
	t.mu.RUnlock()
	var names []string
	seen := map[string]bool{}
	for _, s := range list {
		if !seen[s.Process] {
			seen[s.Process], names = true, append(names, s.Process)
		}
	}
	return names
}
