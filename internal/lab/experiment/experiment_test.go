package experiment

import (
	"encoding/csv"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/scenario"
)

func read(t *testing.T, dir, name string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// run returns the folder, and the rows of its results by column.
func run(t *testing.T, e *Experiment) (dir string, rows []map[string]string) {
	t.Helper()
	dir = t.TempDir()
	if _, err := e.Run(t.Context(), dir); err != nil {
		t.Fatal(err)
	}
	table, err := csv.NewReader(strings.NewReader(read(t, dir, ResultsFile))).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for _, cells := range table[1:] {
		row := map[string]string{}
		for i, heading := range table[0] {
			row[heading] = cells[i]
		}
		rows = append(rows, row)
	}
	return dir, rows
}

// answerOn returns the paragraphs that open a report.
func answerOn(page string) string {
	_, answer, _ := strings.Cut(page, `id="answer"`)
	answer, _, _ = strings.Cut(answer, "</div>")
	return strings.NewReplacer("<b>", "", "</b>", "").Replace(answer)
}

func TestReplayIsIdenticalOnAnyNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	for _, text := range []string{
		"trials: 3\nprogram: matching" + labtest.Storm,
		"trials: 2\nduration: 30ms\ntopology: {kind: ring, towers: 9, sweep: [5]}\nfaults: [{kind: perturb, rate: 10, sweep: [50]}]",
		"trials: 2\noptions: {channels: 3}\ntopology: {kind: hexagonal, towers: 30}",
		"trials: 2\ntopology: {kind: ring, towers: 9}\nhop_rate: 500\nskew_study: {processes: 20, ticks: 5000, sends: 0.01, delays: [1ms]}",
	} {
		runtime.GOMAXPROCS(4)
		first, _ := run(t, &Experiment{Scenario: labtest.Scenario(t, text), Seed: 1<<63 + 1, Engine: Sim})
		e, err := Load(first)
		if err != nil {
			t.Fatal(err)
		}
		runtime.GOMAXPROCS(1)
		second, _ := run(t, e)
		if before := Digests(first, Repeatable(Sim)); len(before) != 3 || !maps.Equal(before, Digests(second, Repeatable(Sim))) {
			t.Errorf("the replay differs for:\n%s", text)
		}
	}
}

func TestAnswers(t *testing.T) {
	const towers = "name: <script>x</script>\ntopology: {kind: hexagonal, towers: 49}\nduration: 100ms\n"
	for text, want := range map[string]string{
		"trials: 10\nnetwork: {delay: 1ms}\noptions: {channels: 20}":                 `lock-free does better on convergence and time in violation`,
		"trials: 20\nfaults: [{kind: stale-read, age: 10ms, rate: 500, sweep: [0]}]": `(?s)locking does better on .*recovery from stale reads.*cross over on time in violation: lock-free is ahead at 0 .* locking at 500`,
		"trials: 2":                         "show no winner.*needs 6 trials",
		"trials: 2\noptions: {channels: 2}": `(?s)no winner.*2 lock-free and 2 locking had not converged`,
		"trials: 6\nhop_rate: 1000\noptions: {channels: 20}":       `Convergence: at least [\d.]+ ms lock-free, [\d.]+ ms locking. Locking is ahead by at least`,
		"trials: 2\nclocks: {spread: 50ms}":                        "the monitor was uncertain",
		"trials: 2\nfaults: [{kind: crash, at: [90ms], for: 1ms}]": "Recovery from crashes: not measured",
		"trials: 2\nfaults: [{kind: perturb, rate: 100}]":          "another fault struck",
	} {
		s := labtest.Scenario(t, towers+text)
		dir, rows := run(t, &Experiment{Scenario: s, Seed: 1, Engine: Sim})
		page := read(t, dir, ReportFile)
		if answer := answerOn(page); !regexp.MustCompile(want).MatchString(answer) || len(rows) != 2*s.Trials*len(s.Rates) {
			t.Errorf("%s\ngave %d rows and %s", text, len(rows), answer)
		}
		if found := regexp.MustCompile(`<script|src=|href=|url\(|NaN|Inf\b|%!`).FindString(page); found != "" {
			t.Errorf("%s\ngave a page with %q in it", text, found)
		}
	}
}

// BenchmarkThousandRuns is 1,000 convergence runs of 600 towers, and their files.
func BenchmarkThousandRuns(b *testing.B) {
	s, err := scenario.Load("../../../examples/lab/tidewell.yaml")
	if err != nil {
		b.Fatal(err)
	}
	s.Trials, s.Rates = 500, []float64{s.OwnRate()}
	for b.Loop() {
		if _, err := (&Experiment{Scenario: s, Seed: 1, Engine: Sim}).Run(b.Context(), b.TempDir()); err != nil {
			b.Fatal(err)
		}
	}
}
