package api

import (
	"context"
	"net"
	"net/http"

	"github.com/skewmon/skewmon/internal/clock/socktime"
)

// An answer in HTTP/1.0, which nginx asks for by default, has no chunks, and ends when its connection
// does. So one that is cut off must end in a reset, which a proxy passes on as a failure.

type connKey struct{}

// ConnContext is for the http.Server that serves the handler.
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// resetUntilWhole has the connection reset when it is closed, even by the node's death, until whole is called.
func resetUntilWhole(r *http.Request) (whole func()) {
	conn, ok := r.Context().Value(connKey{}).(net.Conn)
	if !ok || r.ProtoAtLeast(1, 1) {
		return func() {}
	}
	socktime.SetLinger(conn, 0)
	return func() { socktime.SetLinger(conn, -1) }
}
