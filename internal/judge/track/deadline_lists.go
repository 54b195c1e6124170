package track

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	// mostDeadlines limits each of a stream's lists. That is half a minute of unbroken messages.
	mostDeadlines = 512
	// A stamp may name anything. So deadlines wait for only so many streams that are not running here, and only so long.
	mostDeadlineStreams = 1 << 16
	strangerPatience    = time.Hour
	// passedMemory is how long an idle stream remembers what was passed. To forget it only costs reading again.
	passedMemory = time.Minute
)

// deadlines is what a store keeps of them.
type deadlines struct {
	of     map[event.Stream]*deadlineLists
	serial uint64
	swept  time.Duration
	// queue is empty between calls.
	queue deadlineQueue
}

// deadlineLists are one stream's.
type deadlineLists struct {
	// waiting is in the order of seqs. Those wait for their events, or to be delivered to the stream's home.
	waiting []Deadline
	// passed rises in both fields.
	passed []passed
	used   time.Duration
}

// passed says that the senders of the events before a position have been given a deadline, or an earlier one.
type passed struct {
	end uint64
	by  int64
}

func (s *Store) copied(process string) bool { return s.Copied != nil && s.Copied(process) }

func (s *Store) deadlinesOf(stream event.Stream) *deadlineLists {
	l := s.deadlines.of[stream]
	if l == nil {
		l = &deadlineLists{}
		s.deadlines.of[stream] = l
	}
	l.used = s.now
	return l
}

// passedUntil returns the position before which a deadline is no news.
func (l *deadlineLists) passedUntil(by int64) uint64 {
	if i := sort.Search(len(l.passed), func(i int) bool { return l.passed[i].by > by }); i > 0 {
		return l.passed[i-1].end
	}
	return 0
}

func (l *deadlineLists) notePassed(p passed) {
	if l.passedUntil(p.by) >= p.end {
		return
	}
	if len(l.passed) == mostDeadlines {
		// Dropping the oldest instead would have each old deadline read the whole of a backlog.
		for i := range mostDeadlines / 2 {
			l.passed[i] = l.passed[2*i+1]
		}
		l.passed = l.passed[:mostDeadlines/2]
	}
	from := sort.Search(len(l.passed), func(i int) bool { return l.passed[i].by >= p.by })
	to := sort.Search(len(l.passed), func(i int) bool { return l.passed[i].end > p.end })
	l.passed = slices.Replace(l.passed, from, to, p)
}

// running reports whether a stream has saved events here, and may save more.
func (s *Store) running(stream event.Stream) bool {
	t := s.byName[stream.Process]
	return t != nil && t.count > 0 && !t.sealed && t.runs[len(t.runs)-1].incarnation == stream.Incarnation
}

// replaces reports whether d makes o needless. Its stamp may yet prove false, so it replaces none that is later in one way and earlier in the other.
func (d *Deadline) replaces(o *Deadline) bool {
	return d.Until <= o.By && (d.Sent.Seq == o.Sent.Seq || d.Sent.Seq > o.Sent.Seq && d.Until == o.Until)
}

func (s *Store) keepDeadline(d Deadline) {
	if stream := d.Sent.Stream; len(s.deadlines.of) >= mostDeadlineStreams && s.deadlines.of[stream] == nil && !s.running(stream) {
		return
	}
	s.deadlines.serial++
	d.Serial = s.deadlines.serial
	l := s.deadlinesOf(d.Sent.Stream)
	i, _ := slices.BinarySearchFunc(l.waiting, d.Sent.Seq, func(o Deadline, seq uint64) int { return cmp.Compare(o.Sent.Seq, seq) })
	switch {
	case i < len(l.waiting) && l.waiting[i].replaces(&d):
	case i > 0 && d.replaces(&l.waiting[i-1]):
		l.waiting[i-1] = d
	default:
		l.waiting = slices.Insert(l.waiting, i, d)
	}
	if len(l.waiting) > mostDeadlines {
		l.joinClosest()
	}
}

