package refclock

import (
	"net"
	"time"
)

// SameMachine reports whether both ends of a connection have one IP address.
func SameMachine(conn net.Conn) bool {
	local, _ := conn.LocalAddr().(*net.TCPAddr)
	remote, _ := conn.RemoteAddr().(*net.TCPAddr)
	return local != nil && remote != nil && (remote.IP.IsLoopback() || remote.IP.Equal(local.IP))
}

// ConfirmedView returns a view that a node on another machine has confirmed since
// the instant arrived. It waits for at most about one probe, unless they all fail.
//
// A process on the node's own machine needs that. If the machine was paused,
// both woke with stale clocks, and neither can tell from the other.
func (c *Clock) ConfirmedView(arrived int64) *View {
	v := c.View()
	if v.confirms(arrived) {
		return v
	}
	for giveUp := time.After(time.Duration(peerLife)); !v.confirms(arrived); v = c.View() {
		select {
		case <-v.replaced:
		case <-giveUp:
			return c.View()
		}
	}
	return v
}

// confirms reports whether a probe of another machine left after the instant
// arrived, or else there is no live one to wait for.
func (v *View) confirms(arrived int64) bool {
	at := v.source.monotonic(arrived)
	return v.confirmedAt >= at || at-v.elsewhereAt > peerLife
}
