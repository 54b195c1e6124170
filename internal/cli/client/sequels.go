package client

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// Sequels holds, for each process of a trace, the greatest reading that follows each of its lines in the same arrival.
// Without it, the first requests of a trace that ends at the present would pass for a history, and be proven by epsilon alone.
type Sequels struct {
	peaks map[string][]peak
	// beforeRepeats lists in order the new lines whose process's next line is a repeat.
	beforeRepeats []int
}

// peak is a line that steps forward, or whose reading none reaches up to the next such step of its arrival.
// That arrival began at line first. Once the trace is read, reading is the sequel of the lines before it.
type peak struct {
	first, line   int
	reading, step int64
}

// ReadSequels reads a trace up to any error, which is left for the upload to meet. Events with no `arrived` count as one arrival.
func ReadSequels(trace io.Reader) Sequels {
	type arrival struct {
		incarnation, next uint64
		measured          event.Measurement
		// newest is the line of its last event, or 0 once a repeat has followed that.
		first, newest int
	}
	sequels, open := Sequels{peaks: map[string][]peak{}}, map[string]*arrival{}
	var ev event.Event
	for lines := jsonl.NewReader(trace); lines.Next(&ev) == nil; {
		a, measured := open[ev.Process], ev.Measured.WithoutSequel()
		if a != nil && (ev.Incarnation < a.incarnation || ev.Incarnation == a.incarnation && ev.Seq < a.next) {
			// A repeated line must not make two files of one.
			if a.newest != 0 {
				sequels.beforeRepeats, a.newest = append(sequels.beforeRepeats, a.newest), 0
			}
			continue
		}
		if ev.Measured.N > 0 {
			continue
		}
		if a == nil || a.incarnation != ev.Incarnation || a.next != ev.Seq || a.measured != measured {
			open[ev.Process] = &arrival{ev.Incarnation, ev.Seq + 1, measured, lines.Line(), lines.Line()}
			continue
		}
		a.next, a.newest = a.next+1, lines.Line()
		peaks := sequels.peaks[ev.Process]
		for n := len(peaks) - 1; n >= 0 && max(ev.Step, peaks[n].step) <= 0 && peaks[n].first == a.first && peaks[n].reading <= ev.Time; n-- {
			peaks = peaks[:n]
		}
		sequels.peaks[ev.Process] = append(peaks, peak{a.first, lines.Line(), ev.Time, ev.Step})
	}
	for _, peaks := range sequels.peaks {
		discountSteps(peaks)
	}
	slices.Sort(sequels.beforeRepeats)
	return sequels
}

func discountSteps(peaks []peak) {
	for i, p := range slices.Backward(peaks) {
		if i+1 < len(peaks) && peaks[i+1].first == p.first {
			p.reading = max(p.reading, peaks[i+1].reading)
		}
		peaks[i].reading = event.BeforeStep(p.reading, p.step)
	}
}

// after returns the sequel of a process's line, or 0.
func (s Sequels) after(process string, line int) int64 {
	peaks := s.peaks[process]
	i := sort.Search(len(peaks), func(i int) bool { return peaks[i].line > line })
	if i == len(peaks) || peaks[i].first > line {
		return 0
	}
	return peaks[i].reading
}

// mark gives its sequel to each process's last line in a request, and to each line before a repeat,
// since a node ends a frame there, and drops the repeat with its sequel. The lines have the given numbers in their trace.
func (s Sequels) mark(request []byte, numbers []int) []byte {
	if len(s.peaks) == 0 {
		return request
	}
	lines, seen := slices.Collect(bytes.Lines(request)), map[string]bool{}
	var ev event.Event
	for i := range slices.Backward(lines) {
		_, beforeRepeat := slices.BinarySearch(s.beforeRepeats, numbers[i])
		if !beforeRepeat && len(seen) == len(s.peaks) {
			continue
		}
		err := jsonl.ParseEvent(bytes.TrimSpace(lines[i]), &ev)
		if err != nil || seen[ev.Process] && !beforeRepeat || s.peaks[ev.Process] == nil {
			continue
		}
		seen[ev.Process] = true
		switch sequel := s.after(ev.Process, numbers[i]); {
		case sequel <= ev.Time || ev.Measured.Sequel != 0:
		case bytes.Contains(lines[i], []byte(`"sequel"`)):
			// It may have an empty one, and no key may come twice.
			ev.Measured.Sequel = sequel
			lines[i] = jsonl.AppendEvent(nil, &ev)
		default:
			// Writing the event anew could more than double a request, and take it past a proxy's limit.
			lines[i] = fmt.Appendf(nil, `%s,"sequel":%d}`+"\n", lines[i][:bytes.LastIndexByte(lines[i], '}')], sequel)
		}
	}
	return bytes.Join(lines, nil)
}
