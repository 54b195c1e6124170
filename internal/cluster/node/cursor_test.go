package node_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const twoEdges = "epsilon: 5ms\ntopology: [[a0, b0], [a1, b1]]\nrules: [{name: shared, over: neighbours, when: a.channel == b.channel}]"

// edgeIn returns the edge of twoEdges that lies in a shard of a cluster founded with two.
func edgeIn(t *testing.T, shard int) string {
	t.Helper()
	homes := placement.NewPlan(parseRules(t, twoEdges), 2)
	for _, edge := range []string{"0", "1"} {
		if homes.Home("a"+edge) == shard && homes.Home("b"+edge) == shard {
			return edge
		}
	}
	t.Fatalf("no edge lies in shard %d", shard)
	return ""
}

// clashing puts both ends of an edge on one channel at each seq. The last is not decided until another follows.
func clashing(edge string, from, to int) string {
	return lines("a"+edge, from, to) + lines("b"+edge, from, to)
}

// firstCursor follows the verdicts, and returns the cursor of the first line.
func (m *member) firstCursor(after string) string {
	m.t.Helper()
	var first struct{ Cursor string }
	m.must(func(ctx context.Context) error {
		body, err := m.Open(ctx, "GET", "/v1/verdicts?follow=true&progress=10ms&after="+after, nil)
		if err != nil {
			return err
		}
		defer body.Close()
		line, err := bufio.NewReader(body).ReadBytes('\n')
		return errors.Join(err, json.Unmarshal(line, &first))
	})
	return first.Cursor
}

func TestACursorFromNowSkipsNothing(t *testing.T) {
	for name, down := range map[string]int{"no fault": 0, "no quorum": 2, "no replica": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := startAll(plan(t, 6, 2, twoEdges))
			reader, far, edge := holders(members, 0)[0], holders(members, 1), edgeIn(t, 1)
			reader.send(clashing(edge, 1, 3))
			before, _ := reader.verdicts(client.Query{Status: "violated"})
			for _, m := range far {
				await.Until(t, "every replica to judge", func() bool { return m.metric(`skewmon_shard_events_total`) == 6 })
			}
			stopAll(far[:down])
			cursor := reader.firstCursor(api.Now)
			stopAll(far)
			startAll(far)
			reader.send(clashing(edge, 4, 8))
			all, _ := reader.verdicts(client.Query{Status: "violated"})
			want := len(all) - len(before)
			if down == 3 {
				// Nobody could say where the shard stood, so the reader gets too much rather than too little.
				want = len(all)
			}
			if got, _ := reader.verdicts(client.Query{Status: "violated", After: cursor}); len(got) != want || want < 5 {
				t.Errorf("after %s come %d violations, want %d", cursor, len(got), want)
			}
		})
	}
}

// awaitExpiry keeps edges clashing until their verdicts up to seq 5 are gone, and returns their next seq.
func (m *member) awaitExpiry(seq int, edges ...string) int {
	m.t.Helper()
	await.Until(m.t, "the first verdicts to expire", func() bool {
		for _, edge := range edges {
			m.send(clashing(edge, seq, seq))
		}
		seq++
		oldest := int64(math.MaxInt64)
		// Retention may overtake the read.
		err := m.Verdicts(m.t.Context(), client.Query{Status: "all"}, func(line []byte) error {
			v, _, err := jsonl.ParseVerdict(line)
			if err == nil {
				oldest = min(oldest, v.From)
			}
			return err
		})
		return err == nil && oldest > origin+5e9 && oldest != math.MaxInt64
	})
	return seq
}

func TestAnEarlyCursorExpires(t *testing.T) {
	t.Parallel()
	members := plan(t, 6, 2, twoEdges)
	for _, m := range members {
		m.config.Retain = time.Second
	}
	reader := holders(startAll(members), 0)[0]
	cursor := reader.firstCursor("")
	reader.awaitExpiry(1, edgeIn(t, 1))
	// The second is as the second release gave it.
	for _, after := range []string{cursor, cursor[:strings.LastIndex(cursor, ".")] + ".-1"} {
		err := reader.settle(func(ctx context.Context) error {
			return reader.Verdicts(ctx, client.Query{After: after}, func([]byte) error { return nil })
		})
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeExpired {
			t.Errorf("a read after %s gives %v", after, err)
		}
	}
}

