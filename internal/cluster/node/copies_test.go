package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// event is a line with an HLC, at some microseconds from the origin.
func event(process string, seq, micros int, rest string) string {
	at := origin + int64(micros)*1000
	return fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"hlc":[%d,0],%s}`+"\n", process, seq, at, at, rest)
}

// stamp is the field that receives such an event's stamp.
func stamp(process string, seq, micros int) string {
	return `"received":[` + strings.Replace(strings.TrimSpace(event(process, seq, micros, "")), ",}", "}", 1) + `]`
}

// a ends before b starts, but only by way of c, which no rule names and whose
// home is neither's. On every count of shards the pair must stay clear.
func TestRelayOnAnotherShardOrdersAPair(t *testing.T) {
	const source = "epsilon: 5ms\ntopology: [[a, b]]\nrules: [{name: shared, over: neighbours, when: a.channel == b.channel}]"
	for _, c := range []struct {
		name, heard string
		violations  int
	}{{"ordered", stamp("a", 2, 1000), 0}, {"unordered", stamp("a", 1, 0), 1}} {
		t.Run(c.name, func(t *testing.T) {
			m := startAll(plan(t, 1, 16, source))[0]
			m.send(event("c", 1, 1200, c.heard) + event("d", 1, 1400, stamp("c", 1, 1200)) +
				event("a", 1, 0, `"state":{"channel":1}`) + event("a", 2, 1000, `"state":{"channel":2}`) + event("a", 3, 90000, `"last":true`) +
				event("b", 1, 0, `"state":{"channel":3}`) + event("b", 2, 2000, `"state":{"channel":1},`+stamp("d", 1, 1400)) + event("b", 3, 90000, `"last":true`))
			// Reading verdicts would answer the question, but the leader must do so unasked.
			await.Until(t, "the answer", func() bool { return m.metric("skewmon_shard_answers_total") > 0 })
			verdicts, _ := m.verdicts(client.Query{})
			if len(verdicts) != c.violations || len(violations(verdicts)) != c.violations {
				t.Errorf("got %+v", verdicts)
			}
		})
	}
}

// The pair e, f needs a long-running relay near its end, and a, b later need its start.
func TestARelayIsAskedAboutTheOldestUnjudgedTime(t *testing.T) {
	const (
		source = "epsilon: 5ms\ntopology: [[a, b], [e, f], [b, e], [w, x], [x, y], [y, z]]\n" +
			"rules: [{name: shared, over: neighbours, when: a.channel == b.channel}]"
		late = 30_000_000
	)
	homes, relay := placement.NewPlan(parseRules(t, source), 2), "c"
	for homes.Home(relay) == homes.Home("a") {
		relay += "1"
	}
	idle := func(process string, micros, channel int) string {
		return event(process, 1, micros, fmt.Sprintf(`"state":{"channel":%d}`, channel))
	}
	var history strings.Builder
	history.WriteString(event(relay, 1, 1200, stamp("a", 2, 1000)))
	for seq := 2; seq < 20_000; seq++ {
		history.WriteString(event(relay, seq, seq*1000, `"gap":false`))
	}
	m := startAll(plan(t, 1, 2, source))[0]
	m.send(history.String() + event(relay, 20_000, late+1200, stamp("e", 2, late+1000)))
	m.send(idle("a", 0, 1) + event("a", 2, 1000, `"state":{"channel":2}`) + event("a", 3, 90000, `"last":true`) + idle("b", 0, 3))
	m.send(idle("e", late, 5) + event("e", 2, late+1000, `"state":{"channel":6}`) + event("e", 3, late+90000, `"last":true`) + idle("f", late, 7) +
		event("f", 2, late+2000, `"state":{"channel":5},`+stamp(relay, 20_000, late+1200)) + event("f", 3, late+90000, `"last":true`))
	m.verdicts(client.Query{})
	m.send(event("b", 2, 2000, `"state":{"channel":1},`+stamp(relay, 1, 1200)) + event("b", 3, 90000, `"last":true`))
	verdicts, _ := m.verdicts(client.Query{Status: "all", Processes: []string{"a"}})
	if len(verdicts) == 0 || slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.Status != verdict.Clear }) {
		t.Errorf("got %+v", verdicts)
	}
}

func TestARelayIsNeverCopied(t *testing.T) {
	t.Parallel()
	source := "epsilon: 5ms\ntopology: [[a, b], [y, z]]\nrules: [{name: shared, over: neighbours, when: a.channel == b.channel}]"
	homes, relay := placement.NewPlan(parseRules(t, source), 2), "c"
	for homes.Home(relay) == homes.Home("a") {
		relay += "1"
	}
	m, seqs, micros, sent := startAll(plan(t, 1, 2, source))[0], map[string]int{}, 0, 0
	next := func(process, rest string) string {
		seqs[process]++
		micros, sent = micros+100, sent+1
		return event(process, seqs[process], micros, rest)
	}
	channel := func(n int) string { return fmt.Sprintf(`"state":{"channel":%d}`, n) }
	latest := func(process string) string { return stamp(process, seqs[process], micros) }
	idle := func(relayed int) {
		var body strings.Builder
		for range relayed {
			micros += 900
			body.WriteString(next(relay, `"gap":false`))
		}
		micros += 100_000
		m.send(body.String() + next("a", channel(2)) + next("b", channel(3)))
	}
	handOver := func() {
		m.send(next("a", channel(1)) + next("a", channel(2)) + next(relay, latest("a")) + next("b", channel(1)+","+latest(relay)) + next("b", channel(3)))
		idle(0)
	}

	idle(1)
	handOver()
	idle(40_000)
	handOver()
	verdicts, _ := m.verdicts(client.Query{})
	if copies := int(m.metric("skewmon_shard_events_total")) - sent; len(verdicts) > 0 || copies > 0 {
		t.Errorf("%d events were copied, and the verdicts are %+v", copies, verdicts)
	}
}

// The pair's shard sees only d, which is healthy. It must blame c, and decide once that reports.
func TestASilentRelayBehindAnotherIsNamedAndDecidesLate(t *testing.T) {
	if testing.Short() {
		t.Skip("it outlasts the wait for a relay")
	}
	t.Parallel()
	const source = "epsilon: 5ms\ntopology: [[a, b]]\nrules: [{name: shared, over: neighbours, when: a.channel == b.channel}]"
	m := startAll(plan(t, 1, 16, source))[0]
	m.send(event("d", 1, 1400, stamp("c", 1, 1200)) +
		event("a", 1, 0, `"state":{"channel":1}`) + event("a", 2, 1000, `"state":{"channel":2}`) + event("a", 3, 90000, `"last":true`) +
		event("b", 1, 0, `"state":{"channel":3}`) + event("b", 2, 2000, `"state":{"channel":1},`+stamp("d", 1, 1400)) + event("b", 3, 90000, `"last":true`))
	has := func(status verdict.Status, rule, message string) func() bool {
		return func() bool {
			verdicts, _ := m.verdicts(client.Query{Status: "all"})
			return slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.Status == status && v.Rule == rule && v.Message == message })
		}
	}
	await.Until(t, "a doubt that names c", has(verdict.Uncertain, "shared", "c"))
	answers := m.metric("skewmon_shard_answers_total")
	m.send(event("c", 1, 1200, stamp("a", 1, 0)))
	await.Until(t, "the leader to ask again", func() bool { return m.metric("skewmon_shard_answers_total") > answers })
	await.Until(t, "the late violation", has(verdict.Violated, "shared/via/c", ""))
}
