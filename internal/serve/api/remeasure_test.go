package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestARequestThatIsLateByOverEpsilonIsAskedForAnother(t *testing.T) {
	for epsilon, want := range map[time.Duration]string{time.Millisecond: "true", time.Minute: ""} {
		backend := new(apitest.Backend)
		s := &sender{handler: api.New(backend, api.Options{})}
		backend.Clock().SetLimits(epsilon, 0)
		s.post("")
		r, w := httptest.NewRequest(http.MethodPost, "http://localhost/v1/events", strings.NewReader(s.event(0))), httptest.NewRecorder()
		r.Header.Set(api.ClockHeader, fmt.Sprint(s.ticket, " ", s.steady()))
		time.Sleep(20 * time.Millisecond)
		if s.handler.ServeHTTP(w, r); w.Code != http.StatusOK || w.Header().Get(api.RemeasureHeader) != want {
			t.Errorf("with epsilon %v the answer is %d, with %v", epsilon, w.Code, w.Header())
		}
	}
}
