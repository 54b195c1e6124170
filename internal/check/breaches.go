package check

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// breaches holds what shows that a stream broke epsilon, and is not in its own earlier events. The judge
// gives each run its clock from those alone. A file has it all in time to withhold the proofs that rest on epsilon.
type breaches struct {
	epsilon int64
	falls   map[event.Stream][]fall
	// early has, by sender, those that got a message over epsilon before it left. Either end may be the wrong one.
	early map[event.Stream]map[event.Stream]bool
}

// fall is a reading of to, after one of from, with no `step`. It may undo a leap, which looked like idleness.
type fall struct {
	seq      uint64
	from, to int64
}

func newBreaches(epsilon int64) breaches {
	return breaches{epsilon, map[event.Stream][]fall{}, map[event.Stream]map[event.Stream]bool{}}
}

// note looks for them in a stream's next frame, given the reading before it.
func (b *breaches) note(f *frame, previous int64) error {
	if f.Doubt != nil {
		for _, m := range f.Doubt.Early {
			if m.By > b.epsilon && !m.SparesSender {
				b.noteEarly(event.Stream{Process: m.Process, Incarnation: m.Incarnation}, f.Stream)
			}
		}
	}
	if max(f.lead, f.Fall, previous-f.time) <= b.epsilon {
		return nil
	}
	var d event.Decoder
	for d.Open(&f.Frame.Frame); d.Next(); {
		ev := d.Event()
		if ev.Step == 0 && previous-ev.Time > b.epsilon {
			b.falls[f.Stream] = append(b.falls[f.Stream], fall{ev.Seq, previous, ev.Time})
		}
		for _, s := range ev.Received {
			if s.Full && s.Time-ev.Time > b.epsilon {
				b.noteEarly(s.Stream, f.Stream)
			}
		}
		previous = ev.Time
	}
	return d.Err()
}

func (b *breaches) noteEarly(sender, receiver event.Stream) {
	if b.early[sender] == nil {
		b.early[sender] = map[event.Stream]bool{}
	}
	b.early[sender][receiver] = true
}

// undermine reports whether a violation may rest on epsilon, and cites a stream that may have broken it then.
func (b *breaches) undermine(v *verdict.Verdict, streams map[event.Stream]*chunks) bool {
	if len(b.falls)+len(b.early) == 0 || v.Measured || v.Reported {
		return false
	}
	for _, cited := range v.Intervals {
		if !streams[cited.Stream].isHistory {
			continue
		}
		takesBack := func(f fall) bool { return cited.Seq < f.seq && f.to < v.From && v.From <= f.from }
		// The judge doubts the receiver, so beside that it has proven by messages.
		receivers := b.early[cited.Stream]
		received := func(other verdict.Interval) bool { return receivers[other.Stream] }
		if slices.ContainsFunc(b.falls[cited.Stream], takesBack) || receivers != nil && !slices.ContainsFunc(v.Intervals, received) {
			return true
		}
	}
	return false
}
