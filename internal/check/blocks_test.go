package check

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// holds writes a process's readings, in milliseconds. It holds from the second to the third. Each line gets more fields.
func holds(process, more string, readings ...int64) string {
	var b strings.Builder
	for i, at := range readings {
		fmt.Fprintf(&b, `{"process":%q,"seq":%d,"time":%d,"state":{"held":%t}%s}`+"\n", process, i+1, at*1e6, i == 1, more)
	}
	return b.String()
}

// Only while a's clock is 3 s ahead does it seem to have held when b did.
var (
	leaper         = holds("a", "", 0, 100, 3200, 3210, 3220, 3230, 3240, 3250, 260, 4000)
	leapersPartner = holds("b", "", 0, 2900, 3000, 3100, 3200, 3300, 3400, 3500, 3600, 4000)
)

// alternate takes a line from each in turn.
func alternate(a, b string) string {
	var mixed strings.Builder
	others := strings.SplitAfter(b, "\n")
	for i, line := range strings.SplitAfter(a, "\n") {
		mixed.WriteString(line + others[i])
	}
	return mixed.String()
}

func TestVerdictsDoNotDependOnTheSizeOfBlocks(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	set, err := rules.Parse([]byte("epsilon: 5ms\nrules: [{name: r, "+listed+"}]"), "")
	if err != nil {
		t.Fatal(err)
	}
	const live, history = `,"arrived":3001000000`, `,"arrived":3001000000,"history":true`
	arrival := func(process, how string, end int64) string {
		return holds(process, how, 0, 1000, 1100, 1200, 1300, 1400, 1500, end)
	}
	defer func(size int) { blockBytes = size }(blockBytes)
	for name, c := range map[string]struct {
		a, b   string
		proven int
	}{
		"a history":              {arrival("a", history, 3000), arrival("b", history, 3000), 1},
		"two good clocks":        {arrival("a", live, 3000), arrival("b", live, 3000), 0},
		"b is 200 ms slow":       {arrival("a", live, 3000), arrival("b", live, 2800), 0},
		"a leaps and comes back": {leaper, leapersPartner, 0},
	} {
		for _, trace := range []string{c.a + c.b, alternate(c.a, c.b)} {
			var want []byte
			for blockBytes = 2400; blockBytes >= 200; blockBytes -= 100 {
				var got []byte
				found, err := Run(t.Context(), set, strings.NewReader(trace), func(v *verdict.Verdict) { got = jsonl.AppendVerdict(got, v, "") })
				if want == nil {
					want = got
				}
				if err != nil || found.Proven != c.proven || string(got) != string(want) {
					t.Errorf("%s, in blocks of %d bytes: %+v, %v\n%swant\n%s", name, blockBytes, found, err, got, want)
					break
				}
			}
		}
	}
}

func TestALeapThatIsUndoneProvesNothingInAGroup(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	set, err := rules.Parse([]byte("epsilon: 5ms\nrules: [{name: r, "+anyTwo+"}]"), "")
	if err != nil {
		t.Fatal(err)
	}
	var trace strings.Builder
	for other := 'c'; other <= 'z'; other++ {
		trace.WriteString(holds(string(other), "", 0))
	}
	trace.WriteString(alternate(leaper, leapersPartner))
	defer func(size int) { blockBytes = size }(blockBytes)
	for blockBytes = 3000; blockBytes >= 200; blockBytes -= 100 {
		if found, err := Run(t.Context(), set, strings.NewReader(trace.String()), func(*verdict.Verdict) {}); err != nil || found.Proven > 0 {
			t.Errorf("in blocks of %d bytes: %+v, %v", blockBytes, found, err)
		}
	}
}
