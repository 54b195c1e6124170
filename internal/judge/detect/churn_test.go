package detect_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/testload"
	"github.com/skewmon/skewmon/internal/model/event"
)

var churnSeeds = flag.Uint64("churns", testload.Seeds(18), "stories of a group whose size wanders about that of a large one")

// newChurn is a saga of many members that come and go.
func newChurn(t *testing.T, seed uint64) *saga {
	s := blankSaga(seed)
	s.span, s.retires, s.regroups = 12_000*ms, s.chance(3), s.chance(3)
	s.expires = seed%5 == 4
	first := charter{from: math.MinInt64, initials: "ab"}
	s.rig, s.charters = newRig(t, s.source(&first)), []charter{first}
	for i := range 22 + s.rng.IntN(12) {
		name, at := fmt.Sprint("aaaaaab"[i%7:][:1], i), s.draw(10*ms)
		if s.actors = append(s.actors, name); i > 15 {
			at = s.draw(s.span)
		}
		for begins := []func(*event.Event){}; at < s.span; begins = []func(*event.Event){restarted} {
			s.tune(name, at, s.rng.Int64N(40), begins...)
			leaves := at + s.draw(2*s.span)
			for at += 250 * ms; at < min(leaves, s.end()); at += 250 * ms {
				if s.chance(20) && at < s.span {
					s.tune(name, at, s.rng.Int64N(40))
				} else {
					s.write(name, at)
				}
			}
			if leaves >= s.span {
				s.write(name, max(at, s.end()))
				break
			}
			s.write(name, at, func(ev *event.Event) { ev.Last = !s.retires || s.chance(2) })
			at += s.draw([]int64{40 * ms, s.span / 4, s.span}[s.rng.IntN(3)])
		}
	}
	return s
}

// churn sends the events as time passes, except that an incarnation's first may be some seconds late.
func (s *saga) churn() {
	due, nextChange := map[*event.Event]int64{}, 2000*ms
	for now := int64(0); now < s.end()+4000*ms; now += 100 * ms {
		for _, actor := range s.actors {
			n := 0
			for _, ev := range s.unsent[actor] {
				if ev.Seq == 1 {
					due[ev] = cmp.Or(due[ev], ev.Time+[]int64{0, 0, 300, 1500, 3000}[s.rng.IntN(5)]*ms)
				}
				if max(ev.Time, due[ev]) > t0+now {
					break
				}
				n++
			}
			if s.deliver(actor, n); s.retires && s.chance(10) && s.runs[actor][0].Lo < t0+now {
				s.retire(actor)
			}
		}
		if now > nextChange && now < s.span {
			c := s.charters[len(s.charters)-1]
			if s.regroups && s.chance(2) {
				c.initials, c.listed = []string{"a", "ab"}[s.rng.IntN(2)], s.actors[:s.rng.IntN(3)]
			} else {
				c.free = (c.free + 1) % 2
			}
			s.enact(c, now+s.draw(4000*ms))
			nextChange = now + s.draw(6000*ms)
		}
		s.Tick(100 * time.Millisecond)
		s.step()
	}
	s.close()
}

func TestAGroupOfAboutSixteenKeepsItsOrderThroughChurnAndChanges(t *testing.T) {
	skipIfShort(t)
	// These once failed.
	seeds := []uint64{339, 1189, 1364, 2369}
	for seed := range *churnSeeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newChurn(t, seed)
			s.churn()
			if s.audit(); seed%6 > 0 {
				return
			}
			restless := newChurn(t, seed)
			restless.restless = true
			restless.churn()
			s.expectSame(restless)
		})
	}
}
