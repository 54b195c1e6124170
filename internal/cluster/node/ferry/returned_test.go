package ferry

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// The backlog's first events join the chunk that was open before the pause, which is the next to expire.
func TestABacklogDoesNotExpireWithTheEventsBeforeItsPause(t *testing.T) {
	t.Parallel()
	t.Run("from a key frame", func(t *testing.T) { returnFromPause(t, new(event.Encoder), new(event.Encoder)) })
	t.Run("from a sender that was cut off, and heard of no mark", func(t *testing.T) {
		e := new(event.Encoder)
		returnFromPause(t, e, e)
	})
}

func returnFromPause(t *testing.T, before, after *event.Encoder) {
	t.Parallel()
	const budget = 256 << 10
	c := newCrossing(t, webPairs)
	s, home, flooded := event.Stream{Process: c.member(), Incarnation: 1}, c.home.Machine, uint64(0)
	flood := func() {
		c.hold(c.home, event.Stream{Process: "flood", Incarnation: 1}, flooded+1, flooded+500, 1)
		c.homeTick(0)
		flooded += 500
	}
	c.homeDisk.Store(budget)
	c.hold(c.importer.Group, event.Stream{Process: c.memberOf(1), Incarnation: 1}, 1, 5100, 7)
	c.holdWith(before, c.home, s, 1, 10, 8)
	c.catchUp()
	for home.Usage().Bytes < budget*3/4 {
		flood()
	}
	c.holdWith(after, c.home, s, 11, 5100, 8)
	for first := uint64(0); first == 0; first, _ = home.Extent("flood") {
		flood()
	}
	c.run()
	c.verdictsTo(5000)
	if got := c.statusAt(1300); got != "clear" {
		t.Errorf("the start of the backlog is %q", got)
	}
}
