package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	model "github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func clientOf(members []*member) *client.Client {
	c := client.New(addresses(members), secure.Client{})
	members[0].t.Cleanup(c.Close)
	return c
}

func takeBackup(t *testing.T, c *client.Client, options backup.Options) (dir string) {
	t.Helper()
	dir = t.TempDir()
	if _, err := backup.Take(t.Context(), c, dir, options); err != nil {
		t.Fatal(err)
	}
	return dir
}

// restore fills the member's folder, on the real disk.
func (m *member) restore(dir string, replaces bool) error {
	from, err := backup.Open(dir)
	if err != nil {
		return err
	}
	m.config.FS, m.config.Rules = vfs.OS{}, nil
	r := node.Restore{From: from, Address: m.config.Address, Dir: m.config.Dir, Peers: m.config.Peers, Replaces: replaces}
	return r.Run(m.t.Context(), func(int) {})
}

// restored returns unstarted members at new addresses.
func restored(t *testing.T, dir string, nodes int) []*member {
	t.Helper()
	members := plan(t, nodes, 0, ring(3))
	for _, m := range members {
		if err := m.restore(dir, false); err != nil {
			t.Fatal(err)
		}
	}
	return members
}

// watchedConn shows each request before it is sent.
type watchedConn struct {
	net.Conn
	see func(request []byte)
}

func (c watchedConn) Write(b []byte) (int, error) {
	c.see(b)
	return c.Conn.Write(b)
}

// atFirstSource returns a client that acts on the first member of which it asks a piece, just before it does.
func atFirstSource(members []*member, act func(*member)) *client.Client {
	var once sync.Once
	c := clientOf(members)
	c.SetDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return watchedConn{conn, func(request []byte) {
			if bytes.HasPrefix(request, []byte("GET "+backup.Path)) {
				once.Do(func() { act(members[slices.Index(addresses(members), address)]) })
			}
		}}, err
	})
	return c
}

func byPredicate(verdicts []verdict.Verdict) map[string]string {
	outlines := map[string]string{}
	for _, v := range verdicts {
		outlines[fmt.Sprint(v.Rule, v.Processes)] += outline(&v) + "\n"
	}
	return outlines
}

// wantsPrefixOf checks that each process has the first of its old events, and at least those that are owed. It returns them.
func (m *member) wantsPrefixOf(old *member, x *oracle.Execution, owed string) (prefix string) {
	m.t.Helper()
	seen := map[string]bool{}
	for _, ev := range x.Events {
		if !ev.Saved || seen[ev.Process] {
			continue
		}
		seen[ev.Process] = true
		got, least := m.events(ev.Process), strings.Count("\n"+owed, fmt.Sprintf("\n{\"process\":%q", ev.Process))
		if !strings.HasPrefix(old.events(ev.Process), got) || strings.Count(got, "\n") < least || least == 0 {
			m.t.Errorf("the events of %s are no prefix, or fewer than the %d acknowledged:\n%s", ev.Process, least, got)
		}
		prefix += got
	}
	return prefix
}

// pause has the intervals that had begun when the sending stopped for a while, and says of each whether it was still open.
type pause map[string]bool

func pauseAfter(t *testing.T, events string) pause {
	t.Helper()
	p, newest := pause{}, map[string]string{}
	for line := range strings.Lines(events) {
		var ev model.Event
		if err := jsonl.ParseEvent([]byte(line), &ev); err != nil {
			t.Fatal(err)
		}
		if ev.HasState {
			cited := fmt.Sprintf("%s/%d/%d", ev.Process, ev.Incarnation, ev.Seq)
			p[newest[ev.Process]], p[cited] = false, true
			newest[ev.Process] = cited
		}
	}
	return p
}

// interrupts reports whether a violation of two intervals may have been waiting for its proof.
func (p pause) interrupts(a, b string) bool {
	aOpen, aBegun := p[a]
	bOpen, bBegun := p[b]
	return aBegun && bBegun && (aOpen || bOpen)
}

