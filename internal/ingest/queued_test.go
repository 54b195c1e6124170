package ingest

import (
	"bytes"
	"net"
	"testing"

	"github.com/skewmon/skewmon/internal/ingest/wire"
)

func TestAnAcknowledgementSaysWhetherItsFrameWasQueued(t *testing.T) {
	c := newClient(t)
	for i, queued := range []bool{false, true, false} {
		seq := uint64(i + 1)
		c.send(1, "a", seq)
		(<-c.sink).Done(seq, wire.Outcome{Queued: queued})
		ack := c.until(func(m *wire.Reply) bool { return len(m.Acks) > 0 }).Acks[0]
		if ack.Saved != seq || ack.Code != wire.Saved || ack.Queued != queued {
			t.Errorf("frame %d got %+v", seq, ack)
		}
		if ack.Basic().Queued {
			t.Error("an older client would take the mark for a refusal")
		}
	}
}

// versioned puts a version in the hello that it writes.
type versioned struct {
	net.Conn
	version byte
}

func (c versioned) Write(b []byte) (int, error) {
	if bytes.HasPrefix(b, []byte(wire.Magic)) {
		b = bytes.Clone(b)
		b[len(wire.Magic)+5] = c.version
	}
	return c.Conn.Write(b)
}
