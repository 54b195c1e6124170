package detect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// copyLater has r join b's stream at its home's next chunk, and returns a function that saves b's events in both.
func copyLater(home, r *rig, parts ...func(*event.Event)) func(at int64, parts ...func(*event.Event)) {
	return copyProcessLater(home, r, "b", 200, parts...)
}

// copyProcessLater does so for any process, whose events are at one time until the copy joins.
func copyProcessLater(home, r *rig, process string, at int64, parts ...func(*event.Event)) func(at int64, parts ...func(*event.Event)) {
	for joined := false; !joined; {
		f := frameOf(home.draft(process, at, parts...))
		if result := home.offer(f); result.Memo != nil {
			r.offerAll([]track.Offer{{Frame: &f, Foreign: home.Handoff(process, result.Pos, result.Memo)}})
			joined = true
		}
	}
	return func(at int64, parts ...func(*event.Event)) { r.save(home.send(process, at, parts...)) }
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
	home, r, slow := newRig(t, source), newRig(t, source), offset(-20_001, -19_999)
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

// b is 500 ms slow, which only a chain from a shows. Neither copy reaches back to that, so a's begins with a stand-in.
func TestAChainCountsThatIsOlderThanTheCopiesOfBothItsEnds(t *testing.T) {
	t.Parallel()
	for kind, source := range map[string]string{"pair": clash, "wide": everyone} {
		for slow, want := range map[int64]verdict.Status{500: verdict.Uncertain, 0: verdict.Clear} {
			t.Run(fmt.Sprint(kind, slow), func(t *testing.T) {
				idle := strings.Replace(source, "a, b", "y, z", 1)
				origin, home, r := newRig(t, idle), newRig(t, idle), newRig(t, idle)
				home.send("b", 900-slow, ch(2))
				relayed := origin.send("c", 1001-slow, heard(origin.send("a", 1000, ch(1))))
				home.send("b", 1002-slow, heard(relayed), untimed)
				r.apply(source, 20_500)
				home.send("b", 10_000-slow)
				sendB := copyProcessLater(home, r, "b", 10_000-slow)
				standIn, mark := track.StandIn(event.Stream{Process: "a", Incarnation: 1}, t0+1000*ms)
				r.offerAll([]track.Offer{{Frame: &standIn, Foreign: mark}})
				sendA := copyProcessLater(origin, r, "a", 20_000)
				for at := int64(21_000); at <= 23_000; at += 1000 {
					sendA(at)
					sendB(at - slow)
				}
				r.finish()
				r.expectAt(21_500, want)
			})
		}
	}
}
