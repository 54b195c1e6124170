package client

import (
	"fmt"
	"net/http"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// MeasureClock has the cluster measure the clock of the events that Send sends. They must give
// "steady" by socktime.Now, and go one request at a time. Call it after SetDialer, and before any request.
// oldest gives the earliest "steady" that an event after the request's may have.
func (c *Client) MeasureClock(oldest func() int64) {
	c.http.Transport = &measuring{Transport: c.http.Transport.(*http.Transport), oldest: oldest}
}

// measuring returns each answer's ticket with the next request.
type measuring struct {
	*http.Transport
	oldest   func() int64
	ticket   string
	received int64
}

func (m *measuring) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost {
		return m.Transport.RoundTrip(r)
	}
	if m.ticket != "" {
		r = r.Clone(r.Context())
		r.Header.Set(api.ClockHeader, fmt.Sprint(m.ticket, " ", m.received, " ", socktime.Now(), " ", m.oldest()))
	}
	response, err := m.Transport.RoundTrip(r)
	if err == nil && response.StatusCode == http.StatusOK {
		m.ticket, m.received = response.Header.Get(api.ClockHeader), socktime.Now()
	}
	return response, err
}
