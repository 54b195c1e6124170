package sdk_test

import (
	"errors"
	"testing"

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
