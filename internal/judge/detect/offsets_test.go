package detect_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestAContradictedOffsetDoesNotCountAgainAfterARestart(t *testing.T) {
	for _, relayed := range []bool{false, true} {
		for _, leaves := range []bool{false, true} {
			t.Run(fmt.Sprint(relayed, leaves), func(t *testing.T) {
				forBoth(t, func(r *rig) {
					exact := offset(-1, 1)
					r.send("a", 0, ch(1), exact)
					r.send("b", 0, ch(2), exact)
					sent := r.send("a", 300)
					if relayed {
						sent = r.send("c", 301, exact, heard(sent))
					}
					r.send("b", 100, heard(sent))
					for _, process := range []string{"a", "b"} {
						r.send(process, 400, func(ev *event.Event) { ev.Last = leaves })
						r.send(process, 400, restarted, ch(7), exact)
					}
					r.beat(500, "a", "b")
					r.beat(600, "a", "b")
					r.finish()
					r.expect("clash uncertain skew 0-600")
				})
			})
		}
	}
}
