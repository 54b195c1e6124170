package node_test

import (
	"context"
	"testing"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestACursorFromASplitThatARestoreHasUndoneIsRefusedAsLost(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	m.fill(3, 1, 4)
	_, cursors := m.verdicts(client.Query{Status: "violated"})
	err := m.settle(func(ctx context.Context) error {
		return m.Verdicts(ctx, client.Query{After: cursors[0] + ".1"}, func([]byte) error { return nil })
	})
	if got := refusal(t, err); got.Code != api.CodeConflict {
		t.Errorf("it gives %v", got)
	}
}
