package shard

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/memos"
	"github.com/skewmon/skewmon/internal/store/shard/pages"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// A copy of another shard's process may begin, or skip ahead, at a key frame that comes with its home's memo.

// sinceMark is no memo's version. A label follows it, and then the memo.
const sinceMark = 0xf0

// MemoSince adds to a memo that its process was a member from an earlier label on, in time that the copy will never have.
func MemoSince(memo []byte, label int64) []byte {
	return slices.Concat(varint.AppendInts([]byte{sinceMark}, label), memo)
}

// anewMark is like sinceMark, and comes before it.
const anewMark = 0xf1

// MemoAnew adds to a memo that its frame is not among the events that the copy has under its numbers, and begins at a later label.
func MemoAnew(memo []byte, label int64) []byte {
	return slices.Concat(varint.AppendInts([]byte{anewMark}, label), memo)
}

// cutMark returns the label of a memo's mark, or 0 if it lacks that one, and the rest.
func cutMark(memo []byte, mark byte) (label int64, rest []byte) {
	if len(memo) == 0 || memo[0] != mark {
		return 0, memo
	}
	r := varint.NewReader(memo[1:])
	label = r.Int()
	return label, memo[len(memo)-r.Len():]
}

// joinOf returns what a copied frame gives a core.Offer. A memo that cannot be read is as good as none.
func (j *coreJudge) joinOf(f *entry.Frame) (memo []byte, since, anew int64) {
	anew, memo = cutMark(f.Memo, anewMark)
	if since, memo = cutMark(memo, sinceMark); len(memo) == 0 {
		return nil, 0, 0
	}
	memo, err := memos.Current(memo, &f.Frame, int64(j.newest.Epsilon), nil)
	if err != nil {
		return nil, 0, 0
	}
	return memo, since, anew
}

// After returns the position and the label of a process's first event that is later than a copy's last, unless its label is 0.
func (m *Machine) After(process string, last *copying.Print) (pos uint64, label int64) {
	// A read that fails is met again by whoever copies the chunk.
	label, _ = readOne(m, process, func(r *pages.Reader) (label int64) {
		pos, label = r.After(last)
		return label
	})
	return pos, label
}

// MemoAt returns the memo with which a copy can go on at one of a chunk's key frames. It has leads only if the copy's judge can read those.
func (m *Machine) MemoAt(chunk *history.Chunk, frame int, leads bool) ([]byte, error) {
	memo, err := memos.Current(chunk.Memo, &chunk.Frames[0], int64(m.Rules().Set.Epsilon), nil)
	if err != nil {
		return nil, err
	}
	if memo, err = column.MemoAfter(memo, chunk.Frames[:frame]); err != nil || leads {
		return memo, err
	}
	return column.WithoutLeads(memo)
}

// RanSince returns a label before which a process had begun no incarnation after the given one, or 0 if it has no events.
func (m *Machine) RanSince(s event.Stream) int64 {
	return lookAtEach(m, []string{s.Process}, func(_ *coreJudge, sender *senders.Sender) int64 {
		if sender == nil {
			return 0
		}
		return sender.RanSince(s.Incarnation)
	})[0]
}

// Preceding returns the position of a late chunk before which no event can follow any from a label on, or else that of the oldest.
func (m *Machine) Preceding(process string, label int64) uint64 {
	all, _ := m.snapshots(process)
	if all[0].History == nil {
		return 0
	}
	return all[0].History.Near(label, happenedBy)
}

// happenedBy dates the event before a chunk as a walk does. Without bounds that is by its HLC, since a slow clock's labels may be early.
func happenedBy(memo []byte) (int64, bool) {
	label, dated := memos.LabelBefore(memo)
	if h, err := column.ReadHead(memo); err == nil && h.Last.Clock != nil && !h.Last.Clock.Is(clock.Measured) {
		label = max(label, h.Last.HLC.L)
	}
	return label, dated
}

// Prints describes the events that the stamps name, with nil for one that is not kept.
func (m *Machine) Prints(events []event.Stamp) []*copying.Print {
	prints := make([]*copying.Print, len(events))
	names, positions := make([]string, len(events)), make([]uint64, len(events))
	saved := make([]bool, len(events))
	m.look(func() {
		for i, e := range events {
			names[i] = e.Process
			positions[i], saved[i] = m.senders.Position(e.Stream, e.Seq)
		}
	})
	all, _ := m.snapshots(names...)
	for i := range all {
		if saved[i] {
			// A read that fails is met again by whoever copies or judges the chunk.
			_ = readPages(m, &all[i], &prints[i], func(r *pages.Reader) *copying.Print { return r.Print(positions[i]) })
		}
	}
	return prints
}
