package grant

import (
	"fmt"
	"testing"
	"time"
)

// They ask in the same order each time, and the first asks far more often.
func TestProcessesThatWantMoreThanTheRateAreServedInTurn(t *testing.T) {
	const rate, size, processes, seconds = 10_000, 500, 100, 300
	g, began := New(Terms{Name: "t", Processes: []string{"*"}, Rate: rate}), time.Unix(1e9, 0)
	var servedAt [processes]time.Duration
	taken := int64(0)
	for at := time.Duration(0); at < seconds*time.Second; at += 5 * time.Millisecond {
		for p := 0; p < processes && (p == 0 || at%time.Second == 0); p++ {
			if g.Take(fmt.Sprint(p), size, func() time.Time { return began.Add(at) }) == nil {
				servedAt[p], taken = at, taken+size
			}
			// A round takes 5 s.
			if waited := at - servedAt[p]; waited > 15*time.Second {
				t.Fatalf("at %v, process %d has waited for %v", at, p, waited)
			}
		}
	}
	if taken < rate*seconds || taken > rate*(seconds+10) {
		t.Errorf("%d bytes were taken in %d s", taken, seconds)
	}
}

func TestClientsThatKeepTheSpacingAreSoonRefusedNoHeartbeat(t *testing.T) {
	for _, processes := range []int{1, 10, 100, 400} {
		g, began := New(Terms{Name: "t", Processes: []string{"*"}, Rate: 20_000}), time.Unix(1e9, 0)
		at := time.Duration(0)
		for now := func() time.Time { return began.Add(at) }; at < time.Minute; at += max(g.Spacing(now), 5*time.Millisecond) {
			for p := range processes {
				if g.Take(fmt.Sprint(p), frameCost+8, now) != nil && at > 5*time.Second {
					t.Fatalf("of %d processes, one is refused at %v", processes, at)
				}
			}
			if spacing := g.Spacing(now); processes == 1 && spacing != 0 {
				t.Fatalf("a process that is within the rate is slowed to %v", spacing)
			}
		}
	}
}
