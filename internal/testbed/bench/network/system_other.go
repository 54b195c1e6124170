//go:build !linux

package network

import (
	"errors"
	"net"
	"os"
	"time"

	"github.com/skewmon/skewmon/internal/testbed/punctual"
)

// inlets has a goroutine read each socket.
type inlets struct{}

func (*inlets) add(in *inlet) {
	go func() {
		for in.pass() {
		}
	}()
}

func (*inlets) serve(sleeper *punctual.Sleeper, wait time.Duration) { sleeper.Sleep(wait) }

// nonBlocking returns a write that soon gives up on a full socket.
func nonBlocking(c net.Conn) func([]byte) (int, error) {
	return func(b []byte) (int, error) {
		if err := c.SetWriteDeadline(time.Now().Add(longestNap)); err != nil {
			return 0, err
		}
		n, err := c.Write(b)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return n, nil
		}
		return n, err
	}
}
