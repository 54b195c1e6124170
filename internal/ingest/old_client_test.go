package ingest

import (
	"net"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/ingest/wire"
)

func TestTheThirdReleasesSDKIsNotToldThatAnUncomparedFrameIsSaved(t *testing.T) {
	bug := knownbug.Open(t, "old-clients-and-expiry")
	c := dialThrough(t, func(conn net.Conn) net.Conn { return versioned{conn, 7} }, newServer(t), socktime.Wrap)
	c.send(1, "a", 1)
	(<-c.sink).Done(1, wire.Outcome{Code: wire.Expired})
	if ack := c.until(func(m *wire.Reply) bool { return len(m.Acks) > 0 }).Acks[0]; ack.Saved > 0 {
		bug.Shows("it is told %+v", ack)
	}
}
