package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestAFullRuleResumesThoughItsMembersKeptFallingIntoDoubt(t *testing.T) {
	const clashAt, calmFrom, end = 30_000, 40_000, 200_000
	for run := range uint64(12) {
		seed, summed := run/2, run%2 == 1
		t.Run(fmt.Sprint(seed, "/summed=", summed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			r, members, odds, wasFull := newRig(t, anyPairs), 40+random.Int64N(30), 2+random.IntN(12), false
			if !summed {
				r.doubtEachPair()
			}
			for at := int64(0); at < end && (at <= calmFrom || len(r.Full()) > 0); at += 1000 {
				if at == 4000 {
					r.LimitRaisedPairs(10 + random.IntN(300))
				}
				for i := range members {
					ev := r.draft(fmt.Sprint("db-", i), at+i, ch(i), func(ev *event.Event) {
						if ev.Gap = i > 1 && at >= 4000 && at < calmFrom && random.IntN(odds) == 0; i == 1 && at == clashAt {
							ch(0)(ev)
						}
					}, takingRoom(summed))
					r.offer(frameOf(ev))
				}
				r.Tick(time.Second)
				r.settle()
				wasFull = wasFull || len(r.Full()) > 0
			}
			if got := violationsOf(r); !wasFull || len(r.Full()) > 0 || !slices.Contains(got, "clash proven 30001 db-0/31 db-1/31") {
				t.Errorf("it was full: %t. Now %v are full, and the violations are %q", wasFull, r.Full(), got)
			}
		})
	}
}

// takingRoom has each gap come with a bad offset, if the gap alone would be summed up.
func takingRoom(summed bool) func(*event.Event) {
	return func(ev *event.Event) {
		if ev.HasOffset = summed; summed && ev.Gap {
			ev.HasState, ev.State, ev.Offset = false, event.State{}, event.Range{Lo: -6 * ms, Hi: 6 * ms}
		}
	}
}
