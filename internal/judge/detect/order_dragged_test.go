package detect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestAChainOrdersAPairWhateverItsRelaysClockDoes(t *testing.T) {
	t.Parallel()
	for name, readings := range map[string][2]int64{"it steps forward": {-2000, -1000}, "it leaps ahead": {-2000, 700}} {
		for _, arrivals := range []bool{false, true} {
			t.Run(fmt.Sprint(name, arrivals), func(t *testing.T) {
				at := func(at int64) func(*event.Event) {
					if arrivals {
						return arrived(at + 1)
					}
					return plainly
				}
				r := newRig(t, clash)
				r.send("a", 0, ch(7), at(0))
				r.send("b", 0, ch(2), at(0))
				r.send("a", 50, heard(r.send("d", 900)), at(50))
				held := []*event.Event{r.draft("c", readings[0], heard(r.send("a", 100, ch(1), at(100))), at(100))}
				for range 300 {
					held = append(held, r.draft("c", readings[1], at(101)))
				}
				r.send("b", 102, ch(7), heard(r.saveAll(held)), at(102))
				r.send("b", 200, ch(2), at(200))
				r.send("a", 200, at(200))
				r.finish()
				r.expect("clash clear 0-200")
			})
		}
	}
}

func TestAChainOrdersAPairThoughItsOriginIsFastByAsLongAsItTakes(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	r.send("a", 0, ch(7))
	r.send("b", 0, ch(2))
	r.send("a", 50, heard(r.send("d", day)))
	held := []*event.Event{r.draft("c", 100, heard(r.send("a", 200, ch(1))))}
	for i := range int64(300) {
		held = append(held, r.draft("c", 100+i/3))
	}
	r.send("b", 202, ch(7), heard(r.saveAll(held)))
	r.send("b", 300, ch(2))
	r.send("a", 300)
	r.finish()
	r.expect("clash clear 0-300")
}

// Only b has heard from the fast clock, so no HLC ends a walk for an event of a.
func TestWalksUnderDraggedHLCsDoNotReadTheSameEventsAgain(t *testing.T) {
	t.Parallel()
	const walks, length = 200, 1000
	r := started(t, clash)
	r.send("c", 0, heard(r.send("d", day)))
	var frames []event.Frame
	var encoder event.Encoder
	add := func(ev *event.Event) *event.Event { frames = append(frames, frameOf(ev)); return ev }
	for at := int64(20); at <= 20*walks; at += 20 {
		add(r.draft("a", at, ch(7)))
		var parts []func(*event.Event)
		if closed := add(r.draft("a", at+2, ch(1))); at == 20*walks {
			parts = append(parts, heard(closed))
		}
		relayed := r.draft("c", at+3, parts...)
		for encoder.Add(relayed); relayed.Seq%length != 0; encoder.Add(relayed) {
			if relayed = r.draft("c", at+3); encoder.Full() {
				frames = append(frames, encoder.Cut(nil))
			}
		}
		frames = append(frames, encoder.Cut(nil))
		add(r.draft("b", at+4, ch(7), heard(relayed)))
		add(r.draft("b", at+6, ch(2)))
	}
	if steps := stepsToJudge(r, [][]event.Frame{frames}); steps > 20 {
		t.Errorf("it took %d steps", steps)
	}
	r.finish()
	if found := strings.Count(r.transcript(), "possible"); found != walks-1 {
		t.Errorf("%d of %d pairs are reported, of which the last is ordered", found, walks)
	}
}
