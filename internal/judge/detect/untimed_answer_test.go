package detect_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Each receiver has an early message, and then a timely one whose stamp has no time. That comes in one batch with its sending.
func TestAnAnswerWithNoTimeCountsWhicheverFrameIsDecodedFirst(t *testing.T) {
	const pairs = 100
	for _, cores := range []int{1, 4} {
		r := newRig(t, "epsilon: 5ms\nrules: []\n")
		r.config.Cores = cores
		r.restore()
		batches := make([][]event.Frame, 2)
		for i := range pairs {
			receiver, sender := fmt.Sprint("a", i), fmt.Sprint("b", i)
			early := r.draft(sender, 300, ch(1))
			batches[0] = append(batches[0], frameOf(r.draft(receiver, 200, ch(2), heard(early))), frameOf(early))
			timely := r.draft(sender, 400)
			answer := r.draft(receiver, 401, heard(timely))
			answer.Received[0], answer.HLC.L = event.Stamp{Stream: timely.Stream, Seq: timely.Seq}, answer.Time+50*ms
			batches[1] = append(batches[1], frameOf(answer), frameOf(timely))
		}
		r.play(batches)
		r.apply("epsilon: 5ms\ntopology: [[a0, b0]]\nrules: [{name: clash, over: neighbours, when: a.ch == b.ch}]", 900)
		for _, at := range []int64{500, 600, 1000, 2000} {
			r.beat(at, "a0", "b0")
		}
		r.finish()
		r.expect("clash clear 900-2000")
	}
}
