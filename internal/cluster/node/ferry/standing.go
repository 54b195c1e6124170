package ferry

import (
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// beginCopies describes the readings of a group that has found its positions.
func beginCopies(group []*backlog, from places) (copies []copying.Copy) {
	for _, b := range group {
		at := from[b.process]
		copies = append(copies, copying.Copy{Process: b.process, Incarnation: at.Last.Incarnation, NextSeq: at.Last.Seq + 1, Sealed: at.Sealed, From: b.pos, Whole: !at.Relay})
	}
	return copies
}

// addStandings follows the group's frames with what they do not say of their processes.
// Since they share an entry, nothing is judged in between.
func (h *pastEntries) addStandings(group []*backlog, copies []copying.Copy) {
	of := map[string]*backlog{}
	for i, b := range group {
		of[b.process] = b
		copies[i].To, copies[i].Whole, copies[i].Stuck = b.pos, copies[i].Whole && !b.more, b.waits
	}
	for _, s := range h.machine.Standings(copies) {
		e := h.entryOf(of[s.Process])
		e.Standing(&s)
		e.items++
	}
}

func (b *backlog) readLapses() {
	if len(b.frames) > 0 {
		b.lapses = b.machine.Lapses(b.process)
	}
}

// addLapse makes the copy leave its groups as its home did, if the process returned at a position.
func (b *backlog) addLapse(into *entry.Builder, pos uint64) {
	for ; len(b.lapses) > 0 && b.lapses[0].Pos <= pos; b.lapses = b.lapses[1:] {
		if lapse := b.lapses[0]; lapse.Pos == pos {
			into.Standing(&entry.Standing{Process: b.process, Incarnation: b.last.Incarnation, NextSeq: b.last.Seq + 1, Left: true, Until: lapse.Until})
		}
	}
}
