package rules

import (
	"strings"
	"testing"
)

func withColumn(t *testing.T, first, second, when string) (*Set, error) {
	t.Helper()
	return withTable(t, "source;target;x\nt1;t2;"+first+"\nt2;t3;"+second+"\n", "over: neighbours, when: '"+when+"'")
}

func TestAValueOfAnotherKindThanItsRuleNeedsIsRefused(t *testing.T) {
	for _, c := range []struct {
		value, needed string
		conditions    []string
	}{
		{"wide", "a number", []string{
			"math.abs(a.ch - b.ch) < edge.x", "a.ch - b.ch == edge.x", "edge.x != 3", `edge["x"] > 2.5`, "a.ch == b.ch * edge.x", "a.ch == -edge.x",
			"a.ch + 1 == b.ch + edge.x", "a.ch == edge.x + 1", "edge.x in [1, 2]", "size(a.list) in [edge.x]", "a.ch < math.least(edge.x, a.y, b.y)",
			"(a.on ? edge.x : a.y) < 3", "a.list.exists(c, c - b.ch < edge.x)", "[edge.x].exists(edge, a.ch - b.ch < edge)", "dyn(edge.x) == 1",
		}},
		{"3 MHz", "a number", []string{"math.abs(a.ch - b.ch) < edge.x", "edge.x in {3: 1}", "{3: 1}[edge.x] == a.ch"}},
		{"03", "a number", []string{"a.ch - b.ch == edge.x"}},
		{"TRUE", "a number", []string{"edge.x == 1"}},
		{"3", "text", []string{`edge.x == "3"`, `edge.x in ["3"]`, "a.name.startsWith(edge.x)", `edge.x.matches("3")`, "string(a.ch) == edge.x"}},
		{"yes", "true or false", []string{"edge.x", "edge.x && a.on", "!edge.x", "edge.x == true", "edge.x ? a.on : b.on"}},
		{"3 MHz", "something that int() can read", []string{"int(edge.x) > a.ch"}},
		{"3 ms", "something that duration() can read", []string{"duration(edge.x) > duration(a.lag)"}},
	} {
		for _, when := range c.conditions {
			_, err := withColumn(t, c.value, c.value, when)
			want := `t.csv: line 2: the value of "x" is "` + c.value + `", but the rule "r" needs ` + c.needed
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s: got %v, want %s", when, err, want)
			}
		}
	}
}

func TestANumberWithAUnitIsRefusedUnlessItsRuleShowsThatItIsText(t *testing.T) {
	for _, value := range []string{"3 MHz", "3MHz", "3,5 MHz", "-0.5 dB", "1 200", "1,200.5", "1.200,5", "$3", "30%", "−3", "3 m2"} {
		for _, when := range []string{"a.ch == edge.x", "a.ch != edge.x", "a.ch < edge.x", "a.ch == b.ch + edge.x", "edge.x in a.list"} {
			_, err := withColumn(t, "none", value, when)
			if err == nil || !strings.Contains(err.Error(), "t.csv: line 3: ") || !strings.Contains(err.Error(), "string(edge.x)") {
				t.Errorf("%s with %q: got %v", when, value, err)
			}
		}
	}
	for _, value := range []string{"3 MHz", `"3"`, `"3,5"`} {
		src := []byte("epsilon: 5ms\nrules: [{name: r, over: neighbours, when: a.ch == edge.x}]\ntopology:\n  - [t1, t2, {x: " + value + "}]\n")
		if _, err := Parse(src, ""); err == nil || !strings.Contains(err.Error(), `line 4: the value of "x"`) {
			t.Errorf("%s in a list: got %v", value, err)
		}
		if _, err := ParseSaved(src); err != nil {
			t.Errorf("%s was accepted once, and now: %v", value, err)
		}
	}
}

func TestAValueThatItsRuleCanUseIsAccepted(t *testing.T) {
	for value, conditions := range map[string][]string{
		"5 GHz": {
			"a.band == string(edge.x)", `edge.x == "5 GHz"`, `edge.x in ["5 GHz"]`, `edge.x.endsWith("GHz")`, "size(edge.x) > 2", `a.band == "n" + edge.x`,
			"has(edge.x) && a.on", `(a.on ? edge.x : b.band) == "none"`, "[edge.x].exists(s, a.band.contains(s))",
			`{"5 GHz": 3}[edge.x] > a.ch`, `edge.x in {"5 GHz": 3}`,
		},
		"4":              {"size([edge.x, a.ch]) > 1", "(a.list + [edge.x]).size() > 1", `{4: "n"}[edge.x] == a.name`, "[0, 1, 2, 3, 4][edge.x] == a.ch"},
		"n78":            {"a.band == edge.x", "a.band < edge.x", "edge.x in a.bands", "a[edge.x] > 3", "a.name == b.name + edge.x", `edge.x in [1, "n78"]`, "edge.x != null"},
		"007":            {"a.id == edge.x", "int(edge.x) == a.ch"},
		"10.100.100.100": {"a.peer == edge.x"},
		"12ab34cd":       {"a.link == edge.x"},
		"3ms":            {"duration(edge.x) > duration(a.lag)"},
		"3":              {"a.ch == edge.x", "a.list[edge.x] == 1", `string(edge.x) == "3"`, "double(edge.x) > a.f", "a.list.map(c, c + edge.x).exists(c, c > 1)"},
		"true":           {"edge.x", "edge.x == a.on", "edge.x == (a.ch > 1)", "a.list.all(c, edge.x)"},
	} {
		for _, when := range conditions {
			set, err := withColumn(t, value, value, when)
			if err == nil {
				_, err = Parse(set.Marshal(), "")
			}
			if err != nil {
				t.Errorf("%s with %q: %v", when, value, err)
			}
		}
	}
}
