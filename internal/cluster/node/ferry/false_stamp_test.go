package ferry

import (
	"context"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/event"
)

func TestARelaysHomeIsToldTheHLCFromWhichAWalkSetOut(t *testing.T) {
	c := newCrossing(t, webPairs)
	relay := event.Stamp{Stream: event.Stream{Process: c.member(), Incarnation: 1}, Seq: 9}
	q := cause.Question{To: event.Stamp{Stream: event.Stream{Process: c.memberOf(1), Incarnation: 1}, Seq: 1}}
	start, told := event.HLC{L: origin}, 0
	c.importer.Trace = func(_ context.Context, home int, tracing Tracing) ([]cause.Trail, error) {
		if home == c.importer.Shard {
			return []cause.Trail{{Unsaved: []event.Stamp{relay}, Start: start}}, nil
		}
		if tracing.Legs[0].Start == start {
			told++
		}
		// The sixth release gives none back.
		return make([]cause.Trail, 1), nil
	}
	d := c.importer.newDesk(t.Context(), false)
	d.do(func() { d.review([][]core.Want{{{Question: &q, Lacks: relay}}}) })
	d.work.Wait()
	d.do(func() { d.raise(cause.Leg{Question: q, Stamps: []event.Stamp{relay}, Start: start}) })
	if d.work.Wait(); told != 2 {
		t.Errorf("it is told for %d of a question that is found again, and one that is raised", told)
	}
}
