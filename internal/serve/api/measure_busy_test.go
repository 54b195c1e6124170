package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

// The judge holds a coarse frame until a later one says that it was acknowledged.
func TestASenderWhoseEventsAllPrecedeItsNewestAnswerStillShowsWhatWasAcknowledged(t *testing.T) {
	const rounds, busy = 30, 5
	for _, backlog := range []int{1, 3} {
		backend := new(apitest.Backend)
		backend.Clock().SetLimits(time.Minute, 0)
		s, quiet := &sender{handler: api.New(backend, api.Options{})}, &sender{}
		s.post("")
		var bodies []string
		for range rounds {
			body := strings.Replace(quiet.event(0), `"a"`, `"b"`, 1)
			for range busy {
				body += s.event(0)
			}
			if bodies = append(bodies, body); len(bodies) > backlog {
				if status := s.post(bodies[0]); status != http.StatusOK {
					t.Fatal(status)
				}
				bodies = bodies[1:]
			}
		}
		for _, ev := range backend.State().Events {
			each := map[string]int{"a": busy, "b": 1}[ev.Process]
			// So many of its requests had been answered when it was made.
			answered, acked := max((int(ev.Seq)-1)/each-backlog, 0), int(ev.Measured.Acked)
			if acked > answered*each || acked < (answered-backlog)*each || ev.Measured.N == 0 || ev.Measured.Carried() {
				t.Errorf("with %d requests waiting, %s/%d follows %d answers, and has %+v", backlog, ev.Process, ev.Seq, answered, ev.Measured)
			}
		}
	}
}
