package event

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/delta"
	"github.com/skewmon/skewmon/internal/base/varint"
)

// A state that has a list, and over longestUnedited bytes of values, is written as an edit: a delta from the last
// such state since the key frame. The edit is in the event's note, and its row says that it has no state.
const longestUnedited = 128

// editor is either end's memory of the edits since a key frame.
type editor struct {
	// last is the values that the newest made, and made the size of all that they did.
	last []byte
	made int
	// spare serves an encoder.
	spare []byte
}

func (e *editor) rekey() { e.last, e.made = e.last[:0], 0 }

func (e *editor) remember(values []byte) {
	e.last, e.made = append(e.last[:0], values...), e.made+len(values)
}

// append appends the edit that makes some values.
func (e *editor) append(b, values []byte) []byte {
	e.spare = delta.Append(e.spare[:0], e.last, values)
	e.remember(values)
	return varint.AppendBytes(b, e.spare)
}

// edited holds what a frame's edits made.
type edited struct {
	values []byte
	states []editedState
}

// editedState is a record's index, and the size of its values.
type editedState struct{ record, size int }

// readEdit gives a record the state that an edit makes, and reports whether that is a good one.
func (u *Unpacker) readEdit(edit []byte, b *Batch, record int) (ok bool) {
	// A small body must not stand for very much.
	limit, from := min(MaxStateBytes+MaxListBytes, 2*KeyBytes-u.editor.made), len(b.edited.values)
	b.edited.values, ok = delta.Apply(b.edited.values, u.editor.last, edit, limit)
	values, rec := b.edited.values[from:], &b.Records[record]
	if !ok || rec.Facts&HasState != 0 || !u.shape.lists || !u.shape.fits(values) {
		return false
	}
	u.editor.remember(values)
	rec.Facts |= HasState
	b.edited.states = append(b.edited.states, editedState{record, len(values)})
	return true
}

// merge appends to a table the values of a frame that has edits, given the others. It moves the frame's ends to match.
func (e *edited) merge(t *Table, ends []Ends, others []byte) {
	t.Values = slices.Grow(t.Values, len(others)+len(e.values)+padding)
	states, values, before := e.states, e.values, uint32(len(t.Values))
	for i := range ends {
		size := ends[i].Values - before
		t.Values, others, before = append(t.Values, others[:size]...), others[size:], ends[i].Values
		if len(states) > 0 && states[0].record == i {
			t.Values = append(t.Values, values[:states[0].size]...)
			states, values = states[1:], values[states[0].size:]
		}
		ends[i].Values = uint32(len(t.Values))
	}
}

// hasList reports whether any column is one.
func hasList(columns []Column) bool {
	return slices.ContainsFunc(columns, func(c Column) bool { return c.Kind == List })
}
