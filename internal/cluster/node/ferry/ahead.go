package ferry

import (
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// A home that has lost its disks may lack events that a copy has, and a sender may then put others under their numbers.
// So an importer says what its last event was, and a home sends no more until it has one to compare. If they differ, or
// the home has a later event under a lower number, the copy goes on from the first that is later, with the home's state.

// addPrints is the importer's side.
func (im *Importer) addPrints(behind places) {
	var lasts []event.Stamp
	for process, place := range behind {
		if !place.follows && place.Last != (Mark{}) {
			lasts = append(lasts, place.Last.of(process))
		}
	}
	for i, p := range im.Group.Machine.Prints(lasts) {
		place := behind[lasts[i].Process]
		place.Print = p
		behind[lasts[i].Process] = place
	}
}

// comparePrints is the home's side. It comes before the backlogs find their positions, which are then beyond what was compared.
func comparePrints(m *shard.Machine, group []*backlog, from places) {
	var asked []*backlog
	var lasts []event.Stamp
	var names []string
	for _, b := range group {
		if at := from[b.process]; at.Print != nil {
			asked, lasts, names = append(asked, b), append(lasts, at.Last.of(b.process)), append(names, b.process)
		}
	}
	infos := m.Describe(names)
	for i, own := range m.Prints(lasts) {
		b, at := asked[i], from[names[i]]
		// This replica may only be behind the one that the copy came from.
		ahead, differs := !at.Last.before(Mark{infos[i].Incarnation, infos[i].NextSeq}), own != nil && own.Differs(at.Print)
		b.waits, b.resume, b.pos = ahead, differs, infos[i].Events
		if own == nil || differs {
			b.findAnew(at)
		}
	}
}

// findAnew has a copy go on from the first event that is later than its last, if it has had that one's number.
func (b *backlog) findAnew(at Place) {
	pos, label := b.machine.After(b.process, at.Print)
	began := b.machine.Beyond(event.Stream{Process: b.process, Incarnation: at.Last.Incarnation}, 0)
	if label != 0 && pos >= began && pos < b.machine.Beyond(at.Last.of(b.process).Stream, at.Last.Seq) {
		b.anew, b.pos, b.next, b.resume, b.waits = label, pos, pos, true, false
	}
}

// await has a process listed as Behind once it saves anything, in place of gathering that.
func (h *pastEntries) await(b *backlog) {
	h.exporter.mu.Lock()
	h.tap.awaited[b.process] = true
	h.exporter.mu.Unlock()
	if _, end := h.machine.Extent(b.process); end > b.pos {
		h.behind = append(h.behind, b.process)
	}
}
