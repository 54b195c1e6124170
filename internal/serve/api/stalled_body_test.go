package api_test

import (
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

// oneConn is a listener that accepts once.
type oneConn struct{ conn net.Conn }

func (l *oneConn) Accept() (conn net.Conn, _ error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (*oneConn) Close() error   { return nil }
func (*oneConn) Addr() net.Addr { return new(net.TCPAddr) }

func TestNoRouteWaitsOverAMinuteForABody(t *testing.T) {
	added := api.Route{Pattern: "POST /added", Handle: func(_ http.ResponseWriter, r *http.Request) error {
		_, err := io.ReadAll(r.Body)
		return err
	}}
	for _, request := range []string{"POST /added", "PUT /v1/rules", "GET /readyz"} {
		synctest.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			defer ours.Close()
			_ = http.Serve(&oneConn{theirs}, api.New(new(apitest.Backend), api.Options{Routes: []api.Route{added}}))
			_ = ours.SetDeadline(time.Now().Add(61 * time.Second))
			_, _ = io.WriteString(ours, request+" HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n")
			if _, err := ours.Read(make([]byte, 1)); err != nil {
				t.Errorf("%s: %v", request, err)
			}
		})
	}
}
