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

// a was last measured while the nodes were 400 ms fast, or while it was that slow. All are right from 2.5 s on.
func TestAClockThatArrivalsShowToBeRightIsTrustedAgain(t *testing.T) {
	skipIfShort(t)
	for name, slow := range map[string]func(at int64) int64{
		"at once":    until(2000, 400, 0),
		"bit by bit": func(at int64) int64 { return min(max(2500-at, 0), 1600) / 4 },
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("a", 0, ch(1), measured(-400_050, -399_950))
				r.send("b", 400, ch(2), around(0, 50))
				r.send("a", 100, restarted, ch(1), arrived(501))
				for at := int64(600); at <= 6000; at += 100 {
					r.send("a", at-slow(at), arrived(at+1))
					r.send("b", at, around(0, 50))
				}
				r.finish()
				r.expectAt(1000, verdict.Uncertain)
				r.expectAt(4000, verdict.Clear)
			})
		})
	}
}