// joinClosest makes one deadline stand for two. The stream's own clock then dates the events between them.
func (l *deadlineLists) joinClosest() {
	w, best := l.waiting, 1
	width := func(i int) int64 { return max(w[i-1].Until, w[i].Until) - min(w[i-1].By, w[i].By) }
	for i := 2; i < len(w); i++ {
		if width(i) < width(best) {
			best = i
		}
	}
	a, b := w[best-1], w[best]
	l.waiting = slices.Replace(w, best-1, best+1, Deadline{b.Sent, min(a.By, b.By), max(a.Until, b.Until), max(a.Lead, b.Lead), max(a.Serial, b.Serial)})
}

// releaseDeadlines imposes those of a stream whose events are saved, or never can be.
func (s *Store) releaseDeadlines(stream event.Stream, doubted func(from At)) {
	l := s.deadlines.of[stream]
	for l != nil && len(l.waiting) > 0 && !s.Awaits(l.waiting[0].Sent) && !s.copied(stream.Process) {
		d := l.waiting[0]
		l.waiting = slices.Delete(l.waiting, 0, 1)
		s.Impose(d, doubted)
	}
}

// SweepDeadlines imposes those of the streams that have ended or fallen silent, and drops old ones. It calls doubted as FollowUp does.
func (s *Store) SweepDeadlines(doubted func(from At)) {
	var stopped []event.Stream
	for stream, l := range s.deadlines.of {
		switch idle, t := s.now-l.used, s.byName[stream.Process]; {
		case idle > passedMemory && len(l.waiting) == 0, idle > strangerPatience && !s.running(stream) && !s.copied(stream.Process):
			delete(s.deadlines.of, stream)
		case len(l.waiting) == 0 || t == nil || s.copied(stream.Process):
		case !t.Awaits(l.waiting[0].Sent) || !t.Present() && t.heard+absentAfter > s.deadlines.swept:
			stopped = append(stopped, stream)
		}
	}
	s.deadlines.swept = s.now
	slices.SortFunc(stopped, compareStreams)
	for _, stream := range stopped {
		// Impose puts back those whose events may still come.
		l := s.deadlines.of[stream]
		waiting := l.waiting
		l.waiting = nil
		for _, d := range waiting {
			s.Impose(d, doubted)
		}
	}
}

// Undelivered returns the deadlines for other stores' processes. Those of one stream are together, and streams are in no order.
func (s *Store) Undelivered() (all []Deadline) {
	for stream, l := range s.deadlines.of {
		if s.copied(stream.Process) {
			all = append(all, l.waiting...)
		}
	}
	return all
}

// Delivered drops a stream's deadlines up to a Serial, which its home has taken in.
func (s *Store) Delivered(stream event.Stream, serial uint64) {
	if l := s.deadlines.of[stream]; l != nil {
		l.waiting = slices.DeleteFunc(l.waiting, func(d Deadline) bool { return d.Serial <= serial })
	}
}

// forget drops the positions of processes that are forgotten.
func (d *deadlines) forget(gone map[string]bool) {
	for stream, l := range d.of {
		if gone[stream.Process] {
			l.passed = nil
		}
	}
}

func (d *deadlines) visit(c *serial.Codec) {
	serial.Ints(c, &d.serial)
	serial.Ints(c, &d.swept)
	streams := slices.SortedFunc(maps.Keys(d.of), compareStreams)
	serial.Slice(c, &streams, func(stream *event.Stream) {
		c.String(&stream.Process)
		serial.Ints(c, &stream.Incarnation)
		if c.Reading() {
			d.of[*stream] = &deadlineLists{}
		}
		d.of[*stream].visit(c, *stream)
	})
}

func (l *deadlineLists) visit(c *serial.Codec, stream event.Stream) {
	serial.Ints(c, &l.used)
	serial.Slice(c, &l.passed, func(p *passed) {
		serial.Ints(c, &p.end)
		serial.Ints(c, &p.by)
	})
	serial.Slice(c, &l.waiting, func(d *Deadline) {
		if c.Reading() {
			d.Sent.Stream = stream
		}
		c.Bools(&d.Sent.Full)
		serial.Ints(c, &d.Sent.Seq, &d.Sent.HLC.C, &d.Serial)
		serial.Ints(c, &d.Sent.Time, &d.Sent.HLC.L, &d.By, &d.Until, &d.Lead)
	})
}
