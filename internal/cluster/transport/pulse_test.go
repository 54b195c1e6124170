package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
)

type countedWrites struct {
	net.Conn
	writes atomic.Int64
}

func (c *countedWrites) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func TestALinkPulsesOftenOnlyWhileItIsUsed(t *testing.T) {
	t.Parallel()
	server := startPort(t, Config{})
	link := startPort(t, Config{}).NewLink(server.cfg.Self, "test")
	go link.Run(t.Context(), func() {})
	accepted, err := server.Service("test").Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	conn := &countedWrites{Conn: accepted}
	go func() { _ = Receive(conn, func([]byte) { t.Error("a message was made up") }, func([]byte) {}) }()
	pulsesIn := func(d time.Duration) int64 {
		before := conn.writes.Load()
		time.Sleep(d)
		return conn.writes.Load() - before
	}
	await.Until(t, "the pulses to slow down", func() bool { return conn.writes.Load() > 0 && pulsesIn(idlePulse/2) == 0 })
	if pulses := pulsesIn(idlePulse); pulses > 2 || !link.State().Up {
		t.Errorf("an idle link had %d pulses, and is %+v", pulses, link.State())
	}
	await.Until(t, "the pulses to speed up", func() bool {
		_, cancel := link.WhileLively(t.Context())
		defer cancel()
		return pulsesIn(idlePulse/2) > 3 && link.State().Lively
	})
}
