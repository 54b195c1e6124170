package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A violation lasts through the date of a change that was withdrawn, and another begins after it.
func TestAWithdrawnChangeLeavesNoTrace(t *testing.T) {
	skipIfShort(t)
	kinds := map[string]string{
		"neighbours":     "over: neighbours, when: a.ch == 1 && b.ch == 1",
		"listed pairs":   "over: pairs, processes: [p0, p1], when: a.ch == 1 && b.ch == 1",
		"pattern pairs":  "over: pairs, processes: [p*], when: a.ch == 1 && b.ch == 1",
		"a large group":  "over: pairs, processes: [p*, q*], when: a.ch == 1 && b.ch == 1",
		"listed all":     "over: all, processes: [p0, p1], when: p.ch == 1",
		"all of pattern": "over: all, processes: [p*], size: 2, when: p.ch == 1",
	}
	changes := map[string]*strings.Replacer{
		"condition": strings.NewReplacer("== 1", "== 2"),
		"epsilon":   strings.NewReplacer("5ms", "9ms"),
		"removal":   strings.NewReplacer("name: r", "name: other"),
		"group":     strings.NewReplacer("p1", "q1", "p*", "q*"),
	}
	for kind, rule := range kinds {
		source := "{epsilon: 5ms, topology: [[p0, p1]], rules: [{name: r, " + rule + "}]}"
		for name, change := range changes {
			t.Run(kind+", "+name, func(t *testing.T) {
				t.Parallel()
				withdrawn := strings.Replace(change.Replace(source), "q*, q*", "q*", 1)
				want := playWithdrawn(t, source, "", 0)
				for _, undoneFrom := range []int64{150, 300} {
					if got := playWithdrawn(t, source, withdrawn, undoneFrom); !slices.Equal(got, want) || len(want) != 2 {
						t.Errorf("undone from %d ms, it gives %q, not %q", undoneFrom, got, want)
					}
				}
			})
		}
	}
}

// playWithdrawn returns all that is said but for clear spans. If withdrawn is empty, the rules never change.
func playWithdrawn(t *testing.T, source, withdrawn string, undoneFrom int64) (told []string) {
	everyone := []string{"p0", "p1"}
	for i := range 18 {
		everyone = append(everyone, fmt.Sprint("q", i))
	}
	r := newRig(t, source)
	for _, process := range everyone {
		r.send(process, 0, ch(0))
	}
	if withdrawn != "" {
		r.apply(withdrawn, 300)
	}
	r.send("p0", 100, ch(1))
	r.send("p1", 100, ch(1))
	if withdrawn != "" {
		r.apply(source, undoneFrom)
	}
	for at, channel := range []int64{1, 1, 0, 1, 0} {
		if at > 1 {
			r.send("p0", 200*int64(at+1), ch(channel))
		}
		r.beat(200*int64(at+1)+1, everyone...)
	}
	r.finish()
	for _, v := range r.verdicts {
		if v.Status != verdict.Clear || v.Rule != "r" || v.Ended && v.To < t0+1000*ms {
			told = append(told, fmt.Sprint(v.Rule, v.Processes, v.Status, v.Proven, v.Ended, (v.From-t0)/ms))
		}
	}
	return told
}
