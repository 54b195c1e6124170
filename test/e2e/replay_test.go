package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAReplayWithNoScheduleToCompareFails(t *testing.T) {
	scenario, out := writeFile(t, "s.yaml", "topology: {kind: ring, towers: 5}\ntrials: 2\nfaults: [{kind: perturb, rate: 20}]\n"), t.TempDir()
	run(t, command(t, nil, "lab", "run", scenario, "--out", out), 0)
	expectText(t, run(t, command(t, nil, "lab", "replay", out), 0), "schedule.jsonl is identical")
	must(t, os.Remove(filepath.Join(out, "schedule.jsonl")))
	expectText(t, run(t, command(t, nil, "lab", "replay", out), 2), "no schedule.jsonl")
}
