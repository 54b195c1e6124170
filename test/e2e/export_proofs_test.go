package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
)

// b is fast, and its path hides that by the time that the export begins. It takes a's channel before a does,
// and leaves it in time, but its readings say otherwise.
func TestAnExportByTimeProvesNothingThatEarlierEvidenceForbids(t *testing.T) {
	t.Parallel()
	const ms = int64(time.Millisecond)
	type clock struct {
		fast, delay int64
		more        string
	}
	for name, b := range map[string]func(seq int64) clock{
		"readings ahead of their arrival": func(seq int64) clock { return clock{fast: 200, delay: min(seq/4, 1) * 250} },
		"a measurement": func(seq int64) clock {
			if seq < 4 {
				return clock{200, 250, `,"measured":{"wall":0,"bounds":[{"ref":1,"lo":199900000,"hi":200100000}]}`}
			}
			return clock{200, 250, `,"measured":{"wall":0,"bounds":[{"ref":1,"lo":-50000000,"hi":450000000}]}`}
		},
		"a step that arrivals excused": func(seq int64) clock {
			c := clock{fast: min(seq/12, 1) * 2000, delay: min(seq/4, 1) * 2000}
			if seq == 12 {
				c.more = `,"step":2000000000`
			}
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, rules := startSharded(t, clashRules("[[a, b]]"))
			began := time.Now().Add(-time.Minute)
			var events []string
			add := func(process string, seq int64, c clock, holds bool, idle int) {
				at, channel := began.UnixNano()+seq*100*ms, idle
				if holds {
					channel = 7
				}
				events = append(events, fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d},"arrived":%d,"last":%v%s}`+"\n",
					process, seq, at+c.fast*ms, channel, at+(c.delay+1)*ms, seq == 200, c.more))
			}
			for seq := int64(1); seq <= 200; seq++ {
				add("a", seq, clock{}, seq > 150, 1)
				add("b", seq, b(seq), seq < 150, 2)
			}
			send(t, cluster.Client(), events...)
			var export string
			await.Until(t, "the events are exported", func() bool {
				export = call(t, cluster.Nodes[0], "GET /v1/events?from="+began.Add(12*time.Second).UTC().Format(time.RFC3339Nano), "").body
				return strings.Count(export, `"last":true`) == 2
			})
			// Arrivals count for 10 s at most. After that, and after a step alone, the cluster too reports what may be a violation.
			status := 1
			if b(1).more != "" {
				status = 3
			}
			if got := run(t, command(t, nil, "check", "--json", "--rules", rules, writeFile(t, "export.jsonl", export)), status); strings.Contains(got, `"certainty":"proven"`) {
				t.Errorf("states that never coexisted are proven:\n%s", got)
			}
		})
	}
}

// Each process sends two batches. The export holds only the second, in which their readings overlap.
func TestAnExportIsAHistoryOnlyIfItsEventsWere(t *testing.T) {
	t.Parallel()
	for _, history := range []bool{false, true} {
		cluster, rules := startSharded(t, clashRules("[[a, b]]"))
		began := time.Now().Add(-time.Minute)
		for _, seqs := range [][]int{{1}, {2, 3, 4, 5}} {
			var file string
			for i, process := range []string{"a", "b"} {
				for _, seq := range seqs {
					file += fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d},"last":%v}`+"\n",
						process, seq, began.Add(time.Duration(seq)*time.Second).UnixNano(), i*(seq-4), seq == 5)
				}
			}
			if history {
				run(t, command(t, cluster, "send", writeFile(t, "events.jsonl", file)), 0)
			} else {
				await.Until(t, "the events are saved", func() bool { return call(t, cluster.Nodes[0], "POST /v1/events", file).status == http.StatusOK })
			}
		}
		var export string
		await.Until(t, "the events are exported", func() bool {
			export = call(t, cluster.Nodes[0], "GET /v1/events?from="+began.Add(3500*time.Millisecond).UTC().Format(time.RFC3339Nano), "").body
			return strings.Count(export, `"last":true`) == 2
		})
		if got := run(t, command(t, nil, "check", "--json", "--rules", rules, writeFile(t, "export.jsonl", export)), 1); strings.Contains(got, `"certainty":"proven"`) != history {
			t.Errorf("if they are a history: %t, clocks that may be a minute slow give:\n%s", history, got)
		}
	}
}
