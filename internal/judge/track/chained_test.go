package track

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

func TestAnOpenChainIsStillSoughtAfterARestoreOrAHandoff(t *testing.T) {
	t.Parallel()
	receiver := func() *Track {
		s := NewStore(&MemoryHistory{}, 5*time.Millisecond)
		var encoder event.Encoder
		encoder.Add(&event.Event{Stream: event.Stream{Process: "receiver", Incarnation: 1}, Seq: 1, Time: ms, HasState: true})
		s.Add(&Offer{Frame: new(encoder.Cut(nil))})
		return s.Lookup("receiver")
	}
	for lead, open := range map[int64]bool{5 * ms: false, 6 * ms: true} {
		own, restored, copied := receiver(), receiver(), receiver()
		sent := event.Stamp{Stream: event.Stream{Process: "origin", Incarnation: 1}, Seq: 1, Full: true, Time: ms + lead}
		own.noteChain(Dispute{Sent: sent, lead: lead, relayed: true})
		saved := serial.Writer(21, nil)
		own.visitChains(saved)
		restored.visitChains(serial.Reader(21, 21, saved.Bytes()))
		if _, err := copied.inherit(own.Handoff(1, nil)); err != nil {
			t.Fatal(err)
		}
		for name, each := range map[string]*Track{"own": own, "restored": restored, "copied": copied} {
			if len(each.chains) != 1 || each.hasOpenChain() != open {
				t.Errorf("with a lead of %d, the %s track has %d chains, and hasOpenChain says %v", lead, name, len(each.chains), each.hasOpenChain())
			}
		}
	}
}
