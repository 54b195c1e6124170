package rules

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

const tooClose = "over: neighbours, when: math.abs(a.ch - b.ch) < edge.sep"

func withTable(t *testing.T, table, rule string) (*Set, error) {
	t.Helper()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "t.csv"), []byte(table), 0o600); err != nil {
		t.Fatal(err)
	}
	return Parse([]byte("epsilon: 5ms\ntopology: t.csv\ntopologies: {other: t.csv}\nrules:\n  - {name: r, "+rule+"}\n"), dir)
}

func onChannel(ch int) event.State {
	s, _ := event.NewState(event.Field{Name: "ch", Value: integer(int64(ch))})
	return s
}

func TestAMistakeInEdgesOrGroupsIsRefusedWithItsLine(t *testing.T) {
	const header = "source,target,sep\n"
	for _, c := range [][3]string{
		{header + "t1,t2,1\nt2,t3,\n", tooClose, `line 3: the value of "sep" is missing`},
		{header + "t1,t2,1\nt2,t1,2\n", tooClose, "line 3: the edge between \"t2\" and \"t1\" has other values in line 2"},
		{header + "t1,t2,1\nt2,t3,n/a\n", tooClose, `line 3: the value of "sep" is "n/a"`},
		{header + "t1,t2,99999999999999999999\n", tooClose, "does not fit"},
		{"source;target;sep\nt1;t2;1,5\n", tooClose, "line 2: the value of \"sep\" is \"1,5\": write numbers with a decimal point"},
		{"source;target;sep\nt1;t2;950\nt2;t3;1.200\nt3;t4;12.500\n", tooClose, `line 3: the value of "sep" is "1.200", whose point may mark thousands`},
		{"source target km sep\nt1 t2 3\n", tooClose, "line 2: there are 3 values under 4 headings"},
		{"source,target,Sep\nt1,t2,1\n", tooClose, "line 1: a rule reads edge.sep"},
		{"t1 t2\n", tooClose, "must be a table with a header"},
		{header + "t1,t2,1\n", "hops: 2, " + tooClose, "line 5: when: processes that are two hops apart"},
		{header + "t1,t2,1\n", "hops: 3, " + tooClose, "line 5: hops"},
		{header + "t1,t2,1\n", "topology: third, " + tooClose, `line 5: "topologies" has none named "third"`},
		{"t1 t2\n", "over: neighbours, when: size(edge) > 0", "line 5: when: edge must be followed"},
		{"t1 t2\n", "over: pairs, processes: [x, y], when: edge.sep > 0", "line 5: when: only a rule over neighbours"},
		{"t1 t2\n", "over: pairs, processes: [x, y], hops: 2, when: a.x", `line 5: "topology" and "hops" are only`},
		{"t1 t2\n", "over: pairs, a: [x], when: a.x", `line 5: a rule between two groups needs both`},
		{"t1 t2\n", "over: pairs, a: [x], b: [x], when: a.x", `line 5: a rule over pairs needs`},
		{"t1 t2\n", "over: pairs, a: [x], b: [y], processes: [z], when: a.x", `line 5: give either`},
		{"t1 t2\n", "over: all, a: [x], b: [y], when: p.x", `line 5: the groups "a" and "b" are only`},
	} {
		if _, err := withTable(t, c[0], c[1]); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q with %q: got %v, want %q", c[0], c[1], err, c[2])
		}
	}
}

func TestThreeDecimalsAreReadWhereAnotherValueShowsWhatThePointMeans(t *testing.T) {
	for _, other := range []string{"0.125", "1.2500", "2.5", "1200"} {
		set, err := withTable(t, "source,target,sep\nt1,t2,1.125\nt2,t3,"+other+"\n", tooClose)
		if err != nil {
			t.Fatalf("beside %s: %v", other, err)
		}
		// An exported trace has that edge alone.
		one, err := Parse(set.OnePair(&set.Rules[0], "t1", "t2").Marshal(), "")
		if err != nil || !strings.Contains(string(one.Marshal()), `"sep": 1.125}`) {
			t.Errorf("beside %s, the edge does not read back: %v", other, err)
		}
	}
	table := "source,target,sep\nt0,t1,1.1250\n"
	for i := range blockEdges {
		table += fmt.Sprintf("t0,u%d,1.125\n", i)
	}
	set, err := withTable(t, table, tooClose)
	if err != nil {
		t.Fatal(err)
	}
	if again, err := Parse(set.Marshal(), ""); err != nil || !reflect.DeepEqual(set, again) {
		t.Errorf("a large table reads back otherwise: %v", err)
	}
}

