package jsonl

import (
	"bytes"
	"strconv"

	"github.com/skewmon/skewmon/internal/model/past"
)

// A note is a line about an answer's range of time. Notes come before the answer's other lines.
const notePrefix = `{"note":"`

// The kinds of note.
const (
	NoteExpired   = "expired"
	NoteUndecided = "undecided"
	NoteRounded   = "rounded"
	NoteUncertain = "uncertain"
)

// IsNote reports whether a line is one.
func IsNote(line []byte) bool {
	return bytes.HasPrefix(line, []byte(notePrefix)) && !bytes.Contains(line, []byte(`"process"`))
}

// AppendNote appends one about a period, unless that is empty. A count of 0 is left out.
func AppendNote(b []byte, kind string, p past.Period, count int) []byte {
	if p.Empty() {
		return b
	}
	b = appendKnown(b, notePrefix, kind)
	if p.From > past.Earliest {
		b = appendTimeField(b, `,"from":"`, p.From)
	}
	if p.To < past.Latest {
		b = appendTimeField(b, `,"to":"`, p.To)
	}
	if count > 0 {
		b = appendInt(b, `,"count":`, int64(count))
	}
	return append(b, "}\n"...)
}

// AppendHoles appends a note for each.
func AppendHoles(b []byte, h past.Holes) []byte {
	return AppendNote(AppendNote(b, NoteExpired, h.Expired, 0), NoteUndecided, h.Undecided, h.Waiting)
}

// AppendProcess appends p as one line.
func AppendProcess(b []byte, p *past.Process) []byte {
	b = AppendString(append(b, `{"process":`...), p.Name)
	b = appendTimeField(appendTimeField(b, `,"first":"`, p.First), `,"newest":"`, p.Newest)
	b = appendUint(appendUint(appendUint(b, `,"incarnation":`, p.Incarnation), `,"events":`, p.Kept), `,"expired_events":`, p.Expired)
	return append(strconv.AppendBool(append(b, `,"ended":`...), p.Ended), "}\n"...)
}

// AppendStateAt appends s as one line.
func AppendStateAt(b []byte, s *past.State) []byte {
	b = appendKnown(AppendString(append(b, `{"process":`...), s.Process), `,"certainty":"`, s.Certainty())
	if s.Doubt == "" {
		b = appendKnown(b, `,"basis":"`, basis(s.Measured, s.Reported))
	}
	b = append(appendWord(b, `,"reason":`, string(s.Doubt)), `,"intervals":[`...)
	return append(new(Lines).appendIntervals(b, s.Intervals), "]}\n"...)
}

// SumNames are the fields of a report's line, by past.Column.
var SumNames = [len(past.Sums{})]string{"violations", "proven", "violated_ns", "violated_least_ns", "violated_most_ns", "uncertain_ns", "folded_ns"}

// AppendTotal appends t as one line.
func AppendTotal(b []byte, t *past.Total) []byte {
	b = append(AppendString(append(b, `{"rule":`...), t.Rule), `,"processes":[`...)
	for _, name := range t.Processes {
		b = AppendString(comma(b), name)
	}
	b = append(b, ']')
	for c, name := range SumNames {
		b = strconv.AppendInt(append(AppendString(comma(b), name), ':'), t.Sums[c], 10)
	}
	return append(strconv.AppendInt(append(b, `,"undecided_ns":`...), t.Undecided, 10), "}\n"...)
}

// AppendSpell appends s as one line.
func AppendSpell(b []byte, s *past.Spell) []byte {
	b = appendKnown(AppendString(append(b, `{"rule":`...), s.Rule), `,"certainty":"`, Certainty(s.Proven))
	b = appendInt(appendTimeField(appendTimeField(b, `,"from":"`, s.From), `,"to":"`, s.To), `,"violated_ns":`, s.Length())
	if s.Ongoing {
		b = append(b, `,"ongoing":true`...)
	}
	return append(b, "}\n"...)
}
