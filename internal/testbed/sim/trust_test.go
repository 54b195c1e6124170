package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// filesWith lists those of a node's files that have a prefix, and hold a text.
func filesWith(n *Node, prefix, text string) []string {
	return slices.DeleteFunc(n.Disk.Names(), func(name string) bool {
		data, _ := vfs.ReadFile(n.Disk, name)
		return !strings.HasPrefix(name, prefix) || !bytes.Contains(data, []byte(text))
	})
}

func (p play) wantsAside(n *Node, text string) {
	if len(filesWith(n, "data.aside-", text)) == 0 {
		p.Failf("node %d has set nothing aside that holds %q: %v", n.ID, text, n.Disk.Names())
	}
}

func lose(n *Node, prefix string) {
	for _, name := range filesWith(n, prefix, "") {
		_ = n.Disk.Remove(name) // It was just listed.
	}
}

func (p play) restartTrusted(nodes ...*Node) {
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		n.TrustDisk = true
		n.Start()
		n.TrustDisk = false
	}
}

// leaveAlone makes a the only member, with a log that has begun to expire.
func (p play) leaveAlone() {
	p.SetMembers([]uint64{p.a.ID})
	p.Await("a lone member", 3*time.Second, p.AllReady)
	for _, n := range p.Nodes {
		if n != p.a {
			n.Kill()
		}
	}
	p.Run(5 * time.Second)
	p.rest()
}

func TestAnOrderThatIsUsedUpDoesNotCoverLaterDamage(t *testing.T) {
	script(t, func(p play) {
		p.workload.(*Ledger).keepsAll = true
		p.Run(time.Second)
		segment := oldSegment(p.b)
		p.restartTrusted(p.b)
		p.Run(3 * time.Second)
		p.saveWithout(p.c)
		p.b.Disk.FlipBit(segment, 4000)
		p.a.Kill()
		p.Await("the damage to be found", 2*time.Minute, func() bool { return p.b.Status().Repairs > 0 })
		p.Run(2 * time.Second)
		p.Isolate(p.c.ID, false)
		p.waits("waiting to hear", p.b, p.c)
		p.a.Start()
	})
}

func TestACrashedAbsenteeSetsAsideWhatAnOverrideGaveUp(t *testing.T) {
	for name, away := range map[string]time.Duration{"overwritten": 0, "expired": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				// After a checkpoint, and the expiry that follows it within 100 ms, nothing saves the commit index for a while.
				p.rest()
				p.commits(p.a, time.Second)
				p.Await("a checkpoint", 25*time.Second, func() bool { return p.a.Status().Checkpoint == p.a.Status().Last })
				p.Run(150 * ms)
				p.Isolate(p.c.ID, true)
				_ = p.a.Propose([]byte("acknowledged"))
				p.Run(20 * ms)
				p.overrideWithoutLeader()
				p.Run(away)
				p.a.Start()
				p.Await("its return", 5*time.Second, p.AllReady)
				p.wantsAside(p.a, "acknowledged")
			})
		})
	}
}

func TestACrashedAbsenteeThatSavedItsCommitIndexKeepsItsCopy(t *testing.T) {
	script(t, func(p play) {
		p.rest()
		p.Isolate(p.c.ID, true)
		_ = p.a.Propose([]byte("acknowledged"))
		p.Run(20 * ms)
		p.Await("a checkpoint", 25*time.Second, func() bool { return p.a.Status().Checkpoint == p.a.Status().Last })
		p.Run(20 * ms) // The commit index is saved next.
		p.overrideWithoutLeader()
		p.a.Start()
		p.Run(5 * time.Second)
		if s := p.a.Status(); s.Ready || !strings.Contains(s.Waiting, "has saved events apart") || len(filesWith(p.a, "data/log/", "acknowledged")) == 0 {
			p.Failf("the copy is not kept: %+v", s)
		}
		p.a.Wipe()
		p.a.Start()
	})
}

// overrideWithoutLeader kills a, empties b, and has the group go on from what the isolated c holds.
func (p play) overrideWithoutLeader() {
	p.a.Kill()
	p.b.Wipe()
	p.Isolate(p.c.ID, false)
	p.history.forced = true
	p.restartTrusted(p.b)
	p.resume()
	p.commits(p.b, 3*time.Second)
}

func TestWhatWasNeverCommittedIsNotSetAside(t *testing.T) {
	script(t, func(p play) {
		p.Isolate(p.a.ID, true)
		_ = p.a.Propose([]byte("unacknowledged"))
		p.Run(time.Second)
		p.Isolate(p.a.ID, false)
		p.commits(p.a, 3*time.Second)
		if kept := filesWith(p.a, "", "unacknowledged"); len(kept) > 0 {
			p.Failf("it is kept in %v", kept)
		}
	})
}

func TestTrustCutsNoLogIfNoCheckpointWouldBeLeft(t *testing.T) {
	script(t, func(p play) {
		p.rest()
		all, backup := p.Nodes[:3], p.a.Disk.Crash()
		var logs [][]string
		for _, n := range all {
			n.Disk.FlipBit(oldSegment(n), 10) // Nothing mends a segment's header.
			logs = append(logs, filesWith(n, "data/log/", ""))
		}
		p.restartTrusted(all...)
		p.waits("no checkpoint would outlast a cut", all...)
		for i, n := range all {
			p.wantsKept(n, logs[i]...)
		}
		p.a.Kill()
		p.a.Disk = backup
		p.restartTrusted(all...)
		p.resume()
	})
}

func TestACheckpointDoesNotOpenOnALogThatStartedAfresh(t *testing.T) {
	script(t, func(p play) {
		p.rest()
		old := p.a.Status().Checkpoint
		for _, n := range p.Nodes[:3] {
			n.Kill()
			lose(n, "data/log/")
		}
		p.history.forced = true
		p.restartTrusted(p.Nodes[:3]...)
		if p.Await("a new start", 3*time.Second, p.AllReady); p.a.Status().Applied >= old {
			p.Failf("the old checkpoint is in use")
		}
		p.wantsAside(p.a, "page")
		p.resume()
	})
}

func TestALoneMemberStartsAfreshOnlyOnAnOrderAndKeepsItsData(t *testing.T) {
	for name, harm := range map[string]func(p play){
		"checkpoint": func(p play) { p.a.Disk.FlipBit("data/checkpoint", 5) },
		"segment":    func(p play) { p.a.Disk.FlipBit(oldSegment(p.a), 10) },
		"files that the machine reads": func(p play) {
			for _, page := range filesWith(p.a, "data/machine/", "") {
				_ = vfs.WriteFile(p.a.Disk, page, make([]byte, pageRecords*recordBytes))
			}
		},
		"entries that the machine reads": func(p play) {
			for off := int64(100); off < 8000; off += 50 {
				p.a.Disk.FlipBit(oldSegment(p.a), off)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				p.leaveAlone()
				p.workload.(*Ledger).keepsAll = true
				_ = p.a.Propose([]byte("acknowledged"))
				p.Run(100 * ms)
				p.a.Kill()
				harm(p)
				p.a.Start()
				p.resume()
				p.Await("the advice", 20*time.Second, func() bool { return strings.Contains(p.a.Status().Waiting, "start it afresh") })
				if p.Run(5 * time.Second); len(filesWith(p.a, "data/log/", "acknowledged")) == 0 {
					p.Failf("the log is gone with no order")
				}
				p.history.forced = true
				p.restartTrusted(p.a)
				p.Await("a new start", 5*time.Second, p.AllReady)
				p.wantsAside(p.a, "acknowledged")
				p.wantsAside(p.a, "page")
			})
		})
	}
}
