package rules

import (
	"fmt"
	"strings"
	"testing"
)

func TestANumberThatACommaSplitsIsRefused(t *testing.T) {
	_, inline := Parse([]byte("epsilon: 5ms\ntopology: [[a, b, {sep: 1,500}]]\nrules: [{name: r, "+tooClose+"}]"), "")
	_, table := withTable(t, "source,target,sep,note\nt1,t2,1,500,\n", tooClose)
	for _, err := range []error{inline, table} {
		if !strings.Contains(fmt.Sprint(err), "line 2: ") {
			t.Errorf("1,500 gives %v", err)
		}
	}
	if _, err := withTable(t, "source,target,sep,note\nt1,t2,1,far,\nt2,t3,1,500\nt3,t4,2,,\n", tooClose); err != nil {
		t.Errorf("a stray comma that splits no number gives %v", err)
	}
}

func TestTextThatWouldNotComeBackAsItIsWrittenIsRefused(t *testing.T) {
	for _, c := range []struct {
		first, second string
		refused       bool
	}{{`"1.10"`, "1.9", true}, {"2.0", "2.1", true}, {"+44", "7", true}, {"TRUE", "false", true}, {"1e3", "2.5", true}, {"1.11", "2", false}, {"v1.10", "v2", false}} {
		if _, err := withColumn(t, c.first, c.second, "a.v == string(edge.x)"); (err != nil) != c.refused {
			t.Errorf("%s and %s give %v", c.first, c.second, err)
		}
	}
}

func TestAVersionThatEndsInZeroIsRefusedInAnyFormOfTopology(t *testing.T) {
	const rule = "over: neighbours, when: a.v == string(edge.v)"
	_, spaced := withTable(t, "source target v\np q 2.0\nr s 2.1\n", rule)
	_, inline := Parse([]byte("epsilon: 5ms\ntopology: [[p, q, {v: 2.0}]]\nrules: [{name: r, "+rule+"}]"), "")
	for _, err := range []error{spaced, inline} {
		if !strings.Contains(fmt.Sprint(err), `line 2: the value of "v" is "2.0"`) {
			t.Errorf("2.0, which string() writes as 2, gives %v", err)
		}
	}
}

func TestNumbersThatPassAsTextStillPassOnceMarshalled(t *testing.T) {
	for _, second := range []string{"5", "1e-05", "1e+21"} {
		set, err := withColumn(t, "2.4", second, "a.v == string(edge.x)")
		if err == nil {
			_, err = Parse(set.Marshal(), "")
		}
		if err == nil {
			_, err = Parse(set.OnePair(&set.Rules[0], "t2", "t3").Marshal(), "")
		}
		if err != nil {
			t.Error(err)
		}
	}
}
