package entry

import (
	"cmp"
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Streams gives handles to streams, in the order in which a shard first saved
// them. It is safe for concurrent use. The zero value is empty.
type Streams struct {
	mu sync.RWMutex
	streamList
	handles map[event.Stream]Handle
	// names counts each process's streams.
	names map[string]int
	// most is how many streams the map has held.
	most int
}

type numbered struct {
	event.Stream
	handle Handle
}

type streamList struct {
	// list is in order of handles. Readers may keep it, so it only grows.
	list []numbered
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
	// It lies at i unless some later handle is forgotten.
	i := len(t.list) - 1 - int(min(t.last-f.Handle, Handle(len(t.list))))
	if known = i >= 0 && t.list[i].handle == f.Handle; !known {
		i, known = slices.BinarySearchFunc(t.list, f.Handle, func(s numbered, h Handle) int { return cmp.Compare(s.handle, h) })
	}
	if f.Stream = (event.Stream{}); known {
		f.Stream = t.list[i].Stream
	}
	return known
}

// Issued reports whether a stream ever had the handle.
func (t *Streams) Issued(h Handle) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return h <= t.last
}

// Skip uses up a handle.
func (t *Streams) Skip() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.skipTo(t.last + 1)
}

// Add gives the stream the next handle. Any that it had still names it.
func (t *Streams) Add(s event.Stream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.handles == nil {
		t.index()
	}
	t.append(s)
	t.handles[s] = t.last
	t.names[s.Process]++
}

// Has reports whether any stream of a process has a handle.
func (t *Streams) Has(process string) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.names[process] > 0
}

func (t *streamList) append(s event.Stream) {
	t.last++
	t.list = append(t.list, numbered{s, t.last})
	t.encode(s)
}

// skipTo passes over the handles up to the given one.
func (t *streamList) skipTo(last Handle) {
	if last > t.last {
		t.encode(event.Stream{Incarnation: uint64(last - t.last)})
		t.last = last
	}
}

func (t *streamList) encode(s event.Stream) {
	t.encoded = varint.AppendUints(varint.AppendBytes(t.encoded, s.Process), s.Incarnation)
}

// Keep forgets all other streams than those wanted. It must not run at the same time as Add or Load.
func (t *Streams) Keep(wanted func(event.Stream) bool) {
	kept := streamList{list: make([]numbered, 0, len(t.list)), encoded: make([]byte, 0, len(t.encoded))}
	var gone []numbered
	for _, s := range t.list {
		if wanted(s.Stream) {
			kept.skipTo(s.handle - 1)
			kept.append(s.Stream)
		} else {
			gone = append(gone, s)
		}
	}
	kept.skipTo(t.last)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.streamList, t.most = kept, max(t.most, len(t.list))
	if len(kept.list) < t.most/2 {
		t.index()
		return
	}
	for _, s := range gone {
		delete(t.handles, s.Stream)
		if t.names[s.Process]--; t.names[s.Process] == 0 {
			delete(t.names, s.Process)
		}
	}
}

// index makes a new map, since a map never gives memory back.
func (t *Streams) index() {
	t.most = len(t.list)
	t.handles, t.names = make(map[event.Stream]Handle, t.most), map[string]int{}
	for _, s := range t.list {
		t.handles[s.Stream] = s.handle
		t.names[s.Process]++
	}
}

// Append appends the form that Load reads.
func (t *Streams) Append(b []byte) []byte {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return varint.AppendBytes(b, t.encoded)
}

// Load replaces the streams with those of a checkpoint.
func (t *Streams) Load(r *varint.Reader) {
	var loaded streamList
	for list := varint.NewReader(r.Bytes()); list.Len() > 0; {
		if s := (event.Stream{Process: list.Text(), Incarnation: list.Uint()}); s.Process == "" {
			loaded.skipTo(loaded.last + Handle(s.Incarnation))
		} else {
			loaded.append(s)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.streamList = loaded
	t.index()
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

// List returns the streams, oldest first.
func (t *Streams) List() []event.Stream {
	t.mu.RLock()
	list := t.list
	t.mu.RUnlock()
	streams := make([]event.Stream, len(list))
	for i, s := range list {
		streams[i] = s.Stream
	}
	return streams
}
