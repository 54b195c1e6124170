package churn

import (
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-json"

	"github.com/skewmon/skewmon/internal/testbed/bench/referee"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// slack is the most that a verdict's times may be from the truth.
const slack = int64(towers.Epsilon)

// Referee checks verdicts against what the members really did.
type Referee struct {
	*Group
	referee.Counts
	// Delays has those of the violations that were due from true time MeasureFrom on.
	Delays      referee.Delays
	MeasureFrom int64
	Uncertain   map[string]float64
	Faults      referee.Faults

	reported, doubted map[[2]*member]bool
	// likely has the pairs whose first alarm was marked so.
	likely map[[2]*member]bool
	// timelines holds the newest verdict on each pair of member 0, by its partner.
	timelines map[*member]line
}

// NewReferee returns one that measures nothing yet.
func NewReferee(g *Group) *Referee {
	return &Referee{
		Group: g, Delays: referee.NewDelays(), MeasureFrom: forever, Uncertain: map[string]float64{},
		reported: map[[2]*member]bool{}, doubted: map[[2]*member]bool{}, likely: map[[2]*member]bool{}, timelines: map[*member]line{},
	}
}

// line is a verdict, as the public contract gives it.
type line struct {
	Processes                 []string
	Status, Certainty, Reason string
	From, To                  time.Time
	Folded, Ended, Likely     bool
}

// read returns a verdict and its members, the earlier first, or else counts it as wrong. A member's own span has it twice.
func (r *Referee) read(text []byte) (v line, pair [2]*member, ok bool) {
	if json.Unmarshal(text, &v) != nil || len(v.Processes) != len(pair) && (len(v.Processes) != 1 || v.Reason != "skew") {
		r.wrong("it is no verdict on a pair", text)
		return v, pair, false
	}
	for s, name := range v.Processes {
		number, err := strconv.Atoi(strings.TrimPrefix(name, Prefix))
		if err != nil || number < 0 || number >= len(r.members) {
			r.wrong("it names no member", text)
			return v, pair, false
		}
		pair[s], pair[1] = r.members[number], r.members[number]
	}
	if pair[0].number > pair[1].number {
		pair[0], pair[1] = pair[1], pair[0]
	}
	return v, pair, true
}

func (r *Referee) wrong(why string, text []byte) {
	r.Wrong++
	r.Faults.Addf("%s: %s", why, text)
}

// Alarm takes a line of the stream of all violated and uncertain verdicts, and the true time at which it arrived.
func (r *Referee) Alarm(text []byte, arrived int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v, pair, ok := r.read(text)
	if !ok {
		return
	}
	if pair[0] == pair[1] {
		if v.To.UnixNano()+slack < pair[0].endsFrom.Load() {
			r.wrong("it does not end with its member", text)
		}
		r.Uncertain[v.Reason] += v.To.Sub(v.From).Seconds() * float64(r.Present)
		return
	}
	if v.Status != "violated" {
		if pair[0].channel == pair[1].channel {
			r.doubted[pair] = true
		}
		r.Uncertain[v.Reason] += v.To.Sub(v.From).Seconds()
		return
	}
	earlier, later := pair[0], pair[1]
	apart, proven := later.beginsFrom-earlier.endsBy.Load(), v.Certainty == "proven"
	switch from := v.From.UnixNano(); {
	case earlier.channel != later.channel || apart > 2*slack || proven && apart > 0:
		r.wrong("it did not happen", text)
	case r.doubted[pair]:
		// One that outlasts a doubt is reported at its end, also for a second time.
	case r.reported[pair] || v.Folded:
		r.wrong("it is repeated or folded", text)
	case from < later.beginsFrom-slack || from > later.beginsBy+slack:
		r.wrong("it has the wrong time", text)
	case apart <= 0 && later.due >= r.MeasureFrom:
		r.Delays.Add(time.Duration(arrived - later.due))
	}
	if !r.reported[pair] {
		r.reported[pair], r.likely[pair] = true, v.Likely
	}
	count := func(n *int64, when bool) {
		if when {
			*n++
		}
	}
	r.Alarms++
	r.Judged++
	count(&r.Proven, proven)
	count(&r.Real, apart <= 0)
	count(&r.Likely, v.Likely)
	count(&r.LikelyReal, v.Likely && apart <= 0)
}

// Span takes a line of the stream of all verdicts on member 0. Each of its pairs' verdicts must
// follow on from the last, and none may be clear while both hold one channel.
func (r *Referee) Span(text []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v, pair, ok := r.read(text)
	if !ok {
		return
	}
	partner, from, to := pair[1], v.From.UnixNano(), v.To.UnixNano()
	last, begun := r.timelines[partner]
	switch isClear := v.Status == "clear"; {
	case pair[0].number != 0 || last.Ended:
		r.wrong("it was not asked for, or follows the end", text)
	case !begun && (from < partner.beginsFrom-slack || from > partner.beginsBy+slack):
		r.wrong("it does not begin with its member", text)
	case begun && (v.From.Before(last.From) || pair[0].channel != partner.channel && !v.From.Equal(last.To)):
		r.wrong("it does not follow on", text)
	case isClear && to-slack > partner.endsBy.Load() || v.Ended && to+slack < partner.endsFrom.Load():
		r.wrong("it does not end with its member", text)
	case isClear && pair[0].channel == partner.channel && to-from > 2*slack:
		r.wrong("it hides a violation", text)
	}
	r.timelines[partner] = v
}

// Conclude counts the true violations, and what is still missing. It reports whether anything is.
func (r *Referee) Conclude(final bool) (missing bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Violations, r.Missed, r.LikelyFound = 0, 0, 0
	miss := func(what string, a, b *member) {
		if r.Missed++; final {
			r.Faults.Addf("%s of %s and %s has no verdict", what, Name(a.number), Name(b.number))
		}
	}
	for _, holders := range r.holders {
		for i, later := range holders {
			for _, earlier := range holders[:i] {
				if later.beginsBy >= earlier.endsFrom.Load() {
					continue
				}
				if r.Violations++; !r.reported[[2]*member{earlier, later}] {
					miss("the violation", earlier, later)
				} else if r.likely[[2]*member{earlier, later}] {
					r.LikelyFound++
				}
			}
		}
	}
	for _, m := range r.members[1:] {
		if last, begun := r.timelines[m]; !begun || m.endsFrom.Load() != forever && !last.Ended {
			miss("some time", r.members[0], m)
		}
	}
	return r.Missed > 0
}

// Measure times the violations from now on.
func (r *Referee) Measure() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.MeasureFrom = towers.Now()
}
