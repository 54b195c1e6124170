package clock

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	ms      = 1000_000
	epsilon = 5 * ms
	origin  = 1_790_000_000_000 * ms
)

// draw makes up evidence. It need not be true, and some of it is at the limits of what a frame may hold.
type draw struct {
	*rand.Rand
	wild bool
}

func (d draw) chance(percent int) bool { return d.IntN(100) < percent }

func (d draw) size() int64 {
	most := []int64{ms, ms, 4 * ms, 20 * ms, 1000 * ms, 3600_000 * ms, event.MaxTime / 2}
	if !d.wild {
		most = most[:3+d.IntN(3)]
	}
	return d.Int64N(most[d.IntN(len(most))])
}

func (d draw) signed() int64 { return d.size() * (2*d.Int64N(2) - 1) }

func (d draw) around(x int64) event.Range {
	return event.Range{Lo: max(x-d.size(), -event.MaxTime/2), Hi: min(x+d.size(), event.MaxTime/2)}
}

func (d draw) measurement(kind int, now int64) (m event.Measurement) {
	switch {
	case kind == 0:
		return event.Measurement{History: true}
	case kind == 1 || d.chance(5):
		return event.Measurement{Arrived: now + d.size()/2}
	}
	m = event.Measurement{N: 2 + d.IntN(2), Arrived: now, Slewing: d.chance(3), Estimated: d.chance(80)}
	at, first := d.signed()/2, 1+d.IntN(3)
	for i := range m.N {
		m.Bounds[i] = event.Bound{Ref: uint64(first + i), Range: d.around(at)}
	}
	if d.chance(5) {
		m.Bounds[0].Ref = event.CarriedRef
	}
	if d.chance(5) {
		m.Wall = d.signed()
	}
	m.Estimate = at
	return m
}

// stream returns some frames of one incarnation, each a key frame.
func (d draw) stream() (frames []event.Frame) {
	kind, claims, name := d.IntN(3), d.chance(40), string(rune('o'+d.IntN(4)))
	now, last := int64(origin), event.Event{Time: origin}
	for range 1 + d.IntN(12) {
		var encoder event.Encoder
		for range 1 + d.IntN(12) {
			passed := d.Int64N([]int64{ms, 20 * ms, 3000 * ms}[d.IntN(3)])
			ev := event.Event{Stream: event.Stream{Process: name, Incarnation: 1}, Seq: last.Seq + 1, Time: last.Time + passed}
			now += passed
			if d.chance(8) {
				step := d.signed()
				ev.Time += step
				ev.Step = step * d.Int64N(2)
			}
			ev.Time = min(max(ev.Time, 1), event.MaxTime)
			if claims && d.chance(15) {
				ev.HasOffset, ev.Offset = true, d.around(d.signed()/2)
			}
			d.stamp(&ev, &last)
			encoder.Add(&ev)
			last = ev
		}
		f := encoder.Cut(nil)
		f.Measured = d.measurement(kind, now)
		frames = append(frames, f)
	}
	return frames
}

func (d draw) stamp(ev, last *event.Event) {
	ev.HLC.L = ev.Time
	causes := []event.HLC{last.HLC}
	if d.chance(20) {
		at := min(max(ev.Time+d.signed(), 1), event.MaxTime)
		sender := event.Stream{Process: string(rune('q' + d.IntN(6))), Incarnation: 1}
		ev.Received = []event.Stamp{{Stream: sender, Seq: 1, Full: d.chance(50), Time: at, HLC: event.HLC{L: at}}}
		causes = append(causes, ev.Received[0].HLC)
	}
	for _, h := range causes {
		if !h.Less(ev.HLC) {
			ev.HLC = event.HLC{L: h.L, C: h.C + 1}
		}
	}
}

// follow returns each event's clock and label. It offers the follower at most so many events at a time, and calls between after each run.
func follow(t *testing.T, frames []event.Frame, most int, between func(*Follower)) (clocks []Clock, labels []int64) {
	return followFrom(t, Follower{}, frames, most, between)
}

func followFrom(t *testing.T, f Follower, frames []event.Frame, most int, between func(*Follower)) (clocks []Clock, labels []int64) {
	watermark := int64(leastLabel)
	for i := range frames {
		var table event.Table
		var batch event.Batch
		if err := new(event.Unpacker).Unpack(&frames[i], &table, &batch); err != nil {
			t.Fatal(err)
		}
		for row, notes := 0, batch.Notes; row < len(batch.Records); between(&f) {
			e := Events{Process: NameOf(frames[i].Process), Records: batch.Records[row:min(row+most, len(batch.Records))], Table: &table, Row: row, Measured: &frames[i].Measured, Watermark: watermark, Reached: watermark}
			if e.Records[0].Facts&event.HasNote != 0 {
				e.Note, notes = notes[0], notes[1:]
			}
			var c Clock
			for _, rec := range e.Records[:f.Next(&e, epsilon, &c)] {
				watermark = max(watermark, rec.Time-c.Shift)
				clocks, labels, row = append(clocks, c), append(labels, watermark), row+1
			}
		}
	}
	return clocks, labels
}

