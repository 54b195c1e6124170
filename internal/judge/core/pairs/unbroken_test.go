package pairs_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

const meeting = "epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [a, b], when: a.lo <= b.i && b.i <= a.hi}]"

// alwaysMeeting has a, b and a relay talk, on clocks that put their changes out of order. Each of a member's states lists those of
// the other that messages do not keep apart from it. So the rule is violated at every moment, under every timing.
func alwaysMeeting(t *testing.T, seed uint64) (sent []*event.Event) {
	t.Helper()
	rng, drafts := rand.New(rand.NewPCG(seed, 4)), coretest.NewStory(t, meeting)
	names, ahead := []string{"a", "b", "relay"}, []int64{rng.Int64N(5), rng.Int64N(5), rng.Int64N(5)}
	// known has, for each event, the newest seqs of a and b that it follows.
	var known [][2]uint64
	var own [3][2]uint64
	for i, at := 0, int64(0); i < 14; i++ {
		p, heard := rng.IntN(3), []*event.Event(nil)
		if i < 2 {
			p = i
		} else if i == 2 {
			at = 20
		}
		if from := i - 1 - rng.IntN(2); from >= 2 && sent[from].Process != names[p] && rng.IntN(4) > 0 {
			heard, own[p] = sent[from:from+1:from+1], [2]uint64{max(own[p][0], known[from][0]), max(own[p][1], known[from][1])}
		}
		at += rng.Int64N(2)
		ev := drafts.Draft(names[p], at+ahead[p], 1, heard...)
		if p < 2 {
			own[p][p] = ev.Seq
		}
		sent, known = append(sent, ev), append(known, own[p])
	}
	for i, ev := range sent {
		if ev.Process == "relay" {
			continue
		}
		p := int(ev.Process[0] - 'a')
		lo, hi := known[i][1-p], uint64(0)
		for j, other := range sent {
			if other.Process == names[1-p] && known[j][p] <= ev.Seq {
				hi = other.Seq
			}
		}
		field := func(name string, n uint64) event.Field {
			return event.Field{Name: name, Value: event.Value{Kind: event.Int, Bits: n}}
		}
		ev.State, _ = event.NewState(field("i", ev.Seq), field("lo", lo), field("hi", hi))
	}
	return append(sent, drafts.Draft("a", 100, 0), drafts.Draft("b", 100, 0))
}

func TestAPairThatMessagesKeepViolatedIsNeverClear(t *testing.T) {
	t.Parallel()
	for seed := range truetime.Seeds(400) {
		r, story := coretest.NewRig(t, meeting, core.Config{PageEvents: 3}), ""
		var late []*event.Event
		for _, ev := range alwaysMeeting(t, seed) {
			story += fmt.Sprintf("%s/%d at %d hears %v\n", ev.Process, ev.Seq, (ev.Time-coretest.T0)/coretest.Ms, ev.Received)
			if ev.Process == "relay" && seed%2 == 1 {
				late = append(late, ev)
			} else {
				r.Save(coretest.FrameOf(ev))
			}
		}
		r.Tick(6 * time.Second)
		r.Settle()
		for _, ev := range late {
			r.Save(coretest.FrameOf(ev))
		}
		cleared := false
		for _, v := range r.Finish() {
			story += coretest.Tell(v) + fmt.Sprintln("", v.Rule)
			cleared = cleared || v.Status == verdict.Clear && v.From < v.To
		}
		if cleared {
			t.Errorf("seed %d:\n%s", seed, story)
		}
	}
}
