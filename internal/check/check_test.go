package check

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/cases"
)

// Smaller blocks let a short trace span several.
func TestMain(m *testing.M) {
	flag.Parse()
	if flag.Lookup("test.bench").Value.String() == "" {
		blockBytes = 2 * jsonl.MaxLineBytes
	}
	m.Run()
}

// byProcess groups the lines, which all start with the process's name.
func byProcess(lines []string) []string {
	name := func(line string) string { return line[:strings.IndexByte(line, ',')] }
	return slices.SortedStableFunc(slices.Values(lines), func(a, b string) int { return strings.Compare(name(b), name(a)) })
}

func TestCasesInAnyLayout(t *testing.T) {
	cases.Each(t, func(t *testing.T, c cases.Case) {
		set, err := rules.Load(c.Rules)
		text, readErr := os.ReadFile(c.Events)
		if err := errors.Join(err, readErr); err != nil {
			t.Fatal(err)
		}
		lines := slices.Collect(strings.Lines(string(text)))
		for layout, lines := range map[string][]string{
			"as saved": lines, "grouped": byProcess(lines), "partly resent": slices.Concat(lines[:len(lines)/2], lines, lines[2:]),
		} {
			var verdicts []*verdict.Verdict
			found, err := Run(t.Context(), set, strings.NewReader(strings.Join(lines, "")), func(v *verdict.Verdict) { verdicts = append(verdicts, v.Clone()) })
			if err := errors.Join(err, c.Judge(verdicts)); err != nil || found.Events != bytes.Count(text, []byte("\n")) {
				t.Errorf("%s: %d events, %v", layout, found.Events, err)
			}
		}
	})
}

func TestBadTracesNameTheirLine(t *testing.T) {
	set, err := rules.Parse([]byte("epsilon: 1ms\ntopology: [[a, b]]\nrules: [{name: r, over: neighbours, when: a.x == b.x}]"), "")
	if err != nil {
		t.Fatal(err)
	}
	const start = `{"process":"a","seq":1,"time":1,"hlc":[1,0]}` + "\n\n" + `{"process":"a","seq":2,"time":2,"hlc":[2,0]}` + "\n"
	for rest, want := range map[string]string{
		``:                                 `no events in the trace: ["b"]`,
		`{"process":"a","seq":4,"time":3}`: `line 4: process "a": seq is 4, but 3 comes next`,
		`{"process":"b","seq":2,"time":3}` + "\n" + `{"process":"b","seq":1,"time":2}`:                 `line 5: process "b": seq is 1, but its stream began further on`,
		`{"process":"b","seq":2,"time":1470150004000000}`:                                              `line 4: process "b": time is 1470150004000000, which looks like Unix microseconds`,
		`{"process":"a","seq":2,"time":3}`:                                                             `line 4: process "a": seq 2 was given before`,
		`{"process":"a","seq":3,"time":3,"hlc":[2,0]}`:                                                 "line 4: hlc [2,0] must exceed",
		`{"process":"a","seq":3`:                                                                       "line 4: the line ends",
		`{"process":"a","incarnation":2,"seq":1,"time":3}` + "\n" + `{"process":"a","seq":3,"time":3}`: `line 5: process "a": incarnation 1 has ended`,
	} {
		if _, err := Run(t.Context(), set, strings.NewReader(start+rest), func(*verdict.Verdict) {}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", rest, err, want)
		}
	}
}

