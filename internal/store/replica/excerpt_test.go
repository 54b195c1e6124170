package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// oldMember has an early release's folder, whose log has lost its first entries. An entry is its date, and the run that proposed it.
func oldMember(t *testing.T, entries []wal.Entry, lost int) *Core {
	t.Helper()
	c, err := NewCore(Config{ID: 1, FS: vfs.NewMem(1), Dir: "data", Appraise: func([]byte) Worth { return OldData }, Date: func(data []byte) (date int64) {
		_, _ = fmt.Sscan(string(data), &date)
		return date
	}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	if lost > 0 {
		err = c.log.Reset(uint64(lost), entries[lost-1].Term)
	}
	if err != nil || c.log.Append(entries[lost:]) != nil {
		t.Fatal("cannot write the log")
	}
	last := entries[len(entries)-1]
	c.state.commit, c.applier.saved = last.Index, manifest{Checkpoint: Checkpoint{Index: last.Index}, term: last.Term}
	return c
}

// run adds a term of so many entries, from a date on. Every third has events, as do the first and the last.
func run(log []wal.Entry, name string, term uint64, date, count int) []wal.Entry {
	log = slices.Clone(log)
	for i := range count {
		dated := date + i
		if i%3 != 0 && i != count-1 {
			dated = 0
		}
		log = append(log, wal.Entry{Index: uint64(len(log) + 1), Term: term, Data: fmt.Appendf(nil, "%d %s %9000d", dated, name, i)})
	}
	return log
}

// exchange returns what a member and its peer's report say of their histories.
func exchange(t *testing.T, c, peer *Core) (own, theirs *Lineage) {
	t.Helper()
	sent := &report{lineage: peer.LineageBeside(&Lineage{lastData: c.Lineage().lastData}).since(c.Lineage().lastData)}
	_, m, err := decodeMessage(slices.Concat(encodeMessage(1, sent)...))
	if err != nil {
		t.Fatal(err)
	}
	theirs = &m.(*report).lineage
	return c.LineageBeside(theirs), theirs
}

func TestAnOldReleasesForkIsFoundThoughItsStartHasExpired(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		backup := run(nil, "both", 1, 1, 1+r.IntN(20))
		group := run(backup, "group", 1+r.Uint64N(2), 100, 1+r.IntN(30))
		for forked, log := range map[bool][]wal.Entry{true: run(backup, "apart", 2, 200, 1+r.IntN(30)), false: group[:1+r.IntN(len(group))]} {
			a, b := oldMember(t, group, int(seed)%len(group)), oldMember(t, log, int(seed/3)%min(len(log), len(group)))
			for _, pair := range [][2]*Core{{a, b}, {b, a}} {
				if own, theirs := exchange(t, pair[0], pair[1]); own.forked(theirs) != forked || forked && theirs.Find(own) != Lacks {
					t.Fatalf("seed %d: forked is %v, and the lineages are %+v and %+v", seed, forked, own, theirs)
				}
			}
			// A node asks a witness a second time, if that would show more.
			suspect, witness := b.LineageBeside(), a.LineageBeside()
			if witness.ShowsMoreBeside(suspect) {
				witness = a.LineageBeside(suspect)
			}
			if found := witness.Find(suspect); (found == Holds) == forked {
				t.Fatalf("seed %d: forked is %v, and a witness finds %d", seed, forked, found)
			}
		}
	}
}

func TestALaterTermDoesNotPassForTheStartOfAnEarlierOne(t *testing.T) {
	backup := run(nil, "both", 1, 1, 3)
	if own, theirs := exchange(t, oldMember(t, run(backup, "apart", 3, 100, 3), 0), oldMember(t, run(backup, "group", 2, 200, 20), 10)); !own.forked(theirs) {
		t.Error("it does")
	}
}

// A leader's snapshot empties the log, and so does a history that supplants it.
func TestAnOldLogThatCannotBeComparedIsSetAsideBeforeItGoes(t *testing.T) {
	backup := run(nil, "both", 1, 1, 3)
	group := run(backup, "group", 2, 200, 20)
	for name, c := range map[string]struct {
		log     []wal.Entry
		expired int
		// unsure says that its commit index was never saved.
		unsure, kept bool
	}{
		"it ran apart, and the others keep nothing as old": {run(backup, "apart", 2, 100, 3), 10, false, true},
		"it knows of no commit":                            {run(backup, "apart", 2, 100, 3), 10, true, true},
		"it lagged, and the others have its last entry":    {group[:6], 4, false, false},
		"it lagged, and the others have all":               {group[:6], 0, false, false},
	} {
		for how, giveUp := range map[string]func(*Core) *Job{
			"a snapshot": func(c *Core) *Job {
				c.writer.next.restart = &position{2, 10}
				return c.writeJob()
			},
			"another history": func(c *Core) *Job {
				c.abandonHistory(forcedOn)
				c.applier.mustDiscard = false
				return c.repairJob()
			},
		} {
			member := oldMember(t, c.log, 0)
			if c.unsure {
				member.state.commit, member.applier.saved = 0, manifest{}
			}
			_, theirs := exchange(t, member, oldMember(t, group, c.expired))
			member.peers[2] = &peer{report: &report{lineage: *theirs}}
			if err := giveUp(member).run(); err != nil {
				t.Fatal(err)
			}
			disk, last := member.cfg.FS.(*vfs.Mem), string(c.log[len(c.log)-1].Data[:20])
			kept := slices.ContainsFunc(disk.Names(), func(name string) bool {
				data, _ := vfs.ReadFile(disk, name)
				return strings.Contains(string(data), last)
			})
			if kept != c.kept {
				t.Errorf("%s: after %s, the disk has %v", name, how, disk.Names())
			}
		}
	}
}

func TestALogIsSetAsideBeforeItsFolderGoes(t *testing.T) {
	log := run(nil, "apart", 1, 1, 3)
	disk := oldMember(t, log, 0).cfg.FS.(*vfs.Mem)
	for range 2 {
		if _, err := SetAside(disk, "data"); err != nil {
			t.Fatal(err)
		}
	}
	if err := Uproot(disk, "data"); err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(disk.Names(), func(name string) bool { return strings.HasPrefix(name, "data.aside-upgrade/log/") }) {
		t.Errorf("the disk has %v", disk.Names())
	}
}
