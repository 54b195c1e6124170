package experiment

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/labtest"
)

func TestEachRowOfAGridIsTheScenarioWithThatValue(t *testing.T) {
	const text = `
trials: 2
duration: 60ms
topology: {kind: hexagonal, towers: %s}
faults:
  - {kind: stale-read, age: 5ms, rate: 10, sweep: [300]}
  - {kind: perturb, rate: %s}`
	simulate := func(towers, rate string) (string, []map[string]string) {
		return run(t, &Experiment{Scenario: labtest.Scenario(t, fmt.Sprintf(text, towers, rate)), Seed: 3, Engine: Sim})
	}
	_, want := simulate("16", "0")
	for _, c := range []struct{ key, value, towers, rate string }{
		{"towers", "16", "25, sweep: [9, 16]", "0"},
		{"second_rate", "0", "16", "5, sweep: [50, 0]"},
	} {
		dir, all := simulate(c.towers, c.rate)
		got := slices.DeleteFunc(slices.Clone(all), func(row map[string]string) bool { return row[c.key] != c.value })
		for _, row := range got {
			delete(row, c.key)
		}
		if len(all) != 3*len(want) || !slices.EqualFunc(got, want, maps.Equal) {
			t.Errorf("of %d runs, those with %s at %s are\n%v, want\n%v", len(all), c.key, c.value, got, want)
		}
		if !strings.Contains(read(t, dir, ScheduleFile), fmt.Sprintf(`{"trial":2,%q:%s,"at":0,`, c.key, c.value)) {
			t.Errorf("the schedule does not tell the rows apart by %s", c.key)
		}
	}
}

func TestAHeatMapShowsWhereLockingWins(t *testing.T) {
	dir, _ := run(t, &Experiment{Seed: 1, Engine: Sim, Scenario: labtest.Scenario(t, `
trials: 8
duration: 60ms
hop_rate: 2000
options: {channels: 16}
topology: {kind: hexagonal, towers: 25, sweep: [16]}`)})
	page := read(t, dir, ReportFile)
	_, heat, _ := strings.Cut(page, "<figcaption>Time in violation</figcaption>")
	heat, _, _ = strings.Cut(heat, "</table>")
	if strings.Count(heat, "<span>locking ") != 2 || strings.Contains(heat, "--heat: 0%") {
		t.Errorf("locking does not have both cells:\n%s", heat)
	}
	if want := "violation, over the whole sweep: lock-free wins 0 of 2 points, and locking 2."; !strings.Contains(answerOn(page), want) {
		t.Errorf("the answer lacks %q:\n%s", want, answerOn(page))
	}
}
