package experiment

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/lab"
)

// mender is a program whose answers can be worked out on paper. Every arbitrary
// state is broken, and one step mends it, whatever the neighbours do. Lock-free,
// that takes an exponential time whose mean is the reaction. A lock adds a round trip.
type mender struct{ name string }

func (mender) Fields() []string         { return []string{"broken"} }
func (mender) Hop(*lab.Tower) lab.State { return lab.State{1} }

func (m mender) Conflict() string {
	if m.name == "misspelt" {
		return "a.broke == 1"
	}
	return "a.broken == 1"
}

func (m mender) Arbitrary(t *lab.Tower) lab.State {
	m.mayPanic("Arbitrary", t)
	return lab.State{1}
}

func (m mender) Enabled(t *lab.Tower) bool {
	m.mayPanic("Enabled", t)
	return t.State[0] == 1 && m.name != "idle"
}

func (m mender) Step(t *lab.Tower) lab.State {
	m.mayPanic("Step", t)
	return lab.State{0}
}

func (m mender) mayPanic(call string, t *lab.Tower) {
	if m.name == "bad"+call && t.ID == 3 {
		panic("a slip")
	}
}

func init() {
	for _, name := range []string{"mender", "idle", "misspelt", "badArbitrary", "badEnabled", "badStep"} {
		lab.Register(name, func(lab.Setup) (lab.Program, error) { return mender{name}, nil })
	}
}

const menders = "topology: {kind: ring, towers: 8}\ntowers_per_process: 4\nreaction: 1ms\nrefresh: 200ms\nnetwork: {delay: 250us}\n"

// answer runs a scenario, and returns its sentences with the rows of its results.
func answer(t *testing.T, text string) (string, []map[string]string) {
	t.Helper()
	dir, rows := run(t, &Experiment{Scenario: labtest.Scenario(t, text), Seed: 1, Engine: Sim})
	return answerOn(read(t, dir, ReportFile)), rows
}

// near checks the two means that the answer gives for a figure, and returns the rest of that paragraph.
func near(t *testing.T, sentences, figure string, tolerance float64, want ...float64) string {
	t.Helper()
	found := regexp.MustCompile(figure + `: ([\d.]+)\D* lock-free, ([\d.]+)\D* locking\. ([^<]*)`).FindStringSubmatch(sentences)
	if found == nil {
		t.Fatalf("no %q in %s", figure, sentences)
	}
	for mode, want := range want {
		if got, _ := strconv.ParseFloat(found[mode+1], 64); math.Abs(got-want) > tolerance*want {
			t.Errorf("got %q, want means near %.3g", found[0], want)
		}
	}
	return found[3]
}

// slowest is the mean of the longest of n exponential times whose mean is 1.
func slowest(n int) (mean float64) {
	for i := range n {
		mean += 1 / float64(i+1)
	}
	return mean
}

func TestKnownRecoveryFromALateCrash(t *testing.T) {
	sentences, _ := answer(t, menders+"program: mender\ntrials: 300\nduration: 600ms\nfaults: [{kind: crash, at: [300ms], for: 60ms}]")
	near(t, sentences, "Recovery from crashes", 0.1, slowest(4))
	near(t, sentences, "Convergence", 0.1, slowest(8))
	near(t, sentences, "Time in violation", 0.1, 100*(slowest(4)+slowest(8))/600)
}

func TestKnownRecoveryFromEndlessPerturbations(t *testing.T) {
	sentences, rows := answer(t, menders+"program: mender\ntrials: 20\nduration: 10s\nhold: 200ms\nfaults: [{kind: perturb, rate: 1.25}]")
	outcome := near(t, sentences, "Recovery from perturbations", 0.06, 1, 1.5)
	var lead, lo, hi float64
	if _, err := fmt.Sscanf(outcome, "Lock-free is ahead by %f ms (95%% interval %f to %f)", &lead, &lo, &hi); err != nil || lo > 0.5 || hi < 0.5 {
		t.Errorf("a lock costs 0.5 ms, but got %q", outcome)
	}
	near(t, sentences, "Time in violation", 0.08, 1+slowest(8)/100, 1.5+slowest(8)/100) // ten faults a second, and the start
	for _, row := range rows {
		if row["converged"] != "true" || row["perturb_censored"] != "0" {
			t.Errorf("got %v", row)
		}
	}
}

func TestKnownRecoveryFromAPause(t *testing.T) {
	// Every reaction is due by the time the towers thaw, so only a lock's round trip is left.
	sentences, _ := answer(t, strings.Replace(menders, "process: 4", "process: 8", 1)+"program: mender\nfaults: [{kind: pause, at: [1us], for: 50ms}]")
	near(t, sentences, "Convergence", 0.01, 50)
	if !regexp.MustCompile(`Recovery from pauses: 0(\.0\d*)? ms lock-free, [12](\.\d+)? ms locking`).MatchString(sentences) {
		t.Error(sentences)
	}
}

func TestRunsThatNeverSettleAreCensored(t *testing.T) {
	for _, text := range []string{"program: idle", "program: mender\nhop_rate: 50"} {
		sentences, rows := answer(t, menders+text)
		if !regexp.MustCompile(`Convergence: at least \S+ ms lock-free, at least \S+ ms locking. No winner`).MatchString(sentences) {
			t.Errorf("%s: %s", text, sentences)
		}
		for _, row := range rows {
			if row["converged"] != "false" || row["converged_max_ms"] != "" {
				t.Errorf("%s: got %v", text, row)
			}
		}
	}
}

func TestNoCrossoverWhereOneModeIsAlwaysQuicker(t *testing.T) {
	s := labtest.Scenario(t, menders+"program: mender\nduration: 600ms\nhold: 150ms\nfaults: [{kind: crash, rate: 3, for: 20ms, sweep: [0, 1, 10]}]")
	for seed := range uint64(4) {
		found, err := (&Experiment{Scenario: s, Seed: seed, Engine: Sim}).Run(t.Context(), t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		if got := strings.Join(found.Answer, "\n"); !strings.Contains(got, "lock-free does better") || !strings.Contains(got, "do not establish a crossover") || strings.Contains(got, "Locking is ahead") {
			t.Errorf("seed %d: %s", seed, got)
		}
	}
}

func TestAProgramsErrorStopsTheRun(t *testing.T) {
	const study = "\ntrials: 1\nhop_rate: 100\nskew_study: {processes: 2, ticks: 5000}"
	for text, want := range map[string]string{
		"misspelt":             `a.broke == 1.* failed on tower-\d and tower-\d: .*broke .*Fields are \["broken"\]`,
		"misspelt" + study:     `a.broke == 1.* failed`,
		"badStep":              `(?s)trial \d+, lock.*panicked in Step, on the tower with ID 3.*a slip.*known_test.go:\d+`,
		"badEnabled":           `panicked in Enabled`,
		"badEnabled" + study:   `panicked in Enabled`,
		"badArbitrary":         `trial 1: .*panicked in Arbitrary`,
		"badArbitrary" + study: `panicked in Arbitrary`,
	} {
		dir := t.TempDir()
		_, err := (&Experiment{Scenario: labtest.Scenario(t, menders+"program: "+text), Seed: 1, Engine: Sim}).Run(t.Context(), dir)
		if _, missing := os.Stat(filepath.Join(dir, ReportFile)); missing == nil || !regexp.MustCompile(want).MatchString(fmt.Sprint(err)) {
			t.Errorf("%s: got %v", text, err)
		}
	}
}
