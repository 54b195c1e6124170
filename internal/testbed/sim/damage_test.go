package sim

import (
	"errors"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// rest waits until the oldest entries have expired, and then until every member has saved all that it has.
func (p play) rest() {
	p.Await("expiry", 20*time.Second, func() bool {
		return !slices.ContainsFunc(p.members, func(id uint64) bool { return p.Node(id).Status().First == 1 })
	})
	p.workload.(*Ledger).rate = 0
	p.Run(11 * time.Second)
}

func (p play) resume() { p.workload.(*Ledger).rate = 0.2 }

// fullPage names a file of the machine that is complete.
func fullPage(n *Node) string {
	return "data/machine/" + pageName(n.Machine.(*ledgerMachine).records-2*pageRecords)
}

// isSound reports whether the node has the file, with every record intact.
func isSound(n *Node, page string) bool {
	data, err := vfs.ReadFile(n.Disk, page)
	for record := range slices.Chunk(data, recordBytes) {
		if _, ok := vfs.Unseal(record); !ok {
			return false
		}
	}
	return err == nil && len(data) == pageRecords*recordBytes
}

func (p play) wantsKept(n *Node, names ...string) {
	for _, name := range names {
		if !slices.Contains(n.Disk.Names(), name) {
			p.Failf("node %d has deleted %s, and has nothing in its place", n.ID, name)
		}
	}
}

func TestARefillCopiesNoDamage(t *testing.T) {
	script(t, func(p play) {
		p.rest()
		page := fullPage(p.Node(1))
		p.Node(1).Disk.FlipBit(page, 30)
		for _, n := range p.Nodes[1:3] {
			n.Wipe()
			n.Start()
			if p.Await("the refill", 10*time.Second, p.AllReady); !isSound(n, page) {
				p.Failf("node %d has copied the damage", n.ID)
			}
		}
		p.Await("the lender's own repair", 10*time.Second, func() bool { return isSound(p.Node(1), page) })
		p.resume()
	})
}

func TestDamageToAFileThatNobodyReadsIsRepaired(t *testing.T) {
	for name, harm := range map[string]func(*vfs.Mem, string){
		"flipped": func(disk *vfs.Mem, page string) { disk.FlipBit(page, 30) },
		"deleted": func(disk *vfs.Mem, page string) { _ = disk.Remove(page) },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				p.rest()
				page := fullPage(p.b)
				harm(p.b.Disk, page)
				p.Await("the repair", 2*time.Minute, func() bool { return isSound(p.b, page) })
				p.resume()
			})
		})
	}
}

func TestTheOnlyCopyOfADamagedFileIsLeftAlone(t *testing.T) {
	script(t, func(p play) {
		p.SetMembers([]uint64{p.a.ID})
		p.Await("a lone member", 3*time.Second, p.AllReady)
		p.Run(2 * time.Second)
		p.rest()
		backup, page := p.a.Disk.Crash(), fullPage(p.a)
		p.a.Disk.FlipBit(page, 30)
		_ = p.workload.Audit(p.a) // A reader meets the damage.
		_ = p.a.Propose([]byte("next"))
		p.Run(3 * time.Second)
		if p.wantsKept(p.a, "data/checkpoint", page); p.a.Status().Repairs != 1 {
			p.Failf("the damage is not counted once: %+v", p.a.Status())
		}
		p.a.Kill()
		p.a.Disk = backup
		p.a.Start()
		p.resume()
	})
}

func TestACheckpointStaysUntilItsReplacementIsWhole(t *testing.T) {
	script(t, func(p play) {
		p.rest()
		page := fullPage(p.b)
		p.b.Do((*replica.Core).Rebuild)
		p.Await("the copy to begin", 5*time.Second, func() bool { return strings.Contains(p.b.Status().Waiting, "copying") })
		p.Isolate(p.b.ID, true)
		p.Run(10 * time.Second)
		p.wantsKept(p.b, "data/checkpoint", page)
		p.Isolate(p.b.ID, false)
		p.resume()
	})
}

