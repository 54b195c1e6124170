package node_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/await"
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

func TestANodeThatOthersOutpaceSendsItsClientsAway(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 1, ring(3)))
	follower := members[0]
	if follower.metric("skewmon_shard_leader") > 0 {
		follower = members[1]
	}
	wantsClients := func() bool {
		reply := follower.greeting()
		return reply.Ready && !reply.Behind
	}
	await.Until(t, "the node to want clients", wantsClients)
	var slow atomic.Bool
	slow.Store(true)
	follower.config.FS.(*vfs.Mem).SetFault(func(op, _ string) error {
		if op == "sync" && slow.Load() {
			time.Sleep(600 * time.Millisecond)
		}
		return nil
	})
	await.Until(t, "a node that serves, but not the SDK", func() bool { return !follower.greeting().Ready && follower.Ready(t.Context()) == nil })
	slow.Store(false)
	await.Until(t, "the node to want clients again", wantsClients)
}
