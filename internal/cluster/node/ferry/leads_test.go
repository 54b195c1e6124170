package ferry

import (
	"context"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// The sixth release reads only memos of format 64, and its requests lack the flag.
func TestACopyThatBeginsMidwayGetsAClocksLeadsIfItsJudgeCanReadThem(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, otherPairs)
	s := event.Stream{Process: c.member(), Incarnation: 1}
	for first := int64(1); first <= 60_000; first += 1000 {
		var batch []*event.Event
		for seq := first; seq < first+1000; seq++ {
			batch = append(batch, &event.Event{Stream: s, Seq: uint64(seq), Time: origin + seq*ms, HLC: event.HLC{L: origin + (seq+3)*ms, C: 1}})
		}
		if ev := batch[0]; first == 1 {
			ev.HasOffset = true
			ev.Received = []event.Stamp{{Stream: event.Stream{Process: "fast", Incarnation: 1}, Seq: 1, Full: true, Time: ev.HLC.L, HLC: event.HLC{L: ev.HLC.L}}}
		}
		f := frameOf(batch...)
		f.Measured.Arrived = origin + (first+1000)*ms
		c.save(c.home, f)
	}
	c.change(webPairs, origin+50_000*ms)
	fetch, memos := c.importer.Fetch, map[bool][]byte{}
	c.importer.Fetch = func(ctx context.Context, home int, q Request) (Reply, error) {
		old := q
		old.Leads, old.Session = false, q.Session+1
		if reply, err := fetch(ctx, home, old); err == nil {
			noteMemo(t, memos, false, reply)
		}
		reply, err := fetch(ctx, home, q)
		noteMemo(t, memos, true, reply)
		return reply, err
	}
	c.catchUp()
	c.awaitCopy(s, 60_000)
	for leads, format := range map[bool]byte{false: 64, true: 65} {
		h, err := column.ReadHead(memos[leads])
		if err != nil {
			t.Fatal(err)
		}
		if has := h.Follower.Leads.Of(clock.NameOf("fast")) > 0; has != leads || h.Last.Clock.Is(clock.Led) != leads || memos[leads][0] != format || h.Follower.Drag != 3*ms {
			t.Errorf("a judge that reads leads (%t) gets format %d, with %+v", leads, memos[leads][0], h.Follower)
		}
	}
}

// noteMemo keeps that of a reply, without the marks before it.
func noteMemo(t *testing.T, memos map[bool][]byte, leads bool, reply Reply) {
	for _, data := range reply.Entries {
		var d entry.Decoder
		if err := d.Open(data); err != nil {
			t.Error(err)
		}
		for item := d.Next(); item != nil; item = d.Next() {
			if f, ok := item.(*entry.Frame); ok && f.Memo != nil {
				r := varint.NewReader(f.Memo[1:])
				r.Int()
				memos[leads] = slices.Clone(f.Memo[len(f.Memo)-r.Len():])
			}
		}
	}
}
