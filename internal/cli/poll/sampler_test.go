package poll

import (
	"fmt"
	"math/rand/v2"
	"sort"
	"testing"
	"time"
)

func instant(at int64) reading { return reading{at, [2]int64{at, at}} }

// The target goes to and fro between two states, each of which outlasts the sampler's reach. An answer is of any instant of its request.
func TestSlowAnswersVouchOnlyForWhatTheySaw(t *testing.T) {
	const every = int64(250 * time.Millisecond)
	dice, changes := rand.New(rand.NewPCG(1, 2)), []int64{0}
	for range 20_000 {
		changes = append(changes, changes[len(changes)-1]+2*every+1+dice.Int64N(8*every))
	}
	term := func(at int64) int { return sort.Search(len(changes), func(i int) bool { return changes[i] > at }) }
	truth := func(at int64) string { return fmt.Sprint(term(at) % 2) }
	s := newSampler(time.Duration(every), time.Second)
	at, newest, held, glimpsed := int64(0), report{}, 0, 0
	for range 20_000 {
		took := dice.Int64N([]int64{every / 10, 4 * every}[dice.IntN(2)])
		for _, r := range s.take(sample{began: instant(at), ended: instant(at + took), state: truth(at + dice.Int64N(took+1))}) {
			switch from, to := r.at.steady[0], r.at.steady[1]; {
			case r.at.wall < newest.at.wall, r.held && term(r.at.wall) != term(newest.at.wall), r.state != "" && term(from) == term(to) && r.state != truth(to):
				t.Fatalf("reported %+v after %+v", r, newest)
			case r.held:
				held++
			case from < to:
				glimpsed++
			}
			newest = r
		}
		at += max(took, every)
	}
	if held < 5000 || glimpsed < 500 {
		t.Errorf("%d polls extended a state, and %d slow ones gave a glimpse of one", held, glimpsed)
	}
}

func TestAHungTargetIsWatchedUnlessThePollerHangsToo(t *testing.T) {
	s, at := newSampler(10, 100), int64(0)
	for i, c := range []struct {
		took int64
		held bool
	}{{100, false}, {101, true}, {100, true}, {150, false}, {100, false}, {100, true}} {
		reports := s.take(sample{began: instant(at), ended: instant(at + c.took), state: "{}", outcome: timedOut})
		if at += c.took; reports[len(reports)-1].held != c.held {
			t.Errorf("poll %d gave %+v", i, reports)
		}
	}
}