// across drops the certainty of the violations that a pause interrupts. Those wait only 5 s
// for their proofs, and a busy machine takes longer over a backup or a restore.
func across(pauses []pause, violations []string) (names []string) {
	for _, name := range violations {
		words := strings.Fields(name)
		if slices.ContainsFunc(pauses, func(p pause) bool { return p.interrupts(words[1], words[2]) }) {
			name = strings.Join(words[:3], " ")
		}
		names = append(names, name)
	}
	return names
}

func TestABackupUnderLoadThatLosesANodeRestoresAPrefixAndGoesOn(t *testing.T) {
	t.Parallel()
	x := execution(2)
	members, bodies := startAll(plan(t, 4, 4, string(x.Rules()))), requests(x, len(x.Events)/150)
	old := &member{Client: clientOf(members), t: t}
	half, late := len(bodies)/2, len(bodies)*7/8
	old.send(strings.Join(bodies[:half], ""))
	var sending sync.WaitGroup
	defer sending.Wait()
	var acknowledged atomic.Int64
	read, cursors := old.verdicts(client.Query{Status: "all"})
	sending.Go(func() {
		for _, body := range bodies[half:late] {
			if err := old.sending(body)(t.Context()); err != nil {
				t.Error(err)
			}
			acknowledged.Add(1)
		}
	})
	await.Until(t, "the load", func() bool { return acknowledged.Load() > 0 })
	owed := strings.Join(bodies[:half+int(acknowledged.Load())], "")
	warnings := 0
	dir := takeBackup(t, atFirstSource(members, func(m *member) { m.stop() }), backup.Options{Warn: func(error) { warnings++ }})
	sending.Wait()
	old.send(strings.Join(bodies[late:], ""))
	want := audit(t, x, old)
	_, lostCursors := old.verdicts(client.Query{Status: "all"})
	if warnings == 0 || len(violations(read)) == 0 || len(violations(read)) == len(want) {
		t.Fatalf("%d shards lost their source, and %d of %d violations came first", warnings, len(violations(read)), len(want))
	}

	for _, nodes := range []int{1, 5} {
		t.Run(fmt.Sprint("on ", nodes), func(t *testing.T) {
			m := startAll(restored(t, dir, nodes))[0]
			prefix := m.wantsPrefixOf(old, x, owed)
			kept, _ := m.verdicts(client.Query{Status: "all"})
			has := byPredicate(kept)
			for predicate, before := range byPredicate(read) {
				if !strings.HasPrefix(has[predicate], before) {
					t.Errorf("before the backup came\n%s\nand it has\n%s", before, has[predicate])
				}
			}
			pauses := []pause{pauseAfter(t, prefix), pauseAfter(t, strings.Join(bodies[:late], ""))}
			want := across(pauses, want)
			m.send(strings.Join(bodies[half:], ""))
			if got := across(pauses, audit(t, x, m)); !slices.Equal(got, want) {
				t.Errorf("it goes on to %d violations, not %d", len(got), len(want))
			}
			rest, _ := m.verdicts(client.Query{After: cursors[len(cursors)-1], Status: "all"})
			if got := across(pauses, violations(slices.Concat(read, rest))); !slices.Equal(got, want) {
				t.Errorf("a cursor from before the backup leads to %d violations, not %d", len(got), len(want))
			}
			err := m.settle(func(ctx context.Context) error {
				return m.Verdicts(ctx, client.Query{After: lostCursors[len(lostCursors)-1]}, func([]byte) error { return nil })
			})
			if got := refusal(t, err); got.Code != api.CodeConflict {
				t.Errorf("a cursor from after the backup gives %v", got)
			}
		})
	}
}

// eventsIn counts what one shard of a restored lone node has of each process, with no other shard running.
func (m *member) eventsIn(index int, processes []string) (counts []uint64) {
	m.t.Helper()
	const id = 4 // The three old members' numbers are not used again.
	g, err := host.Start(host.Config{
		Lineage: []int{index}, Stages: host.NewStages(func() int64 { return 0 }), Limits: func() entry.Tick { return entry.Tick{} },
		Applied: func(*shard.Outcome) {}, Withdrawn: func() {}, Starting: func() bool { return true },
		Ask:     func(context.Context, host.Question) map[uint64]host.Answer { return nil },
		Replica: replica.Config{ID: id, FS: vfs.OS{}, Dir: path.Join(m.config.Dir, fmt.Sprint("shard-", index)), Fresh: true},
	})
	if err != nil {
		m.t.Fatal(err)
	}
	defer g.Close()
	m.must(g.Barrier)
	for _, info := range g.Machine.Describe(processes) {
		counts = append(counts, info.NextSeq)
	}
	return counts
}

