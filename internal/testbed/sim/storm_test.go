package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/base/testload"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed to simulate")
	seedCount = flag.Uint64("seeds", 0, "how many seeds to simulate, in place of each test's own number")
	traced    = flag.Bool("narrate", false, "print all that happens")
)

const stormLasts = 6 * time.Second

func tracer() io.Writer {
	if *traced {
		return os.Stdout
	}
	return nil
}

// howMany scales a test's number of seeds. A run has one goroutine, so the race
// detector, which is slow, has little to find in it.
func howMany(seeds uint64) uint64 {
	if testing.Short() || raceEnabled {
		return cmp.Or(*seedCount, max(1, seeds/30))
	}
	return cmp.Or(*seedCount, testload.Seeds(seeds))
}

// storms runs a storm for each seed, and returns their summed statistics.
func storms(t *testing.T, seeds uint64, workload func(*World) Workload) map[string]int {
	t.Helper()
	seeds = howMany(seeds)
	var (
		mu    sync.Mutex
		total = map[string]int{}
		runs  errgroup.Group
	)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		runs.Go(func() error {
			w := NewWorld(seed, workload, tracer())
			if err := w.Storm(stormLasts); err != nil {
				t.Errorf("%v\nreplay: go test ./internal/testbed/sim -run '^%s$' -seed %d -seeds 1 -narrate", err, t.Name(), seed)
			}
			mu.Lock()
			defer mu.Unlock()
			for name, n := range w.Stats {
				total[name] += n
			}
			total["entries applied"] += int(w.history.applied)
			return nil
		})
	}
	_ = runs.Wait()
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%9d %s", total[name], name)
	}
	return total
}

func TestLedgerStorms(t *testing.T) {
	stats := storms(t, 300, NewLedger)
	if howMany(300) < 300 {
		return
	}
	wanted := []string{"copying a checkpoint", "the log must be refilled from a peer", "restored a backup", "died mid-write", "the members have changed"}
	for _, f := range faults {
		wanted = append(wanted, "fault: "+f.name)
	}
	for _, name := range wanted {
		if stats[name] == 0 {
			t.Errorf("no run got as far as %q", name)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range howMany(3) {
		var traces [2]strings.Builder
		for i := range traces {
			err := NewWorld(seed, NewLedger, &traces[i]).Storm(stormLasts)
			fmt.Fprint(&traces[i], err)
		}
		if traces[0].String() != traces[1].String() {
			t.Errorf("two runs of seed %d differ", seed)
		}
	}
}

func TestTowerStorms(t *testing.T) {
	if stats := storms(t, 100, NewTowers); stats["verdicts"] == 0 {
		t.Error("no run published a verdict")
	}
}

// In this world, a process that no rule lists ends, and can be forgotten after about 7 s. The storm
// lasts long enough for that to happen among the faults.
func TestAForgottenProcessWasSavedWholeAndHasExpired(t *testing.T) {
	const lasts = 3 * stormLasts
	w, forgotten := NewWorld(1133, NewTowers, tracer()), false
	w.After(lasts, func() { forgotten = w.Stats["names forgotten"] > 0 })
	if err := w.Storm(lasts); err != nil {
		t.Error(err)
	}
	if !forgotten {
		t.Error("no name was forgotten during the storm")
	}
}
