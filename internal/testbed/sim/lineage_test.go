package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// staysApart checks that for three seconds a node keeps its log as it is, and says why.
func (p play) staysApart(n *Node) {
	before := n.Status()
	p.Run(3 * time.Second)
	if s := n.Status(); s.Ready || s.First != before.First || s.Last != before.Last || !strings.Contains(s.Waiting, "has saved events apart from") {
		p.Failf("node %d has not kept out: %+v", n.ID, s)
	}
}

func TestAMemberThatMissedAMoveRejoins(t *testing.T) {
	for name, after := range map[string]time.Duration{"at once": 0, "once all that it has has expired": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				last := p.c.Status().Last
				p.c.Kill()
				members := slices.Sorted(slices.Values([]uint64{p.b.ID, p.c.ID, 4}))
				p.SetMembers(members)
				p.Await("the move", 5*time.Second, func() bool { return slices.Equal(p.b.Status().Voters, members) })
				if p.Run(after); after > 0 && p.b.Status().First <= last {
					p.Failf("entry %d has not expired", last)
				}
				p.c.Start()
				p.commits(p.c, 3*time.Second)
			})
		})
	}
}

// fork stops all, after b and c have been put back to backups and have run without a. That has run for long meanwhile.
// Each of the pair's restarts raises its term.
func (p play) fork(restarts int) {
	backups := map[*Node]*vfs.Mem{p.b: p.b.Disk.Crash(), p.c: p.c.Disk.Crash()}
	p.Run(5 * time.Second)
	p.a.Kill()
	p.history.forced = true
	for n, backup := range backups {
		n.Kill()
		n.Disk, n.TrustDisk = backup, true
	}
	for range restarts {
		p.b.Start()
		p.c.Start()
		p.commits(p.b, 3*time.Second)
		p.Run(time.Second)
		p.b.Kill()
		p.c.Kill()
	}
	p.b.TrustDisk, p.c.TrustDisk = false, false
}

func TestAForkedHistoryIsNeitherOverwrittenNorElected(t *testing.T) {
	for name, restarts := range map[string]int{"in the next term": 1, "in a far higher term": 5} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				p.fork(restarts)
				p.a.TrustDisk = true
				p.startAll()
				p.staysApart(p.a)
				p.commits(p.b, time.Second)
				p.a.Wipe()
				p.a.Start()
			})
		})
	}
}

func TestBackupsThatHaveOnlyKeptHouseGiveWayToTheCopyWithData(t *testing.T) {
	script(t, func(p play) {
		housekeeping := func(data []byte) replica.Worth {
			if string(data) == "probe" {
				return replica.Housekeeping
			}
			return replica.Data
		}
		for _, n := range []*Node{p.a, p.b, p.c} {
			n.Kill()
			n.Appraise = housekeeping
		}
		p.startAll()
		p.commits(p.a, time.Second)
		p.workload.(*Ledger).rate = 0
		p.Run(time.Second)
		backups := map[*Node]*vfs.Mem{p.b: p.b.Disk.Crash(), p.c: p.c.Disk.Crash()}
		p.workload.(*Ledger).rate = 0.2
		p.Run(2 * time.Second)
		p.workload.(*Ledger).rate = 0
		p.Run(time.Second)
		want := p.a.Machine.(*ledgerMachine).sum
		p.a.Kill()
		p.history.forced = true
		for _, n := range []*Node{p.b, p.c} {
			n.Kill()
			n.Disk, n.TrustDisk = backups[n], true
			n.Start()
		}
		p.commits(p.b, 3*time.Second)
		p.Run(time.Second)
		for _, n := range []*Node{p.b, p.c} {
			n.Kill()
			n.TrustDisk = false
		}
		p.startAll()
		p.Await("all to follow the data", 5*time.Second, p.AllReady)
		if p.b.Machine.(*ledgerMachine).sum != want {
			p.Failf("the backups have overruled the data")
		}
		p.workload.(*Ledger).rate = 0.2
	})
}
