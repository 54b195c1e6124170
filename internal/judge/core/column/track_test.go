package column_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

const ms = coretest.Ms

// sender feeds one track, whose one rule is the first of two.
type sender struct {
	*testing.T
	*rand.Rand
	config  column.Config
	history coretest.History
	archive *coretest.Archive
	store   *column.Store
	reader  *column.Reader
	track   *column.Track
	rules   []*rules.Rule
	last    event.Event
	now     int64
}

func newSender(t *testing.T, seed uint64, pageEvents int) *sender {
	set, err := rules.Parse([]byte(`epsilon: 5ms
rules:
  - {name: same, over: pairs, processes: [p, q], when: a.ch == b.ch}
  - {name: odd, over: all, processes: [p, q], when: p.ch % 2 == 1}`), "")
	if err != nil {
		t.Fatal(err)
	}
	s := &sender{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), archive: coretest.NewArchive(), now: coretest.T0}
	s.history = s.archive.History
	s.rules = []*rules.Rule{set.Rules[0].Compiled(), set.Rules[1].Compiled()}
	s.config = column.Config{Epsilon: 5 * ms, Rules: s.rules[:1], History: s.history, Archive: s.archive, PageEvents: pageEvents, Midway: true}
	s.last.Stream = event.Stream{Process: "p", Incarnation: 1}
	s.open()
	return s
}

func (s *sender) open() {
	s.store = column.NewStore(s.config)
	s.reader, s.track = s.store.NewReader(), s.store.NewTrack("p", []int{0})
}

func (s *sender) checkpoint() []byte {
	c := serial.Writer(1, nil)
	s.track.Visit(c, s.reader)
	return c.Bytes()
}

func (s *sender) restore() {
	c := serial.Reader(1, 1, s.checkpoint())
	s.open()
	s.track.Visit(c, s.reader)
	if err := c.Close(); err != nil {
		s.Fatal(err)
	}
}

func (s *sender) add(f event.Frame) {
	s.Helper()
	if err := s.track.Add(&f, s.reader); err != nil {
		s.Fatal(err)
	}
	if head := s.track.Began(&f); head != nil {
		s.archive.Keep(head)
		s.track.Archived()
	}
	s.history[f.Stream] = append(s.history[f.Stream], f)
}

// send adds a key frame of a few events, among them steps, gaps, restarts and stamps of senders that never report.
func (s *sender) send() {
	if s.IntN(40) == 0 {
		s.last = event.Event{Stream: event.Stream{Process: "p", Incarnation: s.last.Incarnation + 1}}
	}
	var encoder event.Encoder
	for range 1 + s.IntN(4) {
		s.now += 1 + s.Int64N(100*ms)
		ev := event.Event{Stream: s.last.Stream, Seq: s.last.Seq + 1, Time: s.now, HLC: event.HLC{L: s.now}, Gap: s.IntN(50) == 0, HasState: s.IntN(2) == 0}
		ev.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: s.Uint64N(4)}})
		if s.IntN(20) == 0 {
			ev.Step = s.Int64N(4*ms) - 2*ms
		}
		ev.Received = []event.Stamp{{Stream: event.Stream{Process: fmt.Sprint(s.now), Incarnation: 1}, Seq: 1}}
		encoder.Add(&ev)
		s.last = ev
	}
	f := encoder.Cut(nil)
	f.Measured.Arrived = s.now + ms
	s.add(f)
}

// read spells out all that a window from a label on can see.
func (s *sender) read(slot int, from int64) (lines []string) {
	var v column.View
	s.reader.View(s.track, slot, from, s.now, &v)
	for i, end := v.Between(from, s.now); i < end; i++ {
		line := fmt.Sprint(v.First+int64(i), v.Starts[i], v.Starts[i+1], v.Classes[i])
		if _, known := v.State(i); known {
			var x column.Interval
			s.reader.Interval(s.track, v.First+int64(i), &x)
			line += fmt.Sprint(x.Open.Stream.Stream, x.Seq, x.End, x.Closed, x.State, *x.Open.Clock, *x.Close.Clock)
			for at := range s.reader.Around(&x, from-column.Lookback, s.now) {
				line += fmt.Sprint(" ", at.Seq)
			}
		}
		lines = append(lines, line)
	}
	return lines
}

func TestExpiryAndMergingChangeNothingThatIsStillRead(t *testing.T) {
	for seed := range uint64(10) {
		whole, lean := newSender(t, seed, 4), newSender(t, seed, 4)
		for round := range 12 {
			for range 60 {
				whole.send()
				lean.send()
			}
			if round%5 == 4 {
				whole.track.Seal(whole.now, whole.reader)
				lean.track.Seal(lean.now, lean.reader)
				whole.last, lean.last = restarted(whole.last), restarted(lean.last)
			}
			from := lean.now - int64(20*time.Second)
			lean.track.Compact()
			lean.expire(from - column.Lookback)
			lean.store.Evict(0, -1, column.Dawn, 0)
			if round%3 == 0 {
				lean.restore()
			}
			if want, got := whole.read(0, from), lean.read(0, from); len(want) == 0 || !slices.Equal(want, got) {
				t.Fatalf("seed %d, round %d: %d spells differ from %d", seed, round, len(got), len(want))
			}
		}
	}
}