// slowShard is a disk on which shard 1 can be made slow to sync.
type slowShard struct {
	vfs.FS
	slow atomic.Bool
}

type slowShardFile struct {
	vfs.File
	disk *slowShard
}

func (d *slowShard) Open(name string) (vfs.File, error) {
	f, err := d.FS.Open(name)
	if err == nil && strings.Contains(name, "shard-1/") {
		f = slowShardFile{f, d}
	}
	return f, err
}

func (f slowShardFile) Sync() error {
	if f.disk.slow.Load() {
		time.Sleep(40 * time.Millisecond)
	}
	return f.File.Sync()
}

func TestNoCopyInABackupIsAheadOfItsHome(t *testing.T) {
	t.Parallel()
	const shards = 2
	processes := []string{"t0", "t1", "t2", "t3"}
	members := plan(t, 3, shards, ring(len(processes)))
	var disks [3]slowShard
	for i, m := range members {
		disks[i].FS, m.config.FS = m.config.FS, &disks[i]
	}
	startAll(members)
	ctx, stop := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	defer sending.Wait()
	defer stop()
	for i, process := range processes {
		sending.Go(func() {
			for seq := 1; members[i%3].sending(line(process, seq, seq*i))(ctx) == nil; {
				seq++
			}
		})
	}
	var dirs []string
	for i := range 6 {
		// The node's own replica of one shard is slow, so it proposes that one's mark late.
		disks[i%3].slow.Store(true)
		dirs = append(dirs, takeBackup(t, members[i%3].Client, backup.Options{}))
		disks[i%3].slow.Store(false)
	}
	stop()
	homes := placement.NewPlan(parseRules(t, ring(len(processes))), shards)
	copies := uint64(0)
	for _, dir := range dirs {
		m := restored(t, dir, 1)[0]
		has := [shards][]uint64{m.eventsIn(0, processes), m.eventsIn(1, processes)}
		for i, process := range processes {
			own, copied := has[homes.Home(process)][i], has[1-homes.Home(process)][i]
			if copied > own {
				t.Errorf("%s has come to %d at home, and its copy to %d", process, own, copied)
			}
			copies += copied
		}
	}
	if copies < 100 {
		t.Errorf("only %d events were copied", copies)
	}
}

func (m *member) planBackup() (plan backup.Plan) {
	m.t.Helper()
	m.must(func(ctx context.Context) error { return m.Call(ctx, http.MethodPost, backup.Path, nil, &plan) })
	return plan
}

func TestAnInterruptedBackupLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	m, dir := startAll(plan(t, 1, 2, ring(4)))[0], t.TempDir()
	// A node lends to no more than eight at once.
	for range 10 {
		ctx, interrupt := context.WithCancel(t.Context())
		_, err := backup.Take(ctx, m.Client, dir, backup.Options{Progress: func(int) { interrupt() }})
		if left, _ := os.ReadDir(dir); !errors.Is(err, context.Canceled) || len(left) > 0 {
			t.Fatalf("it ended with %v, and left %v", err, left)
		}
	}
	// This one is as if killed.
	m.planBackup()
	m.applyRules(ring(5))
	m.send(lines("t0", 1, 3))
}

func TestDamageOnOneReplicaIsNotBackedUp(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 1, ring(3)))
	members[0].send(lines("t0", 1, 100))
	want := members[0].events("t0")
	var warning error
	dir := takeBackup(t, atFirstSource(members, func(m *member) {
		m.disk().FlipBit(path.Join(m.config.Dir, "shard-0/log/0000000000000001.log"), 200)
	}), backup.Options{Warn: func(err error) { warning = err }})
	if !strings.Contains(fmt.Sprint(warning), "the log is damaged") {
		t.Errorf("the warning is %v", warning)
	}
	if got := startAll(restored(t, dir, 1))[0].events("t0"); got != want {
		t.Errorf("restored %s", got)
	}
}

