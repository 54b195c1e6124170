package host

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/cluster/node/outbox"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// roundBytes is how much of one request is offered at a time, so that no request
// is refused for its own size. frameBytes is what a frame counts for beside its body.
const (
	roundBytes = outbox.Limit / 8
	frameBytes = 128
)

// Save saves the frames of one HTTP request, as api.Backend does. A refusal
// stops only the process that it concerns, and that of expired events stops nothing.
//
// hear is told of each stream that is refused because another sender has its name.
//
// It works in rounds. A run's first frame goes alone: only once that is saved
// exactly as given can the frames that continue it be decoded safely.
func (g *Group) Save(ctx context.Context, frames []event.Frame, hear func(Rival)) error {
	var worst error
	for senders := sortBySender(frames); len(senders) > 0; {
		r := &round{left: 1, done: make(chan struct{})}
		for i := 0; i < len(senders) && r.bytes < roundBytes; i++ {
			senders[i].offer(g, r)
		}
		r.finishOne()
		if !r.answered(ctx) {
			return ctx.Err()
		}
		senders = slices.DeleteFunc(senders, func(s *sender) bool {
			superseded := s.superseded()
			s.digest(g)
			g.dateHolder(s.err)
			if rival := g.rival(s.run, s.err); rival.Lives || superseded {
				hear(rival)
			}
			if s.expired != nil {
				if rival := g.rival(s.run, s.expired); rival.Lives {
					hear(rival)
				}
				worst, s.expired = Worse(worst, s.expired), nil
			}
			worst = Worse(worst, s.err)
			return s.err != nil || len(s.runs) == 0
		})
	}
	return worst
}

// Worse picks the error to answer a request with: the first, unless only the
// second leaves the fate of some events unknown. A refusal of expired events says that
// all others are saved, so it gives way to any other, and two add up.
func Worse(first, second error) error {
	switch a, b := asExpired(first), asExpired(second); {
	case a != nil && b != nil:
		both := *a
		both.Expired += b.Expired
		return &both
	case first == nil || second != nil && (a != nil || definite(first) && !definite(second)):
		return second
	}
	return first
}

func asExpired(err error) *api.Error {
	if e, ok := errors.AsType[*api.Error](err); ok && e.Expired > 0 {
		return e
	}
	return nil
}

func definite(err error) bool {
	e, ok := errors.AsType[*api.Error](err)
	return ok && e.Code != api.CodeNoQuorum && e.Outcome != api.Unknown
}

// round counts the frames that are not yet answered.
type round struct {
	bytes int
	mu    sync.Mutex
	left  int
	done  chan struct{}
}

func (r *round) expect(f *event.Frame) {
	r.bytes += len(f.Body) + frameBytes
	r.mu.Lock()
	defer r.mu.Unlock()
	r.left++
}

func (r *round) finishOne() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.left--; r.left == 0 {
		close(r.done)
	}
}

