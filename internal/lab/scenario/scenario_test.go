package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestExamplesAreValid(t *testing.T) {
	files, _ := filepath.Glob("../../../examples/lab/*.yaml")
	if len(files) < 2 {
		t.Fatal("the examples are missing")
	}
	for _, file := range files {
		if _, err := Load(file); err != nil {
			t.Error(err)
		}
	}
}

func TestASourceCarriesItsTopologyFile(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "scenario.yaml")
	if err := errors.Join(os.WriteFile(path, []byte("topology: {file: g.col}"), 0o600),
		os.WriteFile(filepath.Join(dir, "g.col"), []byte("p edge 3 2\ne 1 2\ne 3 2\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	s, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if again, err := Parse(s.Source); err != nil || len(s.Graph.Names) != 3 || !reflect.DeepEqual(s.Graph, again.Graph) {
		t.Errorf("%v became %+v, %v", s.Graph, again, err)
	}
}

// faulty has part of each line's message in its comment.
const faulty = `program: matching
options: {channels: 3} # no option "channels"
hop_rate: 10 # does not hop
topology: {kind: ring, towers: 10}
hold: 1s # shorter than duration
network: {latency: 1ms} # no key "latency"
faults:
  - {kind: crash, rate: 1} # needs "for"
  - {kind: perturb, rate: 1, age: 1ms} # takes no "age"
  - {kind: flood, rate: 1} # one of stale-read
  - {kind: perturb} # needs "rate"
  - {kind: perturb, at: [1h]} # from 0s to 300ms
  - {kind: perturb, rate: 1, sweep: [2]}
  - {kind: perturb, rate: 1, sweep: [2]}
  - {kind: perturb, rate: 1, sweep: [2]} # may sweep two things
`

func TestEveryMistakeIsListed(t *testing.T) {
	_, err := Parse(Source{Text: faulty})
	for i, line := range strings.Split(faulty, "\n") {
		_, want, wrong := strings.Cut(line, " # ")
		_, got, found := strings.Cut(fmt.Sprint(err), fmt.Sprintf("line %d: ", i+1))
		if got, _, _ = strings.Cut(got, "\n"); wrong != found || !strings.Contains(got, want) {
			t.Errorf("line %d: got %q, want %q", i+1, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(faulty)
	f.Add("topology: {kind: geometric, towers: 9, hubs: 1}\nhop_rate: 1\nskew_study: {ticks: 9000, delays: [1ms]}")
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := Parse(Source{Text: text}); err == nil && (len(s.Rules.Edges) == 0 || s.Hold >= s.Duration) {
			t.Errorf("accepted %+v", s)
		}
	})
}
