package cause

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
)

func TestAnAnswerOfTheSixthReleaseServesMeasuredClocksToo(t *testing.T) {
	q := Question{From: event.Stamp{Stream: event.Stream{Process: "a", Incarnation: 1}, Seq: 3, Time: 7}, To: event.Stamp{Stream: event.Stream{Process: "b", Incarnation: 1}, Seq: 5}}
	c := serial.Writer(oldestAnswers, nil)
	serial.Slice(c, &[]Answer{{Question: q, Yes: true}}, func(a *Answer) { a.Visit(c) })
	read, err := DecodeAnswers(c.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	var all Answers
	for _, a := range read {
		all.Add(a, 0)
	}
	for _, q.Clock.Traits = range []clock.Traits{0, clock.Measured} {
		if g := all.to(&q); g == nil || !g.Yes {
			t.Errorf("with the traits %v, the answer is %+v", q.Clock.Traits, g)
		}
	}
}
