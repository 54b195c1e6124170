package transport

import (
	"context"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/slowdns"
)

func TestAPeerIsReachedThoughItsLookupOutlastsEveryDeadline(t *testing.T) {
	t.Parallel()
	const echo = Method[int, int]("echo")
	server := startPort(t, Config{})
	served, self := server.NewCalls(), server.cfg.Self
	echo.Handle(served, func(_ context.Context, n int) (int, error) { return n, nil })
	go served.Run(t.Context())
	caller := startPort(t, Config{Via: map[string]string{self: slowdns.Address(self, dialTimeout+100*time.Millisecond)}})

	conn, err := caller.Dial(t.Context(), self, "test")
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()

	calls := caller.NewCalls()
	defer calls.Close()
	await.Until(t, "a call with a short deadline is answered", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), dialTimeout/4)
		defer cancel()
		n, err := echo.Call(ctx, calls, self, 7)
		return err == nil && n == 7
	})
}
