package host

import (
	"slices"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
)

// An incarnation seals all lower ones, so it must not be saved while one of those may yet be refused and sent again.
// A commit for each would outlast the request. So short ones share an entry, which is saved whole or not at all. Once the
// shard has taken the process, it refuses a well-formed start only if another sender has made that impossible for good.

// mostRestarts keeps an entry quick to judge, since frames are refused while the judge is behind.
const mostRestarts = 128

// restart is an incarnation of one frame that is offered together with others.
type restart struct {
	run   []event.Frame
	round *round
	saved bool
}

// Done implements ingest.Receipt.
func (r *restart) Done(_ uint64, o wire.Outcome) {
	r.saved = o.Code == wire.Saved
	r.round.finishOne()
}

// takeRestarts moves to restarts the next runs that may share an entry. A full shard decides anew after each.
func (s *sender) takeRestarts(g *Group) {
	var scratch *admission.Scratch
	for last := s.finished; last != nil && len(s.runs) > 0 && len(s.restarts) < mostRestarts; {
		if f := &s.runs[0][0]; f.Seq != 1 || f.Incarnation <= last.Incarnation || g.resent(f.Stream, 1) || g.Machine.Usage().Full {
			return
		}
		if s.joinRepeats(g); scratch == nil {
			scratch = new(admission.Scratch)
		}
		run := s.runs[0]
		_, refused := g.refusal(&run[0], s)
		if sound, _ := new(admission.Form).Check(&run[0], scratch); !sound || refused || len(run) > 1 {
			return
		}
		s.restarts, s.runs, last = append(s.restarts, restart{run: run, round: s.round}), s.runs[1:], &run[0].Stream
	}
}

// submitTogether offers as many of one process's restarts as the open entry takes.
func (g *Group) submitTogether(restarts []restart) {
	urgent := (*g.awaited.Load())[restarts[0].run[0].Process]
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := range restarts {
		r, before := &restarts[i], g.outbox.Bytes()
		r.round.expect(&r.run[0])
		if g.enqueue(&r.run[0], 0, r, urgent); g.outbox.Bytes() == before || !g.outbox.Filling() {
			return
		}
	}
}

// digestRestarts puts back all from the first that is not saved. That one goes alone, and so learns why.
func (s *sender) digestRestarts() {
	s.finished = &s.restarts[len(s.restarts)-1].run[0].Stream
	if i := slices.IndexFunc(s.restarts, func(r restart) bool { return !r.saved }); i >= 0 {
		var again [][]event.Frame
		for _, r := range s.restarts[i:] {
			again = append(again, r.run)
		}
		s.runs, s.finished = append(again, s.runs...), nil
	}
	s.restarts = nil
}
