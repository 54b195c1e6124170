package check

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// causalOrder passes each event after all that it follows, and carries one time along, like a Lamport clock: the latest before which
// some offset says that one of them cannot have happened. A receipt whose own offset puts it before that time is suspect.
type causalOrder struct {
	epsilon int64
	// ended says that all events have been added, or are expected.
	ended   bool
	streams map[event.Stream]*progress
	claims  map[string]*claim
	// ready lists the streams that may get further.
	ready []*progress

	unpacker event.Unpacker
	table    event.Table
	batch    event.Batch
}

func newCausalOrder(epsilon int64) causalOrder {
	return causalOrder{epsilon: epsilon, streams: map[event.Stream]*progress{}, claims: map[string]*claim{}}
}

// ancestry sums up an event and all that it follows.
type ancestry struct {
	// notBefore is that time. unseen is the greatest HLC of an event that was not waited for.
	notBefore, unseen int64
}

var noAncestry = ancestry{math.MinInt64, math.MinInt64}

func (a ancestry) with(b ancestry) ancestry {
	return ancestry{max(a.notBefore, b.notBefore), max(a.unseen, b.unseen)}
}

// progress is how far a stream has been passed.
type progress struct {
	// passed describes the events from seq first on, and parts holds the rest, up to seq next.
	first, next uint64
	passed      []ancestry
	parts       []*part
	// awaited is the stream that this one waits for, and waiting lists those that wait for this one.
	awaited *progress
	waiting []*progress
	// midway says that its first events were not seen, and that none since has had an HLC.
	midway bool
	// expected is the seq after those that are known to come.
	expected uint64
}

// part is what matters here of a frame's events, less those that have been passed.
type part struct {
	stream   *progress
	end      uint64
	events   []bounded
	receipts []receipt
	senders  []*progress
	// received sums up the first event's receipts that have been passed.
	received ancestry
	// since is the least HLC that a search from one of its receipts goes back to.
	since   int64
	suspect bool
}

// bounded is an event with the true times between which its offset puts it.
type bounded struct {
	earliest, latest, hlc int64
	receipts              int
}

type receipt struct {
	seq    uint64
	sender uint32
}

// claim is the offset that a process has in force, with bounds that are no wider than those the detector takes.
type claim struct {
	event.Range
	given bool
	// doubtful says that the detector may see a step in the clock, and so keep an offset that was replaced.
	doubtful bool
	reading  int64
}

func (c *claim) take(reading int64, note *event.Note) {
	c.doubtful, c.reading = c.doubtful || note.Step != 0 || reading < c.reading, reading
	if note.HasOffset && c.given && c.doubtful {
		c.Lo, c.Hi = max(c.Lo, note.Offset.Lo), min(c.Hi, note.Offset.Hi)
	} else if note.HasOffset {
		c.Range, c.given = note.Offset, true
	}
}

func (o *causalOrder) stream(name event.Stream) *progress {
	s := o.streams[name]
	if s == nil {
		s = &progress{}
		o.streams[name] = s
	}
	return s
}

// expect notes frames that will be added later.
func (o *causalOrder) expect(frames []frame) {
	for i := range frames {
		s := o.stream(frames[i].Stream)
		s.expected = max(s.expected, frames[i].Seq+uint64(frames[i].Count))
	}
}

// add queues a frame. One that repeats or skips events is suspect, and left to the detector.
func (o *causalOrder) add(f *frame) *part {
	s := o.stream(f.Stream)
	if s.next == 0 {
		s.first, s.next, s.midway = f.Seq, f.Seq, f.Seq > 1
	}
	p := &part{stream: s, end: f.Seq + uint64(f.Count), received: noAncestry, since: math.MaxInt64, suspect: true}
	o.table.Reset()
	if f.Seq > s.next || p.end <= s.next || o.unpacker.Unpack(&f.Frame.Frame, &o.table, &o.batch) != nil {
		p.end = 0
		return p
	}
	o.fill(p, f, int(s.next-f.Seq))
	p.suspect, s.next, s.parts = f.Seq != s.next, p.end, append(s.parts, p)
	if len(s.parts) == 1 {
		o.ready = append(o.ready, s)
	}
	return p
}