// hopping writes a time-ordered trace of towers that each change channel 2,000
// times a second, with one stamp an event.
func hopping(towers, events int, note string) (*rules.Set, []string) {
	g, random := topology.Hexagonal(towers), rand.New(rand.NewPCG(1, 1))
	set := &rules.Set{Epsilon: 5e6, MaxSilence: 1e12, Refute: true, Edges: g.Edges(), Rules: []rules.Rule{{Name: "clash", When: "a.channel == b.channel"}}}
	lines, seqs, times := make([]string, events), make([]int, towers), make([]int64, towers)
	for n := range lines {
		i, now, received := random.IntN(towers), 1790000000e9+int64(n)*500_000/int64(towers), ""
		if j := g.Neighbours[i][random.IntN(6)]; seqs[j] > 0 {
			received = fmt.Sprintf(`,"received":[{"process":%q,"seq":%d,"time":%d,"hlc":[%[3]d,0]}]`, g.Names[j], seqs[j], times[j])
		}
		seqs[i], times[i] = seqs[i]+1, now
		lines[n] = fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"hlc":[%[3]d,0],"offset":[-50000,50000],"state":{"channel":%d%s}%s}`+"\n",
			g.Names[i], seqs[i], now, random.IntN(64), note, received)
	}
	return set, lines
}

// TestLongTraces spans several blocks, and reads history back from the file.
func TestLongTraces(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	set, lines := hopping(9, 30_000, `,"note":"`+strings.Repeat("x", 200)+`"`)
	violations := func(lines []string) (found []string) {
		_, err := Run(t.Context(), set, strings.NewReader(strings.Join(lines, "")), func(v *verdict.Verdict) {
			if v.Status == verdict.Violated {
				found = append(found, fmt.Sprint(v.Processes, v.Intervals[0].Seq, v.Intervals[1].Seq, v.Proven))
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		slices.Sort(found)
		return found
	}
	want := violations(lines)
	if got := violations(slices.Concat(byProcess(lines), lines[:5000])); len(want) < 1000 || !slices.Equal(got, want) {
		t.Errorf("found %d violations in time order, and %d when grouped and resent", len(want), len(got))
	}
	if left, _ := os.ReadDir(os.TempDir()); len(left) > 0 {
		t.Errorf("left %v behind", left)
	}
}

func TestAPatternMeansEveryProcessOfTheFile(t *testing.T) {
	set, err := rules.Parse([]byte("epsilon: 1ms\nrules: [{name: down, over: all, processes: [web-*], when: '!p.up'}]"), "")
	if err != nil {
		t.Fatal(err)
	}
	var trace strings.Builder
	for process, up := range []bool{false, true} {
		for seq := 1; seq <= 5000; seq++ {
			fmt.Fprintf(&trace, `{"process":"web-%d","seq":%d,"time":%d,"state":{"up":%t}}%1000s`+"\n", process, seq, seq*1e6, up, "")
		}
	}
	found, err := Run(t.Context(), set, strings.NewReader(trace.String()), func(*verdict.Verdict) {})
	if err != nil || found.Proven+found.Possible+found.Uncertain > 0 || found.Clear == 0 {
		t.Errorf("got %+v, %v", found, err)
	}
}

func TestExamples(t *testing.T) {
	set, examples, err := LoadExamples("../../examples/rules/rules_test.yaml", "")
	if err != nil || len(examples) == 0 {
		t.Fatal(err)
	}
	for _, e := range examples {
		if surprises, err := e.Play(set); err != nil || surprises != nil {
			t.Errorf("%s: %+v, %v", e.Name, surprises, err)
		}
	}
	e := examples[0]
	e.expect = []expectation{{"shared-channel", "violated"}, {"shared-channel", "possible"}, {"two-leaders", "clear"}}
	if s, err := e.Play(set); err != nil || len(s) != 2 || s[0].Got != "proven" || s[1].Got != "undecided" {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestMistakesInExamples(t *testing.T) {
	path := filepath.Join(t.TempDir(), "test.yaml")
	text := "tests:\n- name: x\n  events:\n  - {process: a, heard: [b]}\n  - {process: a, state: {x: [1, a]}}\n  expect: {other: fine}\n"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	_, _, err := LoadExamples(path, "../../examples/rules/rules.yaml")
	for _, want := range []string{`line 4: "b" has no event`, `line 5: state field "x"`, `line 6: the rules have none`, `line 6: the outcome`} {
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	set, lines := hopping(600, 2_400_000, "")
	ordered := strings.Join(lines, "")
	for _, c := range []struct{ name, when, text string }{
		{"time-ordered", set.Rules[0].When, ordered},
		{"grouped", set.Rules[0].When, strings.Join(byProcess(lines), "")},
		{"distance", "a.channel - b.channel < 2 && b.channel - a.channel < 2", ordered},
		{"not-lowered", "[a.channel] == [b.channel]", ordered},
	} {
		b.Run(c.name, func(b *testing.B) {
			set.Rules[0].When, lines = c.when, nil
			var line []byte
			for b.Loop() {
				if _, err := Run(b.Context(), set, strings.NewReader(c.text), func(v *verdict.Verdict) { line = jsonl.AppendVerdict(line[:0], v, "") }); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.N*2_400_000)/b.Elapsed().Seconds(), "events/s")
		})
	}
}
