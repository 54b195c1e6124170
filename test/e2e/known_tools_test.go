package e2e

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/sdk"
)

func TestCheckProvesAsMuchOfAReplaysTraceAsItsRunDid(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	scenario := writeFile(t, "scenario.yaml", `{program: independent-set, topology: {kind: hexagonal, towers: 30}, towers_per_process: 1, trials: 1,
duration: 150ms, hold: 30ms, network: {delay: 1ms}, clocks: {epsilon: 5ms, spread: 4ms, bounds: 0s},
faults: [{kind: clock-step, by: -20ms, for: 10ms, rate: 20, until: 60ms}]}`)
	results, trace := filepath.Join(dir, "run"), filepath.Join(dir, "trace")
	run(t, command(t, nil, "lab", "run", scenario, "--seed", "168", "--out", results), 0)
	text, err := os.ReadFile(filepath.Join(results, "results.csv"))
	must(t, err)
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	must(t, err)
	first := func(column string) string { return rows[1][slices.Index(rows[0], column)] }
	run(t, command(t, nil, "lab", "replay", results, "--trial", first("trial"), "--mode", first("mode"), "--trace", trace), 0)
	checked := run(t, command(t, nil, "check", "--rules", filepath.Join(trace, "rules.yaml"), filepath.Join(trace, "trace.jsonl")), 1)
	inRun, err := strconv.Atoi(first("proven"))
	must(t, err)
	inTrace, err := strconv.Atoi(regexp.MustCompile(`(\d+) proven`).FindStringSubmatch(checked)[1])
	must(t, err)
	// The trace runs a little longer, so it may have more.
	if inTrace < inRun {
		t.Errorf("the run proved %d violations, and its trace %d", inRun, inTrace)
	}
}

func TestStatusBlamesOnlyTheClockThatIsOut(t *testing.T) {
	t.Parallel()
	bug, cluster := knownbug.Sometimes(t, "page-names-wrong-things"), start(t, "[[good, bad]]")
	for name, offset := range map[string]time.Duration{"good": 3 * time.Millisecond, "bad": 40 * time.Millisecond} {
		p, err := sdk.Connect(cluster.Addresses(), name, sdk.WithClock(func() (int64, int64) {
			wall, steady := sdk.SystemClock()
			return wall + int64(offset), steady
		}))
		must(t, err)
		defer p.Abandon()
		must(t, p.Set(sdk.String("channel", name)))
	}
	blamed := map[string]bool{}
	await.Until(t, "the bad clock is blamed", func() bool {
		status, err := cluster.Client().Status(patiently(t), 10)
		for _, clock := range status.Skew {
			blamed[clock.Process] = clock.Exceeded
		}
		return err == nil && blamed["bad"] && status.Counts.Uncertain > 0
	})
	if blamed["good"] {
		bug.Shows("a clock that is within epsilon is out of bounds")
	}
}
