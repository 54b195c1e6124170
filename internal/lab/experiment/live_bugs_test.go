package experiment

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/live"
)

// liveExcess runs a scenario live. Among the locking runs that truly settled in time, it returns
// the most by which a column exceeds the true time of convergence. All are in milliseconds.
func liveExcess(t *testing.T, text, column string, settledBy float64) (most float64) {
	t.Helper()
	_, rows := run(t, &Experiment{Scenario: labtest.Scenario(t, text), Seed: 1, Engine: Live, Live: live.Config{Binary: localtest.Binary(t)}})
	for _, row := range rows {
		got, _ := strconv.ParseFloat(row[column], 64)
		if truth, err := strconv.ParseFloat(row["true_ms"], 64); err == nil && truth < settledBy && row["mode"] == "locking" {
			most = max(most, got-truth)
		}
	}
	return most
}

func TestLivePausesBreakNoLock(t *testing.T) {
	const text = "topology: {kind: ring, towers: 12}\noptions: {channels: 4}\ntowers_per_process: 3\nhop_rate: 200\nnetwork: {delay: 2ms}\n" +
		"trials: 1\nduration: 3s\nhold: 200ms\nfaults: [{kind: pause, rate: 2, for: 200ms, from: 600ms}]"
	if excess := liveExcess(t, text, "violation_ms", 400); excess > 1 {
		t.Errorf("%.0f ms of conflict after convergence", excess)
	}
}

func TestALiveCrashKeepsTheTruthInRange(t *testing.T) {
	const text = "topology: {kind: hexagonal, towers: 12}\ntrials: 6\nfaults: [{kind: crash, at: [4ms], for: 110ms}]"
	if excess := liveExcess(t, text, "converged_min_ms", 3); excess > 50 {
		t.Errorf("the range begins %.0f ms above the truth", excess)
	}
}

func TestALiveProgramMayPrint(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds another binary")
	}
	dir := t.TempDir()
	source, binary, file := filepath.Join(dir, "main.go"), filepath.Join(dir, "power"), filepath.Join(dir, "s.yaml")
	text := strings.NewReplacer("import (", "import (\n\"fmt\"", "\treturn lab.State{level}", "fmt.Println(\"level\", level)\nreturn lab.State{level}").
		Replace(read(t, "../../../examples/lab/ownprogram", "main.go")) + "\nfunc init() { fmt.Println(\"starting\") }\n"
	if err := errors.Join(os.WriteFile(source, []byte(text), 0o600),
		os.WriteFile(file, []byte("program: power\ntopology: {kind: ring, towers: 10}\ntrials: 1"), 0o600),
		exec.CommandContext(t.Context(), "go", "build", "-o", binary, source).Run()); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.CommandContext(t.Context(), binary, "lab", "run", file, "--seed", "1", "--engine", "live", "--out", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

// Only the messages sent before the crash can arrive within the run.
func TestAMessageInFlightOutlastsALiveCrash(t *testing.T) {
	s := labtest.Scenario(t, "topology: {kind: ring, towers: 3}\noptions: {channels: 60}\ntrials: 1\nduration: 1200ms\nfaults: [{kind: perturb, at: [0s, 1ms]}, "+
		"{kind: delay, at: [0s], by: 700ms, for: 2s}, {kind: crash, at: [500ms], for: 50ms}]")
	for _, engine := range []string{Sim, Live} {
		_, rows := run(t, &Experiment{Scenario: s, Seed: 1, Engine: engine, Live: live.Config{Binary: localtest.Binary(t)}})
		if took, _ := strconv.ParseFloat(rows[0]["message_ms"], 64); took < 700 {
			t.Errorf("on %s, no message arrived: %v", engine, rows[0])
		}
	}
}

func TestALiveCrashAtTheLastMomentHappensOnce(t *testing.T) {
	s := labtest.Scenario(t, "topology: {kind: ring, towers: 4}\ntrials: 1\nfaults: [{kind: crash, at: [300ms], for: 30ms}]")
	_, rows := run(t, &Experiment{Scenario: s, Seed: 1, Engine: Live, Live: live.Config{Binary: localtest.Binary(t)}})
	for _, row := range rows {
		if row["faults_delivered"] != "1" {
			t.Errorf("got %v", row)
		}
	}
}