// turnOver sends the towers' events from a seq on, until the log has dropped each segment that it has now. It returns the next seq.
func (m *member) turnOver(next int) int {
	const each = 2000
	for old := m.segments(); slices.ContainsFunc(m.segments(), func(name string) bool { return slices.Contains(old, name) }); next += each {
		m.send(lines("t0", next, next+each-1) + lines("t1", next, next+each-1) + lines("t2", next, next+each-1))
	}
	return next
}

func (m *member) segments() []string {
	return slices.DeleteFunc(m.disk().Names(), func(name string) bool { return !strings.HasSuffix(name, ".log") })
}

func TestABackupOutlastsTheExpiryOfAllThatItCopies(t *testing.T) {
	t.Parallel()
	members := plan(t, 1, 1, ring(3))
	m := members[0]
	m.config.Disk = 1 << 20
	next := startAll(members)[0].turnOver(1)
	newest := next - 1
	dir := takeBackup(t, m.Client, backup.Options{Began: func(int64) { next = m.turnOver(next) }})
	again := startAll(restored(t, dir, 1))[0]
	got := strings.Join(again.ask("/v1/events", past.Period{From: second(newest - 1), To: second(2 * next)}, "process", "t0").lines, "")
	if !strings.Contains(got, fmt.Sprintf(`"seq":%d,`, newest)) || again.metric("skewmon_shard_events_total") != float64(3*newest) {
		t.Errorf("the events do not end at %d", newest)
	}
}

// crowdedDisk reports the free space that it is given. vfs.Mem takes a file that is deleted for freed, even if it is open.
type crowdedDisk struct {
	vfs.FS
	free atomic.Int64
}

func (d *crowdedDisk) Space(string) (free, total int64, _ error) { return d.free.Load(), 1 << 30, nil }

func TestABackupGivesWayOnceItHoldsHalfOfADisksRoom(t *testing.T) {
	t.Parallel()
	members := plan(t, 1, 1, ring(3))
	m, disk := members[0], &crowdedDisk{FS: members[0].config.FS}
	m.config.Disk, m.config.FS = 1<<20, disk
	disk.free.Store(1 << 30)
	plan := startAll(members)[0].planBackup()
	m.config.FS = disk.FS
	piece := backup.Piece{Backup: plan.ID, Node: m.config.Address, File: plan.Shards[0].Sources[0].Parts[0].Name, Size: 1}
	read := func() error { return m.Fill(t.Context(), piece.Node, piece.Path(), make([]byte, 1)) }
	m.turnOver(1)
	if err := read(); err != nil {
		t.Fatalf("with room to spare, a read gives %v", err)
	}
	const smallestSegment = 64 << 10
	disk.free.Store(smallestSegment - 1)
	m.awaitLog("a backup loses this node's files")
	if got := refusal(t, read()); got.Code != api.CodeExpired {
		t.Errorf("a read gives %v", got)
	}
}

func TestABackupGivesOutOnlyItsOwnFiles(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	plan := m.planBackup()
	for name, spoil := range map[string]func(*backup.Piece){
		"another file":    func(p *backup.Piece) { p.File = "../roster" },
		"another shard":   func(p *backup.Piece) { p.Shard = -1 },
		"another backup":  func(p *backup.Piece) { p.Backup++ },
		"no member":       func(p *backup.Piece) { p.Node = newMember(t, node.Config{}).config.Address },
		"a negative size": func(p *backup.Piece) { p.Size = -1 },
		"too much":        func(p *backup.Piece) { p.Size = 1 << 40 },
	} {
		piece := backup.Piece{Backup: plan.ID, Node: m.config.Address, File: plan.Shards[0].Sources[0].Parts[0].Name, Size: 1}
		spoil(&piece)
		if err := m.Fill(t.Context(), m.config.Address, piece.Path(), make([]byte, 1)); !client.Final(err) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
