package story

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/measure"
	_ "github.com/skewmon/skewmon/internal/lab/programs"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/sim"
	"github.com/skewmon/skewmon/internal/lab/world"
)

func TestTheStoryNamesWhatHeldARunUp(t *testing.T) {
	const towers = "topology: {kind: hexagonal, towers: 19}\ntowers_per_process: 19\nduration: 200ms\nhold: 20ms\n"
	for _, c := range []struct {
		text      string
		mode      world.Mode
		want, not string
	}{
		{"", world.Locking, `lock wait: [\d.]+ ms from [\d.]+ ms, behind tower-\d+`, "fault|stale"},
		{"network: {delay: 5ms}", world.LockFree, `stale read: saw tower-\d+ at channel=\d, which had channel=\d since [\d.]+ ms \(the news had not arrived\)`, "fault|lock wait"},
		{"faults: [{kind: pause, at: [0s], for: 40ms}]", world.LockFree, `settled at 4\d\.\d+ ms(?s:.*)a pause of 40.000 ms began at 0.000 ms`, "lock wait"},
		{"faults: [{kind: crash, at: [0s], for: 40ms}]", world.LockFree, `40.000 ms  tower-\d+ came back from a crash`, "pause"},
		{"faults: [{kind: loss, at: [0s], share: 1, for: 40ms}]", world.Locking, `lock wait: [3-9]\d\.\d+ ms.*\n.*a loss fault struck a lock message \d+ times`, "pause"},
		{"faults: [{kind: stale-read, rate: 3000, age: 20ms, until: 30ms}]", world.LockFree, `\(a stale-read fault\)`, "lock wait"},
		{"faults: [{kind: stale-read, rate: 3000, age: 20ms, until: 30ms}]", world.Locking, "a second round trip for a stale read", "stale read: saw"},
		{"options: {channels: 2}", world.Locking, `did not converge(?s:.*)never settled`, "converged at"},
		{"program: independent-set", world.LockFree, "the towers went on. Their last move:\n.* stepped from", "fault"},
	} {
		s, all := labtest.Scenario(t, towers+c.text), ""
		for trial := 1; trial <= 3; trial++ {
			log := world.NewLog(len(s.Graph.Names))
			recording := sim.RecordWith(schedule.New(s, 1, trial).At(s.OwnRate()), c.mode, log)
			r, err := recording.Judge(s)
			if err != nil {
				t.Fatal(err)
			}
			conflicts, err := measure.Conflicts(s, recording.Changes)
			if err != nil {
				t.Fatal(err)
			}
			story := Tell(s, &r, conflicts, log)
			if took := r.Convergence[measure.True]; s.ProgramName == "channels" && !took.Censored && !strings.Contains(story, fmt.Sprintf("settled at %.3f ms", took.X)) {
				t.Errorf("%s: no edge settled as the run converged:\n%s", c.text, story)
			}
			all += story
		}
		if !regexp.MustCompile(c.want).MatchString(all) || regexp.MustCompile(c.not+"|%!").MatchString(all) {
			t.Errorf("%s, %v: wanted %q and no %q in\n%s", c.text, c.mode, c.want, c.not, all)
		}
	}
}

func TestTheLogAgreesWithTheTrueStates(t *testing.T) {
	for _, program := range []string{"hop_rate: 20", "program: matching"} {
		checkLog(t, labtest.Scenario(t, program+labtest.Storm))
	}
}

func checkLog(t *testing.T, s *scenario.Scenario) {
	for _, mode := range world.Modes {
		log, made := world.NewLog(len(s.Graph.Names)), make([]int, len(s.Graph.Names))
		for _, c := range sim.RecordWith(schedule.New(s, 1, 1).At(200), mode, log).Changes {
			if c.Down {
				continue
			}
			m := log.Moves[c.Tower][made[c.Tower]]
			made[c.Tower]++
			if m.At != c.At || m.To != c.State || (m.Lock != nil) != (mode == world.Locking && m.Kind >= world.Stepped) {
				t.Fatalf("%v: %+v is logged as %+v", mode, c, m)
			}
			checkBlame(t, s, mode, m)
			for _, read := range m.Stale {
				if n := read.Missed.Tower; read.Missed != log.Moves[n][made[n]-1] || read.Saw == read.Missed.To {
					t.Fatalf("%v: %+v of %+v was not stale", mode, read, m)
				}
			}
		}
	}
}

func checkBlame(t *testing.T, s *scenario.Scenario, mode world.Mode, m *world.Move) {
	if x := m.Cause; x != nil && (x.At > m.Woke || m.Woke > m.At || x.Tower != m.Tower && !slices.Contains(s.Graph.Neighbours[m.Tower], x.Tower)) {
		t.Fatalf("%v: %+v cannot have caused %+v", mode, x, m)
	}
	if m.Kind == world.Stepped && m.Cause == nil && len(m.Stale) == 0 {
		t.Fatalf("%v: %+v saw the truth, and is blamed on a stale read", mode, m)
	}
	if slices.ContainsFunc(m.Hindrances, func(h world.Hindrance) bool {
		return h.At < h.Until && h.Until <= m.Woke && m.Lock == nil && m.At > m.Woke
	}) {
		t.Fatalf("%v: %+v is blamed on a pause that was over", mode, m)
	}
}
