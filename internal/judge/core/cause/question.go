package cause

import (
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A walk may lead to events that only other judges have. It then becomes a Question, of which each of those takes a Leg.
// Only the Answer comes back, as an input, so a judge stays a function of its calls.

// Question asks whether a chain of messages leads from an old event to a later one. It holds all that a walk needs of the two.
type Question struct {
	// From has the old event's Time and HLC. If it has no Stream, the question is which events can follow that moment and precede To.
	From, To event.Stamp
	Clock    clock.Clock
	// Since is as for PrecedesSince.
	Since, Epsilon int64
	Tie            Tie
}

// Leg is the part of a walk that starts from some stamps.
type Leg struct {
	Question
	Stamps []event.Stamp
	// Covered, in the leg that a walk raises, has the events from which no other need set out. All that they lead to is among the Stamps.
	Covered []event.Stamp
	// Start is the HLC of To, unless that is not known. A stamp of any later event is false.
	Start event.HLC
}

// Trail is where a leg has led.
type Trail struct {
	Yes bool
	// Unsaved lists the stamps that it could not follow yet, and Lost those that this judge never can.
	Unsaved, Lost []event.Stamp
	// Reached has the newest event of each stream on the way, if the question has no From.
	Reached []event.Stamp
	// Start is for the legs that follow.
	Start event.HLC
}

// Answer is the outcome of all a question's legs.
type Answer struct {
	Question
	Yes     bool
	Reached []event.Stamp
	// Missing, if it has a Stream, is an event on which the outcome hangs. If it is Awaited, a better answer may follow.
	Missing event.Stamp
	Awaited bool
}

// Lose notes the events that a leg can never follow. A walk that gave up counts for more than an event that is lost, and one that is awaited for most.
func (a *Answer) Lose(lost []event.Stamp) {
	for _, s := range lost {
		if a.Missing.Process == "" || !a.Awaited && isAnyChain(s.Stream) {
			a.Missing = s
		}
	}
}

// Answers holds those that were given lately. It changes only between steps. The zero value has none.
type Answers struct {
	byKey map[int64][]*given
	// proofs has, by the reading of From, those that found a proof's chain.
	proofs map[int64][]*given
}

type given struct {
	Answer
	at time.Duration
}

// key tells nearly all questions apart. Each step looks up every one that waits, and a hash of all its fields took a tenth of the judge's time.
func (q *Question) key() int64 { return keyOf(q.From.Time, q.To.Seq) }

func keyOf(from int64, to uint64) int64 { return from + int64(to)<<40 }

func (all *Answers) to(q *Question) *given {
	for _, g := range all.byKey[q.key()] {
		if g.Question == *q {
			return g
		}
	}
	return nil
}

// prove reports whether one has led from e to f, or to an earlier event of f's stream. An open interval may grow faster than answers come.
func (all *Answers) prove(e, f *column.Point) bool {
	return slices.ContainsFunc(all.proofs[e.Time], func(g *given) bool {
		return g.Yes && g.From.Stream == e.Stream.Stream && g.From.Seq == e.Seq && g.To.Stream == f.Stream.Stream && g.To.Seq <= f.Seq
	})
}

// Add takes an answer at a time. One that awaits an event replaces none that is final.
func (all *Answers) Add(a Answer, now time.Duration) {
	if all.byKey == nil {
		all.byKey, all.proofs = map[int64][]*given{}, map[int64][]*given{}
	}
	g := all.to(&a.Question)
	if g == nil {
		g = &given{}
		all.byKey[a.key()] = append(all.byKey[a.key()], g)
	} else if a.Awaited && !g.Awaited {
		return
	}
	if *g = (given{a, now}); a.Yes && a.Since > column.Dawn && !slices.Contains(all.proofs[a.From.Time], g) {
		all.proofs[a.From.Time] = append(all.proofs[a.From.Time], g)
	}
}

// Empty reports whether there are none.
func (all *Answers) Empty() bool { return len(all.byKey) == 0 }

// Forget drops those from before a time. A walk that needs one again asks again.
func (all *Answers) Forget(before time.Duration) {
	for _, index := range [...]map[int64][]*given{all.byKey, all.proofs} {
		for key, list := range index {
			if list = slices.DeleteFunc(list, func(g *given) bool { return g.at < before }); len(list) == 0 {
				delete(index, key)
			} else {
				index[key] = list
			}
		}
	}
}

// Visit saves or restores them.
func (all *Answers) Visit(c *serial.Codec) {
	var saved []string
	visit := func(c *serial.Codec, g *given) {
		serial.Ints(c, &g.at)
		g.Visit(c)
	}
	for _, g := range slices.Concat(slices.Collect(maps.Values(all.byKey))...) {
		one := serial.Writer(answerVersion, nil)
		visit(one, g)
		saved = append(saved, string(one.Bytes()))
	}
	slices.Sort(saved)
	serial.Slice(c, &saved, c.String)
	for i := 0; c.Reading() && i < len(saved); i++ {
		one, g := serial.Reader(oldestAnswers, answerVersion, []byte(saved[i])), given{}
		if visit(one, &g); one.Close() != nil {
			c.Fail(one.Close())
		}
		if all.Add(g.Answer, g.at); !one.Since(serial.Seventh) {
			all.Add(g.asMeasured(), g.at)
		}
	}
}

const oldestAnswers, answerVersion = 1, serial.Seventh

// EncodeAnswers gives the form in which a log holds them.
func EncodeAnswers(answers []Answer) []byte {
	c := serial.Writer(answerVersion, nil)
	serial.Slice(c, &answers, func(a *Answer) { a.Visit(c) })
	return c.Bytes()
}

// DecodeAnswers undoes EncodeAnswers.
func DecodeAnswers(data []byte) (answers []Answer, _ error) {
	c := serial.Reader(oldestAnswers, answerVersion, data)
	serial.Slice(c, &answers, func(a *Answer) { a.Visit(c) })
	if !c.Since(serial.Seventh) {
		for _, a := range answers {
			answers = append(answers, a.asMeasured())
		}
	}
	return answers, c.Close()
}

// asMeasured is for an answer of the sixth release, whose questions did not say whether a clock is measured. It holds in either case.
// A rehearsal can ask nothing, so without it each candidate of measured clocks would wait out its patience.
func (a Answer) asMeasured() Answer {
	a.Clock.Traits = clock.Measured
	return a
}

// Visit saves or restores it.
func (a *Answer) Visit(c *serial.Codec) {
	a.visit(c)
	c.Bools(&a.Yes, &a.Awaited)
	visitStamp(c, &a.Missing)
	serial.Slice(c, &a.Reached, func(s *event.Stamp) { visitStamp(c, s) })
}

func (q *Question) visit(c *serial.Codec) {
	visitStamp(c, &q.From)
	serial.Ints(c, &q.From.Time, &q.Epsilon)
	serial.Near(c, &q.From.HLC.L, q.From.Time)
	serial.Ints(c, &q.From.HLC.C)
	visitStamp(c, &q.To)
	serial.Near(c, &q.Since, column.Dawn)
	if c.Since(serial.Seventh) {
		serial.Ints(c, &q.Tie)
		serial.Ints(c, &q.Clock.Traits)
	}
	serial.Ints(c, &q.Clock.Shift, &q.Clock.Span.Lo, &q.Clock.Span.Hi)
	bounds := q.Clock.Bounds[:min(max(q.Clock.N, 0), event.MaxBounds)]
	serial.Slice(c, &bounds, func(b *event.Bound) {
		serial.Ints(c, &b.Ref)
		serial.Ints(c, &b.Lo, &b.Hi)
	})
	if c.Reading() {
		q.Clock.N = int32(copy(q.Clock.Bounds[:], bounds))
	}
}

func visitStamp(c *serial.Codec, s *event.Stamp) {
	c.String(&s.Process)
	serial.Ints(c, &s.Incarnation, &s.Seq)
}

// Asked is a question that a walk has come to.
type Asked struct {
	Question
	// Elsewhere says that the event which it lacks will not be saved here.
	Elsewhere bool
	// awaited is the event that an answer would have to get past, to tell the walk anything new.
	awaited event.Stamp
	answers *Answers
	newest  func(process string) uint64
}

func (a *Asked) answered() bool {
	g := a.answers.to(&a.Question)
	return g != nil && (!g.Awaited || g.Missing != a.awaited)
}

// VisitNeed saves or restores one.
func (w *Walker) VisitNeed(c *serial.Codec, n *Need) {
	w.reader.VisitStream(c, &n.Stream)
	serial.Ints(c, &n.Seq)
	serial.Optional(c, &n.Asked, func(a *Asked) {
		a.visit(c)
		visitStamp(c, &a.awaited)
		if c.Bools(&a.Elsewhere); c.Reading() {
			a.answers, a.newest = w.Answers, w.Newest
		}
	})
}

func (w *Walker) question(e, f *column.Point) Question {
	q := Question{From: event.Stamp{Time: e.Time, HLC: e.HLC}, To: event.Stamp{Stream: f.Stream.Stream, Seq: f.Seq}, Since: w.since, Epsilon: w.Epsilon, Tie: w.tie}
	if e.Stream != nil {
		q.From.Stream, q.From.Seq = e.Stream.Stream, e.Seq
	}
	// This is all that limitOf reads.
	q.Clock.Shift, q.Clock.Span, q.Clock.Traits = e.Clock.Shift, e.Clock.Span, e.Clock.Traits&clock.Measured
	q.Clock.N = int32(copy(q.Clock.Bounds[:], e.Clock.Bounds[:e.Clock.N]))
	return q
}

// need returns that of a question for an event.
func (w *Walker) need(q *Question, s *column.Stream, seq uint64) Need {
	asked := &Asked{*q, w.isAway(lead{stream: s, seq: seq}), event.Stamp{Stream: s.Stream, Seq: seq}, w.Answers, w.Newest}
	if g := w.Answers.to(q); g != nil {
		asked.awaited = g.Missing
	}
	return Need{s, seq, asked}
}

func (w *Walker) isCopied(process string) bool { return w.Copied != nil && w.Copied(process) }

func (w *Walker) isElsewhere(s *column.Stream) bool {
	if isAnyChain(s.Stream) {
		// A copy lacks what its process received before the copying began.
		return w.isCopied(s.Process)
	}
	return w.Elsewhere != nil && w.Elsewhere(s.Process)
}

// isAway reports whether only another judge can follow a lead. What a copy lacks for good, its home may have.
func (w *Walker) isAway(l lead) bool {
	return w.isElsewhere(l.stream) || w.isCopied(l.stream.Process) && !w.awaits(l)
}

// recall returns the answer that spares it the walk from f, and what that still lacks.
func (w *Walker) recall(e, f *column.Point) (_ *Answer, missing Need, has bool) {
	if w.Answers.byKey[keyOf(e.Time, f.Seq)] == nil {
		return nil, Need{}, false
	}
	q := w.question(e, f)
	g := w.Answers.to(&q)
	if g == nil {
		return nil, Need{}, false
	}
	if g.Missing.Process != "" {
		missing = w.need(&q, w.reader.Stream(g.Missing.Stream), g.Missing.Seq)
	}
	return &g.Answer, missing, !g.Awaited || !missing.Met()
}

// ask follows a walk from f that lacks an event. It raises a question if that has led elsewhere, and returns what to wait for.
func (w *Walker) ask(e, f *column.Point) Need {
	q := w.question(e, f)
	away := slices.IndexFunc(w.leads, w.isAway)
	if away < 0 {
		return w.need(&q, w.missing.Stream, w.missing.Seq)
	}
	leg := Leg{Question: q, Stamps: []event.Stamp{q.To}, Start: f.HLC}
	// One of Past's walks passes over what the others have seen, so its leads are not all that the question has.
	if e.Stream != nil {
		leg.Stamps, leg.Covered = stampsOf(w.leads), stampsOf(w.covered)
	}
	w.Raised = append(w.Raised, leg)
	// The answer allows for this judge's own events too, so it need not walk again as each of those comes.
	return w.need(&q, w.leads[away].stream, w.leads[away].seq)
}

func stampsOf(leads []lead) []event.Stamp {
	stamps := make([]event.Stamp, len(leads))
	for i, l := range leads {
		stamps[i] = l.stamp()
	}
	return stamps
}

// lead is a stamp that a walk could not follow. If it is full, it has yet to be checked against the event that it names.
type lead struct {
	stream *column.Stream
	seq    uint64
	full   *event.Reading
}

func (l lead) stamp() event.Stamp {
	s := event.Stamp{Stream: l.stream.Stream, Seq: l.seq}
	if l.full != nil {
		s.Full, s.Time, s.HLC = true, l.full.Time, l.full.HLC
	}
	return s
}

// startOf returns a leg's Start. One that lacks it sets out from To, in the judge that has asked.
func (w *Walker) startOf(leg *Leg) event.HLC {
	if leg.Start.IsZero() && slices.Contains(leg.Stamps, leg.To) {
		// This replica may be behind the one that asked.
		stream := w.reader.Stream(leg.To.Stream)
		if p := w.reader.PageOf(stream, leg.To.Seq); p != nil && leg.To.Seq <= stream.Saved {
			return p.Records[leg.To.Seq-p.Seq].HLC
		}
	}
	return leg.Start
}

// Take takes a leg of another judge's walk.
func (w *Walker) Take(leg *Leg) (t Trail) {
	e := column.Point{Seq: leg.From.Seq, Time: leg.From.Time, HLC: leg.From.HLC, Clock: &leg.Clock}
	if leg.From.Process != "" {
		e.Stream = w.reader.Stream(leg.From.Stream)
	}
	w.Epsilon, w.since, w.tie = leg.Epsilon, leg.Since, leg.Tie
	t.Start = w.startOf(leg)
	var short []string
	t.Yes = w.search(&e, func() bool {
		w.aim(&e, t.Start)
		short = nil
		for _, s := range leg.Stamps {
			if isAnyChain(s.Stream) {
				short = append(short, s.Process)
				continue
			}
			stream, full := w.reader.Stream(s.Stream), &event.Reading{Time: s.Time, HLC: s.HLC}
			if !s.Full {
				full = nil
			}
			if w.arrive(stream, s.Seq, full, &e) {
				return true
			}
		}
		yes := w.drain(0, &e)
		for i := 0; e.Stream == nil && i < len(w.queue); i++ {
			if l := w.reached(i); !w.notes[l.stream.ID].belied {
				t.Reached = append(t.Reached, l.stamp())
			}
		}
		return yes
	})
	if !t.Yes && short != nil {
		w.giveUp(&e, short)
	}
	for _, l := range w.leads {
		ended := (Need{Stream: l.stream, Seq: l.seq}).Met() && (!isAnyChain(l.stream.Stream) || !w.isElsewhere(l.stream))
		if ended || l.stream.Saved >= l.seq {
			t.Lost = append(t.Lost, l.stamp())
		} else {
			t.Unsaved = append(t.Unsaved, l.stamp())
		}
	}
	return t
}
