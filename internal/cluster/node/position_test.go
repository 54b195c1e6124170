package node_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// refusal posts once, and returns why that failed.
func (m *member) refusal(lines string) *api.Error {
	m.t.Helper()
	err := m.Call(m.t.Context(), http.MethodPost, "/v1/events", []byte(lines), nil)
	e, ok := errors.AsType[*api.Error](err)
	if !ok {
		m.t.Fatalf("the post gave %v", err)
	}
	return e
}

func TestANodeOutOfTouchDoesNotCallSavedEventsRefused(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 1, ring(3)))
	members[0].send(lines("t0", 1, 10))
	for _, m := range members {
		m.stop()
	}
	m := members[2]
	m.start()
	m.awaitReason("")
	for _, body := range []string{lines("t0", 5, 15), lines("t0", 5, 15) + "{oops\n"} {
		if e := m.refusal(body); e.Outcome != api.Unknown || len(e.Processes) != 1 {
			t.Errorf("got %+v", e)
		}
	}
}

func TestARefusedFirstEventIsToldHowLongTheNameHasBeenHeld(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	began := time.Now()
	m.send(`{"process":"t0","incarnation":5,"seq":1,"time":1790000000000000000}`)
	var e *api.Error
	await.Until(t, "an age", func() bool {
		e = m.refusal(line("t0", 1, 1))
		return e.HeldFor > 0 && e.Outcome == api.Refused
	})
	if time.Duration(e.HeldFor) > time.Since(began) {
		t.Errorf("after %v, got %+v", time.Since(began), e)
	}
}
