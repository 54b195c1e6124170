package sdk_test

import (
	"context"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/slowdns"
	"github.com/skewmon/skewmon/sdk"
)

func TestASenderConnectsThoughItsLookupsOutlastTheDialsTimeout(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	p, err := sdk.Connect([]string{slowdns.Address(c.addrs[0], 5200*time.Millisecond)}, "a")
	must(t, err)
	defer p.Abandon()
	must(t, p.Set(sdk.Int("v", 1)))
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	must(t, p.Flush(ctx))
}
