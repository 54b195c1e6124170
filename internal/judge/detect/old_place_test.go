package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestArrivalsShowThatAClockHasLeftThePlaceWhereItWasMeasured(t *testing.T) {
	forBoth(t, func(r *rig) {
		slow := measured(-400_050, -399_950)
		r.send("a", 0, ch(1), slow)
		r.send("b", 0, ch(2), slow)
		r.send("a", 100, restarted, ch(1), arrived(501))
		for at := int64(600); at <= 5000; at += 100 {
			reading := at
			if at < 2000 {
				reading -= 400
			}
			r.send("a", reading, arrived(at+1))
			r.send("b", at-400, slow)
		}
		r.finish()
		r.expectAt(1000, verdict.Clear)
		r.expectAt(4000, verdict.Uncertain)
	})
}
