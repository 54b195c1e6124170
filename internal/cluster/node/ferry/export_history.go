package ferry

import (
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

type pastEntry struct {
	entry.Builder
	items int
}

// pastEntries builds the entries of a reply that hold history. All that it says of one process is in one of them.
type pastEntries struct {
	exporter *Exporter
	machine  *shard.Machine
	tap      *tap
	entries  []*pastEntry
	// id is the newest that the round has used.
	id   entry.ID
	room int
	// until is when the reading must stop.
	until time.Time
	// behind lists the processes that have more than fitted.
	behind []string
}

func (h *pastEntries) size() (bytes int) {
	for _, e := range h.entries {
		bytes += e.Len()
	}
	return bytes
}

// open returns the last entry, or a new one if that is full.
func (h *pastEntries) open() *pastEntry {
	if n := len(h.entries); n > 0 && h.entries[n-1].Len() < entryBytes {
		return h.entries[n-1]
	}
	e := new(pastEntry)
	h.id.Number++
	e.StartCopies(h.id)
	h.entries = append(h.entries, e)
	return e
}

func (h *pastEntries) first() *pastEntry {
	if len(h.entries) == 0 {
		return h.open()
	}
	return h.entries[0]
}

// entryOf returns the entry that a process goes into.
func (h *pastEntries) entryOf(b *backlog) *pastEntry {
	if b.into == nil {
		b.into = h.open()
	}
	return b.into
}

// add copies what it has room for, and lets the processes that are complete go live.
func (h *pastEntries) add(processes []string, from places, undecided Undecided) error {
	room := h.room - h.size()
	if room <= 0 || time.Now().After(h.until) {
		h.behind = append(h.behind, processes...)
		return nil
	}
	all, copies := readGroup(h.machine, processes, from, undecided, room)
	defer h.addStandings(all, copies)
	group, err := h.take(all, h.room)
	if err != nil {
		return err
	}
	// Frames applied between the first read and going live would be missed.
	h.exporter.mu.Lock()
	for _, b := range group {
		h.tap.live[b.process] = true
	}
	h.exporter.mu.Unlock()
	sideBySide(group, func(b *backlog) { b.read(tapBytes, nil) })
	live, err := h.take(group, tapBytes)
	if err == nil && len(live) < len(group) {
		return ErrNoSession // New frames would overtake those that did not fit.
	}
	return err
}

// readGroup reads some of each process's history, as far as there is memory for that.
func readGroup(m *shard.Machine, processes []string, from places, undecided Undecided, room int) (group []*backlog, copies []copying.Copy) {
	for _, process := range processes {
		group = append(group, &backlog{machine: m, process: process})
	}
	var reading atomic.Int64
	admit := func(bytes int) bool { return reading.Add(int64(bytes))-int64(bytes) < readBytes }
	read := func(b *backlog) { b.read(room/len(processes)+1, admit) }
	comparePrints(m, group, from)
	sideBySide(group, func(b *backlog) { b.seek(from[b.process], undecided) })
	copies = beginCopies(group, from)
	sideBySide(group, read)
	return group, copies
}

// take adds what the group has read, and returns those of it that have no more.
func (h *pastEntries) take(group []*backlog, limit int) (complete []*backlog, _ error) {
	for _, b := range group {
		if b.err != nil {
			return nil, b.err
		}
		if b.waits {
			h.await(b)
			continue
		}
		e := h.entryOf(b)
		e.items += b.pour(&e.Builder, limit-h.size()+e.Len())
		if b.more {
			h.behind = append(h.behind, b.process)
		} else {
			complete = append(complete, b)
		}
	}
	return complete, nil
}
