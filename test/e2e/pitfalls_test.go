package e2e

// These tests cover ways in which stream monitors are known to fail their users.

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestQuietSourceStallsNothingElse(t *testing.T) {
	t.Parallel()
	c := start(t, "[[steady, busy], [busy, absent], [c, d]]").Client()
	steady, busy := &tower{name: "steady"}, &tower{name: "busy"}
	send(t, c, steady.takes(0, 7), busy.takes(0, 1))
	for minute := range 3 {
		ms := (minute + 1) * 60_000
		send(t, c, busy.takes(ms, 7), busy.takes(ms+20, 1), busy.beats(ms+50), steady.beats(ms+50))
		if got := verdicts(t, c, client.Query{Processes: []string{"steady"}}); len(got) != minute+1 || got[minute].From != at(ms) {
			t.Fatalf("after %d conflicts with a tower that only sends heartbeats, got %d verdicts", minute+1, len(got))
		}
	}
	send(t, c, clashes(&tower{name: "c"}, &tower{name: "d"}, 0, 5))
	expectClashes(t, verdicts(t, c, client.Query{Processes: []string{"c"}}), 5)
	if wait := waitsFor(t, c, "absent"); !wait.NeverSeen {
		t.Errorf("got %+v", wait)
	}
	if got := lines(t, c, client.Query{Processes: []string{"absent"}, Status: "all"}); len(got) > 0 {
		t.Errorf("a process that never connected has verdicts: %q", got)
	}
}

func TestThrottledSenderIsNotTakenForIdle(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[fast, slow]]")
	c, fast, slow := cluster.Client(), &tower{name: "fast"}, &tower{name: "slow"}
	send(t, c, slow.takes(0, 2), slow.beats(50), fast.takes(0, 1), fast.takes(100, 7), fast.takes(200, 1), fast.beats(3_600_000))
	// The warning comes after 5 s, which is also the longest timeout short of max_silence.
	watch := launch(t, command(t, cluster, "watch"))
	watch.prints(t, "warning: waiting for slow")
	early := lines(t, c, client.Query{Status: "all"})

	send(t, c, slow.takes(120, 7), slow.takes(180, 2), slow.beats(3_600_000))
	watch.prints(t, "violated (proven")
	late := lines(t, c, client.Query{Status: "all"})
	if len(late) <= len(early) || !slices.Equal(late[:len(early)], early) {
		t.Errorf("verdicts were retracted:\n%q\n%q", early, late)
	}
	for _, line := range late {
		if v, _ := parse(t, line); v.Status == verdict.Clear && v.From < at(180) && v.To > at(120) {
			t.Errorf("the violation's time was declared clear: %s", line)
		}
	}
}

func TestMessageFromTheFutureIsUncertainAndNotRewritten(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	a, b := &tower{name: "a"}, &tower{name: "b"}
	hlc := func(ms, counter int) string { return fmt.Sprintf(`,"hlc":[%d,%d]`, at(ms), counter) }
	stamp := fmt.Sprintf(`,"received":[{"process":"a","seq":2,"time":%d%s}]`, at(165), hlc(165, 0))
	send(t, cluster.Client(),
		a.event(0, hlc(0, 0)+`,"state":{"channel":1}`), a.event(165, hlc(165, 0)), a.event(1000, hlc(1000, 0)+`,"last":true`),
		b.event(0, hlc(0, 0)+`,"state":{"channel":2}`), b.event(100, hlc(165, 1)+stamp), b.event(1000, hlc(1000, 0)+`,"last":true`))
	got := verdicts(t, cluster.Client(), client.Query{})
	if len(got) != 1 || got[0].Reason != verdict.Skew || got[0].From > at(100) || got[0].To < at(100) {
		t.Errorf("want one span of skew, got %q", lines(t, cluster.Client(), client.Query{Status: "all"}))
	}
	expectText(t, call(t, cluster.Nodes[0], "GET /v1/events?process=b", "").body, jsonl.FormatTime(at(100)), jsonl.FormatTime(at(165)))
}

func TestResendAfterALostAcknowledgement(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	a, b := &tower{name: "a"}, &tower{name: "b"}
	for round, node := range cluster.Nodes {
		events, other := clashes(a, b, round, round+1), cluster.Nodes[(round+1)%3]
		send(t, node.Client(), events)
		node.Kill()
		send(t, other.Client(), events)
		if got := call(t, other, postEvents, strings.Replace(events, `"channel":7`, `"channel":8`, 1)); got.status != http.StatusConflict {
			t.Errorf("other content under a saved seq got %d %s", got.status, got.body)
		}
		must(t, cluster.Start(patiently(t)))
	}
	expectClashes(t, verdicts(t, cluster.Client(), client.Query{}), 3)
	if got := call(t, cluster.Nodes[0], "GET /v1/events?process=a", ""); strings.Count(got.body, "\n") != a.seq {
		t.Errorf("after %d events, got:\n%s", a.seq, got.body)
	}
}

