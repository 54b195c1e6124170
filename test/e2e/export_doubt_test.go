package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
)

// The evidence of skew comes with b's third event, and the export begins later.
func TestAnExportByTimeKeepsEarlierEvidenceOfSkew(t *testing.T) {
	t.Parallel()
	began := time.Now().Add(-time.Minute)
	at := func(second int) time.Time { return began.Add(time.Duration(second) * time.Second) }
	sent := at(3).UnixNano()
	for name, c := range map[string]struct {
		evidence string
		status   int
	}{
		"none":      {"", 0},
		"a step":    {`,"step":-200000000`, 3},
		"an offset": {`,"offset":[-201000000,-199000000]`, 3},
		"a message": {fmt.Sprintf(`,"hlc":[%d,1],"received":["a:1:3:%[1]d:%[1]d:0"]`, sent), 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, rules := startSharded(t, clashRules("[[a, b]]"))
			var events []string
			for seq := 1; seq <= 10; seq++ {
				for i, process := range []string{"a", "b"} {
					reading, more := at(seq).UnixNano(), ""
					if process == "b" && seq >= 3 && c.status != 0 {
						reading -= 200e6
					}
					if seq == 3 {
						more = []string{fmt.Sprintf(`,"hlc":[%d,0]`, sent), c.evidence}[i]
					}
					events = append(events, fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d},"arrived":%d,"last":%v%s}`+"\n",
						process, seq, reading, i, at(seq).UnixNano()+1e6, seq == 10, more))
				}
			}
			send(t, cluster.Client(), events...)
			var export string
			await.Until(t, "the events are exported", func() bool {
				export = call(t, cluster.Nodes[0], "GET /v1/events?from="+at(6).UTC().Format(time.RFC3339Nano), "").body
				return strings.Count(export, `"last":true`) == 2
			})
			run(t, command(t, nil, "check", "--rules", rules, writeFile(t, "export.jsonl", export)), c.status)
		})
	}
}

func TestARecentFileKeepsItsProofsButTheSameEventsPostedDoNot(t *testing.T) {
	t.Parallel()
	cluster, rules := startSharded(t, clashRules("[[a, b], [c, d]]"))
	then := time.Now().Add(-20 * time.Second)
	trace := func(processes ...string) (text string) {
		for i, process := range processes {
			for seq, channel := range []int{7, i, i} {
				at := then.Add(time.Duration(seq) * 100 * time.Millisecond)
				text += fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d},"last":%v}`+"\n", process, seq+1, at.UnixNano(), channel, seq == 2)
			}
		}
		return text
	}
	run(t, command(t, cluster, "send", writeFile(t, "events.jsonl", trace("a", "b"))), 0)
	if _, err := cluster.Client().Send(t.Context(), []byte(trace("c", "d"))); err != nil {
		t.Fatal(err)
	}
	var found []string
	await.Until(t, "both violations are published", func() bool {
		found = lines(t, cluster.Client(), client.Query{Status: "violated"})
		return len(found) == 2
	})
	var export string
	for _, process := range []string{"a", "b", "c", "d"} {
		export += call(t, cluster.Nodes[0], "GET /v1/events?process="+process, "").body
	}
	checked := run(t, command(t, nil, "check", "--rules", rules, "--json", writeFile(t, "export.jsonl", export)), 1)
	for _, verdicts := range []string{strings.Join(found, "\n"), checked} {
		expectText(t, verdicts, `["a","b"],"status":"violated","certainty":"proven"`)
		expectText(t, verdicts, `["c","d"],"status":"violated","certainty":"possible"`)
	}
}
