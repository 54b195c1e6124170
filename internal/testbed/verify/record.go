package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// forever is the end of what has not ended.
const forever = math.MaxInt64 / 2

// fact is one event as its sender made it.
type fact struct {
	incarnation, seq uint64
	// reading is the sender's clock. at is the true time if exact, and
	// otherwise a moment soon after it.
	reading, at             int64
	channel                 int16
	state, gap, last, exact bool
	// dragged says that its HLC is over epsilon past its reading.
	dragged bool
}

// earliest guards against an event having been noticed late: the reading of a
// healthy clock then says more about the true time.
func (f *fact) earliest() int64 {
	if f.exact || f.reading < f.at-coarsest {
		return f.at
	}
	return min(f.at, f.reading+int64(spread))
}

// eventID names an event. stream counts the process's incarnations from 0.
type eventID struct {
	process, stream uint16
	seq             uint32
}

func (e eventID) compare(o eventID) int {
	return cmp.Or(cmp.Compare(e.stream, o.stream), cmp.Compare(e.seq, o.seq))
}

// interval is what really happened between two events of one process.
type interval struct {
	eventID
	// start and end are readings; from and to are true times. While the interval
	// is open, end, to and closeSeq are those of the newest event.
	start, end, from, to int64
	closeSeq             uint32
	// heard and heardCount locate the messages received just before it opened.
	heard              uint32
	heardCount         uint16
	channel            int16
	fromExact, toExact bool
}

// surelyUntil is a true time that the interval certainly reached, if fromExact.
func (v *interval) surelyUntil() int64 {
	if v.toExact {
		return v.to
	}
	return v.from
}

// stream is one incarnation.
type stream struct {
	incarnation uint64
	// sent, acked and cited are the highest seq that was made, acknowledged, and
	// named by a verdict. readBack is the highest that a node has shown.
	sent, acked, cited, readBack uint32
	// lastAt is the true time of its newest event, and readAt of its last read-back.
	lastAt, readAt int64
}

// window is a stretch of true time.
type window struct{ from, to int64 }

func (w window) String() string { return clock(w.from) + " to " + clock(w.to) }

func (w window) overlaps(from, to int64) bool { return w.from <= to && from <= w.to }

func anyOverlaps(windows []window, from, to int64) bool {
	return slices.ContainsFunc(windows, func(w window) bool { return w.overlaps(from, to) })
}

// process is the recent past of one sender.
type process struct {
	name    string
	id      uint16
	streams []stream
	// began is the true time of its first event.
	began int64
	// intervals holds those from number forgotten on; heard likewise.
	intervals      []interval
	forgotten      int
	heard          []eventID
	heardForgotten uint32
	open           bool
	// refusedAt, if not 0, is when a change was refused during the open interval.
	refusedAt int64
	// unknown lists when its state was not known to the monitor.
	unknown []window
	// dragged runs from the first such event of an incarnation to its end.
	dragged []window
	// waits lists the times for which its events had not been acknowledged, if over epsilon. No bounds are much wider than those.
	waits   []window
	offsets offsets
}

// record holds what the senders did, for as long as a verdict may cite it.
type record struct {
	processes []*process
	byName    map[string]*process
	findings  *findings
}

func newRecord(names []string, found *findings) *record {
	r := &record{byName: map[string]*process{}, findings: found}
	for i, name := range names {
		p := &process{name: name, id: uint16(i)}
		r.processes, r.byName[name] = append(r.processes, p), p
	}
	return r
}

func (p *process) streamOf(incarnation uint64) (int, bool) {
	for i := range slices.Backward(p.streams) {
		if p.streams[i].incarnation == incarnation {
			return i, true
		}
	}
	return 0, false
}

// ended reports whether a later incarnation has replaced the event's.
func (p *process) ended(e eventID) bool { return int(e.stream) < len(p.streams)-1 }

func (p *process) newest() *interval { return &p.intervals[len(p.intervals)-1] }

// closed is the number of intervals that have ever closed.
func (p *process) closed() int {
	if p.open {
		return p.forgotten + len(p.intervals) - 1
	}
	return p.forgotten + len(p.intervals)
}

// search returns the index of the last interval that opened at or before e, or -1.
func (p *process) search(e eventID) int {
	return sort.Search(len(p.intervals), func(i int) bool { return p.intervals[i].compare(e) > 0 }) - 1
}

// find returns the interval that e opened, or nil.
func (p *process) find(e eventID) *interval {
	if i := p.search(e); i >= 0 && p.intervals[i].eventID == e {
		return &p.intervals[i]
	}
	return nil
}

// find returns the interval that a verdict cites, or nil.
func (r *record) find(cited verdict.Interval) *interval {
	p := r.byName[cited.Process]
	if p == nil {
		return nil
	}
	if stream, known := p.streamOf(cited.Incarnation); known {
		return p.find(eventID{p.id, uint16(stream), uint32(cited.Seq)})
	}
	return nil
}

