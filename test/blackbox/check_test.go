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

func TestSkewInAnOutageExcusesALaterStartOnlyAtTheFirstBounds(t *testing.T) {
	const ms = int64(time.Millisecond)
	window := []*verdict{{Reason: "skew", From: time.UnixMilli(10), To: time.UnixMilli(410)}}
	for name, c := range map[string]struct {
		aheadUntil, start int64
		timeline          []*verdict
		want              bool
	}{
		"at the first bounds":    {60, 310, window, true},
		"before them":            {60, 200, window, false},
		"after them":             {60, 410, window, false},
		"skew before the outage": {5, 310, window, false},
		"with no window":         {60, 310, nil, false},
	} {
		good := &tower{}
		for _, n := range []int64{0, 10, 100, 200, 310, 410} {
			good.events = append(good.events, &record{truth: n * ms, reading: n * ms, carried: 0 < n && n < 310})
		}
		bad := &tower{skewed: func(at int64) bool { return at < c.aheadUntil*ms }}
		f := &fleet{byName: map[string]*tower{"good": good, "bad": bad}}
		v := &verdict{Processes: []string{"good", "bad"}}
		if got := f.quoted(v, c.timeline, good, good.events[2:], time.UnixMilli(c.start), time.Time{}); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAnOutageExcusesALongSpanOnlyWhileItsPredicateIsSeenToBeBehind(t *testing.T) {
	const ms = int64(time.Millisecond)
	outages := []span{{10_000 * ms, 20_000 * ms}}
	for name, c := range map[string]struct {
		from, to, saved, seenBefore int64
		want                        bool
	}{
		"it catches up":            {12_000, 15_500, 13_010, 14_500, true},
		"it waits for its turn":    {12_000, 15_100, 14_600, 12_010, true},
		"it was in the present":    {12_000, 14_500, 13_900, 12_900, false},
		"it goes on into that":     {12_000, 16_600, 14_500, 14_500, false},
		"it was due before":        {8900, 12_000, 9910, 12_000, false},
		"it outlasts the recovery": {18_000, 21_100, 19_010, 21_000, false},
	} {
		v := &verdict{From: time.UnixMilli(c.from), To: time.UnixMilli(c.to)}
		if got := behindAfterOutage(v, c.saved*ms, c.seenBefore*ms, outages); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestOnlyLateViolationsShowThatTheJudgeWasBehind(t *testing.T) {
	for name, c := range map[string]struct {
		firstRead, to int64
		want          bool
	}{
		"it was behind":           {3500, 3600, true},
		"it was prompt elsewhere": {1100, 3600, false},
		"it was a little behind":  {1900, 2800, false},
		"the span goes on":        {3500, 4600, false},
	} {
		f := new(fleet)
		f.findProgress([]*verdict{
			{Status: "violated", From: time.UnixMilli(990), seen: 1000e6},
			{Status: "violated", From: time.UnixMilli(1010), seen: c.firstRead * 1e6},
			{Status: "violated", From: time.UnixMilli(1005), seen: 4000e6},
			{Status: "violated", From: time.UnixMilli(1020), seen: 4000e6},
		})
		if got := f.judgeLagged(&verdict{From: time.UnixMilli(0), To: time.UnixMilli(c.to)}); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestOnlyALargeGroupsTurnMakesABacklogOfAShortDelay(t *testing.T) {
	const ms = int64(time.Millisecond)
	for name, c := range map[string]struct {
		turn      time.Duration
		saved, to int64
		want      bool
	}{
		"a large group":          {time.Second, 2500, 3200, true},
		"a small group":          {0, 2500, 3200, false},
		"too short a delay":      {time.Second, 1900, 2800, false},
		"it goes on past a turn": {time.Second, 2500, 3600, false},
	} {
		late := &tower{events: []*record{{truth: 0}, {truth: 1010 * ms}}, saves: []save{{2, c.saved * ms}}}
		f := &fleet{towers: []*tower{late}, rules: map[string]*rule{"r": {turn: c.turn}}}
		if got := f.inBacklog(&verdict{Rule: "r", From: time.UnixMilli(0), To: time.UnixMilli(c.to)}); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAStallPutsOffALargeGroupsTurnByItsLength(t *testing.T) {
	const ms = int64(time.Millisecond)
	for name, c := range map[string]struct {
		turn  time.Duration
		stall span
		to    int64
		want  bool
	}{
		"it comes before the turn":  {time.Second, span{1150, 2500}, 3300, true},
		"it comes after the turn":   {time.Second, span{2100, 3450}, 3500, false},
		"it leaves the present":     {time.Second, span{1150, 1900}, 2700, false},
		"the span passes that turn": {time.Second, span{1150, 2500}, 3500, false},
		"a small group":             {0, span{1050, 3200}, 3300, false},
	} {
		prompt := &tower{events: []*record{{truth: 0}, {truth: 1010 * ms}}}
		for at := int64(1050); at < 5000; at += 50 {
			if at <= c.stall.from || at >= c.stall.to {
				prompt.saves = append(prompt.saves, save{2, at * ms})
			}
		}
		f := &fleet{towers: []*tower{prompt}, rules: map[string]*rule{"r": {turn: c.turn}}}
		f.findStalls()
		if got := f.inBacklog(&verdict{Rule: "r", From: time.UnixMilli(0), To: time.UnixMilli(c.to)}); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
