package jsonl

import (
	"slices"
	"strconv"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Lines writes verdicts, one to a line. It remembers the text that most of them share. The zero value is ready.
type Lines struct {
	Text []byte
	// Marks is kept if Marked is set. It spares a compressor its search, which costs more than the writing.
	Marks  []Mark
	Marked bool

	// A predicate's verdicts come in runs, so a line mostly has the names of the one above. head is
	// the text of its rule and pair, and parties that of its first two intervals' streams.
	head    phrase
	rule    string
	pair    [2]string
	late    bool
	parties [2]struct {
		phrase
		event.Stream
	}
	// tail is the field for epsilon.
	tail    phrase
	epsilon time.Duration
	// secondText begins the times of one second, or is all zeros.
	second     int64
	secondText [secondLength]byte
}

// phrase is text that is kept, if it is short. It is moved in one piece of fixed size.
type phrase struct {
	text [80]byte
	size int
}

func (p *phrase) keep(text []byte) {
	if p.size = 0; len(text) <= len(p.text) {
		p.size = copy(p.text[:], text)
	}
}

func (p *phrase) appendTo(b []byte) []byte {
	b = slices.Grow(b, len(p.text))
	*(*[len(p.text)]byte)(b[len(b):cap(b)]) = p.text
	return b[:len(b)+p.size]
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
	// markFinding is the first of one for each of findings.
	markFinding
	MarkKinds = int(markFinding) + statuses*2*3
)

const statuses = int(verdict.Uncertain) + 1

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
	quoted := AppendString(make([]byte, 0, 64), cursor)
	l.Add(v, quoted[1:len(quoted)-1])
	return l.Text
}

// Add is AppendVerdict, for a cursor that needs no escapes.
func (l *Lines) Add(v *verdict.Verdict, cursor []byte) {
	b := l.appendFinding(l.appendHead(l.Text, v.Predicate), v)
	if b = l.appendTime(append(b, `,"from":"`...), v.From); v.Status != verdict.Violated || v.Folded {
		l.mark(len(b)-2, markTo)
		b = l.appendTime(append(b, `,"to":"`...), v.To)
	}
	l.mark(len(b)-2, markEpsilon+MarkKind(varint.Bit(v.Folded, 1)))
	if b = l.appendQualities(b, v); len(cursor) > 0 {
		b = append(append(append(b, `,"cursor":"`...), cursor...), '"')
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

// appendHead opens the line, up to the last process.
func (l *Lines) appendHead(b []byte, p *verdict.Predicate) []byte {
	isPair := len(p.Processes) == 2
	if l.head.size > 0 && isPair && p.Processes[1] == l.pair[1] && p.Processes[0] == l.pair[0] && p.Rule == l.rule {
		return l.head.appendTo(b)
	}
	if p.Rule != l.rule {
		l.rule, l.late = p.Rule, (&verdict.Predicate{Rule: p.Rule}).Late()
	}
	start := len(b)
	b = append(AppendString(append(b, `{"rule":`...), p.Rule), `,"processes":[`...)
	for i, name := range p.Processes {
		if i > 0 {
			l.mark(len(b)-1, markProcess)
			b = append(b, ',')
		}
		b = AppendString(b, name)
	}
	if l.head.size = 0; isPair {
		l.pair = [2]string(p.Processes)
		l.head.keep(b[start:])
	}
	return b
}

// findings has the text from the end of the processes to any overlap, by status, certainty and findingOf's estimate.
var findings = func() (all [statuses * 2 * 3]phrase) {
	for i := range all {
		v := verdict.Verdict{Status: verdict.Status(i / 6), Proven: i/3%2 == 1, Estimated: i%3 > 0, Overlap: int64(i%3 - 1)}
		b := appendKnown(nil, `],"status":"`, v.Status.String())
		if v.Status == verdict.Violated {
			b = appendKnown(b, `,"certainty":"`, Certainty(v.Proven))
		}
		if v.Estimated {
			b = append(strconv.AppendBool(append(b, `,"likely":`...), v.Likelihood() == verdict.Likely), `,"overlap_ns":`...)
		}
		all[findingOf(&v)].keep(b)
	}
	return all
}()

func findingOf(v *verdict.Verdict) uint8 {
	estimate := varint.Bit(v.Estimated, 1+varint.Bit(v.Overlap > 0, 1))
	return 6*uint8(v.Status) + varint.Bit(v.Proven, 3) + estimate
}

// appendFinding closes the list of processes, and writes the fields that come before the times.
func (l *Lines) appendFinding(b []byte, v *verdict.Verdict) []byte {
	finding := findingOf(v)
	l.mark(len(b)-1, markFinding+MarkKind(finding))
	if b = findings[finding].appendTo(b); v.Estimated {
		b = appendExact(b, v.Overlap)
		l.mark(len(b), markUnmeasured-MarkKind(varint.Bit(v.Measured, 1)))
	}
	if v.Status != verdict.Uncertain {
		b = bases[varint.Bit(v.Measured, 1)|varint.Bit(v.Reported, 2)].appendTo(b)
	}
	if v.Reason != verdict.None || v.Message != "" {
		b = appendWord(appendWord(b, `,"reason":`, v.Reason.String()), `,"message":`, v.Message)
	}
	return b
}

var bases = func() (all [4]phrase) {
	for i := range all {
		all[i].keep(appendKnown(nil, `,"basis":"`, basis(i&1 != 0, i&2 != 0)))
	}
	return all
}()

// appendQualities writes the fields between the times and the cursor.
func (l *Lines) appendQualities(b []byte, v *verdict.Verdict) []byte {
	if v.Total != 0 {
		b = AppendSum(append(b, `,"total":`...), v.Total)
	}
	if v.Folded {
		b = append(b, `,"folded":true`...)
	}
	// Whether a predicate of one process is late depends on more than its rule.
	if l.late && v.Late() {
		b = append(b, `,"late":true`...)
	}
	if v.Ended {
		b = append(b, `,"ended":true`...)
	}
	if v.Epsilon == l.epsilon && l.tail.size > 0 {
		return l.tail.appendTo(b)
	}
	start := len(b)
	b, l.epsilon = appendKnown(b, `,"epsilon":"`, v.Epsilon.String()), v.Epsilon
	l.tail.keep(b[start:])
	return b
}

// appendParty opens the interval with an index, up to its seq.
func (l *Lines) appendParty(b []byte, i int, s *event.Stream) []byte {
	side := min(i, 1)
	kept := &l.parties[side]
	if kept.size > 0 && s.Incarnation == kept.Incarnation && s.Process == kept.Process {
		return kept.appendTo(b)
	}
	start := len(b)
	b = AppendString(append(b, `{"process":`...), s.Process)
	l.mark(len(b)-1, markIncarnation+MarkKind(side))
	b = appendDigits(append(b, `,"incarnation":`...), s.Incarnation)
	l.mark(len(b), markSeq)
	b, kept.Stream = append(b, `,"seq":`...), *s
	kept.keep(b[start:])
	return b
}

func (l *Lines) appendIntervals(b []byte, all []verdict.Interval) []byte {
	for i := range all {
		in := &all[i]
		if i > 0 {
			l.mark(len(b)-2, markNextInterval)
			b = append(b, ',')
		}
		b = appendDigits(l.appendParty(b, i, &in.Stream), in.Seq)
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
