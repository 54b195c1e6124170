package client

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// LargestRequest keeps a request under the 1 MiB that nginx allows by default.
	LargestRequest             = 512 << 10
	firstRequest, leastRequest = 64 << 10, 2 << 10
	quickRequest               = 2 * time.Second
)

// RequestSize keeps requests as large as the link carries well within a timeout. It doubles
// after one that took less than quickRequest more than the quickest, and falls after one with no answer.
type RequestSize struct {
	// Limit is the bytes at which to end the next.
	Limit int
	// quickest is the least that a request has taken since the last failure, or 0. What
	// every request takes, whatever its size, says nothing of the bandwidth.
	quickest time.Duration
	// ceiling, unless 0, is the most that Limit may grow to.
	ceiling int
}

// Halve reports whether a request of several lines was refused for its size, as by a proxy. All later ones are then smaller.
func (r *RequestSize) Halve(lines []byte, err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	if !ok || refusal.Code != api.CodeTooLarge || refusal.Line > 0 || bytes.Count(lines, newline) < 2 {
		return false
	}
	r.Limit = max(min(r.Limit, len(lines))/2, 1)
	r.ceiling = r.Limit
	return true
}

// Adapt learns from the outcome of a request with events.
func (r *RequestSize) Adapt(size int, took time.Duration, err error) {
	if refusal, answered := errors.AsType[*api.Error](err); answered && refusal.OverRate {
		// Its teammates must wait until each request is paid for.
		r.Limit = min(r.Limit, max(size/2, leastRequest))
	} else if err != nil && (!answered || refusal.Code == api.CodeIncomplete) {
		r.Limit, r.quickest = min(r.Limit, max(size/8, leastRequest)), 0
	} else if err == nil || refusal.Expired > 0 {
		if r.quickest = min(cmp.Or(r.quickest, took), took); took-r.quickest < quickRequest {
			r.Limit = min(max(r.Limit, 2*size), cmp.Or(r.ceiling, LargestRequest))
		}
	}
}
