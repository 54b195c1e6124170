package detect_test

import (
	"cmp"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
)

// A chain of two messages shows that a is 50 ms ahead of b. b's stream is then taken up by a copy or an export, and a slow chain follows.
func TestAJudgeThatJoinsLateKnowsTheHopsOfAnEarlyChain(t *testing.T) {
	t.Parallel()
	for _, exported := range []bool{false, true} {
		for relays, want := range map[string]string{"d": "clear", "de": "uncertain skew"} {
			home, r := newRig(t, clash), newRig(t, clash)
			home.send("b", 0, ch(2))
			r.save(home.send("a", 0, ch(1)))
			sent := home.send("a", 150)
			r.save(sent)
			home.send("b", 100, heard(home.send("c", 150, heard(sent))))
			if exported {
				r.joinExport(home, home.send("b", 200, ch(2)))
			} else {
				copyLater(home, r)
			}
			r.streams["a"], r.streams["b"] = home.streams["a"], home.streams["b"]
			sent = r.send("a", 300)
			for i, relay := range relays {
				sent = r.send(string(relay), 400+100*int64(i), heard(sent))
			}
			r.send("b", 600, heard(sent))
			r.beat(1000, "a", "b")
			r.finish()
			if lines := strings.Split(r.transcript(), "\n"); !strings.HasPrefix(lines[len(lines)-1], "clash "+want) {
				t.Errorf("exported: %t, through %s, want %s at last:\n%s", exported, relays, want, r.transcript())
			}
		}
	}
}

// joinExport begins a process with an event that home has saved, as check does with an export from that time.
func (r *rig) joinExport(home *rig, first *event.Event) {
	x, _ := home.Excerpt(first.Process, past.Selection{Period: past.Between(first.Time, past.Latest)}, 0, 0)
	var standing event.Standing
	for _, mark := range x.Marks {
		standing.Include(mark.Standing)
	}
	doubt, _, err := event.ReadDoubt(cmp.Or(standing.Doubt, &event.Doubt{}).AppendJSON(nil))
	if err != nil {
		r.Fatal(err)
	}
	r.offerAll([]track.Offer{{Frame: new(frameOf(first)), Foreign: track.JoiningIn(doubt)}})
	for _, shown := range doubt.Shown {
		r.Convict(first.Process, shown)
	}
	r.streams[first.Process] = stampOf(first)
}
