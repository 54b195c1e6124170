package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// Nobody could say which of the shard's verdicts had expired before the reader began, so it is not told that it has missed none.
func TestACursorFromWhileAShardWasAwayExpiresWithThatShardsFirstVerdict(t *testing.T) {
	t.Parallel()
	members := plan(t, 6, 2, twoEdges)
	for _, m := range members {
		m.config.Retain = time.Second
	}
	reader, far := holders(startAll(members), 0)[0], holders(members, 1)
	reader.awaitExpiry(1, edgeIn(t, 1))
	stopAll(far)
	cursor := reader.firstCursor(api.Now)
	startAll(far)
	err := reader.settle(func(ctx context.Context) error {
		return reader.Verdicts(ctx, client.Query{After: cursor}, func([]byte) error { return nil })
	})
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeExpired {
		t.Errorf("a read after %s gives %v", cursor, err)
	}
}
