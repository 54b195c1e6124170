package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/wal"
)

// logIsSound reports whether a node would find all its entries after a power cut.
func logIsSound(n *Node) bool {
	log, err := wal.Open(n.Disk.Crash(), "data/log", wal.Options{})
	var read int
	for s := n.Status(); s.First <= s.Last && err == nil; s.First += uint64(read) {
		read, err = log.Check(s.First, s.Last+1, 1<<20)
	}
	return err == nil
}

func segmentsOf(n *Node) []string {
	return slices.DeleteFunc(filesWith(n, "data/log/", ""), func(name string) bool { return !strings.HasSuffix(name, ".log") })
}

func TestLogsThatAreDamagedInDifferentEntriesMendEachOther(t *testing.T) {
	script(t, func(p play) {
		p.rest()
		for i, n := range p.Nodes[:3] {
			p.Isolate(n.ID, true)
			n.Disk.FlipBit(oldSegment(n), int64(500+3000*i))
		}
		for _, n := range p.Nodes[:3] {
			p.Await("the damage to be found", 2*time.Minute, func() bool { return n.Status().Repairs > 0 })
		}
		p.Run(time.Second)
		for _, n := range p.Nodes[:3] {
			p.Isolate(n.ID, false)
		}
		for _, n := range p.Nodes[:3] {
			p.Await("the repair", 2*time.Minute, func() bool { return logIsSound(n) })
		}
		p.resume()
	})
}

func TestADamagedEntryIsMendedWhileTheThirdMemberIsDown(t *testing.T) {
	script(t, func(p play) {
		p.rest()
		p.c.Kill()
		p.b.Disk.FlipBit(oldSegment(p.b), 4000)
		p.Await("the repair", 2*time.Minute, func() bool { return p.b.Status().Repairs > 0 && logIsSound(p.b) })
		p.commits(p.b, time.Second)
		p.c.Start()
		p.resume()
	})
}

func TestHarmToTheNewestEntriesIsFoundThoughTheyAreInMemory(t *testing.T) {
	script(t, func(p play) {
		p.rest()
		segments := segmentsOf(p.b)
		p.b.Disk.FlipBit(segments[len(segments)-1], 30)
		p.Run(2 * time.Minute)
		if !logIsSound(p.b) {
			p.Failf("the damage is still there")
		}
		p.resume()
	})
}

func TestADeletedLogIsWrittenAgain(t *testing.T) {
	for name, notice := range map[string]func(play){
		"by the scrub":                    func(p play) { p.Run(2 * time.Minute) },
		"before the next acknowledgement": func(p play) { p.commits(p.a, time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				p.leaveAlone()
				lose(p.a, "data/log/")
				if notice(p); !logIsSound(p.a) {
					p.Failf("the log is on no disk: %v", p.a.Disk.Names())
				}
				p.a.CutPower()
				p.a.Start()
				p.resume()
			})
		})
	}
}

func TestALoneMemberGoesOnWithADamagedEntryThatItHasApplied(t *testing.T) {
	script(t, func(p play) {
		p.leaveAlone()
		backup, last, files := p.a.Disk.Crash(), p.a.Status().Last, p.a.Disk.Names()
		p.a.Disk.FlipBit(oldSegment(p.a), 4000)
		p.Await("the damage to be found", 2*time.Minute, func() bool { return p.a.Status().Repairs > 0 })
		p.Run(5 * time.Second)
		if s := p.a.Status(); !s.Ready || s.Last != last {
			p.Failf("it has stopped, or cut its log: %+v", s)
		}
		p.wantsKept(p.a, files...)
		p.a.Kill()
		p.a.Disk = backup
		p.a.Start()
		p.resume()
	})
}

func TestALogThatLosesItsMetaFileKeepsItsEntries(t *testing.T) {
	script(t, func(p play) {
		p.rest()
		before := p.b.Status()
		p.b.Kill()
		lose(p.b, "data/log/meta")
		p.b.Start()
		if s := p.b.Status(); s.Last != before.Last {
			p.Failf("it has %+v, and had %+v", s, before)
		}
		p.resume()
	})
}
