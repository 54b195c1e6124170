package node_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/sdk"
)

func refusal(t *testing.T, err error) *api.Error {
	t.Helper()
	e, ok := errors.AsType[*api.Error](err)
	if !ok {
		t.Fatalf("want a refusal, got %v", err)
	}
	return e
}

func TestResendsAreComparedWithHistory(t *testing.T) {
	// Of four nodes with one shard, one must ask the others about everything.
	for i, m := range startAll(plan(t, 4, 1, ring(3))) {
		p := fmt.Sprint("p", i)
		m.send(lines(p, 1, 1500))
		m.send(lines(p, 1, 1500))
		m.send(lines(p, 700, 4000))
		m.send(lines(p, 4001, 4002) + lines(p, 3990, 4005))
		for _, c := range []struct {
			body string
			code api.Code
			line int
		}{
			{lines(p, 10, 12) + line(p, 13, -1) + lines(p, 14, 4010), api.CodeConflict, 4},
			{line(p, 4005, 4005) + line(p, 4007, 0), api.CodeSkipped, 2},
		} {
			e := refusal(t, m.settle(m.sending(c.body)))
			if e.Code != c.code || e.Line != c.line || e.Processes[0].NextSeq != 4006 {
				t.Errorf("want %s at line %d, got %+v", c.code, c.line, e)
			}
		}
		exported := m.events(p)
		m.send(exported)
		if saved := strings.Split(strings.TrimSpace(exported), "\n"); len(saved) != 4005 || !strings.Contains(saved[2999], `"channel":3000`) {
			t.Errorf("%d events are saved", len(saved))
		}
		m.send(line(p, 4006, 0) + strings.Replace(line(p, 1, 1), "{", `{"incarnation":2,`, 1))
		if e := refusal(t, m.settle(m.sending(line(p, 4007, 0)))); e.Code != api.CodeSealed {
			t.Errorf("a sealed incarnation got %+v", e)
		}
	}
}

func TestAClusterFormsOnlyWithAllItsFirstMembers(t *testing.T) {
	members := plan(t, 3, 1, ring(3))
	absent := members[2]
	members[0].start()
	members[1].start()
	members[0].awaitReason(absent.config.Address + " does not answer")

	right := absent.config.Peers
	absent.config.Peers = right[1:]
	absent.start()
	members[0].awaitReason("was given other peers")
	absent.stop()
	absent.config.Peers = right
	startAll(members[2:])
	members[0].send(lines("t0", 1, 3))
}

func TestAnotherClustersDataIsTurnedAway(t *testing.T) {
	members := startAll(plan(t, 3, 1, ring(3)))
	stranger := members[2]
	stranger.stop()
	stranger.foundAlone()
	stranger.Client = client.New(stranger.config.Peers, secure.Client{})
	startAll(members[2:])
	stranger.send(lines("t0", 1, 9))
	members[0].send(line("t0", 1, 7))
	await.Until(t, "the refusal", func() bool { return strings.Contains(members[0].log.String(), "belongs to cluster") })
	if got := members[1].events("t0"); strings.Count(got, "\n") != 1 {
		t.Errorf("the cluster has %s", got)
	}

	stranger.stop()
	moved := stranger.config
	moved.Address, moved.Peers = "127.0.0.1:1", []string{"127.0.0.1:1"}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		err = node.Run(t.Context(), listener, moved)
	}
	if err == nil || !strings.Contains(err.Error(), "is the data of node") {
		t.Errorf("a folder under another address gave %v", err)
	}
}

func TestANodeWithAnOldDiskSaysNothingUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 2, ring(4)))
	old := members[0]
	old.send(lines("t0", 1, 5))
	backup := old.config.FS.(*vfs.Mem).Crash()
	old.send(lines("t0", 6, 10))
	for _, m := range members {
		m.stop()
	}
	old.config.FS = backup
	old.start()
	old.awaitReason("shard 0")
	if _, err := old.Events(t.Context(), "t0"); refusal(t, err).Code != api.CodeNoQuorum {
		t.Errorf("reading gave %v", err)
	}
	startAll(members[1:])
	if got := old.events("t0"); strings.Count(got, "\n") != 10 {
		t.Errorf("the node has %s", got)
	}
}

