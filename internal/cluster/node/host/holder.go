package host

import (
	"errors"
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// holder describes a process's newest incarnation, or nothing if that is no longer the given one.
// It is dated by the arrival of its oldest kept frame, which rests on no sender's clock.
func (g *Group) holder(s event.Stream) wire.Holder {
	info, _ := g.Machine.Process(s.Process)
	if info.Incarnation != s.Incarnation {
		return wire.Holder{}
	}
	h := wire.Holder{Ended: info.Sealed, Asked: info.Asked}
	if info.Sealed && info.Events > 0 {
		// If the event cannot be read, the other run had better wait.
		h.GivenUp = true
		_ = g.Machine.Events(s.Process, info.Events-1, func(last *event.Event) error {
			h.GivenUp = !last.Last
			return errCompared
		})
	}
	first, _ := g.Machine.Position(s, 1)
	oldest, _ := g.Machine.Extent(s.Process)
	if chunk, err := g.Machine.Chunk(s.Process, max(first, oldest)); err == nil && len(chunk.Frames) > 0 && chunk.Frames[0].Stream == s {
		h.Since = chunk.Frames[0].Measured.Arrived
	}
	return h
}

const (
	// An event is of the present if it is dated at most presentFor before its arrival.
	presentFor = int64(30 * time.Second)
	// clockSlack is how far ahead its sender's clock may be.
	clockSlack = int64(100 * time.Millisecond)
)

// Rival is a stream that was refused because another sender has its name.
type Rival struct {
	event.Stream
	// Lives says that it has an event of the present, from after the other began.
	// Neither a dead process nor an old file has.
	Lives bool
	// Pause is how long it may have gone between requests, if nothing says that it sends often.
	Pause time.Duration
}

// rival judges the sender of some frames by their refusal.
func (g *Group) rival(run []event.Frame, err error) (r Rival) {
	if len(run) == 0 {
		return r
	}
	r.Stream = run[0].Stream
	e, ok := errors.AsType[*api.Error](err)
	if !ok || e.Code != api.CodeSealed && e.Code != api.CodeConflict && e.Code != api.CodeExpired {
		return r
	}
	info, _ := g.Machine.Process(r.Process)
	h := g.holder(event.Stream{Process: r.Process, Incarnation: info.Incarnation})
	after := h.Since
	if e.Code == api.CodeSealed {
		// A first event may be a restart's, on an earlier clock.
		if after += clockSlack; e.At.Seq == 1 || r.Incarnation >= info.Incarnation {
			return r
		}
	}
	var at int64
	for newest := (unroll{frames: run[len(run)-1:]}); newest.next(); {
		at = newest.Head.Time
	}
	if e.Code == api.CodeExpired {
		// Only the run's start is refused, and the holder's own resend of that is older than all that is kept.
		first := unroll{frames: run}
		first.next()
		at, after = first.Head.Time, after+clockSlack
	}
	m := &run[len(run)-1].Measured
	r.Lives = h.Since != 0 && !h.Ended && at > max(after, m.Arrived-presentFor) && at <= m.Arrived+clockSlack
	// The Python client, which has its clock measured, says by itself that it lives.
	if r.Lives && m.N == 0 && e.Code == api.CodeSealed {
		r.Pause = time.Duration(m.Arrived - h.Since)
	}
	return r
}

// dateHolder completes the refusal of an incarnation's first event, if its name is in use.
func (g *Group) dateHolder(err error) {
	if e, ok := errors.AsType[*api.Error](err); ok && e.At.Seq == 1 && (e.Code == api.CodeSealed || e.Code == api.CodeConflict) {
		info, _ := g.Machine.Process(e.At.Process)
		h := g.holder(event.Stream{Process: e.At.Process, Incarnation: info.Incarnation})
		e.Holder = api.Holder{Incarnation: info.Incarnation, Since: h.Since, Closed: h.Ended && !h.GivenUp}
	}
}
