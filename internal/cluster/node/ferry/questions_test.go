package ferry

import (
	"context"
	"testing"
	"time"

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

// Both questions await a dead relay. A chain for the second has since been saved, which nothing tells the desk.
func TestAQuestionThatAwaitsARelayIsSearchedOnceMoreBeforeItIsDue(t *testing.T) {
	c := newCrossing(t, webPairs)
	dead := event.Stamp{Stream: event.Stream{Process: c.member(), Incarnation: 1}, Seq: 9}
	c.importer.Trace = func(_ context.Context, _ int, q Tracing) ([]cause.Trail, error) {
		trails := make([]cause.Trail, len(q.Legs))
		for i, leg := range q.Legs {
			trails[i] = cause.Trail{Yes: leg.To.Seq == 2, Unsaved: []event.Stamp{dead}}
		}
		return trails, nil
	}
	var wants []core.Want
	for seq := range uint64(2) {
		to := event.Stamp{Stream: event.Stream{Process: c.memberOf(1), Incarnation: 1}, Seq: 1 + seq}
		wants = append(wants, core.Want{Question: &cause.Question{To: to}, Lacks: dead, Since: time.Minute})
	}
	d := c.importer.newDesk(t.Context(), false)
	for waited, want := range []uint64{0, 0, 0, 0, 1, 1} {
		d.do(func() {
			d.lookAgain(core.Wants{Lists: [][]core.Want{wants}, Now: time.Minute + time.Duration(waited)*time.Second})
		})
		if d.work.Wait(); c.importer.Answered() != want {
			t.Fatalf("after %d s it has committed %d answers", waited, c.importer.Answered())
		}
	}
}
