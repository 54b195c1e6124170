package coretest

import (
	"errors"
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Archive keeps the heads of a History's pages.
type Archive struct {
	History History
	heads   map[event.Stream][]head
}

type head struct {
	seq   uint64
	label int64
	memo  []byte
}

// NewArchive returns an empty one, with an empty History.
func NewArchive() *Archive { return &Archive{History{}, map[event.Stream][]head{}} }

// Keep takes the head of a page that has just begun.
func (a *Archive) Keep(h *column.Head) {
	a.heads[h.Stream.Stream] = append(a.heads[h.Stream.Stream], head{h.Seq, h.Label, h.Memo()})
}

// from returns the heads from that of the page which has an event.
func (a *Archive) from(stream event.Stream, seq uint64) ([]head, error) {
	heads := a.heads[stream]
	n := sort.Search(len(heads), func(i int) bool { return heads[i].seq > seq })
	if n == 0 {
		return nil, errors.New("no such page")
	}
	return heads[n-1:], nil
}

// Memo implements column.Archive.
func (a *Archive) Memo(stream event.Stream, seq uint64) ([]byte, error) {
	heads, err := a.from(stream, seq)
	if err != nil {
		return nil, err
	}
	return heads[0].memo, nil
}

// Page implements column.Archive. It must not be the newest.
func (a *Archive) Page(stream event.Stream, seq uint64, read func(memo []byte, frames []event.Frame) error) error {
	heads, err := a.from(stream, seq)
	if err != nil {
		return err
	}
	count := 1 << 40
	if len(heads) > 1 {
		count = int(heads[1].seq - heads[0].seq)
	}
	frames, err := a.History.Frames(stream, heads[0].seq, count)
	if err != nil {
		return err
	}
	return read(heads[0].memo, frames)
}

// Drop deletes a process's pages that end before a label, and begin before the one which has a needed event. The newest stays.
func (a *Archive) Drop(needed event.Stream, seq uint64, label int64) {
	var oldest event.Stream
	var first uint64
	for stream, heads := range a.heads {
		for _, h := range heads {
			inTime := stream.Incarnation < needed.Incarnation || stream == needed && h.seq <= seq
			later := stream.Incarnation > oldest.Incarnation || stream == oldest && h.seq > first
			if stream.Process == needed.Process && h.label < label && inTime && later {
				oldest, first = stream, h.seq
			}
		}
	}
	a.keepFrom(oldest, first)
}

// Forget deletes all of a process's pages.
func (a *Archive) Forget(process string) {
	a.keepFrom(event.Stream{Process: process, Incarnation: 1<<64 - 1}, 0)
}

func (a *Archive) keepFrom(oldest event.Stream, first uint64) {
	for stream := range a.History {
		switch {
		case stream == oldest:
			a.heads[stream] = slices.DeleteFunc(a.heads[stream], func(h head) bool { return h.seq < first })
			a.History[stream] = slices.DeleteFunc(a.History[stream], func(f event.Frame) bool { return f.Seq < first })
		case stream.Process == oldest.Process && stream.Incarnation < oldest.Incarnation:
			delete(a.heads, stream)
			delete(a.History, stream)
		}
	}
}

// Gone selects the events that it has deleted.
func (a *Archive) Gone(stream event.Stream, seq uint64) bool {
	return len(a.History[stream]) == 0 || seq < a.History[stream][0].Seq
}
