package poll

import (
	"context"
	"io"
	"log"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
)

// briefLeader leads only in its third answer, which is slower than the others.
type briefLeader struct{ asked atomic.Int64 }

func (m *briefLeader) RoundTrip(r *http.Request) (*http.Response, error) {
	body := `{"leader":false}`
	if m.asked.Add(1) == 3 {
		body = `{"leader":true}`
		ctxtime.Sleep(r.Context(), 40*time.Minute)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, r.Context().Err()
}

func TestASlowAnswerThatShowsAChangeIsHeeded(t *testing.T) {
	state, err := Compile("body")
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var said strings.Builder
		c := Config{Every: time.Hour, Log: log.New(&said, "", 0), Probe: Probe{Transport: &briefLeader{}, Timeout: 4 * time.Hour, State: state}}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Hour)
		defer cancel()
		target := Target{"a", "http://a.invalid"}
		c.follow(ctx, target, newOutbox(nil, []Target{target}, c.Log))
		if !strings.Contains(said.String(), "true") {
			t.Errorf("the poller saw only %q", said.String())
		}
	})
}
