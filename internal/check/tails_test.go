package check

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// changes writes a process that holds or lets go at each millisecond, in turn, and is last heard at the final one.
func changes(process string, seq int, held bool, at ...int) (trace string) {
	for i, ms := range at {
		trace += fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d`, process, seq+i, ms*1e6)
		if i < len(at)-1 {
			trace += fmt.Sprintf(`,"state":{"held":%t}`, held)
		}
		trace, held = trace+"}\n", !held
	}
	return trace
}

func TestAShortTailThatMayHideAViolationIsUncertain(t *testing.T) {
	holder, taker := changes("a", 1, true, 0, 100), changes("b", 1, false, 0, 400, 700)
	for _, c := range []struct{ name, rule, trace, want string }{
		{"listed", listed, holder + taker, "[a b] gap from 100ms to 700ms"},
		{"neighbours", neighbours, holder + taker, "[a b] gap from 100ms to 700ms"},
		{"a pattern", anyTwo, holder + taker + changes("c", 1, false, 0, 700), "[a b] gap from 100ms to 700ms"},
		{"the taker lets go again", listed, holder + changes("b", 1, false, 0, 400, 500, 700), "[a b] gap from 100ms to 700ms"},
		{"all", allListed, holder + taker + changes("c", 1, true, 0, 700), "[c b a] gap from 100ms to 700ms"},
		{"the holder let go", listed, changes("a", 1, true, 0, 100, 200) + taker, ""},
		{"the holder ended", listed, stream("a", 0, 100, true, true) + taker, ""},
		{"a third rules it out", allListed, holder + taker + changes("c", 1, false, 0, 700), ""},
		{"a third does by then", allListed, holder + taker + changes("c", 1, true, 0, 300, 700), ""},
	} {
		if got := judge(t, c.rule, c.trace); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestMembersThatMissEachOtherByUnderEpsilonArePaired(t *testing.T) {
	if got, want := judge(t, anyTwo, stream("a", 0, 100, true, true)+stream("b", 102, 200, true, true)), "[a b] violated at 102ms"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestNothingIsProvenOfAGroupThatIsNotWhole(t *testing.T) {
	two := changes("a", 1, true, 0, 2000, 5000) + changes("b", 1, true, 0, 2000, 5000)
	for _, c := range []struct{ name, size, trace, want string }{
		{"a log is left out", "size: 3,", two, "possible"},
		{"a log was rotated", "size: 3,", two + changes("c", 2, false, 3000, 5000), "possible"},
		{"and there is no size", "", two + changes("c", 2, false, 3000, 5000), "possible"},
		{"a member began later", "", two + changes("c", 1, false, 3000, 5000), "proven"},
		{"all are there", "size: 2,", two, "proven"},
		{"all are there, and one was rotated", "", two + changes("c", 2, true, 0, 5000), "proven"},
	} {
		set, err := rules.Parse([]byte("{epsilon: 5ms, rules: [{name: r, "+c.size+everyone+"}]}"), "")
		if err != nil {
			t.Fatal(err)
		}
		got := ""
		summary, err := Run(t.Context(), set, strings.NewReader(c.trace), func(v *verdict.Verdict) {
			if v.Status == verdict.Violated {
				got += jsonl.Certainty(v.Proven)
			}
		})
		if err != nil || got != c.want || (summary.Proven > 0) != (c.want == "proven") {
			t.Errorf("%s: got %q, %+v, %v; want %q", c.name, got, summary, err, c.want)
		}
	}
}

func TestTestFilesThatWouldMisleadAreRefused(t *testing.T) {
	dir := t.TempDir()
	load := func(tests string) error {
		for name, text := range map[string]string{"r.yaml": "{epsilon: 5ms, rules: [{name: r, " + listed + "}]}", "t.yaml": "rules: r.yaml\ntests: " + tests} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		_, _, err := LoadExamples(filepath.Join(dir, "t.yaml"), "")
		return err
	}
	with := func(value string) string {
		return "[{name: t, events: [{process: a, state: {x: " + value + "}}], expect: {r: clear}}]"
	}
	for _, value := range []string{"013", "08", "-007", "99999999999999999999", "9223372036854775808", "-9223372036854775809"} {
		if err := load(with(value)); err == nil || !strings.Contains(err.Error(), value) {
			t.Errorf("%s gives %v", value, err)
		}
	}
	for _, value := range []string{"0", "-13", "0.5", "1e30", "0x1f", `"013"`, "9223372036854775807"} {
		if err := load(with(value)); err != nil {
			t.Errorf("%s gives %v", value, err)
		}
	}
	if err := load("[]"); err == nil {
		t.Error("a file with no tests is accepted")
	}
}

func TestACountWhoseStreamsShareNoTimeIsAGap(t *testing.T) {
	const listed = "over: all, processes: [a, b, c], "
	trace := stream("a", 9000, 10_000, true, false) + stream("b", 10_600, 10_600, true, false) + stream("c", 10_650, 10_650, false, false)
	for rule, want := range map[string]string{
		listed + "at_least: 2, when: p.held": "[a b c] gap from 10s to 10.65s",
		// A member that has yet to begin may have any term.
		listed + `sum: "p.held ? 1 : 0", above: 1`: "[a b c] gap from 9s to 10.65s",
	} {
		if got := judge(t, rule, trace); got != want {
			t.Errorf("%s gives %q", rule, got)
		}
	}
}

func TestAShortTailThatMayCompleteACountIsUncertain(t *testing.T) {
	holder, taker, idle := changes("a", 1, true, 0, 100), changes("b", 1, false, 0, 400, 700), changes("c", 1, false, 0, 700)
	for _, group := range []string{"[a, b, c]", `["?"]`} {
		// A silent member may have any term, so the judge doubts a sum from the start of its silence.
		for two, doubted := range map[string]string{"at_least: 2, when: p.held": "2s", `sum: "p.held ? 3 : 1", above: 6`: "95ms"} {
			for _, c := range []struct{ name, trace, want string }{
				{"another takes it", holder + taker + idle, "[a b c] gap from 100ms to 700ms"},
				{"a third stops in between", holder + changes("b", 1, false, 0, 2500, 3000) + changes("c", 1, false, 0, 2000), "[a b c] gap from " + doubted + " to 3s"},
				{"the holder let go", changes("a", 1, true, 0, 50, 100) + taker + idle, ""},
				{"nobody does", holder + changes("b", 1, false, 0, 700) + idle, ""},
			} {
				if got := judge(t, "over: all, processes: "+group+", "+two, c.trace); got != c.want {
					t.Errorf("%s, %s, %s: got %q, want %q", group, two, c.name, got, c.want)
				}
			}
		}
	}
}
