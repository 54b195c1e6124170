package experiment

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/chart"
	"github.com/skewmon/skewmon/internal/lab/labtest"
)

func TestTheReportLeadsWithConvergenceAndDrawsTheWorstTrial(t *testing.T) {
	s := labtest.Scenario(t, "trials: 8\nduration: 60ms\ntopology: {kind: hexagonal, towers: 19}\nfaults: [{kind: stale-read, age: 5ms, rate: 10, sweep: [500]}]")
	e := &Experiment{Scenario: s, Seed: 1, Engine: Sim}
	_, rows := run(t, e)
	rows = slices.DeleteFunc(rows, func(row map[string]string) bool { return row["rate"] != "10" })
	worst := slices.MaxFunc(rows, func(a, b map[string]string) int {
		return cmp.Compare(figure(a, "converged_ms"), figure(b, "converged_ms"))
	})
	found, err := e.find(t.Context())
	if err != nil || worst["trial"] == "1" {
		t.Fatalf("%v; the worst is trial %s, and must not be the first", err, worst["trial"])
	}
	if !strings.HasPrefix(found.Answer[1], "Convergence: ") || !strings.HasPrefix(found.Sections[0].Title, "Convergence") {
		t.Errorf("it leads with %q and %q", found.Answer[1], found.Sections[0].Title)
	}
	drawn := found.Sections[1]
	if command := fmt.Sprintf("--trial %s --mode %s", worst["trial"], worst["mode"]); !strings.Contains(drawn.Note, command) {
		t.Errorf("no %q in %q", command, drawn.Note)
	}
	for _, row := range rows {
		if row["trial"] != worst["trial"] {
			continue
		}
		plot := drawn.Charts[slices.IndexFunc(drawn.Charts, func(c chart.Chart) bool { return c.Title == row["mode"] })]
		if plot.Marks[0].X != figure(row, "converged_ms") || len(plot.Series[2].Points) == 0 {
			t.Errorf("%s is drawn with %v and %d points", row["mode"], plot.Marks, len(plot.Series[2].Points))
		}
	}
}
