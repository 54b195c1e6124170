package node_test

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/store/vfs"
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

// slowDisk has each sync wait for delay, once that is set. Reads go on meanwhile.
type slowDisk struct {
	vfs.FS
	delay atomic.Pointer[func()]
}

type slowFile struct {
	vfs.File
	disk *slowDisk
}

func (d *slowDisk) Create(name string) (vfs.File, error) { return d.wrap(d.FS.Create(name)) }
func (d *slowDisk) Open(name string) (vfs.File, error)   { return d.wrap(d.FS.Open(name)) }

func (d *slowDisk) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return slowFile{f, d}, nil
}

func (f slowFile) Sync() error {
	if delay := f.disk.delay.Load(); delay != nil {
		(*delay)()
	}
	return f.File.Sync()
}

func (m *member) onSync(delay func()) { m.config.FS.(*slowDisk).delay.Store(&delay) }

// startTrio starts three nodes on disks that can be slowed.
func startTrio(t *testing.T) (follower, other *member) {
	t.Helper()
	members := plan(t, 3, 1, ring(3))
	for _, m := range members {
		m.config.FS = &slowDisk{FS: m.config.FS}
	}
	startAll(members)
	if members[0].metric("skewmon_shard_leader") > 0 {
		return members[1], members[0]
	}
	return members[0], members[1]
}

func TestANodeThatOthersOutpaceSendsItsClientsAway(t *testing.T) {
	t.Parallel()
	follower, _ := startTrio(t)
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
	follower, other := startTrio(t)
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

func TestAReadThatAnotherReplicaBeganIsNotCutShortByOneThatLags(t *testing.T) {
	t.Parallel()
	follower, other := startTrio(t)
	const first = 1200 // two chunks and part of a third
	other.send(lines("t0", 1, first))
	follower.events("t0")
	stuck := make(chan struct{})
	defer close(stuck)
	follower.onSync(func() { <-stuck })
	other.send(lines("t0", first+1, first+10))
	if got := strings.Count(follower.events("t0"), "\n"); got != first+10 {
		t.Errorf("the node shows %d of %d acknowledged events", got, first+10)
	}
}
