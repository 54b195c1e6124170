package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The file joins three logs of 20 s, each longer than a block. If it were judged as it is
// read, the first pair would be done with before the third log began, and that would have
// all history read back.
func TestJoinedLogsAreJudgedInTimeOrder(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	set, err := rules.Parse([]byte("epsilon: 1us\nrules: [{name: r, over: pairs, processes: [a, b, c], when: a.n == b.n}]"), "")
	if err != nil {
		t.Fatal(err)
	}
	const events = 40_000
	var trace strings.Builder
	for i, process := range []string{"a", "b", "c"} {
		for seq := 1; seq <= events; seq++ {
			fmt.Fprintf(&trace, `{"process":%q,"seq":%d,"time":%d,"state":{"n":%d}}%100s`+"\n", process, seq, seq*500_000, seq*10+min(seq%1000, 1)*i, "")
		}
	}
	var times []int64
	_, err = Run(t.Context(), set, strings.NewReader(trace.String()), func(v *verdict.Verdict) {
		if v.Status == verdict.Violated {
			times = append(times, v.From)
		}
	})
	if err != nil || len(times) != 3*events/1000 {
		t.Fatalf("got %d violations, %v", len(times), err)
	}
	for i := 1; i < len(times); i++ {
		if back := slices.Max(times[:i]) - times[i]; back > 10e9 {
			t.Fatalf("violation %d goes back by %d ns", i, back)
		}
	}
	skipped := strings.Replace(trace.String(), `{"process":"c","seq":30000,`, "#", 1)
	if _, err := Run(t.Context(), set, strings.NewReader(skipped), func(*verdict.Verdict) {}); !strings.Contains(fmt.Sprint(err), "line 110001:") {
		t.Errorf("a skipped seq gives %v", err)
	}
}
