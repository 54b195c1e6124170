package jsonl

import (
	"slices"
	"strconv"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Lines writes verdicts, one to a line. It remembers the text that most of them share. The zero value is ready.
type Lines struct {
	Text []byte
	// Marks is kept if Marked is set. It spares a compressor its search, which costs more than the writing.
	Marks  []Mark
	Marked bool

	// late belongs to rule.
	rule string
	late bool
	// epsilonText has epsilonSize bytes, or none yet.
	epsilon     time.Duration
	epsilonText [32]byte
	epsilonSize int
	// secondText begins the times of one second, or is all zeros.
	second     int64
	secondText [secondLength]byte
}

// Mark says that the text at an offset is likely to go on as it did at the last mark of its Kind.
type Mark struct {
	At   uint32
	Kind MarkKind
}

// MarkKind is below MarkKinds.
type MarkKind uint8

// Each kind follows a value that differs from line to line.
const (
	markLine MarkKind = iota
	markProcess
	markMeasured
	markUnmeasured
	markTo
	markEpsilon
	markFolded
	markIntervals
	markNextInterval
	markSeq
	markStart
	markEnd
	markOpen
	markState
	// A pair's first process is likelier than its second to be that of the line above.
	markIncarnation
	markNextIncarnation
	// markStatus is the first of one for each status, certainty and likelihood.
	markStatus
	MarkKinds = int(markStatus) + 3*2*3
)

// Reset empties the text, and continues in other memory.
func (l *Lines) Reset(memory []byte) { l.Text, l.Marks = memory[:0], l.Marks[:0] }

func (l *Lines) mark(at int, kind MarkKind) {
	if l.Marked {
		l.Marks = append(l.Marks, Mark{uint32(at), kind})
	}
}

// AppendVerdict appends v as one line, with its newline. An empty cursor is
// left out.
func AppendVerdict(b []byte, v *verdict.Verdict, cursor string) []byte {
	l := Lines{Text: b}
	l.Add(v, []byte(cursor))
	return l.Text
}

// Add is AppendVerdict.
func (l *Lines) Add(v *verdict.Verdict, cursor []byte) {
	b := l.Text
	b = append(AppendString(append(b, `{"rule":`...), v.Rule), `,"processes":[`...)
	for i, name := range v.Processes {
		if i > 0 {
			l.mark(len(b)-1, markProcess)
			b = append(b, ',')
		}
		b = AppendString(b, name)
	}
	b = l.appendFinding(b, v)
	if b = l.appendTime(append(b, `,"from":"`...), v.From); v.Status != verdict.Violated || v.Folded {
		l.mark(len(b)-2, markTo)
		b = l.appendTime(append(b, `,"to":"`...), v.To)
	}
	l.mark(len(b)-2, markEpsilon+MarkKind(varint.Bit(v.Folded, 1)))
	if b = l.appendQualities(b, v); len(cursor) > 0 {
		b = appendString(append(b, `,"cursor":`...), cursor)
	}
	if len(v.Intervals) > 0 {
		l.mark(len(b)-1, markIntervals)
		b = append(l.appendIntervals(append(b, `,"intervals":[`...), v.Intervals), ']')
	}
	// A copy can go on into the next line.
	l.mark(len(b)-3*min(len(v.Intervals), 1), markLine)
	b = append(b, "}\n"...)
	l.Text = b
}

// appendFinding closes the list of processes, and writes the fields that come before the times.
func (l *Lines) appendFinding(b []byte, v *verdict.Verdict) []byte {
	likelihood, kind := v.Likelihood(), markStatus+6*MarkKind(v.Status)
	l.mark(len(b)-1, kind+MarkKind(varint.Bit(v.Proven, 3))+MarkKind(likelihood))
	b = appendKnown(b, `],"status":"`, v.Status.String())
	if v.Status == verdict.Violated {
		b = appendKnown(b, `,"certainty":"`, Certainty(v.Proven))
	}
	if v.Estimated {
		b = strconv.AppendBool(append(b, `,"likely":`...), likelihood == verdict.Likely)
		b = appendExact(append(b, `,"overlap_ns":`...), v.Overlap)
		l.mark(len(b), markUnmeasured-MarkKind(varint.Bit(v.Measured, 1)))
	}
	if v.Status != verdict.Uncertain {
		b = appendKnown(b, `,"basis":"`, BasisOf(v))
	}
	return appendWord(appendWord(b, `,"reason":`, v.Reason.String()), `,"message":`, v.Message)
}

// appendQualities writes the fields between the times and the cursor.
func (l *Lines) appendQualities(b []byte, v *verdict.Verdict) []byte {
	if v.Total != 0 {
		b = AppendSum(append(b, `,"total":`...), v.Total)
	}
	if v.Folded {
		b = append(b, `,"folded":true`...)
	}
	// Whether a predicate of one process is late depends on more than its rule.
	if v.Rule != l.rule {
		l.rule, l.late = v.Rule, (&verdict.Predicate{Rule: v.Rule}).Late()
	}
	if l.late && v.Late() {
		b = append(b, `,"late":true`...)
	}
	if v.Ended {
		b = append(b, `,"ended":true`...)
	}
	if v.Epsilon != l.epsilon || l.epsilonSize == 0 {
		l.epsilon, l.epsilonSize = v.Epsilon, copy(l.epsilonText[:], v.Epsilon.String())
	}
	return append(append(append(b, `,"epsilon":"`...), l.epsilonText[:l.epsilonSize]...), '"')
}

func (l *Lines) appendIntervals(b []byte, all []verdict.Interval) []byte {
	for i := range all {
		in := &all[i]
		if i > 0 {
			l.mark(len(b)-2, markNextInterval)
			b = append(b, ',')
		}
		b = AppendString(append(b, `{"process":`...), in.Process)
		l.mark(len(b)-1, markIncarnation+MarkKind(min(i, 1)))
		b = appendDigits(append(b, `,"incarnation":`...), in.Incarnation)
		l.mark(len(b), markSeq)
		b = appendDigits(append(b, `,"seq":`...), in.Seq)
		l.mark(len(b), markStart)
		if b = l.appendTime(append(b, `,"start":"`...), in.Start); in.Open {
			l.mark(len(b)-2, markOpen)
			b = append(b, `,"end":null`...)
		} else {
			l.mark(len(b)-2, markEnd)
			b = l.appendTime(append(b, `,"end":"`...), in.End)
			l.mark(len(b)-2, markState)
		}
		b = append(AppendState(append(b, `,"state":`...), in.State), '}')
	}
	return b
}

// appendTime is AppendTime and a quote.
func (l *Lines) appendTime(b []byte, ns int64) []byte {
	nanos := uint64(ns - l.second)
	if nanos >= 1e9 || ns < l.second || l.secondText[0] == 0 {
		if b = AppendTime(b, ns); ns >= 0 {
			l.second, l.secondText = ns-ns%1e9, [secondLength]byte(b[len(b)-timeLength:])
		}
		return append(b, '"')
	}
	b = slices.Grow(b, timeLength+1)[:len(b)+timeLength+1]
	text := (*[timeLength + 1]byte)(b[len(b)-timeLength-1:])
	*(*[secondLength]byte)(text[:]), text[timeLength] = l.secondText, '"'
	putNanos((*[timeLength]byte)(text[:]), uint32(nanos))
	return b
}
