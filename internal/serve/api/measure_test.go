package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

// sender follows the docs. Its steady clock has an origin of its own.
type sender struct {
	handler http.Handler
	seq     int
	// ticket is the newest answer's, and when that came.
	ticket string
	// delay is how long a request is under way.
	delay time.Duration
}

func (*sender) steady() int64 { return socktime.Now() - int64(time.Hour) }

func (s *sender) event(ahead time.Duration) string {
	s.seq++
	before, wall := s.steady(), time.Now().Add(ahead).UnixNano()
	return fmt.Sprintf(`{"process":"a","seq":%d,"time":%d,"steady":[%d,%d]}`+"\n", s.seq, wall, before, s.steady())
}

func (s *sender) post(body string) int {
	r, w := httptest.NewRequest(http.MethodPost, "http://localhost/v1/events", strings.NewReader(body)), httptest.NewRecorder()
	if s.ticket != "" {
		r.Header.Set(api.ClockHeader, fmt.Sprint(s.ticket, " ", s.steady()))
	}
	time.Sleep(s.delay)
	if s.handler.ServeHTTP(w, r); w.Code == http.StatusOK {
		s.ticket = fmt.Sprint(w.Header().Get(api.ClockHeader), " ", s.steady())
	}
	return w.Code
}

func TestAnHTTPSenderIsMeasuredByItsOwnRequests(t *testing.T) {
	backend := new(apitest.Backend)
	s := &sender{handler: api.New(backend, api.Options{})}
	backend.Clock().SetLimits(time.Minute, 0) // No pause of this test makes a frame coarse.
	offsets := []time.Duration{0}
	waiting := s.event(0)
	s.post("")
	for round := range 10 {
		// One event is made while the request is under way, and one after a step.
		ahead := time.Duration(round) * time.Hour
		body := waiting + s.event(ahead) + s.event(-ahead)
		waiting, offsets = s.event(0), append(offsets, ahead, -ahead, 0)
		if status := s.post(body); status != http.StatusOK {
			t.Fatal(status)
		}
	}
	events := backend.State().Events
	if len(events) != 30 || !events[0].Measured.Carried() {
		t.Fatalf("%d events are saved, and the one from before any answer has %+v", len(events), events[0].Measured)
	}
	for i, ev := range events[1:] {
		// The node's wall clock is the sender's, but may have been slewed since the node read it.
		const slewed = int64(time.Millisecond)
		m, offset := ev.Measured, int64(offsets[i+1])
		if b := m.Bounds[0]; m.N != 1 || !m.Estimated || b.Lo-m.Wall > offset+slewed || b.Hi-m.Wall < offset-slewed || b.Width() > int64(time.Minute) {
			t.Errorf("event %d is %v ahead, and has %+v", ev.Seq, offsets[i+1], m)
		}
		if madeAfter := (ev.Seq - 1) / 3 * 3; m.Acked > madeAfter || ev.Seq%3 == 1 && m.Acked >= madeAfter || ev.Seq%3 != 1 && m.Acked != madeAfter {
			t.Errorf("event %d counts as made after %d was saved", ev.Seq, m.Acked)
		}
	}
}

func TestWrongClockFields(t *testing.T) {
	backend := new(apitest.Backend)
	s := &sender{handler: api.New(backend, api.Options{})}
	for _, ticket := range []string{"AQ", "AQ soon", "? -99999999999999", "AQ 99999999999999"} {
		if s.ticket = ticket; s.post(s.event(0)) != http.StatusBadRequest {
			t.Errorf("%q was taken", ticket)
		}
	}
	if s.ticket = "AQ -99999999999999"; s.post(`{"process":"a","seq":1,"time":1,"steady":[1,1]}`) != http.StatusBadRequest {
		t.Error("an event from after its request was taken")
	}
	// A ticket from another version costs one measurement, and no event.
	for s.seq = 0; s.seq < 2; {
		if status := s.post(s.event(0)); status != http.StatusOK {
			t.Fatal(status)
		}
	}
	if events := backend.State().Events; events[0].Measured.N != 0 || events[1].Measured.N == 0 {
		t.Errorf("the events are %+v", events)
	}
}

func TestADelayedRequestIsSentAgainOnlyIfItEndsAProcess(t *testing.T) {
	const epsilon = 100 * time.Millisecond
	backend := new(apitest.Backend)
	s := &sender{handler: api.New(backend, api.Options{})}
	backend.Clock().SetLimits(epsilon, 0)
	expect := func(body string, delay time.Duration, want int) {
		t.Helper()
		if s.delay = delay; s.post(body) != want {
			t.Fatalf("%s after %v did not get status %d", body, delay, want)
		}
	}
	expect("", 0, http.StatusOK)
	expect(s.event(0), 0, http.StatusOK)
	expect(s.event(0), 2*epsilon, http.StatusOK)
	expect(s.event(0), 0, http.StatusOK)
	last := strings.Replace(s.event(0), "{", `{"last":true,`, 1)
	expect(last, 2*epsilon, http.StatusServiceUnavailable)
	expect("", 0, http.StatusOK)
	expect(last, 0, http.StatusOK)
	if events := backend.State().Events; len(events) != 4 || events[3].Measured.Bounds[0].Width() > int64(epsilon) {
		t.Errorf("the saved events are %+v", events)
	}
}

// An export's bounds are kept, even on a clock that is years ahead, unless they say that the event has yet to happen.
func TestPostedBoundsThatDateAnEventInTheFutureAreDropped(t *testing.T) {
	const year, noLimit = 365 * 24 * time.Hour, 1<<61 - 1
	for _, c := range []struct {
		ahead, lo, hi time.Duration
		kept          bool
	}{
		{-time.Minute, 0, 1000, true},
		{-time.Minute, 0, noLimit, true},
		{year, year, year + 1000, true},
		{time.Minute, 0, 1000, false},
		{year, 0, 1000, false},
		{year, 0, noLimit, false},
	} {
		backend := new(apitest.Backend)
		s := &sender{handler: api.New(backend, api.Options{})}
		line := `{"process":"a","seq":1,"time":%d,"measured":{"wall":0,"bounds":[{"ref":7,"lo":%d,"hi":%d}]}}`
		if status := s.post(fmt.Sprintf(line, time.Now().Add(c.ahead).UnixNano(), c.lo, c.hi)); status != http.StatusOK {
			t.Fatal(status)
		}
		if m := backend.State().Events[0].Measured; (m.N > 0) != c.kept || m.Arrived == 0 {
			t.Errorf("%+v was saved with %+v", c, m)
		}
	}
}