func TestPowerMayFailAtAnyStepOfARepair(t *testing.T) {
	script(t, func(p play) {
		p.Run(2 * time.Second)
		for step := 1; step < 60; step++ {
			p.b.Do((*replica.Core).Rebuild)
			p.Await("the copy to begin", 5*time.Second, func() bool { return strings.Contains(p.b.Status().Waiting, "copying") })
			deaths := p.Stats["died mid-write"]
			p.b.opsLeft = step
			p.Await("its death", 5*time.Second, func() bool { return p.Stats["died mid-write"] > deaths })
			p.Await("its return", 5*time.Second, p.AllReady)
			if s := p.b.Status(); s.Repairs > 0 {
				p.Failf("step %d left the checkpoint damaged", step)
			}
		}
	})
}

func TestMembersThatAreDamagedInDifferentFilesRepairEachOther(t *testing.T) {
	script(t, func(p play) {
		p.rest()
		var pages []string
		for i, n := range p.Nodes[:3] {
			pages = append(pages, "data/machine/"+pageName(n.Machine.(*ledgerMachine).records-uint64(1+i)*pageRecords))
			n.Disk.FlipBit(pages[i], 30)
			_ = p.workload.Audit(n) // A reader meets the damage.
		}
		_ = p.a.Propose([]byte("next"))
		for i, n := range p.Nodes[:3] {
			p.Await("the repair", 2*time.Minute, func() bool { return isSound(n, pages[i]) })
		}
		p.resume()
	})
}

// condemn leaves a node's checkpoint as the bridge does if it finds a file damaged that had no checksum. It gives that a wrong one, and a parity only to the others.
func (p play) condemn(n *Node, page string) {
	data, err := vfs.ReadSealed(n.Disk, "data/checkpoint")
	r := varint.NewReader(data)
	for range 4 {
		r.Uint()
	}
	names := make([]string, r.Count())
	for i := range names {
		names[i], _ = r.Text(), r.Int()
	}
	r.Bytes()
	out := slices.Clone(data[:len(data)-r.Len()])
	for _, name := range names {
		sum := r.Uint()
		if name == path.Base(page) {
			content, _ := vfs.ReadFile(n.Disk, page)
			sum = uint64(^varint.Sum(0, content))
		}
		out = varint.AppendUints(out, sum)
	}
	for _, name := range names {
		r.Text()
		var parity replica.Parity
		if name != path.Base(page) {
			content, _ := vfs.ReadFile(n.Disk, "data/machine/"+name)
			parity.Add(0, content)
		}
		out = varint.AppendBytes(out, string(parity))
	}
	out = append(out, data[len(data)-r.Len():]...)
	if err = errors.Join(err, r.Err(), vfs.WriteFile(n.Disk, "data/checkpoint", vfs.Seal(out))); err != nil {
		p.Failf("%v", err)
	}
}

func TestMembersThatStartWithDifferentBadFilesRepairEachOther(t *testing.T) {
	for name, harm := range map[string]func(play, *Node, string){
		"deleted":           func(_ play, n *Node, page string) { _ = n.Disk.Remove(page) },
		"before an upgrade": func(p play, n *Node, page string) { n.Disk.FlipBit(page, 30); p.condemn(n, page) },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				p.rest()
				var pages []string
				for i, n := range p.Nodes[:3] {
					pages = append(pages, "data/machine/"+pageName(n.Machine.(*ledgerMachine).records-uint64(1+i)*pageRecords))
					n.Kill()
					harm(p, n, pages[i])
				}
				for _, n := range p.Nodes[:3] {
					n.Start()
				}
				for i, n := range p.Nodes[:3] {
					p.Await("the repair", 2*time.Minute, func() bool { return isSound(n, pages[i]) })
				}
				p.resume()
			})
		})
	}
}
