package detect_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Three members change within epsilon of each other, and talk, restart, close and lose their states. A search
// that went through any such time by the nanosecond would take hundreds of turns.
func TestAGroupsSearchTakesTurnsByItsEventsAndNotByTheirTime(t *testing.T) {
	forms := []string{"processes: [a, b, c]", "processes: ['?']", "processes: ['?'], size: 3"}
	for seed := range fewerIfShort(uint64(540)) {
		form := forms[seed%3] + []string{"", ", at_least: 2", ", sum: p.ch, above: 1"}[seed/3%3] + []string{"", ", for: 8ms"}[seed/9%2]
		r, steps := groupRig(t, form), 0
		postCloseChanges(r, rand.New(rand.NewPCG(seed, 2)))
		for ticks := 0; ticks < 40 && steps < 80; steps++ {
			if more, err := r.Step(); err != nil {
				t.Fatal(err)
			} else if !more {
				r.Tick(250 * time.Millisecond)
				ticks++
			}
		}
		if !r.reaches(900) {
			t.Errorf("seed %d, %s, after %d steps:\n%s", seed, form, steps, r.transcript())
		}
	}
}

// reaches reports whether some span goes beyond a time.
func (r *rig) reaches(at int64) bool {
	return slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.To > t0+at*ms })
}

func postCloseChanges(r *rig, random *rand.Rand) {
	ahead, closed, bounds := []int64{0, -3, random.Int64N(5) - 3}, [3]bool{}, random.IntN(3)
	var last *event.Event
	for i, now := 0, int64(100); i < 33; i, now = i+1, now+random.Int64N(4) {
		m, parts := random.IntN(3), []func(*event.Event){ch(min(random.Int64N(6), 1))}
		if i >= 30 {
			m, now, parts = i%3, 500, []func(*event.Event){ch(0)}
		}
		switch odd := random.IntN(12); {
		case closed[m] || odd == 0:
			parts = append(parts, restarted)
		case odd == 1 && i < 30:
			parts = append(parts, ends)
		case odd == 2 && i < 30:
			parts = append(parts, func(ev *event.Event) { ev.State = event.State{} })
		}
		if last != nil && last.Process != "abc"[m:m+1] && random.IntN(2) == 0 {
			parts = append(parts, heard(last))
		}
		parts = append(parts, []func(*event.Event){func(*event.Event) {}, offsetWithin(2400), measured(-4000, 4000)}[bounds])
		last = r.post("abc"[m:m+1], now+ahead[m], parts...)
		if closed[m] = last.Last; i >= 30 {
			r.post(last.Process, 1000, parts[len(parts)-1])
			r.post(last.Process, 1100, parts[len(parts)-1])
		}
	}
}
