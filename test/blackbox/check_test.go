//go:build unix

package main

import (
	"testing"
	"time"
)

func TestOnlyAMessageFromTheFutureExcusesALaterStart(t *testing.T) {
	const ms = int64(time.Millisecond)
	at := func(n int64) time.Time { return time.Unix(0, n*ms) }
	good := &tower{name: "good"}
	for _, n := range []int64{686, 690, 699, 709, 720, 730} {
		good.events = append(good.events, &record{truth: n * ms, reading: n * ms})
	}
	good.events[0].received = []stamp{{Process: "bad", Seq: 1}}
	window := []*verdict{{Reason: "skew", From: at(679), To: at(709)}}
	for name, c := range map[string]struct {
		partner     string
		sent, start int64
		timeline    []*verdict
		want        bool
	}{
		"to the window's end":   {"bad", 711, 709, window, true},
		"past the window's end": {"bad", 711, 720, window, false},
		"with no window":        {"bad", 711, 709, nil, false},
		"from a right clock":    {"bad", 671, 709, window, false},
		"from a third process":  {"other", 711, 709, window, false},
	} {
		bad := &tower{name: "bad", events: []*record{{truth: 671 * ms, reading: c.sent * ms}}}
		f := &fleet{byName: map[string]*tower{"good": good, "bad": bad}}
		v := &verdict{Processes: []string{"good", c.partner}}
		if got := f.quoted(v, c.timeline, good, good.events, at(c.start), time.Time{}); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
