package api

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// ClockHeader holds a ticket in an answer to POST /v1/events. A sender that wants its clock
// measured repeats it, followed by its steady clock when that answer came and as it sends.
// One whose streams lag each other adds the oldest instant that later events may have.
const ClockHeader = "Skewmon-Clock"

// RemeasureHeader is true in an answer to POST /v1/events if verdicts on those events may wait for the sender's next one.
const RemeasureHeader = "Skewmon-Remeasure"

// HistoryParameter is true in a POST /v1/events whose events are from a file. See event.Measurement.History.
const HistoryParameter = "history"

// meter dates the events of one request, and measures their clock if the sender asks.
type meter struct {
	clock   *refclock.Clock
	request *refclock.Request
	// firstView waits once at most, however many events ask.
	firstView func() *refclock.View
	// asked says that there was a ClockHeader, which left at the sender's instant sent
	// and arrived by the node's instant arrived.
	asked         bool
	sent, arrived int64
	streams       map[event.Stream]*meteredStream
	// runs has the run of each line.
	runs map[int]*refclock.Run
	// stalled says that the last events of some stream came unusually late.
	stalled bool
	// remeasure is the answer's RemeasureHeader.
	remeasure bool
	// history is the request's HistoryParameter.
	history bool
	// latest is the greatest time of an event, which is in latestLine.
	latest     int64
	latestLine int
}

var errDelayed = Errorf(CodeDelayed, "the request ends a process, and took so long that its clock may have stood still; send it again with a new %s", ClockHeader)

type meteredStream struct {
	// acked is the seq before its first in the request.
	acked uint64
	run   *refclock.Run
	// ends says that its newest event is its last.
	ends bool
}

func newMeter(clock *refclock.Clock, r *http.Request) (*meter, error) {
	m := &meter{clock: clock, request: &refclock.Request{}, firstView: sync.OnceValue(clock.InformedView), arrived: socktime.Now()}
	history, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get(HistoryParameter), "false"))
	if err != nil {
		return nil, Errorf(CodeBadInput, "%s should be true or false", HistoryParameter)
	}
	m.history = history
	text := r.Header.Get(ClockHeader)
	if text == "" {
		return m, nil
	}
	var encoded string
	var received, oldest int64
	fields, _ := fmt.Sscanf(text, "%s %d %d %d", &encoded, &received, &m.sent, &oldest)
	ticket, undecoded := base64.RawURLEncoding.DecodeString(encoded)
	if fields < 3 || undecoded != nil || !(event.Range{Lo: received, Hi: m.sent}).Valid() {
		return nil, Errorf(CodeBadInput, "%s should be an earlier answer's, then the steady clock's nanoseconds when that came and now, with spaces between", ClockHeader)
	}
	m.request = refclock.NewRequest(ticket, received, m.sent, clock.View().Drift())
	if fields == 4 {
		m.request.Expect(oldest)
	}
	m.request.Slewing = clock.View().Slewing()
	m.asked, m.streams, m.runs = true, map[event.Stream]*meteredStream{}, map[int]*refclock.Run{}
	return m, nil
}

// add takes in the event of a line, and reports whether it needs a new frame.
func (m *meter) add(ev *event.Event, line int) (cut bool, err error) {
	if ev.Time > m.latest {
		m.latest, m.latestLine = ev.Time, line
	}
	if ev.Measured.N > 0 && m.liesAhead(ev) {
		// Bounds say more than an arrival does, so these would date all of the name's later events after this one.
		ev.Measured = event.Measurement{}
	}
	if !m.asked {
		return false, nil
	}
	s := m.streams[ev.Stream]
	if s == nil {
		s = &meteredStream{acked: ev.Seq - 1}
		m.streams[ev.Stream] = s
	}
	m.request.Count(ev.Process, max(ev.Seq, s.acked)-s.acked)
	before := s.run
	var run *refclock.Run
	if ev.HasSteady {
		if ev.Steady.Hi > m.sent {
			return false, &jsonl.LineError{Line: line, Err: errors.New(`"steady" is later than the time of sending in ` + ClockHeader)}
		}
		run = m.request.Add(before, refclock.Glance{Before: ev.Steady.Lo, Reading: ev.Time, After: ev.Steady.Hi}, ev.Process, s.acked)
	}
	s.run, s.ends, m.runs[line] = run, ev.Last, run
	return run != before, nil
}

// liesAhead reports whether the bounds that came with an event allow that it has yet to happen. True ones rest on its arrival, and never do.
func (m *meter) liesAhead(ev *event.Event) bool {
	const clustersDiffer = int64(time.Second)
	return ev.Time-ev.Measured.Bounds[0].Lo > m.firstView().Arrival(socktime.Now())+clustersDiffer-ev.Measured.Wall
}

// measure returns the frames with their measurements. They had all arrived by the given instant.
func (m *meter) measure(parsed []jsonl.Frame, arrived int64) []event.Frame {
	view := m.clock.InformedView()
	if m.asked && len(parsed) > 0 {
		// Nothing shows whether the sender shares this node's machine, and was paused with it.
		view = m.clock.ConfirmedView(refclock.SameAddress, m.arrived)
	}
	measurable, arrival := m.request.Arrive(view, m.arrived), view.Arrival(arrived)
	frames := make([]event.Frame, len(parsed))
	for i := range parsed {
		f := &frames[i]
		*f = parsed[i].Frame
		if run := m.runs[parsed[i].Lines[0]]; run != nil && measurable {
			f.Measured = m.request.Measure(view, run)
			s := m.streams[f.Stream]
			m.stalled = m.stalled || s.ends && s.run == run && m.request.Stalled()
			m.remeasure = m.remeasure || view.MayHideFreeze(&f.Measured)
		}
		// An export keeps its earlier arrival. A later one could hide a clock's leap.
		if f.Measured.Arrived == 0 || f.Measured.Arrived > arrival {
			f.Measured.Arrived, f.Measured.Slewing = arrival, view.SlewingBack()
			f.Measured.History = f.Measured.N == 0 && (f.Measured.History || m.history)
		}
	}
	return frames
}

// answer gives the sender its next ticket.
func (m *meter) answer(header http.Header) {
	if m.remeasure {
		header.Set(RemeasureHeader, "true")
	}
	header.Set(ClockHeader, base64.RawURLEncoding.EncodeToString(m.request.Ticket(m.clock.AwakeView(), socktime.Now())))
}
