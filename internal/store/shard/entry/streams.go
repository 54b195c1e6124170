package entry

import (
	"sync"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Streams gives handles to streams, in the order in which a shard first saved
// them. It is safe for concurrent use. The zero value is empty.
type Streams struct {
	mu      sync.RWMutex
	list    []event.Stream
	handles map[event.Stream]Handle
	// encoded is the list, ready for a checkpoint.
	encoded []byte
}

// Handle returns the stream's handle, or 0 if it has none.
func (t *Streams) Handle(s event.Stream) Handle {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.handles[s]
}

// Resolve fills in the frame's stream, and reports whether its handle is known.
func (t *Streams) Resolve(f *Frame) bool {
	if f.Handle == 0 {
		return true
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	if int(f.Handle) > len(t.list) {
		return false
	}
	f.Stream = t.list[f.Handle-1]
	return true
}

// Add gives the stream a handle, unless it has one.
func (t *Streams) Add(s event.Stream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.handles[s] != 0 {
		return
	}
	if t.handles == nil {
		t.handles = map[event.Stream]Handle{}
	}
	t.list = append(t.list, s)
	t.handles[s] = Handle(len(t.list))
	t.encoded = varint.AppendUints(varint.AppendBytes(t.encoded, s.Process), s.Incarnation)
}

// Append appends the form that Load reads.
func (t *Streams) Append(b []byte) []byte {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return varint.AppendBytes(b, t.encoded)
}

// Load replaces the streams with those of a checkpoint.
func (t *Streams) Load(r *varint.Reader) {
	t.mu.Lock()
	t.list, t.handles, t.encoded = nil, nil, nil
	t.mu.Unlock()
	for list := varint.NewReader(r.Bytes()); list.Len() > 0; {
		t.Add(event.Stream{Process: list.Text(), Incarnation: list.Uint()})
	}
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
