package poll

import (
	"context"
	"net"
	"time"

	"github.com/skewmon/skewmon/internal/base/dialtime"
)

// Dial opens a connection.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Redial makes another attempt in each period while the first hangs. TCP repeats a lost handshake only after
// a second or more, so a timeout would otherwise vouch for time in which the target could be reached.
// The first attempt gets the whole timeout, for a distant target, and only its failure counts.
func Redial(dial Dial, every, timeout time.Duration) Dial {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		// A Transport lets a dial outlive its request. This one ends a little later, so that the request's own timeout is what shows.
		ctx, cancel := dialtime.WithTimeout(ctx, timeout+every)
		defer cancel()
		opened, failure := make(chan net.Conn), make(chan error, 1)
		attempt := func(within context.Context) error {
			conn, err := dial(within, network, address)
			if err != nil {
				return err
			}
			select {
			case opened <- conn:
				return nil
			case <-ctx.Done():
				conn.Close()
				return ctx.Err()
			}
		}
		go func() { failure <- attempt(ctx) }()
		for ticks := time.Tick(every); ; {
			select {
			case conn := <-opened:
				return conn, nil
			case err := <-failure:
				return nil, err
			case <-ticks:
				go func() {
					// Its lookup must not put off the request's timeout, which the first attempt is using.
					period, end := context.WithTimeout(context.Background(), every)
					defer end()
					defer context.AfterFunc(ctx, end)()
					_ = attempt(period)
				}()
			}
		}
	}
}