func TestSubscriberThatStopsReading(t *testing.T) {
	t.Parallel()
	// This many verdicts are far more than the sockets between the two can hold.
	const count = 40_000
	cluster := start(t, "[[a, b]]")
	conn, err := net.Dial("tcp", cluster.Nodes[0].Address)
	must(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "GET /v1/verdicts?follow=true HTTP/1.1\r\nHost: localhost\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	defer response.Body.Close()
	defer conn.Close() // Before the body, whose Close would read on for ever.

	send(t, cluster.Nodes[0].Client(), clashes(&tower{name: "a"}, &tower{name: "b"}, 0, count))
	var got []*verdict.Verdict
	var cursor string
	for stalled := bufio.NewScanner(response.Body); len(got) < 100 && stalled.Scan(); {
		var v *verdict.Verdict
		v, cursor = parse(t, stalled.Text())
		got = append(got, v)
	}
	// A read gives what is decided so far, and the detector may still be at work.
	await.Until(t, "another node has given the rest", func() bool {
		for _, line := range lines(t, cluster.Nodes[1].Client(), client.Query{After: cursor}) {
			var v *verdict.Verdict
			v, cursor = parse(t, line)
			got = append(got, v)
		}
		return len(got) >= count
	})
	expectClashes(t, got, count)
}

func TestFollowerRidesOutEachNodeKilledOrFrozen(t *testing.T) {
	t.Parallel()
	const rounds, perRound = 6, 50
	cluster := start(t, "[[a, b]]")
	ctx, cancel := context.WithCancel(patiently(t))
	followed, ended := make(chan string, 2*rounds*perRound), make(chan error)
	go func() {
		ended <- cluster.Client().Verdicts(ctx, client.Query{Follow: true}, func(line []byte) error {
			followed <- string(line)
			return nil
		})
	}()
	a, b := &tower{name: "a"}, &tower{name: "b"}
	for round := range rounds {
		node := cluster.Nodes[round%3]
		if round < 3 {
			node.Kill()
		} else {
			must(t, node.Freeze())
		}
		send(t, cluster.Nodes[(round+1)%3].Client(), clashes(a, b, round*perRound, (round+1)*perRound))
		await.Until(t, "the follower has the new verdicts", func() bool { return len(followed) >= (round+1)*perRound })
		must(t, errors.Join(node.Start(), node.Thaw(), cluster.WaitReady(ctx)))
	}
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
	var got []*verdict.Verdict
	for len(followed) > 0 {
		v, _ := parse(t, <-followed)
		got = append(got, v)
	}
	expectClashes(t, got, rounds*perRound)
}

// exactTime has more digits than a double holds.
const exactTime, exactText = "1744817139545250561", "2025-04-16T15:25:39.545250561Z"

// exactEvents clash at exactTime, given once as a number and once as a string.
// The second name would do harm in a page or a terminal that took it for markup.
const (
	oddName     = `<img src=x>\u001b[2J`
	exactEvents = `{"process":"a","seq":1,"time":` + exactTime + `,"state":{"channel":` + exactTime + `}}
{"process":"` + oddName + `","seq":"1","time":"` + exactTime + `","state":{"channel":` + exactTime + `}}
{"process":"a","seq":2,"time":1744817139645250561,"last":true}
{"process":"` + oddName + `","seq":2,"time":1744817139645250561,"last":true}
`
	exactEdges = `[[a, "` + oddName + `"]]`
)

func TestNanosecondsAndOddNamesSurvive(t *testing.T) {
	t.Parallel()
	cluster := start(t, exactEdges)
	run(t, command(t, cluster, "send", writeFile(t, "events.jsonl", exactEvents)), 0)
	expectText(t, call(t, cluster.Nodes[1], "GET /v1/events?process=a", "").body, `"time":"`+exactText+`"`, `"channel":`+exactTime)
	expectText(t, run(t, command(t, cluster, "watch", "--no-follow", "--json"), 0), `"from":"`+exactText+`"`, `"start":"`+exactText+`"`)
	out := run(t, command(t, cluster, "watch", "--no-follow"), 0) + run(t, command(t, cluster, "status"), 0)
	if expectText(t, out, exactText, exactTime, "proven"); strings.Contains(out, "\x1b") {
		t.Errorf("an escape code reached the terminal: %q", out)
	}
}