func draws(yield func(uint64, draw) bool) {
	for seed := range uint64(6000) {
		if !yield(seed, draw{rand.New(rand.NewPCG(seed, 1)), seed%2 == 0}) {
			return
		}
	}
}

// An export that begins at any event carries the follower's state as text.
func TestAClockDependsOnNeitherCutsNorExports(t *testing.T) {
	export := func(f *Follower) {
		d, _, err := event.ReadDoubt(f.Doubt().AppendJSON(nil))
		if err != nil {
			t.Fatal(err)
		}
		*f = Seeded(d)
	}
	for seed, d := range draws {
		frames := d.stream()
		want, _ := follow(t, frames, 1, func(*Follower) {})
		between := func(*Follower) {}
		if seed%10 < 2 {
			between = export
		}
		got, _ := follow(t, frames, event.MaxFrameEvents, between)
		for i := range want {
			if got[i] != want[i] {
				t.Fatalf("seed %d: event %d has\n%+v alone, and\n%+v with others", seed, i+1, want[i], got[i])
			}
		}
	}
}

func TestNoEvidenceDatesAnUnmeasuredEventLongAfterItsArrival(t *testing.T) {
	for seed, d := range draws {
		frames := d.stream()
		_, labels := follow(t, frames, event.MaxFrameEvents, func(*Follower) {})
		var latest int64
		for _, f := range frames {
			label := labels[f.Seq+uint64(f.Count)-2]
			if label < leastLabel || label > mostLabel {
				t.Fatalf("seed %d: the label %d leaves no room for a reach", seed, label)
			}
			if latest = max(latest, f.Measured.Arrived); f.Measured.N > 0 || f.Measured.History {
				latest = max(latest, label)
			}
			// The middle of a credible offset may lie below what the arrival shows.
			if label > latest+MostReach(epsilon) {
				t.Fatalf("seed %d: seq %d is dated %d after its arrival", seed, f.Seq, label-latest)
			}
		}
	}
}

func TestAnEarlierReleasesDoubtIsNotTrusted(t *testing.T) {
	first := func(f Follower, m event.Measurement, n event.Note) (c Clock) {
		f.Next(&Events{Records: []event.Record{{Time: origin}}, Table: &event.Table{Ends: []event.Ends{{}}}, Note: n, Measured: &m}, epsilon, &c)
		return c
	}
	live, wide := event.Measurement{Arrived: origin + 400*ms}, event.Measurement{N: 1, Arrived: origin + 400*ms}
	wide.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -100 * ms, Hi: 100 * ms}}
	exact := event.Note{HasOffset: true}
	for text, claimsToo := range map[string]bool{
		`{"stepped":"20000000"}`: true, `{"stepped":"-20000000"}`: true, `{"gained":"20000000"}`: false, `{"ahead":"20000000"}`: true,
		`{"out_lo":"19000000","out_hi":"21000000"}`: true, `{"dragged":"20000000"}`: true,
		`{"early":[{"process":"q","incarnation":"1","seq":1,"time":"1","by":"20000000"}]}`: true,
		`{"shown":[{"rule":"r","witness":"q","ahead":"20000000"}]}`:                        true,
	} {
		var d event.Doubt
		if err := json.Unmarshal([]byte(text), &d); err != nil {
			t.Fatal(err)
		}
		check := func(kind string, m event.Measurement, n event.Note) {
			suspect, good := first(Seeded(&d), m, n), first(Follower{}, m, n)
			if Agree(&good, &good, epsilon) != Declare || Agree(&suspect, &good, epsilon) < Doubt {
				t.Errorf("%s leaves %s clock trusted", text, kind)
			}
		}
		check("an unmeasured", live, event.Note{})
		check("a coarsely measured", wide, event.Note{})
		if claimsToo {
			check("a claiming", live, exact)
		}
	}
}

func TestALoneNodeDatesAnEventByItsBoundsAndLabelsItByItsOwnRange(t *testing.T) {
	m := event.Measurement{N: 2, Estimated: true, Arrived: origin}
	m.Bounds[0] = event.Bound{Ref: event.CarriedRef, Range: event.Range{Lo: -ms, Hi: ms}}
	m.Bounds[1] = event.Bound{Ref: 1, Range: event.Range{Lo: -10 * ms, Hi: 30 * ms}}
	var c Clock
	new(Follower).Next(&Events{Records: []event.Record{{Time: origin}}, Table: &event.Table{Ends: []event.Ends{{}}}, Measured: &m}, epsilon, &c)
	want := Dating{Range: event.Range{Lo: origin - 30*ms, Hi: origin + 10*ms}, Basis: ByBounds}
	if got := c.Date(origin, origin, epsilon); got != want || c.Shift != 0 || c.Late != 0 {
		t.Errorf("the date is %+v on the clock %+v", got, c)
	}
}
