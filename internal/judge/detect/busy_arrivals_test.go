package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// playSteppedPair sends four events a frame, every 20 ms for 4 s. Only the first 100 ms have bounds, and a's clock steps at 200 ms.
// From then on, after gives how far it has drifted, and how late its frame is. All are in milliseconds.
func playSteppedPair(t *testing.T, by int64, endsWithHeartbeat func(at int64) bool, after func(at int64) (drift, delay int64)) *rig {
	r := newRig(t, clash)
	var encoders [2]event.Encoder
	for at := int64(5); at <= 4000; at += 5 {
		for i, process := range []string{"a", "b"} {
			var ahead, step, delay int64
			if i == 0 && at >= 200 {
				ahead, delay = after(at)
				ahead += by
			}
			if i == 0 && at == 200 {
				step = by
			}
			ev, flushes := r.draft(process, at+ahead, ch(int64(i)), stepped(step)), at%20 == 0
			ev.HasState = !flushes || !endsWithHeartbeat(at)
			encoders[i].Add(ev)
			if !flushes {
				continue
			}
			if at <= 100 {
				measured(-100, 100)(ev)
			}
			frame := encoders[i].Cut(nil)
			frame.Measured = ev.Measured
			frame.Measured.Acked, frame.Measured.Arrived = frame.Seq-1, t0+(at+delay+30)*ms
			if result := r.offer(frame); result.Status != track.Saved {
				t.Fatal(result.Status, result.Err)
			}
			r.settle()
		}
	}
	r.finish()
	return r
}

func TestArrivalsWeighAStepAlikeWhateverEndsTheFrames(t *testing.T) {
	t.Parallel()
	for ending, heartbeat := range map[string]func(at int64) bool{
		"heartbeats": func(int64) bool { return true },
		"states":     func(int64) bool { return false },
		"both":       func(at int64) bool { return at%40 == 0 },
	} {
		t.Run("drift undoes it/"+ending, func(t *testing.T) {
			r := playSteppedPair(t, -8, heartbeat, func(at int64) (drift, delay int64) { return at / 1000, 0 })
			r.expect("clash clear 5-195", "clash uncertain skew 195-2997", "clash clear 2997-3996")
		})
		t.Run("every other delay hides it/"+ending, func(t *testing.T) {
			r := playSteppedPair(t, 20, heartbeat, func(at int64) (drift, delay int64) { return 0, 20 - at%40 })
			r.expect("clash clear 5-195", "clash uncertain skew 195-4000")
		})
	}
}
