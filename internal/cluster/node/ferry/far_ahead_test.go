package ferry

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
)

// The home's next event is later than the copy's last, under a far lower number. So it is no resend.
func TestACopyThatIsFarAheadGoesOnOnceItsHomeHasLaterEvents(t *testing.T) {
	t.Parallel()
	bug, c := knownbug.Open(t, "copy-ahead-waits"), newCrossing(t, webPairs)
	s := event.Stream{Process: c.member(), Incarnation: 1}
	c.save(c.home, frame(s, 1, 3))
	c.save(c.importer.Group, frame(s, 1, 400))
	const later = 5000e6
	var e event.Encoder
	e.Add(&event.Event{Stream: s, Seq: 4, Time: later})
	c.save(c.home, new(e.Cut(nil)))
	c.catchUp()
	if info, _ := c.importer.Group.Machine.Process(s.Process); info.Events == 400 && !info.Sealed {
		bug.Shows("the copy still waits for seq %d", info.NextSeq)
	}
}