func restarted(last event.Event) event.Event {
	return event.Event{Stream: event.Stream{Process: last.Process, Incarnation: last.Incarnation + 1}}
}

// expire keeps only what the track needs from a label on.
func (s *sender) expire(label int64) {
	stream, seq := s.reader.Needed(s.track, label)
	s.archive.Drop(stream, seq, label)
	s.track.Expire(s.archive.Gone, s.reader)
}

func TestMergedHeadsTakeFarLessOfACheckpoint(t *testing.T) {
	s := newSender(t, 1, 4)
	for range 4000 {
		s.send()
	}
	before := len(s.checkpoint())
	s.track.Compact()
	// An incarnation lasts about 20 pages, and each needs a head.
	if after := len(s.checkpoint()); after > before/8 {
		t.Errorf("it has %d bytes of %d", after, before)
	}
}

func TestChurnOfIncarnationsAndSendersTakesFlatMemory(t *testing.T) {
	s := newSender(t, 1, 4)
	for range 60 {
		for range 300 {
			s.send()
		}
		s.expire(s.now)
		s.store.Evict(0, -1, column.Dawn, 0)
		runtime.GC()
	}
	// Some 45,000 senders were named.
	if streams, size := s.store.Streams(), len(s.checkpoint()); streams > 4000 || size > 20_000 {
		t.Errorf("%d streams are left, and a checkpoint of %d bytes", streams, size)
	}
}

func TestAForgottenTrackBeginsAnew(t *testing.T) {
	s := newSender(t, 1, 4)
	fresh := s.checkpoint()
	s.send()
	first := s.history[s.last.Stream][0]
	s.track.Forget()
	if !slices.Equal(s.checkpoint(), fresh) {
		t.Error("it has left something in the checkpoint")
	}
	s.add(first)
}

func TestARuleThatIsAddedLaterClassifiesThePast(t *testing.T) {
	early, late := newSender(t, 1, 4), newSender(t, 1, 4)
	want := early.track.Classify(early.store.AddRule(early.rules[1]), early.reader)
	for i := range 200 {
		early.send()
		late.send()
		if i == 100 {
			late.store.Evict(0, -1, column.Dawn, 0)
		}
	}
	// It takes the index and slot of one that has gone.
	late.track.Unclassify(0)
	late.store.DropRule(0)
	got := late.track.Classify(late.store.AddRule(late.rules[1]), late.reader)
	early.send()
	late.send()
	if got != 0 || !slices.Equal(early.read(want, coretest.T0), late.read(got, coretest.T0)) {
		t.Errorf("slot %d has other classes", got)
	}
}

func TestAnExportFromAnyKeyFrameHasTheClocksOfTheWhole(t *testing.T) {
	whole := newSender(t, 3, 16)
	var memo []byte
	var page []event.Frame
	doubts := map[event.Stamp]*event.Doubt{}
	for range 100 {
		whole.send()
		frames := whole.history[whole.last.Stream]
		f := frames[len(frames)-1]
		if head := whole.track.Began(&f); head != nil {
			memo, page = head.Memo(), nil
		}
		page = append(page, f)
		doubt, err := column.DoubtBefore(memo, page, int(f.Seq-page[0].Seq))
		if doubts[event.Stamp{Stream: f.Stream, Seq: f.Seq}] = doubt; err != nil {
			t.Fatal(err)
		}
	}
	for stream, frames := range whole.history {
		for i, first := range frames {
			doubt := doubts[event.Stamp{Stream: stream, Seq: first.Seq}]
			part := newSender(t, 0, 16)
			part.track.Suspect(stream.Incarnation, doubt)
			part.restore()
			for _, f := range frames[i:] {
				part.add(f)
			}
			end := part.track.Watermark()
			if want, got := whole.reader.ClockAt(whole.track, end), part.reader.ClockAt(part.track, end); *want != *got {
				t.Fatalf("from %v seq %d the last clock is %+v, not %+v", stream, first.Seq, *got, *want)
			}
		}
	}
}

func TestAnIdleProcessKeepsLittleInMemory(t *testing.T) {
	const tracks, seconds = 200, 120
	s := newSender(t, 1, 256)
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := heap()
	var all []*column.Track
	for n := range tracks {
		name := event.Stream{Process: fmt.Sprint(n), Incarnation: 1}
		track := s.store.NewTrack(name.Process, []int{0})
		var encoder event.Encoder
		for beat := range int64(4 * seconds) {
			now := coretest.T0 + beat*250*ms
			encoder.Add(&event.Event{Stream: name, Seq: uint64(beat + 1), Time: now})
			f := encoder.Cut(nil)
			f.Measured = event.Measurement{N: 1, Arrived: now}
			f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -s.Int64N(ms), Hi: s.Int64N(ms)}}
			if err := track.Add(&f, s.reader); err != nil {
				t.Fatal(err)
			}
			track.Archived()
			track.Compact()
		}
		s.store.Evict(0, -1, column.Dawn, 0)
		all = append(all, track)
	}
	each := (heap() - before) / tracks
	t.Logf("a measured track takes %d bytes", each)
	if each > 20_000 {
		t.Error("that is too much")
	}
	runtime.KeepAlive(all)
}
