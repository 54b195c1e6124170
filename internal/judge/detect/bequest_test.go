package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// copyLater has r join b's stream at its home's next chunk, and returns a function that saves b's events in both.
func copyLater(home, r *rig, parts ...func(*event.Event)) func(at int64, parts ...func(*event.Event)) {
	for joined := false; !joined; {
		f := frameOf(home.draft("b", 200, parts...))
		if result := home.offer(f); result.Memo != nil {
			r.offerAll([]track.Offer{{Frame: &f, Foreign: home.Bequeath("b", result.Pos, result.Memo)}})
			joined = true
		}
	}
	return func(at int64, parts ...func(*event.Event)) { r.save(home.send("b", at, parts...)) }
}

func TestACopyThatJoinsLateInheritsTheDoubtOfAnEarlyMessage(t *testing.T) {
	for name, relayed := range map[string]bool{"direct": false, "through a relay": true} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				home := newRig(t, clash)
				home.send("b", 0, ch(2))
				r.save(home.send("a", 0, ch(1)))
				sent := home.send("a", 150)
				if r.save(sent); relayed {
					sent = home.send("c", 150, heard(sent))
				}
				home.send("b", 100, heard(sent))
				r.save(home.send("a", 200))
				send := copyLater(home, r)
				send(400)
				answer := home.send("a", 500)
				r.save(answer)
				send(600, heard(answer))
				r.save(home.send("a", 700))
				send(700)
				r.finish()
				r.expect("clash uncertain skew 200-600", "clash clear 600-700")
			})
		})
	}
}

func TestACopyThatJoinsLateInheritsTheDistrustOfOffsets(t *testing.T) {
	forBoth(t, func(r *rig) {
		home, exact := newRig(t, clash), offset(-100, 100)
		home.send("c", 97, exact, heard(home.send("b", 100, ch(7), exact)))
		r.send("a", 0, ch(1), exact)
		send := copyLater(home, r)
		r.send("a", 400, ch(7))
		send(402, ch(2))
		r.send("a", 500)
		send(500)
		if r.finish(); !strings.Contains(r.transcript(), "possible 400") {
			r.Fatalf("verdicts:\n%s", r.transcript())
		}
	})
}

// Both clocks are 20 ms slow, and say so once. b takes the channel 10 ms after a has left it, and later they do clash.
func TestACopyThatJoinsLateKeepsItsOffset(t *testing.T) {
	const source = "epsilon: 50ms\nrules: [{name: clash, over: pairs, processes: [a, b], when: a.ch == b.ch}]"
	home, r, slow := newRig(t, source), newRig(t, source), reports(-20_001, -19_999)
	home.send("b", 0, ch(2), slow)
	send := copyLater(home, r)
	r.send("a", 300, ch(1), slow)
	r.send("a", 400, ch(3))
	send(410, ch(1))
	r.send("a", 600, ch(1))
	send(610, ch(2))
	r.send("a", 800)
	send(800)
	r.finish()
	r.expectViolations("clash proven 620 a/3 b/130")
}
