package sdk_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/sdk"
)

func TestARelayIsNotSilentlySavedUnderAnotherNumber(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "renamed-relay")
	c := newCluster(t, 1)
	first, peer := c.connect("a", sdk.WithIncarnation(1)), c.connect("b")
	save(t, first, 1)
	must(t, first.Close())
	save(t, peer, 1)
	relay, heal := c.connectCutOff(sdk.WithIncarnation(1))
	relay.Receive(peer.Stamp())
	relay.Stamp()
	heal()
	err := flush(relay)
	if errors.Is(err, sdk.ErrSealed) {
		return
	}
	must(t, err)
	events := c.events("a")
	if last := events[len(events)-1]; last.Incarnation != 1 {
		bug.Shows("the stamp names incarnation 1, the relay was saved in %d, and Flush returned nil", last.Incarnation)
	}
}

func TestAnOlderRunLeavesTheNameToALiveOneThatWasJustSealed(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "stale-after-retire")
	c := newCluster(t, 1)
	old, heal := c.connectCutOff(sdk.WithIncarnation(1))
	must(t, old.Set(sdk.Int("n", 1)))
	next := c.connect("a", sdk.WithIncarnation(5), quiet)
	save(t, next, 2)
	c.change(func(all map[string]*history) { all["a"].sealed = true })
	heal()
	eventually(t, "the older run to be answered", func() bool { return old.Status().Node != "" })
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_ = old.Flush(ctx) // What counts is whether the newer run can go on.
	err := next.Set(sdk.Int("n", 3))
	if err == nil {
		err = flush(next)
	}
	if errors.Is(err, sdk.ErrSealed) {
		err = flush(next)
	}
	if errors.Is(err, sdk.ErrSuperseded) {
		bug.Shows("the newer run was stopped: %v", err)
	}
	must(t, err)
}
