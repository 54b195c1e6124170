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
	h := wire.Holder{Ended: info.Sealed}
	first, _ := g.Machine.Position(s, 1)
	oldest, _ := g.Machine.Extent(s.Process)
	if chunk, err := g.Machine.Chunk(s.Process, max(first, oldest)); err == nil && len(chunk.Frames) > 0 && chunk.Frames[0].Stream == s {
		h.Since = chunk.Frames[0].Measured.Arrived
	}
	return h
}

const (
	// An event is of the present if it is dated at most presentFor before its arrival, and clockSlack after.
	presentFor, clockSlack = int64(30 * time.Second), int64(100 * time.Millisecond)
	// takeoverSlack is how far ahead the clock of a process that died in a takeover may have been.
	takeoverSlack = int64(500 * time.Millisecond)
)

// outlives reports whether a run of frames was refused for another sender's sake, and has an
// event of the present from after that one began. Neither a dead process nor an old file has.
func (g *Group) outlives(run []event.Frame, err error) bool {
	e, ok := errors.AsType[*api.Error](err)
	if !ok || len(run) == 0 || e.Code != api.CodeSealed && e.Code != api.CodeConflict {
		return false
	}
	info, _ := g.Machine.Process(e.At.Process)
	h := g.holder(event.Stream{Process: e.At.Process, Incarnation: info.Incarnation})
	after := h.Since
	if e.Code == api.CodeSealed {
		// A first event may be a restart's, on an earlier clock.
		if after += takeoverSlack; e.At.Seq == 1 || e.At.Incarnation >= info.Incarnation {
			return false
		}
	}
	newest := unroll{frames: run[len(run)-1:]}
	var at int64
	for newest.next() {
		at = newest.Head.Time
	}
	arrived := run[len(run)-1].Measured.Arrived
	return h.Since != 0 && !h.Ended && at > max(after, arrived-presentFor) && at <= arrived+clockSlack
}

// dateHolder completes the refusal of an incarnation's first event, if its name is in use.
func (g *Group) dateHolder(err error) {
	if e, ok := errors.AsType[*api.Error](err); ok && e.At.Seq == 1 && (e.Code == api.CodeSealed || e.Code == api.CodeConflict) {
		info, _ := g.Machine.Process(e.At.Process)
		e.Holder = api.Holder{Incarnation: info.Incarnation, Since: g.holder(event.Stream{Process: e.At.Process, Incarnation: info.Incarnation}).Since}
	}
}
