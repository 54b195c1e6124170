package check

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestAStretchThatAFileCutsOffIsNotClear(t *testing.T) {
	both := func(seq int, held bool, at ...int) string {
		return changes("a", seq, held, at...) + changes("b", seq, held, at...)
	}
	for _, rule := range []string{listed, anyTwo, "over: all, processes: [a, b], when: p.held", `over: all, processes: ["?"], when: p.held`, "over: all, processes: [a, b], at_least: 2, when: p.held"} {
		for _, c := range []struct{ name, trace, want string }{
			{"at its end", both(1, false, 0, 100, 700), "[a b] gap from 100ms to 700ms"},
			{"at a ragged end", changes("a", 1, false, 0, 100, 700) + changes("b", 1, false, 0, 100, 900), "[a b] gap from 100ms to 700ms"},
			{"at its start", both(7, true, 0, 100, 700), "[a b] gap from 0s to 100ms"},
			{"it is long enough", both(7, true, 0, 2000), "[a b] violated at 0s"},
			{"it lies within", both(7, false, 0, 100, 600, 700), ""},
			{"it is their whole life", stream("a", 0, 700, true, true) + stream("b", 0, 700, true, true), ""},
		} {
			if got := judge(t, "for: 1s, "+rule, c.trace); got != c.want {
				t.Errorf("%s, %s: got %q, want %q", rule, c.name, got, c.want)
			}
		}
	}
}

func TestAnExampleGoesOnUntilItsLastStatesHaveLasted(t *testing.T) {
	const story = "{name: n, events: [{process: a, state: {held: true}}, {process: b, state: {held: true}}], %s}"
	dir := t.TempDir()
	for name, text := range map[string]string{
		"rules.yaml": "epsilon: 5ms\nrules: [{name: r, for: 720h, " + listed + "}]",
		"test.yaml":  fmt.Sprintf("rules: rules.yaml\ntests: ["+story+", "+story+"]", "expect: {r: proven}", "until: 1h, expect: {r: uncertain}"),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	set, examples, err := LoadExamples(filepath.Join(dir, "test.yaml"), "")
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range examples {
		if surprises, err := e.Play(set); err != nil || len(surprises) > 0 {
			t.Errorf("%+v, %v", surprises, err)
		}
	}
}
