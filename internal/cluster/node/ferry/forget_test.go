package ferry

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// home is a shard with its log.
type home struct {
	*shard.Machine
	t       *testing.T
	entries [][]byte
}

func (h *home) ReadAt(p []byte, index uint64, offset int) error {
	copy(p, h.entries[index-1][offset:])
	return nil
}

func (h *home) apply(fill func(*entry.Builder)) {
	var b entry.Builder
	b.Start(entry.ID{})
	fill(&b)
	h.entries = append(h.entries, b.Bytes())
	if err := h.Apply(uint64(len(h.entries)), b.Bytes()); err != nil {
		h.t.Fatal(err)
	}
}

// live saves an incarnation of p, with two events.
func (h *home) live(incarnation uint64) {
	var e event.Encoder
	for seq := uint64(1); seq <= 2; seq++ {
		e.Add(&event.Event{Stream: event.Stream{Process: "p", Incarnation: incarnation}, Seq: seq, Time: int64(10*incarnation+seq) * 1e9, Last: seq == 2})
	}
	h.apply(func(b *entry.Builder) { b.Frame(new(e.Cut(nil)), 0, nil) })
}

func TestAnImporterIsNotLeftWaitingByAHomeThatHasForgotten(t *testing.T) {
	h := &home{Machine: shard.New(shard.Config{}), t: t}
	if err := h.Open(replica.Store{FS: vfs.NewMem(1), Dir: "d", Log: h}, replica.Checkpoint{}); err != nil {
		t.Fatal(err)
	}
	h.apply(func(b *entry.Builder) {
		b.Rules(entry.Rules{Version: 1, Source: []byte(`{epsilon: 5ms, rules: [{name: r, over: pairs, processes: ['p*'], when: a.x == b.x}]}`)})
	})
	h.live(1)
	for range 10 {
		h.apply(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: time.Second, Retain: time.Second}) })
	}

	// The importer has only the first event.
	if standing, _ := compare(h.Machine, Inquiry{Overdue: []entry.Silence{{Process: "p", Incarnation: 1, NextSeq: 2, For: time.Hour}}}); len(standing.Sealed) != 1 {
		t.Errorf("asked about the forgotten process, the home says %+v", standing)
	}
	h.live(2)
	reply, err := NewExporter(0).Serve(t.Context(), h.Machine, &placement.Layout{}, Request{Once: true, Round: 1, Behind: places{"p": {Last: Mark{1, 1}, Sealed: true}}})
	var d entry.Decoder
	if err != nil || len(reply.Entries) != 1 || d.Open(reply.Entries[0]) != nil {
		t.Fatalf("after a restart, the home sends %+v, %v", reply, err)
	}
	if f, ok := d.Next().(*entry.Frame); !ok || f.Incarnation != 2 || f.Seq != 1 {
		t.Errorf("after a restart, the home sends %+v", f)
	}
}
