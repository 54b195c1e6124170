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

// It has yet to replay its log, so its place for "now" would be before every old verdict.
func TestANodeThatStartsWithoutAQuorumDoesNotSayWhatNowIs(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 2, twoEdges))
	stopAll(members)
	members[0].start()
	members[0].awaitReason("shard 0: ")
	body, err := members[0].Open(t.Context(), "GET", "/v1/verdicts?follow=true&progress=10ms&after=now", nil)
	if err == nil {
		body.Close()
	}
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeNoQuorum {
		t.Errorf("a follower from now gets %v", err)
	}
}
