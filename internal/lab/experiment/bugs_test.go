package experiment

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/lab/labtest"
)

const fifty = "topology: {kind: hexagonal, towers: 50}\n"

// convergedIn reports whether the run converged between two times, in milliseconds.
func convergedIn(row map[string]string, from, to float64) bool {
	at, err := strconv.ParseFloat(row["converged_ms"], 64)
	return err == nil && row["converged"] == "true" && from <= at && at <= to
}

func TestALaterFaultLeavesAConvergence(t *testing.T) {
	_, calm := answer(t, fifty+"hop_rate: 5")
	_, struck := answer(t, fifty+"hop_rate: 5\nfaults: [{kind: partition, share: 0.5, at: [50ms], for: 140ms}]")
	for i, row := range struck {
		if convergedIn(calm[i], 0, 40) && !convergedIn(row, 0, 50) {
			t.Errorf("%s ms became %s", calm[i]["converged_ms"], row["converged_ms"])
		}
	}
}

func TestALastLullIsNoConvergence(t *testing.T) {
	_, rows := answer(t, "topology: {kind: hexagonal, towers: 30}\nhop_rate: 300\nfaults: [{kind: delay, at: [0s], for: 10s, by: 0s}]")
	for _, row := range rows {
		if convergedIn(row, 201, 300) {
			t.Errorf("converged at %s ms of 300, with a hold of 100", row["converged_ms"])
		}
	}
}

func TestAStuckModeIsNeverAhead(t *testing.T) {
	got, _ := answer(t, "program: token-ring\ntopology: {kind: ring, towers: 50}\nnetwork: {delay: 2ms}\nduration: 250ms\nfaults: [{kind: stale-read, rate: 10, age: 5ms}]")
	if strings.Contains(got, "Locking is ahead") {
		t.Errorf("%s", got)
	}
}

func TestUnboundedClocksNameNoWrongWinner(t *testing.T) {
	got, _ := answer(t, "program: token-ring\ntopology: {kind: ring, towers: 30}\nnetwork: {delay: 20us}\nreaction: 20us\nclocks: {bounds: 0s}\n"+
		"faults: [{kind: stale-read, rate: 30, age: 10ms}, {kind: perturb, rate: 5}]")
	_, got, _ = strings.Cut(got, "Convergence:")
	if got, _, _ = strings.Cut(got, "<"); strings.Contains(got, "Locking is ahead") {
		t.Errorf("lock-free is truly quicker, but got%s", got)
	}
}

func TestACrashInAPauseIsPlanned(t *testing.T) {
	said, rows := answer(t, fifty+"trials: 1\nfaults: [{kind: pause, at: [40ms], for: 20ms}, {kind: crash, at: [50ms], for: 80ms}]")
	if got := rows[0]["faults_planned"]; got != "2" || !strings.Contains(said, "Not delivered, over both modes: 2 of 2 crashes") {
		t.Errorf("%s of 2 faults planned, and %s", got, said)
	}
}

func TestAnInterruptedRunStopsWriting(t *testing.T) {
	dir := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := (&Experiment{Scenario: labtest.Scenario(t, fifty+"trials: 100"), Engine: Sim}).Run(ctx, dir); err == nil {
		t.Fatal("an interrupted run succeeded")
	}
	if text, _ := os.ReadFile(filepath.Join(dir, ScheduleFile)); strings.Count(string(text), "\n") >= 100 {
		t.Errorf("the schedule was written after the interrupt")
	}
}

func TestAReplayWithNoResultsFails(t *testing.T) {
	dir, _ := run(t, &Experiment{Scenario: labtest.Scenario(t, fifty+"trials: 1"), Engine: Sim})
	if err := os.Remove(filepath.Join(dir, ResultsFile)); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.CommandContext(t.Context(), localtest.Binary(t), "lab", "replay", dir).CombinedOutput(); err == nil {
		t.Errorf("status 0, after %s", out)
	}
}
