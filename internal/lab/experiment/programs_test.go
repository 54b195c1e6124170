package experiment

import (
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/live"
	"github.com/skewmon/skewmon/lab"
)

// The broken variants all come to rest with no edge in conflict, so the monitor alone would pass them.
var broken = map[string]func(lab.Specified) lab.Program{
	"token-ring":      func(p lab.Specified) lab.Program { return keepsTheToken{p} },
	"independent-set": func(p lab.Specified) lab.Program { return onlyLeaves{p} },
	"spanning-tree":   func(p lab.Specified) lab.Program { return namesNoParent{p} },
}

type keepsTheToken struct{ lab.Specified }

func (keepsTheToken) KeepsMoving()                {}
func (p keepsTheToken) Enabled(t *lab.Tower) bool { return t.ID != 0 && p.Specified.Enabled(t) }

type onlyLeaves struct{ lab.Specified }

func (onlyLeaves) Enabled(t *lab.Tower) bool { return t.State[0] == 1 }

type namesNoParent struct{ lab.Specified }

func (p namesNoParent) Enabled(t *lab.Tower) bool { return p.Step(t) != t.State }

func (p namesNoParent) Step(t *lab.Tower) lab.State {
	next := p.Specified.Step(t)
	next[1] = -1
	return next
}

func init() {
	for name, breaking := range broken {
		lab.Register("broken-"+name, func(s lab.Setup) (lab.Program, error) {
			p, err := lab.New(name, s)
			return breaking(p.(lab.Specified)), err
		})
	}
}

func expectConvergence(t *testing.T, e *Experiment, want string) {
	t.Helper()
	_, rows := run(t, e)
	for _, row := range rows {
		if row["converged"] != want {
			t.Errorf("%s, trial %s, %s: converged is %s", e.Scenario.ProgramName, row["trial"], row["mode"], row["converged"])
		}
	}
}

func TestProgramsWithAGoalConvergeUnlessTheyAreBroken(t *testing.T) {
	for name := range broken {
		for _, graph := range []string{"{kind: ring, towers: 12}", "{kind: hexagonal, towers: 25}"} {
			for program, want := range map[string]string{name: "true", "broken-" + name: "false"} {
				s := labtest.Scenario(t, "trials: 4\nprogram: "+program+"\ntopology: "+graph)
				expectConvergence(t, &Experiment{Scenario: s, Seed: 1, Engine: Sim}, want)
			}
		}
	}
}

func TestProgramsWithAGoalConvergeLive(t *testing.T) {
	for name := range broken {
		s := labtest.Scenario(t, "trials: 1\nduration: 1500ms\nhold: 200ms\ntowers_per_process: 3\ntopology: {kind: ring, towers: 6}\nprogram: "+name)
		expectConvergence(t, &Experiment{Scenario: s, Seed: 1, Engine: Live, Live: live.Config{Binary: localtest.Binary(t)}}, "true")
	}
}
