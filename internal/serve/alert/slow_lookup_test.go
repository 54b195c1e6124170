package alert

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/slowdns"
)

func TestASlowLookupLeavesAReceiverItsWholeTimeout(t *testing.T) {
	t.Parallel()
	webhook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer webhook.Close()
	address := slowdns.Address(webhook.Listener.Addr().String(), postTimeout+100*time.Millisecond)
	if err := (&receiver{url: "http://" + address, body: webhookBody}).send(t.Context(), nil); err != nil {
		t.Error(err)
	}
}
