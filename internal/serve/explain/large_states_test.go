package explain

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAnExplanationOfLargeStatesIsBoundedInBytes(t *testing.T) {
	const events = 400
	keys := strings.Repeat(`"`+strings.Repeat("k", 98)+`",`, 1000)
	trace := fmt.Appendf(nil, `{"process":"b","seq":1,"time":%d,"state":{"leader":true}}`+"\n"+`{"process":"b","seq":2,"time":%d}`+"\n", int64(1e18), int64(1e18+4e9))
	for i := range events {
		trace = fmt.Appendf(trace, `{"process":"a","seq":%d,"time":%d,"state":{"n":%d,"leader":true,"keys":[%s""]}}`+"\n", i+1, 1e18+i*1e7, i, keys)
	}
	m := newMonitor(t, []byte("epsilon: 5ms\nrules: [{name: two, over: pairs, processes: [a, b], for: 3s, when: a.leader && b.leader}]"), trace)
	e := m.explain(t, m.first(verdict.Violated))
	if len(e.Trace) > 16<<20 || !strings.Contains(strings.Join(e.Notes, " "), "too large") {
		t.Errorf("the trace has %d MB, with the notes %q", len(e.Trace)>>20, e.Notes)
	}
}
