package check

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// chunkReader turns a cluster's chunks into the frames that an export of them would give.
type chunkReader struct {
	frames  []frame
	decoder event.Decoder
	// openers has the states that outlasted the events which set them.
	openers map[event.Stream]opener
}

// opener is an expired event whose state a later one repeats.
type opener struct {
	seq, repeatedAt uint64
	time            int64
}

// framesOf returns frames that are valid until the next call.
func (r *chunkReader) framesOf(pieces []past.Piece) ([]frame, error) {
	r.frames = r.frames[:0]
	for i := range pieces {
		p := &pieces[i]
		marked := slices.ContainsFunc(p.Of.Marks, func(m past.Mark) bool { return p.Pos <= m.First && m.First < p.End })
		if p.Pos > p.Of.First && !marked {
			r.frames = unlined(r.frames, p.Frames)
		} else if err := r.reframe(p); err != nil {
			return nil, err
		}
	}
	return r.frames, nil
}

// reframe encodes a chunk again, so that it begins with its excerpt, and its frames end at the marks.
func (r *chunkReader) reframe(p *past.Piece) error {
	var f framer
	pos := max(p.Pos, p.Of.First)
	err := p.Events(&r.decoder, pos, p.End, func(ev *event.Event) error {
		var err error
		if pos == p.Of.First && p.Of.Opener != nil {
			err = r.repeat(p.Of.Opener, ev)
		}
		p.Of.Annotate(ev, pos)
		pos++
		return cmp.Or(err, f.add(ev, len(f.numbers), true))
	})
	first := len(r.frames)
	r.frames = f.flush(r.frames)
	for i := range r.frames[first:] {
		r.frames[first+i].Lines = noLines
	}
	return err
}

// repeat gives an event the state of an expired one. A later start makes no proof easier.
func (r *chunkReader) repeat(expired *event.Frame, ev *event.Event) error {
	events, err := decode(nil, expired)
	if err == nil {
		r.openers[ev.Stream] = opener{seq: events[0].Seq, repeatedAt: ev.Seq, time: events[0].Time}
		ev.HasState, ev.State = true, events[0].State
	}
	return err
}

// citeOpeners names a repeated state by the event that set it, as the cluster does.
func (r *chunkReader) citeOpeners(v *verdict.Verdict) *verdict.Verdict {
	if len(r.openers) == 0 {
		return v
	}
	v = v.Clone()
	for i := range v.Intervals {
		cited := &v.Intervals[i]
		if o, ok := r.openers[cited.Stream]; ok && o.repeatedAt == cited.Seq {
			cited.Seq, cited.Start = o.seq, o.time
		}
	}
	return v
}
