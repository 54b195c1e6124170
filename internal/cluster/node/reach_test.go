package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// breakable is a cluster of two shards, whose links can be cut and whose disks can fail.
type breakable struct {
	members []*member
	cut     func(a, b *member)
}

func startBreakable(t *testing.T, nodes int) breakable {
	t.Helper()
	members := plan(t, nodes, 2, twoEdges)
	for _, m := range members {
		m.config.FS = &slowDisk{FS: m.config.FS}
	}
	cut := cableUp(t, members)
	return breakable{startAll(members), cut}
}

func (m *member) fillDisk() {
	m.config.FS.(*slowDisk).FS.(*vfs.Mem).SetFault(func(op, _ string) error {
		if op == "write" || op == "allocate" || op == "create" {
			return syscall.ENOSPC
		}
		return nil
	})
}

func (m *member) jamDisk() { m.onSync(func() { <-m.t.Context().Done() }) }

func (m *member) request(method, path, body string) func(context.Context) error {
	return func(ctx context.Context) error {
		answer, err := m.Open(ctx, method, path, []byte(body))
		if err != nil {
			return fmt.Errorf("%s %s at %s: %w", method, path, m.config.Address, err)
		}
		defer answer.Close()
		_, err = io.ReadAll(answer)
		return err
	}
}

// answersEverything has each node save, read, follow and change things in both shards.
func answersEverything(t *testing.T, members []*member) {
	t.Helper()
	for i, m := range members {
		seq, passer := 3*i+1, fmt.Sprint("passer", i)
		wait := m.expectViolation(int64(seq + 1))
		m.send(clashing("0", seq, seq+2) + clashing("1", seq, seq+2) + line(passer, 1, 1))
		wait()
		for _, process := range []string{"a0", "a1"} {
			if got := strings.Count(m.events(process), "\n"); got != seq+2 {
				t.Errorf("%s gives %d events of %s, want %d", m.config.Address, got, process, seq+2)
			}
		}
		if found, _ := m.verdicts(client.Query{Status: "violated"}); len(found) < 2*(seq+1) {
			t.Errorf("%s gives %d violations after seq %d", m.config.Address, len(found), seq+2)
		}
		m.must(m.request("POST", node.RetirePath, fmt.Sprintf(`{"process":%q}`, passer)))
		m.must(m.request("POST", node.ClusterPath, fmt.Sprintf(`{"add":%q}`, m.config.Address)))
	}
	for _, m := range members {
		m.must(m.request("PUT", "/v1/rules", twoEdges))
		m.must(m.request("GET", "/v1/rules", ""))
	}
}

func TestEveryNodeAnswersEverythingDespiteOneFault(t *testing.T) {
	// The first of a shard's holders leads it, and is the first to be asked.
	faults := map[string]func(c breakable, first []*member){
		"full disk":  func(_ breakable, first []*member) { first[0].fillDisk() },
		"stuck disk": func(_ breakable, first []*member) { first[0].jamDisk() },
		"cut link":   func(c breakable, first []*member) { c.cut(first[0], first[1]) },
	}
	for name, fault := range faults {
		for _, nodes := range []int{3, 6} {
			for shard := range 2 {
				t.Run(fmt.Sprintf("%s, %d nodes, shard %d", name, nodes, shard), func(t *testing.T) {
					if testing.Short() && shard > 0 {
						t.Skip("slow")
					}
					t.Parallel()
					c := startBreakable(t, nodes)
					fault(c, holders(c.members, shard))
					answersEverything(t, c.members)
				})
			}
		}
	}
}

func TestANodeIsNotReadyWhileOneOfItsReplicasIsLeftOut(t *testing.T) {
	t.Parallel()
	c := startBreakable(t, 3)
	victim := c.members[0]
	victim.config.FS.(*slowDisk).FS.(*vfs.Mem).SetFault(func(op, name string) error {
		if op == "write" && strings.Contains(name, "shard-1") {
			return syscall.EIO
		}
		return nil
	})
	victim.awaitReason("shard 1: cannot write")
	answersEverything(t, []*member{victim})
}

func TestAShardThatWaitsRefusesOnlyItsOwnProcesses(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 4, 2, twoEdges))
	whole, broken := holders(members, 0), holders(members, 1)
	stopAll(members)
	for _, m := range whole {
		m.start()
	}
	for _, m := range whole {
		m.send(clashing(edgeIn(t, 0), 1, 3))
	}
	waiting := whole[slices.IndexFunc(whole, func(m *member) bool { return slices.Contains(broken, m) })]
	waiting.awaitReason("shard 1: waiting to hear from")
	await.Until(t, "it to take SDK clients", func() bool { return waiting.greeting().Ready })
	if err := waiting.request("POST", "/v1/events", clashing(edgeIn(t, 1), 1, 3))(t.Context()); err == nil || errors.Is(err, context.Canceled) {
		t.Errorf("the shard that waits answers %v", err)
	}
}

func TestANodeWhoseShardHasNoQuorumPassesOnAnothersEvents(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 6, 2, twoEdges))
	lost := holders(members, 1)
	stopAll(lost[:2])
	lost[2].awaitReason("no leader")
	lost[2].send(clashing(edgeIn(t, 0), 1, 3))
}
