package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAnEarlyMessageOutlastsTheDoubtThatArrivalsBegan(t *testing.T) {
	for name, c := range map[string]struct {
		step, delay int64
		want        verdict.Status
	}{
		"frames become later":    {0, 51, verdict.Uncertain},
		"the clock is set right": {-50, 1, verdict.Clear},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("a", 50, ch(1), arrived(51))
				r.send("b", 0, ch(2), arrived(1))
				for at := int64(100); at <= 1000; at += 100 {
					sent := r.send("a", at+50, arrived(at+1))
					if r.send("b", at, arrived(at+1)); at == 500 {
						r.send("b", at+2, arrived(at+3), heard(sent))
					}
				}
				r.send("a", 1150+c.step, stepped(c.step), arrived(1100+c.delay))
				for at := int64(1200); at <= 6000; at += 100 {
					r.send("a", at+50+c.step, arrived(at+c.delay))
					r.send("b", at, arrived(at+1))
				}
				r.finish()
				r.expectAt(5000, c.want)
			})
		})
	}
}
