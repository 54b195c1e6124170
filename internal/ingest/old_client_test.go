package ingest

import (
	"net"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/ingest/wire"
)

func TestAnOldSDKIsToldThatExpiredFramesAreSavedOnlyIfTheNextIsItsOwn(t *testing.T) {
	t.Parallel()
	const expired = wire.Expired
	for name, c := range map[string]struct {
		version byte
		fates   []wire.Code
		saved   uint64
		code    wire.Code
	}{
		"an SDK that knows the code":  {wire.Version, []wire.Code{expired, wire.Saved}, 1, expired},
		"nothing compared, version 6": {6, []wire.Code{expired}, 1, wire.Sealed},
		"nothing compared, version 7": {7, []wire.Code{expired, expired}, 1, wire.Sealed},
		"a resend, version 6":         {6, []wire.Code{expired, wire.Saved}, 3, wire.Saved},
		"a resend, version 7":         {7, []wire.Code{expired, expired, wire.Saved}, 4, wire.Saved},
		"another writer":              {7, []wire.Code{expired, wire.Conflict, wire.Saved}, 1, wire.Conflict},
		"a refusal that passes":       {7, []wire.Code{expired, wire.Overloaded}, 1, wire.Overloaded},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sdk := dialThrough(t, func(conn net.Conn) net.Conn { return versioned{conn, c.version} }, newServer(t), socktime.Wrap)
			sdk.begin(1, "a")
			var receipts []Receipt
			for i := range c.fates {
				sdk.send(1, "a", uint64(i+2))
				receipts = append(receipts, <-sdk.sink)
			}
			for i, fate := range slices.Backward(c.fates) {
				receipts[i].Done(uint64(i+2), wire.Outcome{Code: fate})
			}
			ack := sdk.until(func(m *wire.Reply) bool {
				return len(m.Acks) > 0 && (m.Acks[0].Saved > 1 || m.Acks[0].Code != wire.Saved)
			}).Acks[0]
			if ack.Saved != c.saved || ack.Code != c.code {
				t.Errorf("it is told %+v", ack)
			}
		})
	}
}

// A second writer would send the same, and must not be told that its events are saved.
func TestAnOldSDKIsToldToStartAgainIfAllThatItResendsHasExpired(t *testing.T) {
	t.Parallel()
	c := dialThrough(t, func(conn net.Conn) net.Conn { return versioned{conn, 7} }, newServer(t), socktime.Wrap)
	c.send(1, "a", 1)
	(<-c.sink).Done(1, wire.Outcome{Code: wire.Expired})
	ack := c.until(func(m *wire.Reply) bool {
		return len(m.Acks) > 0 && (m.Acks[0].Saved > 0 || m.Acks[0].Code != wire.Saved)
	}).Acks[0]
	if ack.Saved > 0 {
		t.Errorf("it is told %+v of a frame that was not compared", ack)
	}
	if ack.Code != wire.Sealed {
		t.Errorf("it is told %+v, and not to start a new incarnation", ack)
	}
}
