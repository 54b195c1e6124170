package node_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAFollowerFromNowMissesNothingThatStartingNodesDecide(t *testing.T) {
	t.Parallel()
	followThroughRestart(t, 3)
}

func TestAFollowerFromNowMissesNothingThatASurvivorThenDecides(t *testing.T) {
	t.Parallel()
	followThroughRestart(t, 2)
}

// followThroughRestart holds a follower up between two tries, while some crashed nodes start and more is decided.
func followThroughRestart(t *testing.T, crashed int) {
	t.Helper()
	members, edge := startAll(plan(t, 3, 2, twoEdges)), edgeIn(t, 1)
	reader, violated := members[0], client.Query{Status: "violated"}
	reader.send(clashing(edge, 1, 3))
	old, _ := reader.verdicts(violated)
	survivors := members[crashed:]
	members = members[:crashed]
	var disks []vfs.FS
	for _, m := range members {
		disks = append(disks, m.config.FS.(*vfs.Mem).Crash())
	}
	stopAll(members)
	for _, m := range survivors {
		m.awaitReason("shard 0")
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var all, got []string
	restart := sync.OnceFunc(func() {
		for i, m := range members {
			m.config.FS = disks[i]
		}
		startAll(members)
		reader.send(clashing(edge, 4, 9))
		_, all = reader.verdicts(violated)
		time.AfterFunc(20*time.Second, cancel)
	})
	follower := client.Query{Status: "violated", After: api.Now, Follow: true, Left: func(string, error) { restart() }}
	err := reader.Verdicts(ctx, follower, func(line []byte) error {
		_, cursor, err := jsonl.ParseVerdict(line)
		if got = append(got, cursor); cursor == all[len(all)-1] {
			cancel()
		}
		return err
	})
	if want := all[len(old):]; len(old) == 0 || len(want) == 0 || !slices.Equal(got, want) || !errors.Is(err, context.Canceled) {
		t.Errorf("after %d old verdicts, got %q, %v; want %q", len(old), got, err, want)
	}
}

// All that is back of the shard is an empty replica, whose end lies before verdicts that have expired.
func TestAFollowerFromNowOutlivesAnEmptyReplicasWordOnAShard(t *testing.T) {
	t.Parallel()
	members, edge := plan(t, 6, 2, twoEdges), edgeIn(t, 1)
	for _, m := range members {
		m.config.Retain = time.Second
	}
	reader, far := holders(startAll(members), 0)[0], holders(members, 1)
	seq := reader.awaitExpiry(1, edge)
	stopAll(far)
	far[0].config.FS = vfs.NewMem(9)
	far[0].start()
	far[0].awaitReason("shard 1")
	await.Until(t, "the reader to hear only that replica", func() bool {
		status, _ := reader.Status(t.Context(), 0)
		up := slices.DeleteFunc(status.Nodes, func(n api.NodeStatus) bool { return !n.Up })
		return len(up) == 4 && slices.ContainsFunc(up, func(n api.NodeStatus) bool { return n.Address == far[0].config.Address })
	})
	body, err := reader.Open(t.Context(), "GET", "/v1/verdicts?follow=true&status=violated&after=now", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	startAll(far[1:])
	reader.send(clashing(edge, seq, seq+3))
	if line, err := bufio.NewReader(body).ReadString('\n'); !strings.Contains(line, `"status":"violated"`) {
		t.Errorf("the follower gets %q, %v", line, err)
	}
}

// Slow disks keep the parent from parting from its child again, and until then the gate is past the parent's end.
func TestAFollowerFromNowIsNotPlacedInWhatARestoredParentHasLost(t *testing.T) {
	t.Parallel()
	older, newer := splitSince(t)
	followThroughParting(t, older, newer)
}

func TestAFollowerFromNowIsNotPlacedPastAChildThatIsSplitOffAgain(t *testing.T) {
	t.Parallel()
	older, newer := splitSince(t)
	for _, m := range newer {
		m.lose("shard-1")
	}
	followThroughParting(t, older, newer)
}

func followThroughParting(t *testing.T, older, newer []*member) {
	t.Helper()
	for _, m := range older {
		m.config.FS = &slowDisk{FS: m.config.FS}
		m.onSync(func() { time.Sleep(30 * time.Millisecond) })
	}
	restoreToNewerRoster(t, older, newer)
	cursor := newer[0].firstCursor(api.Now)
	err := newer[0].settle(func(ctx context.Context) error {
		return newer[0].Verdicts(ctx, client.Query{After: cursor}, func([]byte) error { return nil })
	})
	if err != nil {
		t.Errorf("a read after %s gives %v", cursor, err)
	}
}

func TestAFollowerFromNowGetsOnlyNewVerdictsOfAShardThatWasAway(t *testing.T) {
	t.Parallel()
	members, edge := startAll(plan(t, 6, 2, twoEdges)), edgeIn(t, 1)
	reader, far, violated := holders(members, 0)[0], holders(members, 1), client.Query{Status: "violated"}
	reader.send(clashing(edge, 1, 3))
	old, _ := reader.verdicts(violated)
	stopAll(far)
	body, err := reader.Open(t.Context(), "GET", "/v1/verdicts?follow=true&status=violated&after=now", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	startAll(far)
	reader.send(clashing(edge, 4, 8))
	_, all := reader.verdicts(violated)
	line, err := bufio.NewReader(body).ReadBytes('\n')
	if _, cursor, _ := jsonl.ParseVerdict(line); len(old) == 0 || cursor != all[len(old)] {
		t.Errorf("after %d old verdicts of %q, the follower begins with %q, %v", len(old), all, cursor, err)
	}
}

func TestAFollowerFromTheStartIsNotMovedOnWithOneFromNow(t *testing.T) {
	t.Parallel()
	members, edge := startAll(plan(t, 6, 2, twoEdges)), edgeIn(t, 1)
	reader, far, violated := holders(members, 0)[0], holders(members, 1), client.Query{Status: "violated"}
	reader.send(clashing(edge, 1, 3))
	_, old := reader.verdicts(violated)
	stopAll(far)
	var fromStart *bufio.Scanner
	for _, after := range []string{api.Now, ""} {
		body, err := reader.Open(t.Context(), "GET", "/v1/verdicts?follow=true&status=violated&after="+after, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer body.Close()
		defer time.AfterFunc(time.Minute, func() { body.Close() }).Stop()
		fromStart = bufio.NewScanner(body)
	}
	time.Sleep(500 * time.Millisecond) // Each has now looked for a feed to share.
	startAll(far)
	reader.send(clashing(edge, 4, 8))
	fromStart.Scan()
	if _, cursor, _ := jsonl.ParseVerdict(fromStart.Bytes()); cursor != old[0] {
		t.Errorf("of %q, the follower begins with %q, %v", old, cursor, fromStart.Err())
	}
}

func TestAReaderThatWaitedMissesNothingOfReplicasThatRestartedMeanwhile(t *testing.T) {
	t.Parallel()
	members, edge := startAll(plan(t, 3, 2, twoEdges)), edgeIn(t, 1)
	reader, violated := members[0], client.Query{Status: "violated"}
	reader.send(clashing(edge, 1, 3))
	var old []string
	for _, m := range members {
		_, old = m.verdicts(violated)
	}
	time.Sleep(time.Second) // A request's own travel is not counted.
	asked := time.Now()
	time.Sleep(time.Second)
	reader.send(clashing(edge, 4, 9))
	_, all := reader.verdicts(violated)
	for i, m := range members {
		m.stop()
		m.start()
		for _, m := range members {
			m.awaitReady()
		}
		// Once all have restarted, none can tell the old verdicts from the new.
		if got, want := reader.countSince(asked, "violated"), len(all)-len(old); want == 0 || got < want || i == 0 && got > want {
			t.Errorf("after %d restarts it gets %d verdicts, and %d are new", i+1, got, want)
		}
	}
}

func TestAFollowerFromNowTakesNoOldPlaceFromANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	members, edge := plan(t, 3, 2, twoEdges), edgeIn(t, 1)
	cut := cableUp(t, members)
	startAll(members)
	cut(members[0], members[1])
	cut(members[0], members[2])
	members[0].awaitReason("shard")
	reader, violated := members[1], client.Query{Status: "violated"}
	reader.send(clashing(edge, 1, 3))
	_, old := reader.verdicts(violated)
	members[2].verdicts(violated)
	time.Sleep(time.Second)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	follower := client.New(addresses(members), secure.Client{})
	defer follower.Close()
	more := sync.OnceFunc(func() { reader.send(clashing(edge, 4, 9)) })
	var first string
	err := follower.Verdicts(ctx, client.Query{Status: "violated", After: api.Now, Follow: true, Left: func(string, error) { more() }}, func(line []byte) error {
		_, first, _ = jsonl.ParseVerdict(line)
		return io.EOF
	})
	if _, all := reader.verdicts(violated); len(old) == 0 || len(all) == len(old) || first != all[len(old)] {
		t.Errorf("after %d old verdicts of %q, the follower begins with %q, %v", len(old), all, first, err)
	}
}

func (m *member) countSince(asked time.Time, status string) int {
	m.t.Helper()
	var text []byte
	m.must(func(ctx context.Context) error {
		body, err := m.Open(ctx, "GET", "/v1/verdicts?status="+status+"&after=now&waited="+time.Since(asked).String(), nil)
		if err == nil {
			defer body.Close()
			text, err = io.ReadAll(body)
		}
		return err
	})
	return bytes.Count(text, []byte("\n"))
}

func TestAReaderThatWaitedMissesNothingOfAShardThatSplitMeanwhile(t *testing.T) {
	t.Parallel()
	members, asked := startAll(plan(t, 3, 0, twoEdges)), time.Now()
	time.Sleep(time.Second)
	reader := members[0]
	reader.send(clashing(edgeIn(t, 0), 1, 5) + clashing(edgeIn(t, 1), 1, 5))
	all, _ := reader.verdicts(client.Query{Status: "violated"})
	reader.beginAdding(newcomers(t, members, 3))
	reader.awaitShards(2)
	if got := reader.countSince(asked, "violated"); got == 0 || got != len(all) {
		t.Errorf("it gets %d verdicts of %d", got, len(all))
	}
}

func TestAFollowerFromNowIsNotHeldBackByAnIdleShardsAbsentParent(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 0, ring(8)))
	members[0].fill(8, 1, 3)
	later := newcomers(t, members, 3)
	members[0].beginAdding(later)
	await.Until(t, "the split", func() bool { r := members[0].roster(); return len(r.Shards) > 1 && r.Moving() == 0 })
	members = append(members, later...)
	for _, m := range members {
		m.roster()
	}
	reader, roster := holders(members, 1)[0], members[0].roster()
	stopAll(holders(members, 0))
	// A shard is read only once its parent has been, up to the split.
	gate, cursor := roster.Shards[1].Gate(), reader.firstCursor(api.Now)
	if parent, _, _ := strings.Cut(strings.Split(cursor, ".")[1], "~"); gate == 0 || parent != strconv.FormatUint(gate, 36) {
		t.Errorf("the split is at %d, and the follower at %s", gate, cursor)
	}
}

func TestAFollowerLeavesANodeThatAloneCannotReachAShard(t *testing.T) {
	t.Parallel()
	members, edge := plan(t, 6, 2, twoEdges), edgeIn(t, 1)
	cut := cableUp(t, members)
	far := holders(startAll(members), 1)
	for _, stranded := range []*member{holders(members, 0)[0], far[0]} {
		after := stranded.firstCursor(api.Now)
		for _, m := range far {
			if m != stranded {
				cut(stranded, m)
			}
		}
		_, old := far[1].verdicts(client.Query{Status: "violated"})
		far[1].send(clashing(edge, 1, len(old)+5))
		if len(old) > 0 {
			after = old[len(old)-1]
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		follower := client.New(addresses([]*member{stranded, far[1]}), secure.Client{})
		// So patient a follower does not leave a node that is merely slow.
		query := client.Query{Status: "violated", After: after, Follow: true, Patience: 2 * time.Second}
		if err := follower.Verdicts(ctx, query, func([]byte) error { return io.EOF }); !errors.Is(err, io.EOF) {
			t.Errorf("it got no verdict: %v", err)
		}
		cancel()
		follower.Close()
	}
}

func TestAReaderThatWaitedMissesNothingThatSilenceDecidedBeforeARestart(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, "max_silence: 3s\n"+ring(3)))[0]
	m.send(lines("t0", 1, 2) + lines("t1", 1, 9) + lines("t2", 1, 9))
	gaps := func() int { all, _ := m.verdicts(client.Query{Status: "uncertain"}); return len(all) }
	time.Sleep(10 * time.Millisecond)
	asked, old := time.Now(), gaps()
	await.Until(t, "the gaps", func() bool { return gaps() > 0 })
	m.stop()
	startAll([]*member{m})
	if want, got := gaps()-old, m.countSince(asked, "uncertain"); got < want {
		t.Errorf("it gets %d verdicts of %d", got, want)
	}
}

// Without it, it would fail over with no place in the shards that are up.
func TestAFollowerFromNowKeepsItsPlaceWhileAnotherShardIsDown(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 6, 2, twoEdges))
	reader := holders(members, 0)[0]
	stopAll(holders(members, 1))
	reader.awaitReady()
	body, err := reader.Open(t.Context(), "GET", "/v1/verdicts?follow=true&progress=10ms&after=now", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	lines := bufio.NewScanner(body)
	await.Until(t, "a cursor to keep", func() bool { return lines.Scan() && !strings.Contains(lines.Text(), "provisional") })
}
