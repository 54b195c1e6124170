package ingest

import (
	"testing"

	"github.com/skewmon/skewmon/internal/ingest/wire"
)

// end returns the acknowledgement that ends the client's only lane.
func (c *client) end() wire.Ack {
	return c.until(func(m *wire.Reply) bool { return len(m.Acks) > 0 && m.Acks[0].Code != wire.Saved }).Acks[0]
}

func TestNothingIsAcknowledgedAcrossARefusal(t *testing.T) {
	c := newClient(t)
	c.begin(1, "a")
	c.send(1, "a", 2, 3)
	second, third := <-c.sink, <-c.sink
	third.Done(3, wire.Outcome{})
	second.Done(2, wire.Outcome{Code: wire.Conflict})
	if ack := c.end(); ack.Saved != 1 || ack.Code != wire.Conflict {
		t.Errorf("the lane ended with %+v", ack)
	}
}

// Another run may have had the same incarnation, and its stream may end just where the second frame begins.
func TestNoFrameIsOfferedUntilItsStreamsFirstIsSaved(t *testing.T) {
	for first, want := range map[wire.Code]wire.Ack{
		wire.Saved:    {Saved: 1, Outcome: wire.Outcome{Code: wire.Delayed}},
		wire.Conflict: {Outcome: wire.Outcome{Code: wire.Conflict}},
	} {
		c := newClient(t)
		c.send(1, "a", 1, 2, 3)
		c.send(2, "b", 1)
		receipt := <-c.sink
		if <-c.sink == receipt {
			t.Fatal("the second frame reached the sink")
		}
		receipt.Done(1, wire.Outcome{Code: first})
		if ack := c.end(); ack.Saved != want.Saved || ack.Code != want.Code {
			t.Errorf("after a first frame that was %v, the lane ended with %+v", first, ack)
		}
	}
}
