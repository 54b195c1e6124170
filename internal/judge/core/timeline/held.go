package timeline

import (
	"fmt"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
)

// A relay may be away for an hour, and no candidate that waits for it is given up. So all but the first few are kept
// only as places in their members' histories, in about 8 bytes a pair. They are tried afresh when the relay is back.
const (
	mostUnpacked = 16
	blockSize    = 128
)

// held is a queue of candidates, in the order of From.
type held[W any] struct {
	// queue has the first, and is empty only if there are no blocks either.
	queue  []Finding[W]
	blocks []*block[W]
}

// block is consecutive candidates that lack events of one stream.
type block[W any] struct {
	// wait has the earliest of those events, and perhaps the earliest of another stream's that would do as well for some.
	wait  trial.Result
	from  int64
	count int
	// last is the newest, from which the next is packed as a difference.
	last   place[W]
	packed []byte
}

// place is what is packed of a candidate. due is in whole seconds.
type place[W any] struct {
	from, due        int64
	witness          W
	adjoins, partial bool
}

func (p *place[W]) visit(codec *serial.Codec, c Court[W], before *place[W]) {
	serial.Near(codec, &p.from, before.from)
	serial.Near(codec, &p.due, before.due)
	codec.Bools(&p.adjoins, &p.partial)
	c.Pack(codec, &p.witness, &before.witness)
}

func (h *held[W]) push(c Court[W], f *Finding[W]) {
	if len(h.blocks) == 0 && len(h.queue) < mostUnpacked {
		h.queue = append(h.queue, *f)
		return
	}
	if n := len(h.blocks); n == 0 || !h.blocks[n-1].admits(&f.wait) {
		h.blocks = append(h.blocks, &block[W]{wait: trial.Result{Kind: trial.Relayed}, from: f.From, packed: serial.Writer(serial.Seventh, nil).Bytes()})
	}
	b := h.blocks[len(h.blocks)-1]
	b.wait.Need, b.wait.Sooner = earlier(b.wait.Need, f.wait.Need), earlier(b.wait.Sooner, f.wait.Sooner)
	next := place[W]{f.From, int64((f.due + time.Second - 1) / time.Second), f.Witness, f.Adjoins, f.partial}
	codec := serial.Writer(serial.Seventh, nil)
	next.visit(codec, c, &b.last)
	b.packed, b.last, b.count = append(b.packed, codec.Bytes()[1:]...), next, b.count+1
}

func (b *block[W]) admits(r *trial.Result) bool {
	other := b.wait.Sooner.Stream
	return b.count < blockSize && r.Need.Stream == b.wait.Need.Stream && (other == nil || r.Sooner.Stream == nil || r.Sooner.Stream == other)
}

// earlier returns the need for the earlier of one stream's events. Either may be none.
func earlier(a, b cause.Need) cause.Need {
	if a.Stream == nil || b.Stream != nil && b.Seq < a.Seq {
		return b
	}
	return a
}

// pop drops the first.
func (h *held[W]) pop(c Court[W]) {
	if h.queue = h.queue[1:]; len(h.queue) == 0 && len(h.blocks) > 0 {
		h.queue, h.blocks[0], h.blocks = h.blocks[0].unpack(c), nil, h.blocks[1:]
	}
}

// unpack returns its candidates, which all wait for its need until they have been tried.
func (b *block[W]) unpack(c Court[W]) []Finding[W] {
	findings, codec := make([]Finding[W], b.count), serial.Reader(serial.Seventh, serial.Seventh, b.packed)
	var before place[W]
	for i := range findings {
		var p place[W]
		p.visit(codec, c, &before)
		findings[i] = Finding[W]{From: p.from, Witness: p.witness, Adjoins: p.adjoins, Late: true, partial: p.partial, due: time.Duration(p.due) * time.Second}
		findings[i].wait, before = b.wait, p
	}
	if err := codec.Close(); err != nil {
		panic(column.LoadError{Err: fmt.Errorf("the candidates that wait for a relay: %w", err)})
	}
	return findings
}

// mayHave reports whether a candidate of a label may be among them.
func (h *held[W]) mayHave(label int64) bool {
	if n := len(h.blocks); n > 0 && h.blocks[0].from <= label {
		return label <= h.blocks[n-1].last.from
	}
	i := sort.Search(len(h.queue), func(i int) bool { return h.queue[i].From >= label })
	return i < len(h.queue) && h.queue[i].From == label
}