func TestRulesChangeEverywhereAndOutliveTheFile(t *testing.T) {
	members := startAll(plan(t, 4, 3, ring(6)))
	wider := strings.Replace(ring(6), "5ms", "7ms", 1) + "  - [t0, new]\n  - [t3, new]\n"
	apply := func(m *member, ifVersion uint64) error {
		return m.settle(func(ctx context.Context) error {
			_, err := m.ApplyRules(ctx, []byte(wider), 0, ifVersion)
			return err
		})
	}
	members[0].send(lines("new", 1, 2))
	if err := apply(members[3], 1); err != nil {
		t.Fatal(err)
	}
	if err := apply(members[1], 1); refusal(t, err).Code != api.CodeConflict {
		t.Errorf("a change to an old version gave %v", err)
	}
	members[2].stop()
	startAll(members[2:3])
	for _, m := range members {
		m.must(func(ctx context.Context) error {
			got, err := m.Rules(ctx)
			if err == nil && (got.Version != 2 || !strings.Contains(got.Source, "7ms")) {
				t.Errorf("%s has %+v", m.config.Address, got)
			}
			return err
		})
	}
	members[2].send(lines("t0", 1, 2) + lines("t3", 1, 2))
	verdicts, _ := members[1].verdicts(client.Query{Status: "violated", Processes: []string{"new"}})
	if len(verdicts) < 2 || verdicts[0].Epsilon.String() != "7ms" {
		t.Errorf("the new edges gave %+v", verdicts)
	}

	members[2].stop()
	members[2].config.FS = vfs.NewMem(2)
	startAll(members[2:3])
	if !strings.Contains(members[2].log.String(), "the rules file differs") {
		t.Error("a node with another rules file did not say so")
	}
}

func TestSecuredNodesServePeersTheSDKAndHTTP(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "keys")
	if err := secure.Create(dir, []string{"127.0.0.1"}); err != nil {
		t.Fatal(err)
	}
	own, err := secure.LoadNode(filepath.Join(dir, secure.NodeFolder))
	admin, err2 := secure.LoadClient(filepath.Join(dir, string(secure.Admin)))
	if err = errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	members := plan(t, 3, 2, ring(3))
	plain := members[0].Client
	for _, m := range members {
		m.config.Credentials, m.Client = own, client.New([]string{m.config.Address}, admin)
	}
	startAll(members)
	tower, err := sdk.Connect(addresses(members), "t0", sdk.WithCredentials(filepath.Join(dir, string(secure.Send))))
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(tower.Set(sdk.Int("channel", 11)), tower.Flush(t.Context()), tower.Close()); err != nil {
		t.Fatal(err)
	}
	if got := members[1].events("t0"); !strings.Contains(got, `"channel":11`) {
		t.Errorf("saved %s", got)
	}
	if _, err := plain.Status(t.Context(), 1); err == nil {
		t.Error("a client without TLS was answered")
	}
}

func TestStatusAddsUpTheShards(t *testing.T) {
	members := startAll(plan(t, 4, 3, ring(6)))
	for i := range 5 {
		members[0].send(lines(fmt.Sprint("t", i), 1, 4))
	}
	want := api.Counts{Processes: 5, Predicates: 6, Events: 20}
	await.Until(t, "the silent tower to be named", func() bool {
		s, err := members[3].Status(t.Context(), 10)
		got := api.Counts{Processes: s.Counts.Processes, Predicates: s.Counts.Predicates, Events: s.Counts.Events}
		silent := func(w api.Wait) bool { return w.Process == "t5" && w.NeverSeen && w.Predicates == 2 }
		return err == nil && got == want && len(s.Nodes) == 4 && s.Shards == 3 && slices.ContainsFunc(s.Waiting, silent)
	})
}

func TestRulesThatAShardRefusesAreReportedAndNotSpread(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector, its one request outlasts the client's patience")
	}
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	var crowd strings.Builder
	for i := range rules.MaxPairGroup + 1 {
		crowd.WriteString(line(fmt.Sprint("v", i), 1, 1))
	}
	m.send(crowd.String())
	err := m.settle(func(ctx context.Context) error {
		_, err := m.ApplyRules(ctx, []byte("{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [v*], when: a.x == b.x}]}"), 0, 0)
		return err
	})
	if e := refusal(t, err); e.Code != api.CodeBadInput || !strings.Contains(e.Message, fmt.Sprint("would have ", rules.MaxPairGroup+1)) {
		t.Errorf("got %v", e)
	}
	if got, err := m.Rules(t.Context()); err != nil || got.Version != 1 {
		t.Errorf("the rules are at version %d: %v", got.Version, err)
	}
}

func TestAnExportWithAFalseStampCanBeSentAgain(t *testing.T) {
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	m.send(event("late", 1, 9000, `"gap":false`) + event("early", 1, 1000, `"received":[{"process":"late","seq":1,"untimed":true}]`))
	m.send(m.events("early"))
}

func TestTrustingTheOneDiskThatIsLeftRecoversTheCluster(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 2, ring(4)))
	members[0].send(lines("t0", 1, 5) + lines("t2", 1, 5))
	saved := members[0].events("t0") + members[0].events("t2")
	for _, m := range members {
		m.stop()
		m.config.TrustDisk = true
	}
	members[1].config.FS, members[2].config.FS = vfs.NewMem(2), vfs.NewMem(3)
	for _, m := range startAll(members) {
		if got := m.events("t0") + m.events("t2"); got != saved {
			t.Errorf("%s has\n%s\nof\n%s", m.config.Address, got, saved)
		}
	}
}
