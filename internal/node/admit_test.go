package node_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/await"
	"github.com/skewmon/skewmon/internal/client"
	"github.com/skewmon/skewmon/internal/vfs"
	"github.com/skewmon/skewmon/internal/wire"
)

// greeting returns what the node first tells an SDK client.
func (m *member) greeting() (reply wire.Reply) {
	m.t.Helper()
	conn, err := net.Dial("tcp", m.config.Address)
	if err != nil {
		m.t.Fatal(err)
	}
	defer conn.Close()
	if _, err = conn.Write(wire.Hello{}.Append(nil)); err == nil {
		err = wire.NewReader(conn).Reply(&reply)
	}
	if err != nil {
		m.t.Fatal(err)
	}
	return reply
}

// onSync has each sync of the node's disk wait for delay.
func (m *member) onSync(delay func()) {
	m.config.FS.(*vfs.Mem).SetFault(func(op, _ string) error {
		if op == "sync" {
			delay()
		}
		return nil
	})
}

func followerOf(members []*member) (follower, other *member) {
	if members[0].metric("skewmon_shard_leader") > 0 {
		return members[1], members[0]
	}
	return members[0], members[1]
}

func TestANodeThatOthersOutpaceSendsItsClientsAway(t *testing.T) {
	t.Parallel()
	follower, _ := followerOf(startAll(plan(t, 3, 1, ring(3))))
	wantsClients := func() bool {
		reply := follower.greeting()
		return reply.Ready && !reply.Behind
	}
	await.Until(t, "the node to want clients", wantsClients)
	var slow atomic.Bool
	slow.Store(true)
	follower.onSync(func() {
		if slow.Load() {
			time.Sleep(600 * time.Millisecond)
		}
	})
	await.Until(t, "a node that serves, but not the SDK", func() bool { return !follower.greeting().Ready && follower.Ready(t.Context()) == nil })
	slow.Store(false)
	await.Until(t, "the node to want clients again", wantsClients)
}

func TestANodeThatOthersOutpaceShowsTheirVerdicts(t *testing.T) {
	t.Parallel()
	follower, other := followerOf(startAll(plan(t, 3, 1, ring(3))))
	var seen atomic.Int64
	go func() {
		_ = follower.Verdicts(t.Context(), client.Query{Follow: true}, func([]byte) error { seen.Add(1); return nil })
	}()
	clash := func(seq int) {
		other.send(lines("t0", seq, seq+1) + lines("t1", seq, seq+1))
		await.Until(t, "a verdict", func() bool { return seen.Load() > int64(seq-1) })
	}
	clash(1)
	stuck := make(chan struct{})
	defer close(stuck)
	follower.onSync(func() { <-stuck })
	clash(3)
	clash(5)
}
