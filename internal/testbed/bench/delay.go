package bench

import (
	"context"
	"net"
	"time"

	"github.com/skewmon/skewmon/sdk"
)

// delayed gives the towers connections that are slow each way.
func delayed(delay time.Duration) sdk.Option {
	return sdk.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return slowConn{conn, delay}, nil
	})
}

// slowConn sleeps in each call. That is much like a network's delay, since the SDK
// writes a batch at a time, and a read takes all the replies that have come.
type slowConn struct {
	net.Conn
	delay time.Duration
}

func (c slowConn) Write(b []byte) (int, error) {
	time.Sleep(c.delay)
	return c.Conn.Write(b)
}

func (c slowConn) Read(b []byte) (int, error) {
	defer time.Sleep(c.delay)
	return c.Conn.Read(b)
}