// answered waits for all the answers. They count even past the deadline, since a resend
// that took so long to compare would take as long again.
func (r *round) answered(ctx context.Context) bool {
	select {
	case <-r.done:
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.left == 0
}

// sender is what a request still has to save for one process.
type sender struct {
	// runs hold consecutive frames. Of the first, those before saved are saved,
	// and those before offered have been offered.
	runs           [][]event.Frame
	saved, offered int
	err            error
	// expired refuses the events that the round could not compare, if any.
	expired error
	// apart says that joining its runs has failed, and would again.
	apart bool
	// finished is the stream of the run before, if that is known to be saved. restarts are out of runs for a round.
	finished *event.Stream
	restarts []restart

	round *round
	// run is the first of runs as the round began.
	run []event.Frame
	// refusal is the round's earliest, and refusedAt its frame's last seq, or 0.
	refusal   wire.Outcome
	refusedAt uint64
}

func sortBySender(frames []event.Frame) (senders []*sender) {
	byName := map[string]*sender{}
	for _, f := range frames {
		s := byName[f.Process]
		if s == nil {
			s = &sender{runs: make([][]event.Frame, 1)}
			byName[f.Process], senders = s, append(senders, s)
		} else if run := s.runs[len(s.runs)-1]; f.Stream != run[0].Stream || f.Seq != lastSeq(&run[len(run)-1])+1 {
			s.runs = append(s.runs, nil)
		}
		s.runs[len(s.runs)-1] = append(s.runs[len(s.runs)-1], f)
	}
	return senders
}

func (s *sender) offer(g *Group, r *round) {
	s.round, s.run = r, s.runs[0]
	if s.saved == 0 {
		if s.takeRestarts(g); len(s.restarts) > 0 {
			g.submitTogether(s.restarts)
			return
		}
	}
	first := &s.runs[0][0]
	if s.saved == 0 && g.resent(first.Stream, first.Seq) {
		s.trim(g)
	}
	if s.saved == 0 && s.err == nil {
		s.joinRepeats(g)
	}
	for run := s.runs[0]; s.err == nil && s.offered < len(run); {
		f := &run[s.offered]
		s.offered++
		r.expect(f)
		g.Submit(f, s)
		if s.saved == 0 || r.bytes >= roundBytes {
			return
		}
	}
}

func (s *sender) joinRepeats(g *Group) {
	if !s.apart {
		var ok bool
		s.runs, ok = g.joinRepeats(s.runs)
		s.apart = !ok
	}
}

func (s *sender) trim(g *Group) {
	first := api.EventID{Stream: s.runs[0][0].Stream, Seq: s.runs[0][0].Seq}
	var count int
	s.runs[0], count, s.err = g.trim(s.runs[0])
	s.saved, s.offered = 0, 0
	if count > 0 {
		s.expired = Worse(s.expired, &api.Error{Code: api.CodeExpired, Message: expired(first.Process, first.Seq), At: first, Expired: count})
	}
}

// Done implements ingest.Receipt.
func (s *sender) Done(lastSeq uint64, o wire.Outcome) {
	if o.Code != wire.Saved {
		s.round.mu.Lock()
		if s.refusedAt == 0 || lastSeq < s.refusedAt {
			s.refusal, s.refusedAt = o, lastSeq
		}
		s.round.mu.Unlock()
	}
	s.round.finishOne()
}

// superseded reports whether the round's refusal is for a later incarnation's sake.
func (s *sender) superseded() bool {
	return s.refusedAt != 0 && s.refusal.Code == wire.Sealed && s.refusal.Incarnation > s.runs[0][0].Incarnation
}

// digest acts on the answers of a round.
func (s *sender) digest(g *Group) {
	if len(s.restarts) > 0 {
		s.digestRestarts()
		return
	}
	s.saved = s.offered
	if run := s.runs[0]; s.refusedAt != 0 {
		f := &run[slices.IndexFunc(run, func(f event.Frame) bool { return lastSeq(&f) == s.refusedAt })]
		s.err, s.refusedAt = refusalError(s.refusal, f), 0
		// Another request got there first, perhaps with the same events.
		if _, kept := g.Machine.WasSaved(f.Stream, f.Seq); kept && s.refusal.Code == wire.Conflict || s.refusal.Code == wire.Expired {
			s.trim(g)
		}
	}
	if s.err == nil && s.saved == len(s.runs[0]) {
		s.runs, s.saved, s.offered, s.finished = s.runs[1:], 0, 0, &s.run[0].Stream
	}
}

var errorCodes = map[wire.Code]api.Code{
	wire.Overloaded: api.CodeOverloaded, wire.Unavailable: api.CodeNoQuorum, wire.Skipped: api.CodeSkipped,
	wire.Sealed: api.CodeSealed, wire.Conflict: api.CodeConflict, wire.Malformed: api.CodeBadInput, wire.TooOld: api.CodeTooOld,
}

func refusalError(o wire.Outcome, f *event.Frame) *api.Error {
	e := &api.Error{Code: errorCodes[o.Code], Message: o.Message, TooOldBy: int64(o.TooOldBy)}
	if o.Message == outbox.DiskFull.Message || o.Message == OverBudget.Message {
		e.Code = api.CodeDiskFull
	}
	if !e.Code.Temporary() {
		e.At = api.EventID{Stream: f.Stream, Seq: f.Seq}
	}
	return e
}
