package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// A refusal waits positionWait for its positions to be confirmed, since a sender cannot
// go on without them. One that asks only for a resend waits briefPositionWait.
const positionWait, briefPositionWait = 2 * time.Second, 250 * time.Millisecond

// badBody turns a failure to read or parse a body into a refusal.
func badBody(err error) error {
	if bad, ok := errors.AsType[*jsonl.LineError](err); ok {
		code := CodeBadInput
		if errors.Is(err, jsonl.ErrTooLong) {
			code = CodeTooLarge
		}
		return &Error{Code: code, Message: bad.Err.Error(), Line: bad.Line}
	}
	if e := classify(err); e.Code != CodeInternal {
		return e
	}
	return Errorf(CodeIncomplete, "the body did not arrive whole: %v", err)
}

// postEvents parses the whole body before it saves any of it, so that a request
// with a bad line has no effect.
func (s *server) postEvents(w http.ResponseWriter, r *http.Request) error {
	meter, err := newMeter(s.backend.Clock(), r)
	if err != nil {
		return s.explainRefusal(r.Context(), classify(err), nil)
	}
	var frames []jsonl.Frame
	count := 0
	err = s.upload(w, r, func(body io.Reader) error {
		charged, err := s.admit(w, r, body)
		if err != nil {
			return err
		}
		frames, count, err = readFrames(charged, meter)
		for _, f := range frames {
			if err := CheckSender(r, f.Process); err != nil {
				// A refusal would otherwise tell where the others' processes stand.
				frames = nil
				return err
			}
		}
		if err != nil {
			return badBody(err)
		}
		charged.store(frames)
		return s.save(r.Context(), frames, meter)
	})
	if err != nil {
		return s.repeats.divert(r, s.explainRefusal(r.Context(), classify(err), frames))
	}
	s.savedEvents.Add(float64(count))
	ListNodes(w, s.backend)
	meter.answer(w.Header())
	WriteJSON(w, Saved{count})
	return nil
}

// readFrames also returns, with an error, the frames of the lines before it.
func readFrames(body io.Reader, meter *meter) ([]jsonl.Frame, int, error) {
	var framer jsonl.Framer
	var ev event.Event
	lines := jsonl.NewReader(body)
	next := func() error {
		if err := lines.Next(&ev); err != nil {
			return err
		}
		cut, err := meter.add(&ev, lines.Line())
		if err != nil {
			return err
		}
		if cut {
			framer.Cut(ev.Process)
		}
		return framer.Add(&ev, lines.Line())
	}
	for count := 0; ; count++ {
		if err := next(); errors.Is(err, io.EOF) {
			return framer.Flush(), count, nil
		} else if err != nil {
			return framer.Flush(), 0, err
		}
	}
}

func (s *server) save(ctx context.Context, parsed []jsonl.Frame, meter *meter) error {
	arrived := socktime.Now()
	if len(parsed) == 0 {
		meter.measure(nil, arrived) // The round trip still counts.
		return nil
	}
	if err := s.awaitReadable(ctx); err != nil {
		refusal := classify(err)
		refusal.Outcome = Refused
		return refusal
	}
	if !meter.clock.InformedView().Informed() {
		refusal := Errorf(CodeNoQuorum, "the node has yet to learn the cluster's time")
		refusal.Outcome = Refused
		return refusal
	}
	if refclock.BeyondHorizon(meter.latest, meter.clock.View().Arrival(arrived)) {
		// With this code a client starts again, where bad_input would stop it for good.
		return &Error{Code: CodeTooOld, Message: refclock.ErrBeyondHorizon.Error(), Line: meter.latestLine}
	}
	frames := meter.measure(parsed, arrived)
	if meter.stalled {
		return errDelayed
	}
	ctx, cancel := context.WithTimeout(ctx, QuorumTimeout)
	defer cancel()
	return s.backend.Save(ctx, frames)
}

// explainRefusal adds what a sender needs to carry on: the line at fault, the
// fate of its events, and where each of its processes continues.
func (s *server) explainRefusal(ctx context.Context, e *Error, frames []jsonl.Frame) *Error {
	if e.Outcome == "" {
		e.Outcome = Refused
		if e.Code == CodeNoQuorum || e.Code == CodeInternal {
			e.Outcome = Unknown
		}
	}
	positions := map[string]Position{}
	for _, f := range frames {
		// Of two lines with one seq, the later is the one that can conflict.
		if index := e.At.Seq - f.Seq; f.Stream == e.At.Stream && index < uint64(len(f.Lines)) {
			e.Line = f.Lines[index]
		}
		if _, named := positions[f.Process]; !named {
			positions[f.Process] = Position{Process: f.Process, Incarnation: f.Incarnation, NextSeq: 1}
		}
	}
	if len(positions) == 0 {
		return e
	}
	names, patience := slices.Sorted(maps.Keys(positions)), positionWait
	if e.Outcome == Unknown {
		patience = 0
	} else if e.Code.Temporary() || e.Code == CodeDelayed {
		patience = briefPositionWait
	}
	known, current := s.backend.Positions(ctx, names, patience)
	for _, position := range known {
		positions[position.Process] = position
	}
	if !current {
		e.Outcome = Unknown
	}
	h, newest := e.Holder, positions[e.At.Process]
	if h.Since != 0 && h.Incarnation == newest.Incarnation {
		e.HeldFor = max(s.backend.Clock().View().Wall(socktime.Now())-h.Since, 0)
	}
	e.GivenUp = h.Incarnation != 0 && newest.Sealed && (!h.Closed || h.Incarnation != newest.Incarnation)
	for _, name := range names {
		e.Processes = append(e.Processes, positions[name])
	}
	return e
}

func (s *server) getEvents(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r)
	query := EventQuery{q.Get("process"), q.number("incarnation", 0), q.number("seq", 0), q.flag("retained")}
	if q.Has("process") && query.Process == "" {
		q.fail("the process is empty; leave it out to read all")
	}
	if q.ranged() || len(q.Values["process"]) != 1 || rules.IsPattern(query.Process) && query.Seq == 0 && query.Incarnation == 0 {
		return s.exportEvents(w, r, q)
	}
	if query.Seq != 0 && query.Incarnation == 0 {
		query.Incarnation = 1
	}
	return s.streamReadable(w, r, q, func(ctx context.Context, out *lineStream) error {
		empty, pace := true, s.backend.Pace(ctx)
		err := s.backend.Events(ctx, query, func(ev *event.Event) error {
			empty = false
			if out.pending = jsonl.AppendEvent(out.pending, ev); out.full() {
				return cmp.Or(out.flush(), pace())
			}
			return nil
		})
		if err == nil && empty {
			return s.checkProcess(ctx, query.Process)
		}
		return err
	})
}
