package ferry

import (
	"context"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A new leader has heard none of the questions as they were raised. Their relay is silent.
func TestAReviewAnswersEachQuestionThatHasHadNoAnswerAndNoOther(t *testing.T) {
	c := newCrossing(t, webPairs)
	silent := event.Stamp{Stream: event.Stream{Process: c.member(), Incarnation: 1}, Seq: 9}
	c.importer.Trace = func(_ context.Context, _ int, q Tracing) ([]cause.Trail, error) {
		trails := make([]cause.Trail, len(q.Legs))
		for i := range trails {
			trails[i].Unsaved = []event.Stamp{silent}
		}
		return trails, nil
	}
	var wants []core.Want
	for i, unanswered := range []bool{true, false, true, false} {
		to := event.Stamp{Stream: event.Stream{Process: c.memberOf(1), Incarnation: 1}, Seq: uint64(1 + i)}
		wants = append(wants, core.Want{Question: &cause.Question{To: to}, Lacks: silent, Unanswered: unanswered})
	}
	d := c.importer.newDesk(t.Context(), false)
	d.do(func() { d.review([][]core.Want{wants}) })
	if d.work.Wait(); c.importer.Answered() != 2 {
		t.Errorf("it has committed %d answers", c.importer.Answered())
	}
}