// add takes a process's next event, and the messages that it had just received.
func (r *record) add(p *process, f *fact, heard []towers.Heard) {
	p.began = cmp.Or(p.began, f.at)
	if len(p.streams) == 0 && !f.state {
		// A message can make an event before the first state does.
		p.unknown = append(p.unknown, window{f.earliest(), forever})
	}
	if len(p.streams) == 0 || p.streams[len(p.streams)-1].incarnation != f.incarnation {
		p.streams = append(p.streams, stream{incarnation: f.incarnation})
		p.loseTrack()
		if n := len(p.dragged); n > 0 {
			p.dragged[n-1].to = min(p.dragged[n-1].to, f.at)
		}
	}
	if f.dragged && !anyOverlaps(p.dragged, forever, forever) {
		p.dragged = append(p.dragged, window{f.earliest(), forever})
	}
	s := &p.streams[len(p.streams)-1]
	s.sent, s.lastAt = uint32(f.seq), f.at
	if f.gap {
		p.loseTrack()
	}
	if p.open {
		if p.refusedAt != 0 && f.at > p.refusedAt {
			r.findings.broken(P6, "%s extends an interval with event %d after a refused change, where a gap belongs", p.name, f.seq)
			p.refusedAt = 0
		}
		v := p.newest()
		v.end, v.to, v.toExact, v.closeSeq = max(v.end, f.reading), f.at, f.exact, s.sent
	}
	if f.state {
		r.openInterval(p, f, heard)
	}
	if f.exact {
		p.offsets.note(f.at, f.reading-f.at)
	}
	if f.last {
		p.open = false
	}
}

func (r *record) openInterval(p *process, f *fact, heard []towers.Heard) {
	if n := len(p.unknown); n > 0 && p.unknown[n-1].to == forever {
		p.unknown[n-1].to = f.earliest()
	}
	v := interval{
		eventID: eventID{p.id, uint16(len(p.streams) - 1), uint32(f.seq)}, closeSeq: uint32(f.seq), channel: f.channel,
		start: f.reading, end: f.reading, from: f.earliest(), to: f.at, fromExact: f.exact, toExact: f.exact,
		heard: p.heardForgotten + uint32(len(p.heard)),
	}
	for _, h := range heard {
		// A sender whose first event is not recorded yet is passed over, which
		// can only make the check of causality more lenient.
		if stream, ok := r.processes[h.From].streamOf(h.Incarnation); ok {
			p.heard = append(p.heard, eventID{uint16(h.From), uint16(stream), uint32(h.Seq)})
			v.heardCount++
		}
	}
	p.intervals, p.open, p.refusedAt = append(p.intervals, v), true, 0
}

// loseTrack closes the open interval at its newest event.
func (p *process) loseTrack() {
	if p.open {
		p.unknown = append(p.unknown, window{p.newest().to, forever})
	}
	p.open, p.refusedAt = false, 0
}

// refuse notes that the SDK refused a change while the interval opened by seq was its newest.
func (p *process) refuse(seq uint64, at int64) {
	if p.open && p.refusedAt == 0 && uint64(p.newest().seq) == seq {
		p.refusedAt = at
	}
}

// noteWait looks at how long the oldest event that is not acknowledged has waited by a true time.
func (p *process) noteWait(at int64) {
	n := len(p.streams) - 1
	if n < 0 || len(p.intervals) == 0 || p.streams[n].acked >= p.streams[n].sent {
		return
	}
	// The interval's start stands for a heartbeat's time.
	since := p.intervals[max(p.search(eventID{p.id, uint16(n), p.streams[n].acked + 1}), 0)].from
	switch last := len(p.waits) - 1; {
	case at-since <= int64(epsilon):
	case last >= 0 && p.waits[last].from == since:
		p.waits[last].to = max(p.waits[last].to, at)
	default:
		p.waits = append(p.waits, window{since, at})
	}
}

// longestWait returns that of the events in a window.
func (p *process) longestWait(w window) (longest int64) {
	for _, wait := range p.waits {
		if wait.overlaps(w.from, w.to) {
			longest = max(longest, wait.length())
		}
	}
	return longest
}

func (p *process) acknowledge(incarnation, seq uint64) {
	if i, ok := p.streamOf(incarnation); ok {
		p.streams[i].acked = max(p.streams[i].acked, uint32(seq))
	}
}

// forget drops the intervals that ended before a true time, but for the newest.
func (p *process) forget(before int64) {
	n := sort.Search(max(len(p.intervals)-1, 0), func(i int) bool { return p.intervals[i].to >= before })
	if n == 0 {
		return
	}
	p.intervals, p.forgotten = p.intervals[n:], p.forgotten+n
	first := p.intervals[0].heard
	p.heard, p.heardForgotten = p.heard[first-p.heardForgotten:], first
	p.unknown = slices.DeleteFunc(p.unknown, func(w window) bool { return w.to < before })
	p.waits = slices.DeleteFunc(p.waits, func(w window) bool { return w.to < before })
	p.offsets.forget(before)
}

// ordered reports whether a chain of messages leads from a's closing event to
// b's opening event. True time rises along a chain, which bounds the search.
func (r *record) ordered(a, b *interval) bool {
	if !a.toExact || a.to > b.from {
		return false
	}
	seen := map[eventID]bool{}
	for todo := []eventID{b.eventID}; len(todo) > 0; {
		e := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if e.process == a.process && e.stream == a.stream && e.seq >= a.closeSeq {
			return true
		}
		p := r.processes[e.process]
		for i := p.search(e); i >= 0; i-- {
			v := &p.intervals[i]
			if v.stream != e.stream || v.from < a.to || seen[v.eventID] {
				break
			}
			seen[v.eventID] = true
			todo = append(todo, p.heard[v.heard-p.heardForgotten:][:v.heardCount]...)
		}
	}
	return false
}

func (r *record) describe(v *interval) string {
	p := r.processes[v.process]
	return fmt.Sprintf("%s/%d/%d..%d channel %d, read %s to %s, truly %s to %s", p.name, p.streams[v.stream].incarnation,
		v.seq, v.closeSeq, v.channel, clock(v.start), clock(v.end), clock(v.from), clock(v.to))
}
