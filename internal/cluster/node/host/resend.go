package host

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/node/outbox"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

// judge returns the outcomes of an entry's frames that are not Saved, by index.
func (g *Group) judge(o *shard.Outcome) (refusals map[int]wire.Outcome) {
	for i := range o.Results {
		if r := &o.Results[i]; r.Status != admission.Saved {
			if refusals == nil {
				refusals = map[int]wire.Outcome{}
			}
			outcome := g.explain(&o.Frames[i].Frame, r)
			outcome.Incarnation, outcome.NextSeq = r.Incarnation, r.NextSeq
			if f := &o.Frames[i]; f.Seq == 1 && (outcome.Code == wire.Sealed || outcome.Code == wire.Conflict) {
				outcome.Holder = g.holder(event.Stream{Process: f.Process, Incarnation: r.Incarnation})
			}
			refusals[i] = outcome
		}
	}
	return refusals
}

func (g *Group) explain(f *event.Frame, r *admission.Result) wire.Outcome {
	switch r.Status {
	case admission.Duplicate:
		return g.compareFrame(f, r)
	case admission.Skipped:
		next := uint64(1)
		if r.Incarnation == f.Incarnation {
			next = max(r.NextSeq, 1)
		}
		return wire.Outcome{Code: wire.Skipped, Message: fmt.Sprintf("process %q sent seq %d, but its next is %d", f.Process, f.Seq, next)}
	case admission.Sealed:
		if g.repeatsOpening(f) {
			return wire.Outcome{Code: wire.Saved}
		}
		return wire.Outcome{Code: wire.Sealed, Message: fmt.Sprintf(
			"incarnation %d of process %q is sealed; start one higher than %d, at seq 1", f.Incarnation, f.Process, r.Incarnation)}
	case admission.Malformed:
		code := wire.Malformed
		if errors.Is(r.Err, admission.ErrTooOld) {
			code = wire.TooOld
		}
		closed, _ := errors.AsType[admission.Closed](r.Err)
		return wire.Outcome{Code: code, TooOldBy: closed.By, Message: fmt.Sprintf("process %q: %v", f.Process, r.Err)}
	default:
		return outbox.NoQuorum
	}
}

func conflict(process string, seq uint64) string {
	return fmt.Sprintf("process %q has already saved other content under seq %d", process, seq)
}

func expired(process string, seq uint64) string {
	return fmt.Sprintf("what process %q saved under seq %d has expired, so this cannot be compared with it; go on from next_seq", process, seq)
}

func conflictError(s event.Stream, seq uint64) *api.Error {
	return &api.Error{Code: api.CodeConflict, Message: conflict(s.Process, seq), At: api.EventID{Stream: s, Seq: seq}}
}

// compareFrame acknowledges a frame that is saved byte for byte, as the SDK's
// resends are. One that has expired cannot be compared, but for the first: a hash of its first event is kept, and frames are saved whole.
func (g *Group) compareFrame(f *event.Frame, r *admission.Result) wire.Outcome {
	chunk, err := g.Machine.Chunk(f.Process, r.Pos)
	same := slices.ContainsFunc(chunk.Frames, func(saved event.Frame) bool {
		return saved.Stream == f.Stream && saved.Seq == f.Seq && saved.Count == f.Count && bytes.Equal(saved.Body, f.Body)
	})
	if errors.Is(err, history.ErrExpired) {
		if _, saved := g.Machine.Position(f.Stream, lastSeq(f)); saved && f.Seq > 1 {
			return wire.Outcome{Code: wire.Expired, Message: expired(f.Process, f.Seq)}
		}
		same = g.repeatsOpening(f)
	} else if err != nil {
		return outbox.NoQuorum
	}
	if !same {
		return wire.Outcome{Code: wire.Conflict, Message: conflict(f.Process, f.Seq)}
	}
	return wire.Outcome{Code: wire.Saved}
}

// repeatsOpening reports whether a frame begins with the very event that began its stream, and is all saved.
func (g *Group) repeatsOpening(f *event.Frame) bool {
	if f.Seq != 1 {
		return false
	}
	_, saved := g.Machine.WasSaved(f.Stream, lastSeq(f))
	first := unroll{frames: []event.Frame{*f}}
	if !saved || !first.next() {
		return false
	}
	same, _ := g.Machine.Opens(new(first.Event()))
	return same
}

// errCompared ends a read of history early.
var errCompared = errors.New("compared")

// trim compares consecutive frames with history event by event, since a resend
// over HTTP may be cut differently. It returns new frames of what is not saved,
// and counts the events at the start that have expired.
func (g *Group) trim(frames []event.Frame) (_ []event.Frame, expired int, _ error) {
	stream, offered := frames[0].Stream, unroll{frames: frames}
	offered.next()
	oldest, _ := g.Machine.Extent(stream.Process)
	pos, saved := g.Machine.WasSaved(stream, offered.Head.Seq)
	if saved && pos < oldest && offered.ok {
		if same, known := g.Machine.Opens(new(offered.Event())); known && !same {
			return nil, 0, conflictError(stream, 1)
		}
	}
	for ; saved && pos < oldest && offered.ok; expired++ {
		if offered.next() {
			pos, saved = g.Machine.WasSaved(stream, offered.Head.Seq)
		}
	}
	if saved && offered.ok {
		err := g.Machine.Events(stream.Process, pos, func(kept *event.Event) error {
			if !offered.ok || kept.Stream != stream {
				return errCompared
			}
			if !sameEvent(*kept, offered.Event()) {
				return conflictError(stream, kept.Seq)
			}
			offered.next()
			return nil
		})
		if err != nil && !errors.Is(err, errCompared) {
			return nil, 0, err
		}
	}
	rest, err := offered.rest()
	return rest, expired, err
}

// sameEvent leaves aside what the cluster adds to an event: the measured bounds,
// and the readings of stamps, which an export fills in.
func sameEvent(a, b event.Event) bool {
	sameStamp := func(x, y event.Stamp) bool {
		return x == y || x.Full != y.Full && x.Stream == y.Stream && x.Seq == y.Seq
	}
	if !a.State.Equal(b.State) || !slices.EqualFunc(a.Received, b.Received, sameStamp) {
		return false
	}
	b.State, b.Received, b.Measured = a.State, a.Received, a.Measured
	return reflect.DeepEqual(&a, &b)
}

// unroll reads the events of consecutive frames.
type unroll struct {
	event.Decoder
	frames []event.Frame
	// ok says that the Decoder is at an event.
	ok bool
}

func (u *unroll) next() bool {
	for u.ok = u.Next(); !u.ok && u.Err() == nil && len(u.frames) > 0; u.ok = u.Next() {
		u.Open(&u.frames[0])
		u.frames = u.frames[1:]
	}
	return u.ok
}

// rest frames the current event and all that follow.
func (u *unroll) rest() (frames []event.Frame, err error) {
	var framer jsonl.Framer
	for ; u.ok && err == nil; u.next() {
		err = framer.Add(new(u.Event()), 0)
	}
	if err = errors.Join(err, u.Err()); err != nil {
		return nil, &api.Error{Code: api.CodeBadInput, Message: err.Error(), At: api.EventID{Stream: u.Head.Stream, Seq: u.Head.Seq}}
	}
	for _, f := range framer.Flush() {
		frames = append(frames, f.Frame)
	}
	return frames, nil
}
