package experiment

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/sim"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func figure(row map[string]string, column string) float64 {
	f, _ := strconv.ParseFloat(row[column], 64)
	return f
}

func TestEveryRunRepeatsAndItsTraceGivesItsViolations(t *testing.T) {
	for _, text := range []string{
		"trials: 1" + labtest.Storm,
		"trials: 2\nduration: 30ms\nclocks: {bounds: 0s}\ntopology: {kind: ring, towers: 9, sweep: [5]}\nfaults: [{kind: perturb, rate: 10, sweep: [50]}]",
	} {
		s := labtest.Scenario(t, text)
		dir, rows := run(t, &Experiment{Scenario: s, Seed: 4, Engine: Sim})
		for _, row := range rows {
			choice, out := Choice{Trial: int(figure(row, "trial")), Mode: row["mode"], Rate: new(figure(row, "rate"))}, filepath.Join(t.TempDir(), "new")
			if s.Grid != nil {
				choice.Row = new(figure(row, "towers"))
			}
			again, err := Rerun(t.Context(), dir, choice, out)
			if err != nil || !again.Same {
				t.Fatalf("%v gave %v, %v", row, again, err)
			}
			set, err := rules.Load(filepath.Join(out, RulesFile))
			if err != nil {
				t.Fatal(err)
			}
			found := map[bool]float64{}
			_, err = check.Run(t.Context(), set, strings.NewReader(read(t, out, TraceFile)), func(v *verdict.Verdict) {
				if v.Status == verdict.Violated && v.Rule == set.Rules[0].Name && v.From < sim.Origin+int64(s.Duration) {
					found[v.Proven]++
				}
			})
			if err != nil || found[true] != figure(row, "proven") || found[false] != figure(row, "possible") {
				t.Errorf("check found %v, %v for %v", found, err, row)
			}
		}
	}
}

func TestARerunRefusesWhatWasNotRunAndNoticesOtherResults(t *testing.T) {
	dir, _ := run(t, &Experiment{Scenario: labtest.Scenario(t, "trials: 2\nduration: 30ms\ntopology: {kind: ring, towers: 9}"), Seed: 1, Engine: Sim})
	out, good := filepath.Join(t.TempDir(), "out"), Choice{Trial: 2, Mode: "locking"}
	refused := func(c Choice, want string) {
		t.Helper()
		if _, err := Rerun(t.Context(), dir, c, out); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gave %v, not %q", c, err, want)
		}
	}
	change := func(name, from, to string) {
		t.Helper()
		if err := os.WriteFile(filepath.Join(dir, name), []byte(strings.ReplaceAll(read(t, dir, name), from, to)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	refused(Choice{Trial: 0, Mode: "locking"}, "from 1 to 2")
	refused(Choice{Trial: 3, Mode: "locking"}, "from 1 to 2")
	refused(Choice{Trial: 1, Mode: "locks"}, "use lock-free or locking")
	refused(Choice{Trial: 1, Mode: "locking", Rate: new(5.0)}, "the rates are [0]")
	refused(Choice{Trial: 1, Mode: "locking", Row: new(9.0)}, "--row is for")
	if _, err := os.Stat(out); err == nil {
		t.Error("a refusal left a folder")
	}
	change(ResultsFile, "true", "false")
	if again, err := Rerun(t.Context(), dir, good, out); err != nil || again.Same {
		t.Errorf("other results gave %v, %v", again, err)
	}
	refused(good, "already has a rules.yaml")
	change(ManifestFile, `"sim"`, `"live"`)
	refused(good, "--engine sim --seed 1")
}
