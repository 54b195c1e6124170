package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
)

// Two plain HTTP senders take channel 7 in turn, one 20 s after the other. The second one's clock is slow by just that.
func TestASlowClockProvesNothingAndIsNamed(t *testing.T) {
	t.Parallel()
	const slow, lasts = 20 * time.Second, 100 * time.Millisecond
	for _, partner := range []string{"db-2", "db-3", "db-4"} {
		t.Run(partner, func(t *testing.T) {
			t.Parallel()
			cluster, rules := startSharded(t, clashRules("[[db-1, "+partner+"]]"))
			c, seqs := cluster.Client(), map[string]int{}
			takes := func(process string, at time.Time, channel int) string {
				seqs[process]++
				return fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d}}`+"\n", process, seqs[process], at.UnixNano(), channel)
			}
			then := time.Now().Add(-slow - lasts)
			post := func(events ...string) {
				await.Until(t, "the request is saved", func() bool {
					return call(t, cluster.Nodes[0], "POST /v1/events", strings.Join(events, "")).status == http.StatusOK
				})
			}
			post(takes("db-1", then, 7), takes("db-1", then.Add(lasts), 1), takes("db-1", time.Now(), 1))
			post(takes(partner, then, 7), takes(partner, then.Add(lasts), 2), takes(partner, time.Now().Add(-slow), 2))
			var found []string
			await.Until(t, "the violation is published", func() bool {
				found = lines(t, c, client.Query{Status: "violated"})
				return len(found) > 0
			})
			v, cursor := parse(t, found[0])
			if v.Proven {
				t.Errorf("%s never happened", found[0])
			}
			expectText(t, run(t, command(t, cluster, "explain", cursor), 0), "epsilon proves nothing of live clocks")
			expectText(t, run(t, command(t, cluster, "status"), 0), partner+"  may be slow by 2")

			var export strings.Builder
			for process := range seqs {
				export.WriteString(call(t, cluster.Nodes[0], "GET /v1/events?process="+process, "").body)
			}
			expectText(t, run(t, command(t, nil, "check", "--rules", rules, "--json", writeFile(t, "export.jsonl", export.String())), 1), `"certainty":"possible"`)
		})
	}
}

// The same senders' first requests fill several frames, of which only db-1's last reaches the present.
func TestALongFirstRequestIsNoHistory(t *testing.T) {
	t.Parallel()
	const slow, lasts = 20 * time.Second, 100 * time.Millisecond
	cluster, rules := startSharded(t, clashRules("[[db-1, db-2]]"))
	c, then := cluster.Client(), time.Now().Add(-slow-lasts)
	var export strings.Builder
	for i, process := range []string{"db-1", "db-2"} {
		var events []string
		takes := func(at time.Time, channel int) {
			events = append(events, fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d}}`+"\n", process, len(events)+1, at.UnixNano(), channel))
		}
		takes(then, 7)
		for range 2500 {
			takes(then.Add(lasts), 1+i)
		}
		takes(time.Now().Add(-time.Duration(i)*slow), 1+i)
		await.Until(t, "the request is saved", func() bool {
			return call(t, cluster.Nodes[0], "POST /v1/events", strings.Join(events, "")).status == http.StatusOK
		})
		export.WriteString(call(t, cluster.Nodes[0], "GET /v1/events?process="+process, "").body)
	}
	var found []string
	await.Until(t, "the violation is published", func() bool {
		found = lines(t, c, client.Query{Status: "violated"})
		return len(found) > 0
	})
	if v, _ := parse(t, found[0]); v.Proven {
		t.Errorf("%s never happened", found[0])
	}
	expectText(t, run(t, command(t, nil, "check", "--rules", rules, "--json", writeFile(t, "export.jsonl", export.String())), 1), `"certainty":"possible"`)
}

// The same again, as a file that takes several requests, and then as its export in other pieces.
func TestAFileThatIsSentInPiecesIsNoHistory(t *testing.T) {
	t.Parallel()
	const slow, lasts = 20 * time.Second, 100 * time.Millisecond
	first, second := start(t, "[[db-1, db-2]]"), start(t, "[[db-1, db-2]]")
	expectPossible := func(c *client.Client, how string) {
		var found []string
		await.Until(t, "the violation is published", func() bool {
			found = lines(t, c, client.Query{Status: "violated"})
			return len(found) > 0
		})
		if v, _ := parse(t, found[0]); v.Proven {
			t.Errorf("%s: %s never happened", how, found[0])
		}
	}
	// It gives its arrival, so that the time that sending takes does not matter.
	arrived := time.Now().Add(-time.Second)
	then := arrived.Add(-slow - lasts)
	var file strings.Builder
	for i, process := range []string{"db-1", "db-2"} {
		seq := 0
		takes := func(at time.Time, channel int) {
			seq++
			fmt.Fprintf(&file, `{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d},"arrived":%d}`+"\n", process, seq, at.UnixNano(), channel, arrived.UnixNano())
		}
		takes(then, 7)
		for range 2500 {
			takes(then.Add(lasts), 1+i)
		}
		takes(arrived.Add(-time.Duration(i)*slow), 1+i)
	}
	run(t, command(t, first, "send", writeFile(t, "events.jsonl", file.String())), 0)
	expectPossible(first.Client(), "the file")

	for _, process := range []string{"db-1", "db-2"} {
		export := slices.Collect(strings.Lines(call(t, first.Nodes[0], "GET /v1/events?process="+process, "").body))
		send(t, second.Client(), export[:2]...)
		send(t, second.Client(), export[2:]...)
	}
	expectPossible(second.Client(), "its export")
}

func TestThePageNamesAClockThatMayBeSlow(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, "[[a, b]]")
	postLive(t, cluster, fmt.Sprintf(`{"process":"b","seq":1,"time":%d,"state":{"channel":1}}`, time.Now().Add(-20*time.Second).UnixNano()))
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#slow-clocks:not([hidden])", "May be slow", "b by 2")
}

// postLive sends events as a running process would. What `send` uploads is a history.
func postLive(t *testing.T, cluster *local.Cluster, events ...string) {
	t.Helper()
	await.Until(t, "the request is saved", func() bool {
		return call(t, cluster.Nodes[0], "POST /v1/events", strings.Join(events, "")).status == http.StatusOK
	})
}
