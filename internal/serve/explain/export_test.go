package explain

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// certainties checks an export as its reader would, and says whether each violation is proven.
func certainties(t *testing.T, e *Explanation) (proven []bool) {
	t.Helper()
	set, err := rules.Parse([]byte(e.Rules), "")
	if err == nil {
		_, err = check.Run(t.Context(), set, strings.NewReader(e.Trace), func(v *verdict.Verdict) {
			if v.Status == verdict.Violated {
				proven = append(proven, v.Proven)
			}
		})
	}
	if err != nil {
		t.Fatalf("%v\n%s%s", err, e.Rules, e.Trace)
	}
	return proven
}

// held writes two processes that both hold from one time to another.
func held(from, to int64) (trace []byte) {
	for _, process := range []string{"web-1", "web-2"} {
		for i, at := range []int64{0, from, to, to + 1e9} {
			trace = fmt.Appendf(trace, `{"process":%q,"seq":%d,"time":%d,"state":{"held":%t}}`+"\n", process, i+1, at, i == 1)
		}
	}
	return trace
}

func TestAnExportIsNoMoreCertainThanItsVerdict(t *testing.T) {
	m := newMonitor(t, []byte("{epsilon: 5ms, rules: [{name: r, over: all, processes: [web-*], when: p.held}]}"), held(1e8, 5e8))
	i := m.first(verdict.Violated)
	// Unlike a trace, a cluster cannot know that no other member exists.
	m.verdicts[i].Proven = false
	if e := m.explain(t, i); fmt.Sprint(certainties(t, e)) != "[false]" || !e.Reproduced {
		t.Errorf("the export's violations are proven: %v; reproduced is %v", certainties(t, e), e.Reproduced)
	}
}

func TestTimesThatCountFromZeroAreExplained(t *testing.T) {
	// These would be dates in seconds, milliseconds and microseconds.
	for _, from := range []int64{1_200_512_300, 1_700_512_300, 1_700_512_300_001, 1_700_512_300_000_001} {
		for _, length := range []int64{1e6, 5e7} {
			m := newMonitor(t, []byte("{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [web-1, web-2], when: a.held && b.held}]}"), held(from, from+length))
			if e := m.explain(t, m.first(verdict.Violated)); len(certainties(t, e)) != 1 || !e.Reproduced {
				t.Errorf("the violation at %d is not reproduced by\n%s", from, e.Trace)
			}
		}
	}
}