func TestTopologiesAndGroupsReadBackAsTheyWereWritten(t *testing.T) {
	for _, edges := range []int{3, blockEdges} {
		table := "\ufeffsep;source;target;band;km;live;unread\r\n"
		for i := range edges {
			table += fmt.Sprintf("%d;t%d;t%d;00%d;%v;TRUE;\r\n", i%3, i, i+1, i, float64(i)/2)
		}
		for _, rule := range []string{
			tooClose, "topology: other, " + tooClose, "over: neighbours, topology: other, hops: 2, when: a.x", "over: neighbours, when: edge.live && a.x < edge.km",
			`over: neighbours, when: 'edge["band"] == a.band'`, "over: pairs, a: [t0, 'w*'], b: [t1, 'r*'], when: a.x",
		} {
			set, err := withTable(t, table, rule)
			if err != nil {
				t.Fatal(err)
			}
			if again, err := Parse(set.Marshal(), ""); err != nil || !reflect.DeepEqual(set, again) {
				t.Errorf("%s on %d edges reads back otherwise: %v", rule, edges, err)
			}
			one, err := Parse(set.OnePair(&set.Rules[0], "t1", "t0").Marshal(), "")
			if err != nil || !reflect.DeepEqual(one.Rules[0].LinkOf("t0", "t1"), set.Rules[0].LinkOf("t0", "t1")) {
				t.Errorf("one pair of %s has another link: %v", rule, err)
			}
			if _, err := Parse(set.Outline(), ""); err != nil || len(set.Outline()) > 500 {
				t.Errorf("the outline of %s has %d bytes: %v", rule, len(set.Outline()), err)
			}
		}
	}
}

func TestEachEdgeIsJudgedByItsValuesAndClassesHoldForAll(t *testing.T) {
	for when, holds := range map[string]func(a, b, sep int) bool{
		"math.abs(a.ch - b.ch) < edge.sep":             func(a, b, sep int) bool { return max(a-b, b-a) < sep },
		"a.ch == b.ch + edge.sep":                      func(a, b, sep int) bool { return max(a-b, b-a) == sep },
		"string(a.ch - b.ch) == string(edge.sep)":      func(a, b, sep int) bool { return max(a-b, b-a) == sep },
		"a.ch == b.ch && a.ch > edge.sep":              func(a, b, sep int) bool { return a == b && a > sep },
		"[edge.sep].exists(edge, a.ch + b.ch == edge)": func(a, b, sep int) bool { return a+b == sep },
		"has(edge.sep) && a.ch - b.ch == 2 * edge.sep": func(a, b, sep int) bool { return max(a-b, b-a) == 2*sep },
	} {
		set, err := withTable(t, "source,target,sep\nhub,t0,0\nhub,t4,4\nhub,t1,1\n", "over: neighbours, when: '"+when+"'")
		if err != nil {
			t.Fatal(err)
		}
		r := &set.Rules[0]
		m := r.NewMatcher()
		for i := range 20 * 20 * 3 {
			a, b, sep := i%20, i/20%20, []int{0, 4, 1}[i/400]
			got, _, err := m.EvaluateOn(r.LinkOf(fmt.Sprint("t", sep), "hub"), onChannel(a), onChannel(b))
			if err != nil || got != holds(a, b, sep) || got && !Meet(m.Class(onChannel(a)), m.Class(onChannel(b)), m.Reach()) {
				t.Fatalf("%s on %d and %d, with sep %d: %t, %v", when, a, b, sep, got, err)
			}
		}
		if strings.HasPrefix(when, "math") && Meet(m.Class(onChannel(0)), m.Class(onChannel(19)), m.Reach()) {
			t.Error("far channels are not told apart by their classes")
		}
	}
}

func TestAStateNeedsOnlyTheFieldsOfItsOwnGroup(t *testing.T) {
	r := Rule{Over: Pairs, When: "a.ch == b.wanted"}
	if class := r.NewSharedMatcherAs(RoleA).Class(onChannel(1)); class < firstHash {
		t.Errorf("the class is %d", class)
	}
}
