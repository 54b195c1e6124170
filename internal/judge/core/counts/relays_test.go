package counts_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
	"github.com/skewmon/skewmon/internal/testbed/scenario"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

// repeatBehindRelays describes a witness that is reported twice, if any. Members with clocks 2 ms apart change within
// epsilon of each other, and hear from relays whose events are saved long after, so many at a time.
func repeatBehindRelays(t *testing.T, seed uint64, form string, until int64, atOnce func(*rand.Rand) int) (string, []verdict.Verdict) {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	s := newStory(t, "processes: [w1, w2, w3]"+form)
	s.set(numbered(3), 0, off)
	var withheld [3][]*event.Event
	var sent []*event.Event
	for at := int64(100); at < until; at++ {
		for range 3 {
			var heard []*event.Event
			if relay := random.IntN(5); relay < len(withheld) {
				recent := sent[max(len(sent)-random.IntN(12), 0):]
				heard = append(heard, s.Draft(fmt.Sprint("relay", relay), at, off, slices.Clone(recent[:min(len(recent), random.IntN(2))])...))
				withheld[relay] = append(withheld[relay], heard[0])
			}
			member := random.Int64N(3)
			sent = append(sent, s.Draft(fmt.Sprint("w", 1+member), at+2*member, []int64{on, 2, off, off, 0, 0, 0}[random.IntN(7)], heard...))
			s.save(sent[len(sent)-1])
		}
	}
	s.set(numbered(3), until+10, off)
	s.beat(numbered(3), 1000, 12_000)
	for len(withheld[0])+len(withheld[1])+len(withheld[2]) > 0 {
		queue := &withheld[random.IntN(len(withheld))]
		for n := atOnce(random); n > 0 && len(*queue) > 0; n-- {
			s.Put(coretest.FrameOf((*queue)[0]))
			*queue = (*queue)[1:]
		}
		s.Pass(100 * time.Millisecond)
	}
	s.beat(numbered(3), 13_000, 15_000)
	proven := map[string]bool{}
	for _, v := range s.Verdicts {
		if v.Status != verdict.Violated || v.Extends() {
			continue
		}
		// A possible one that a shorter proof interrupts comes again under the rule's own name.
		if was, known := proven[oracle.Cited(v)]; known && v.Late() && (was || !v.Proven) {
			return oracle.Describe(v), s.Verdicts
		}
		proven[oracle.Cited(v)] = v.Proven
	}
	return "", nil
}

func TestAWitnessThatWaitedForARelayIsReportedOnce(t *testing.T) {
	t.Parallel()
	for seed := range truetime.Seeds(60, 185) {
		form := []string{"", ", at_least: 2", ", sum: p.ch, above: 2"}[seed%3]
		if repeat, all := repeatBehindRelays(t, seed, form, 130, func(r *rand.Rand) int { return r.IntN(10) }); repeat != "" {
			t.Fatalf("seed %d: %s is repeated in\n%s", seed, repeat, scenario.Transcript(all))
		}
	}
}

// As after an outage, each relay's whole backlog comes at once.
func TestAWitnessThatWaitedForTwoLongBacklogsIsReportedOnce(t *testing.T) {
	t.Parallel()
	if repeat, _ := repeatBehindRelays(t, 115, "", 900, func(*rand.Rand) int { return math.MaxInt }); repeat != "" {
		t.Errorf("%s is repeated", repeat)
	}
}
