package client_test

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/slowdns"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestASlowLookupIsNotANodesSilence(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(api.New(withVerdicts(3), api.Options{AnyHost: true}))
	defer node.Close()
	c := client.New([]string{slowdns.Address(node.Listener.Addr().String(), 3200*time.Millisecond)}, secure.Client{})
	defer c.Close()
	if _, err := c.Status(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	c.Close()
	lines := 0
	if err := c.Verdicts(t.Context(), client.Query{}, func([]byte) error { lines++; return nil }); err != nil || lines != 3 {
		t.Errorf("read %d verdicts: %v", lines, err)
	}
}