func TestAShardIsFollowedWhileItsParentHasNoQuorum(t *testing.T) {
	t.Parallel()
	first := plan(t, 3, 0, twoEdges)
	for _, m := range first {
		m.config.Retain = time.Second
	}
	startAll(first)[0].send(clashing("0", 1, 3) + clashing("1", 1, 3))
	later := newcomers(t, first, 3)
	for _, m := range later {
		m.stop()
		m.config.Retain = time.Second
		m.start()
		m.awaitReason("not a member")
	}
	first[0].beginAdding(later)
	first[0].awaitShards(2)
	members := slices.Concat(first, later)
	parent, child := holders(members, 0), holders(members, 1)
	seq := parent[2].awaitExpiry(4, "0", "1")
	stopAll(parent[:2])
	for _, edge := range []string{"0", "1"} {
		if body, err := child[0].Open(t.Context(), "GET", "/v1/events?retained=true&process=a"+edge, nil); err == nil {
			body.Close()
			wait := child[0].expectViolation(int64(seq + 1))
			child[0].send(clashing(edge, seq, seq+2))
			wait()
			return
		}
	}
	t.Fatal("the child has no edge")
}

// cable carries one node's connections to another, until it is cut.
type cable struct {
	net.Listener
	mu    sync.Mutex
	conns []net.Conn
}

func newCable(t *testing.T, to string) *cable {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	w := &cable{Listener: listener}
	t.Cleanup(w.cut)
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			out, err := net.Dial("tcp", to)
			if err != nil {
				_ = in.Close()
				continue
			}
			w.mu.Lock()
			w.conns = append(w.conns, in, out)
			w.mu.Unlock()
			for _, ends := range [][2]net.Conn{{in, out}, {out, in}} {
				go func() {
					_, _ = io.Copy(ends[0], ends[1])
					_ = ends[0].Close()
				}()
			}
		}
	}()
	return w
}

func (w *cable) cut() {
	_ = w.Close()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, conn := range w.conns {
		_ = conn.Close()
	}
}

// cableUp puts a cable each way between every two unstarted members, and returns what cuts two of them apart.
func cableUp(t *testing.T, members []*member) (cut func(a, b *member)) {
	t.Helper()
	cables := map[[2]*member]*cable{}
	for _, from := range members {
		from.config.DialVia = map[string]string{}
		for _, to := range members {
			if to != from {
				cables[[2]*member{from, to}] = newCable(t, to.config.Address)
				from.config.DialVia[to.config.Address] = cables[[2]*member{from, to}].Addr().String()
			}
		}
	}
	return func(a, b *member) {
		cables[[2]*member{a, b}].cut()
		cables[[2]*member{b, a}].cut()
	}
}

func (m *member) leads(shard int) bool {
	return m.metric(fmt.Sprintf(`skewmon_shard_leader{shard="%d"}`, shard)) == 1
}

func TestOneBrokenLinkHidesNoVerdict(t *testing.T) {
	t.Parallel()
	members := plan(t, 3, 2, twoEdges)
	cut := cableUp(t, members)
	startAll(members)
	var leaders [2]int
	await.Until(t, "the shards to have different leaders", func() bool {
		for shard := range leaders {
			leaders[shard] = slices.IndexFunc(members, func(m *member) bool { return m.leads(shard) })
		}
		return min(leaders[0], leaders[1]) >= 0 && leaders[0] != leaders[1]
	})
	wait := members[leaders[0]].expectViolation(2)
	cut(members[leaders[0]], members[leaders[1]])
	members[3-leaders[0]-leaders[1]].send(clashing(edgeIn(t, 1), 1, 3))
	wait()
}

func TestAReadOfEventsGoesOnPastAnIncarnation(t *testing.T) {
	t.Parallel()
	m := plan(t, 1, 1, oneEdge)[0]
	m.config.Retain = time.Second
	startAll([]*member{m})[0].send(lines("a", 1, 9))
	seq := 0
	beat := func() {
		seq++
		m.send(event("a", seq, 100_000_000+seq*10_000, `"incarnation":2,"state":{"channel":1}`) + event("b", seq, 100_000_000+seq*10_000, `"state":{"channel":2}`))
	}
	read := func(query string) (text string, err error) {
		err = m.settle(func(ctx context.Context) error {
			body, err := m.Open(ctx, "GET", "/v1/events?process=a&incarnation=1&"+query, nil)
			if err != nil {
				return err
			}
			defer body.Close()
			all, err := io.ReadAll(body)
			text = string(all)
			return err
		})
		return text, err
	}
	beat()
	if text, err := read("seq=10&retained=true"); !strings.Contains(text, `"incarnation":2`) {
		t.Errorf("a reader at the end of the first incarnation gets %q, %v", text, err)
	}
	await.Until(t, "the first incarnation to expire", func() bool {
		for range 20 {
			beat()
		}
		text, err := read("seq=5&retained=true")
		return err == nil && (text == "" || !strings.Contains(text, `"seq":1,`) && !strings.Contains(text, `"channel":9`))
	})
	if text, err := read("seq=5"); err == nil || refusal(t, err).Code != api.CodeExpired {
		t.Errorf("a read gives %.100q, %v", text, err)
	}
	if text, err := read("seq=5&retained=true"); !strings.Contains(text, `"incarnation":2`) {
		t.Errorf("what is left is %q, %v", text, err)
	}
}
