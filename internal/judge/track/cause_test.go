package track

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestADirectMessageIsFoundAcrossTheEdgesOfChunks(t *testing.T) {
	t.Parallel()
	const events, every, lead = 5 * event.KeyEvents, 7, 3
	s := NewStore(&MemoryHistory{}, 5*time.Millisecond)
	sender := event.Stream{Process: "sender", Incarnation: 1}
	save := func(stream event.Stream, hlcAhead int64) *Track {
		var encoder event.Encoder
		for seq := uint64(1); seq <= events; seq++ {
			ev := event.Event{Stream: stream, Seq: seq, Time: int64(seq) * ms, HLC: event.HLC{L: (int64(seq) + hlcAhead) * ms}, HasState: true}
			if stream != sender && seq%every == 0 {
				ev.Received = []event.Stamp{{Stream: sender, Seq: seq + lead}}
			}
			encoder.Add(&ev)
			s.Add(&Offer{Frame: new(encoder.Cut(nil))})
		}
		return s.Lookup(stream.Process)
	}
	from, to := save(sender, 0), save(event.Stream{Process: "receiver", Incarnation: 1}, lead+1)
	for pos := uint64(every); pos < events-every; pos++ {
		e := to.At(pos)
		newest := e.Seq()/every*every + lead
		for seq := newest - every; seq <= newest+1; seq++ {
			var in Inbox
			in.Open(e.Chunk, from.At(seq-1).Chunk, 0, nil)
			if has := in.Has(int(pos), seq); has != (seq <= newest) {
				t.Fatalf("event %d has heard of %d, and Has says %v of %d", e.Seq(), newest, has, seq)
			}
		}
	}
}