// fill takes the decoded frame's events, from an index on.
func (o *causalOrder) fill(p *part, f *frame, from int) {
	t, notes, c := &o.table, o.batch.Notes, o.claims[f.Process]
	if c == nil {
		c = &claim{}
		o.claims[f.Process] = c
	}
	c.doubtful = c.doubtful || f.timed()
	p.events, p.receipts, p.senders = make([]bounded, 0, f.Count), make([]receipt, 0, len(t.Links)), make([]*progress, len(t.Peers))
	for i := range t.Peers {
		p.senders[i] = o.stream(t.Peers[i].Stream)
	}
	for n := t.Start(from).Links; int(n) < len(t.Links); n++ {
		l := t.Link(n)
		p.receipts = append(p.receipts, receipt{l.Seq, l.Peer})
	}
	for i := range o.batch.Records {
		rec, note := &o.batch.Records[i], &event.Note{}
		if rec.Facts&event.HasNote != 0 {
			note, notes = &notes[0], notes[1:]
		}
		if i < from {
			continue
		}
		e := bounded{math.MinInt64, math.MaxInt64, rec.HLC.L, int(t.Ends[i].Links - t.Start(i).Links)}
		c.take(rec.Time, note)
		if c.given {
			e.earliest, e.latest, p.since = rec.Time-c.Hi, rec.Time-c.Lo, min(p.since, rec.Time-o.epsilon)
		}
		p.events = append(p.events, e)
	}
}

// run passes all the events that wait for none.
func (o *causalOrder) run() {
	for len(o.ready) > 0 {
		s := o.ready[len(o.ready)-1]
		o.ready = o.ready[:len(o.ready)-1]
		before := len(s.passed)
		for len(s.parts) > 0 && s.pass(s.parts[0]) {
			s.parts = slices.Delete(s.parts, 0, 1)
		}
		if len(s.passed) > before {
			o.wake(s)
		}
	}
}

func (o *causalOrder) wake(s *progress) {
	for _, w := range s.waiting {
		w.awaited, o.ready = nil, append(o.ready, w)
	}
	s.waiting = s.waiting[:0]
}

// pass reports whether it got through the part.
func (s *progress) pass(p *part) bool {
	for ; len(p.events) > 0; p.events = p.events[1:] {
		e := &p.events[0]
		for e.receipts > 0 {
			sender, seq := p.senders[p.receipts[0].sender], p.receipts[0].seq
			// The oldest that is remembered stands for those before.
			i := seq - min(seq, sender.first)
			if i >= uint64(len(sender.passed)) {
				s.awaited, sender.waiting = sender, append(sender.waiting, s)
				return false
			}
			p.receive(sender.passed[i])
		}
		p.suspect = p.suspect || p.received.notBefore > e.latest || p.received.unseen >= p.since
		own := ancestry{e.earliest, math.MinInt64}
		if s.midway && e.hlc != 0 {
			own.unseen, s.midway = e.hlc, false
		}
		s.passed, p.received = append(s.passed, own.with(p.received).with(s.newest())), noAncestry
	}
	return true
}

func (p *part) receive(sent ancestry) {
	p.received, p.receipts = p.received.with(sent), p.receipts[1:]
	p.events[0].receipts--
}

func (s *progress) newest() ancestry {
	if len(s.passed) == 0 {
		return noAncestry
	}
	return s.passed[len(s.passed)-1]
}

// waits reports whether a part follows an event that may yet come. It gives up on those that cannot.
func (o *causalOrder) waits(p *part) bool {
	for o.ended && len(p.events) > 0 {
		s := p.stream.cause()
		if !o.exhausted(s.awaited) {
			break
		}
		o.giveUp(s)
	}
	return len(p.events) > 0
}

func (o *causalOrder) exhausted(s *progress) bool {
	return o.ended && len(s.parts) == 0 && s.next >= s.expected
}

// clears reports whether a part is not suspect. It waits no longer for the events that are missing.
func (o *causalOrder) clears(p *part) bool {
	s := p.stream
	for len(p.events) > 0 {
		o.giveUp(s.cause())
	}
	const remembered = 256
	if p.end > s.first+2*remembered {
		s.passed, s.first = slices.Delete(s.passed, 0, int(p.end-remembered-s.first)), p.end-remembered
	}
	return !p.suspect
}

// cause returns the stream that holds a waiting one up: one that waits for a missing event, or is in a cycle.
func (s *progress) cause() *progress {
	for slow, steps := s, 0; len(s.awaited.parts) > 0; steps++ {
		s = s.awaited
		if s == slow {
			break
		}
		if steps%2 == 1 {
			slow = slow.awaited
		}
	}
	return s
}

// giveUp lets a stream go on without the event that it waits for.
func (o *causalOrder) giveUp(s *progress) {
	p, sent := s.parts[0], s.awaited.newest()
	if !o.exhausted(s.awaited) {
		sent.unseen, p.suspect = max(sent.unseen, p.events[0].hlc), true
	}
	p.receive(sent)
	s.awaited.waiting = slices.DeleteFunc(s.awaited.waiting, func(w *progress) bool { return w == s })
	s.awaited, o.ready = nil, append(o.ready, s)
	o.run()
}
