//go:build !linux

package network

import (
	"errors"
	"net"
	"os"
	"time"
)

func preciseNaps() func(time.Duration) { return time.Sleep }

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
