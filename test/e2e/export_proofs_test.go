package e2e

import (
	"fmt"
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
	// An export's lead over arrivals is a second sign of skew until the next multiple of 5 s. After that, violations are reported.
	const recent, forgotten = "readings ahead of their arrival", "readings that were ahead in the period before"
	intoPeriod := map[string]time.Duration{recent: 100 * time.Millisecond, forgotten: 4 * time.Second}
	ahead := func(seq int64) clock { return clock{fast: 200, delay: min(seq/4, 1) * 250} }
	for name, b := range map[string]func(seq int64) clock{
		recent:    ahead,
		forgotten: ahead,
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
			if into, ok := intoPeriod[name]; ok {
				began = began.Truncate(5 * time.Second).Add(into - 12*time.Second)
			}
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
			status := 3
			if b(12).fast == 2000 || name == forgotten {
				status = 1
			}
			if got := run(t, command(t, nil, "check", "--json", "--rules", rules, writeFile(t, "export.jsonl", export)), status); strings.Contains(got, `"certainty":"proven"`) {
				t.Errorf("states that never coexisted are proven:\n%s", got)
			}
		})
	}
}

// Each process sends two files. The export holds only the second, in which their readings overlap.
func TestAnExportAmidALiveSendersFilesIsNoHistory(t *testing.T) {
	t.Parallel()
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
		run(t, command(t, cluster, "send", writeFile(t, "events.jsonl", file)), 0)
	}
	var export string
	await.Until(t, "the events are exported", func() bool {
		export = call(t, cluster.Nodes[0], "GET /v1/events?from="+began.Add(3500*time.Millisecond).UTC().Format(time.RFC3339Nano), "").body
		return strings.Count(export, `"last":true`) == 2
	})
	if got := run(t, command(t, nil, "check", "--json", "--rules", rules, writeFile(t, "export.jsonl", export)), 1); strings.Contains(got, `"certainty":"proven"`) {
		t.Errorf("clocks that may be a minute slow give a proof:\n%s", got)
	}
}
