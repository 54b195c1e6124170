package api_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestReadersThatStallHoldOnlyABudgetTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers, budget, rule = 400, 128 << 20, 1 << 20
		backend := new(apitest.Backend)
		backend.Publish(apitest.Violation(strings.Repeat("r", rule), "a", "b", 0, true))
		node := api.New(backend, api.Options{})
		var newest net.Conn
		for range readers {
			ours, theirs := net.Pipe()
			defer ours.Close()
			_ = http.Serve(&oneConn{theirs}, node)
			_, _ = io.WriteString(ours, "GET /v1/verdicts HTTP/1.1\r\nHost: localhost\r\n\r\n")
			time.Sleep(20 * time.Millisecond)
			newest = ours
		}
		synctest.Wait()
		if open := backend.State().Open; open > budget/rule || open < budget/rule/4 {
			t.Errorf("%d readers each hold over %d bytes", open, rule)
		}
		if _, err := io.CopyN(io.Discard, newest, rule); err != nil {
			t.Errorf("the reader that stalled last was dropped: %v", err)
		}
	})
}
