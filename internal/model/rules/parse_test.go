package rules

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
	"github.com/skewmon/skewmon/internal/model/topology"
)

const sample = `epsilon: 5ms
refute: false
topology: [[a, b], [b, a], [007, "x \"y\" é"], [c, c]]
rules:
  - {name: clash, over: neighbours, when: a.channel == b.channel}
  - name: down
    over: all
    processes: [web, db-*]
    size: 3
    when: >
      !p.serving ||
      p.note == "\t"
`

func TestParse(t *testing.T) {
	for _, src := range []string{sample, "\ufeff" + strings.ReplaceAll(sample, "\n", "\r\n")} {
		s, err := Parse([]byte(src), "")
		if err != nil {
			t.Fatal(err)
		}
		if s.Epsilon != 5*time.Millisecond || s.Refute || !s.Fold || s.MaxDrift != 0.001 || s.MaxSilence != time.Hour ||
			!reflect.DeepEqual(s.Edges, [][2]string{{"a", "b"}, {"007", `x "y" é`}}) || len(s.Rules) != 2 || s.Rules[1].Over != All || s.Rules[1].Size != 3 {
			t.Errorf("got %+v", s)
		}
		for name, want := range map[string]bool{"web": true, "web-2": false, "db-1": true, "db-eu/1": true, "db": false} {
			if s.Rules[1].Includes(name) != want {
				t.Errorf("Includes(%q) is not %t", name, want)
			}
		}
	}
}

func TestEveryMistakeIsListed(t *testing.T) {
	_, err := Parse([]byte(faulty), "")
	mistakes, _ := errors.AsType[yamlfile.Mistakes](err)
	for i, line := range strings.Split(faulty, "\n") {
		_, want, wrong := strings.Cut(line, " # ")
		found := ""
		for _, m := range mistakes {
			if m.Line == i+1 {
				found += m.Message
			}
		}
		if wrong != (found != "") || !strings.Contains(found, want) {
			t.Errorf("line %d: got %q, want %q", i+1, found, want)
		}
	}
}

func TestTheCausesOfSyntaxErrorsAreNamed(t *testing.T) {
	for src, want := range map[string]string{
		"rules:\n\t- name: x\n":                                   "line 2 is indented with a tab",
		"epsilon:\u00a05ms\nrules: []\n":                          "line 1 has a no-break space",
		"when: !a.up && !b.up\n":                                  "line 1 starts with !",
		"rules:\n  - when: !(a.up || b.up) && a.x\n":              "starts with !",
		"rules: [{when: ! a.up, name: r, over: pairs}]\n":         "starts with !",
		"rules: [{when: !!a.up || b.up, name: r, over: pairs}]\n": "starts with !",
		"rules:\n  - when: [a.x].all(x, x)\n":                     "in single quotes",
		"rules:\n  - when: \"x\" in a\n":                          "in single quotes",
		"rules:\n  - when: a.x ? a.y : b.y\n":                     "in single quotes",
	} {
		if _, err := Parse([]byte(src), ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", src, err, want)
		}
	}
}

func TestMergeKeys(t *testing.T) {
	const head = "epsilon: 1ms\nrules:\n- &base {name: r, over: pairs, processes: [a, b], when: a.x}\n"
	got, err := Parse([]byte(head+"- &other {<<: *base, name: q, when: a.y}\n- &self {name: s, <<: [*other, *base, *self]}\n"), "")
	want, _ := Parse([]byte(head+"- {name: q, over: pairs, processes: [a, b], when: a.y}\n- {name: s, over: pairs, processes: [a, b], when: a.y}\n"), "")
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestSyntaxErrorsHaveALine(t *testing.T) {
	_, err := Parse([]byte("epsilon: 5ms\nrules:\n  - when: p.x ? p.y : p.z\n"), "")
	if mistakes, _ := errors.AsType[yamlfile.Mistakes](err); len(mistakes) != 1 || mistakes[0].Line != 3 {
		t.Errorf("got %v", err)
	}
}

// faulty has part of each line's message in its comment.
const faulty = `epsilon: 5 # with its unit
max_drift: 2 # from 0 to 0.5
fold: maybe # true or false
epsilon: 5ms # already given on line 1
topolgy: x # no key "topolgy"
rules:
  - name: one
    over: neighbours # needs a "topology"
    when: a.x = b.x # column 5
  - name: one # already used on line 7
    over: pairs # needs "processes"
    when: p.x # a.FIELD and b.FIELD
  - name: a/b # slash
    over: some # one of neighbours, pairs, all
    when: !p.x # in quotes
  - name: four
    over: all
    processes: [a, a] # twice
    when: size(p.x) # of type int
  - name: five # needs "when"
    over: pairs
    processes: [a] # 2 or more
  - name: six
    over: all
    processes: ["*["] # malformed
    when: p.exists(key, key == "x") # over a list
  - {name: seven, over: pairs, processes: [a*], size: 2, when: a.x} # only for a rule over all
  - {name: eight, over: all, processes: [a, b], size: 2, when: p.x} # have a pattern
  - {name: nine, over: all, processes: [a, b, c*], size: 1, when: p.x} # lists 2 processes
  - {name: ten, over: all, processes: [a*], size: 0, when: p.x} # from 1 to
`

func TestTopologyFilesAreOnlyOpenedForLocalRules(t *testing.T) {
	dir := t.TempDir()
	edges, rules := filepath.Join(dir, "edges.txt"), filepath.Join(dir, "rules.yaml")
	const head = "epsilon: 1ms\nrules: []\ntopology: "
	if err := errors.Join(os.WriteFile(edges, []byte("a b\n"), 0o600), os.WriteFile(rules, []byte(head+"edges.txt"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if s, err := Load(rules); err != nil || len(s.Edges) != 1 {
		t.Errorf("got %+v, %v", s, err)
	}
	if _, err := Parse([]byte(head+edges), ""); err == nil || !strings.Contains(err.Error(), "cannot be read here") {
		t.Errorf("got %v", err)
	}
}

func checkRoundTrip(t *testing.T, s *Set) {
	t.Helper()
	if again, err := Parse(s.Marshal(), ""); err != nil || !reflect.DeepEqual(s, again) {
		t.Fatalf("%.2000s\nbecame %.2000v, %v", s.Marshal(), again, err)
	}
}

func TestLargeTopologiesRoundTrip(t *testing.T) {
	s := &Set{Epsilon: time.Microsecond, MaxSilence: time.Minute, Edges: topology.Hexagonal(600).Edges()}
	checkRoundTrip(t, s)
	for i := range s.Edges {
		s.Edges[i][0] = fmt.Sprint(i, ".0")
	}
	checkRoundTrip(t, s)
	s.Edges = topology.Hexagonal(600).Edges()
	s.Edges[0][0] = "# 1"
	checkRoundTrip(t, s)
}

func FuzzParse(f *testing.F) {
	f.Add(sample)
	f.Add(faulty)
	f.Fuzz(func(t *testing.T, src string) {
		if s, err := Parse([]byte(src), ""); err == nil {
			checkRoundTrip(t, s)
		}
	})
}

func BenchmarkParseMillionEdges(b *testing.B) {
	src := (&Set{Epsilon: 1, MaxSilence: time.Hour, Edges: topology.Hexagonal(333_334).Edges()}).Marshal()
	for b.Loop() {
		if _, err := Parse(src, ""); err != nil {
			b.Fatal(err)
		}
	}
}
