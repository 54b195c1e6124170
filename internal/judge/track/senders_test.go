package track

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestADirectMessageIsFoundAmongAnyNumberOfSenders(t *testing.T) {
	t.Parallel()
	const senders = 4 * fewSenders
	s := NewStore(&MemoryHistory{}, 5*time.Millisecond)
	save := func(encoder *event.Encoder, process string, seq uint64, at int64, received ...event.Stamp) At {
		encoder.Add(&event.Event{Stream: event.Stream{Process: process, Incarnation: 2}, Seq: seq, Time: at, HLC: event.HLC{L: at}, HasState: true, Received: received})
		s.Add(&Offer{Frame: new(encoder.Cut(nil))})
		return s.Lookup(process).At(seq - 1)
	}
	var sent [senders]At
	for i := range sent {
		sent[i] = save(new(event.Encoder), fmt.Sprint("sender-", i), 1, ms)
	}
	var hub event.Encoder
	for i, last := range sent {
		// Each is also heard in an earlier incarnation, and every third only so.
		stamps := []event.Stamp{
			{Stream: event.Stream{Process: last.Track().Name, Incarnation: 2}, Seq: 1},
			{Stream: event.Stream{Process: last.Track().Name, Incarnation: 1}, Seq: 9},
		}
		if i%3 == 0 {
			stamps = stamps[1:]
		}
		receipt := save(&hub, "hub", uint64(i+1), int64(i+2)*ms, stamps...)
		for j, e := range sent {
			if heard := Heard(e, receipt); heard != (j <= i && j%3 != 0) {
				t.Fatalf("after %d senders, Heard says %v of sender %d", i+1, heard, j)
			}
		}
	}
}
