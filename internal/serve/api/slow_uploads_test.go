package api_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestUploadsThatSendNothingRefuseNoOtherSender(t *testing.T) {
	bug, answer := knownbug.Open(t, "one-team-blocks-another"), httptest.NewRecorder()
	synctest.Test(t, func(*testing.T) {
		node := api.New(new(apitest.Backend), api.Options{AnyHost: true})
		for range 8 {
			ours, theirs := net.Pipe()
			defer ours.Close()
			_ = http.Serve(&oneConn{theirs}, node)
			_, _ = io.WriteString(ours, fmt.Sprintf("POST /v1/events HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", api.MaxBodyBytes))
		}
		synctest.Wait()
		node.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/v1/events", strings.NewReader("\n")))
	})
	if answer.Code == http.StatusTooManyRequests {
		bug.Shows("%s", answer.Body)
	} else if answer.Code != http.StatusOK {
		t.Error(answer.Body)
	}
}
