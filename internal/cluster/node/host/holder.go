package host

import (
	"errors"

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

// dateHolder completes the refusal of an incarnation's first event, if its name is in use.
func (g *Group) dateHolder(err error) {
	if e, ok := errors.AsType[*api.Error](err); ok && e.At.Seq == 1 && (e.Code == api.CodeSealed || e.Code == api.CodeConflict) {
		info, _ := g.Machine.Process(e.At.Process)
		e.Holder = api.Holder{Incarnation: info.Incarnation, Since: g.holder(event.Stream{Process: e.At.Process, Incarnation: info.Incarnation}).Since}
	}
}
