package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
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

func TestAnOldForkIsFoundThoughTheOtherSideKeepsNothingAsOld(t *testing.T) {
	bug, backup := knownbug.Open(t, "old-fork-unseen"), run(nil, "both", 1, 1, 3)
	forked := func(term uint64) bool {
		own, theirs := exchange(t, oldMember(t, run(backup, "apart", term, 100, 3), 0), oldMember(t, run(backup, "group", 2, 200, 20), 10))
		return own.forked(theirs)
	}
	if !forked(3) {
		t.Error("a later term passes for the start of an earlier one")
	}
	if !forked(2) {
		bug.Shows("it passes for a replica that has lagged")
	}
}
