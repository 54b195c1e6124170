package explain

import (
	"context"
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// Reach is how far a cited interval is known to reach today. A verdict is
// published as its violation begins, so it seldom has the end itself.
type Reach struct {
	Process string `json:"process"`
	// Until is the process's own reading. It is absent if the events have expired.
	Until *api.Time `json:"until,omitempty"`
	// At is Until on the timeline of the lanes.
	At *Offset `json:"at,omitempty"`
	// Open says that Until is only the process's newest event.
	Open bool `json:"open,omitempty"`
	// Unknown says that the state is unknown after Until: it may have held longer.
	Unknown bool `json:"unknown,omitempty"`
}

// Course is what has become of a violation.
type Course struct {
	// Ended is the earliest end of its intervals on corrected clocks, once there is one.
	Ended *api.Time `json:"ended,omitempty"`
	// Lasted runs from the verdict's from. It is negative if the intervals missed each other.
	Lasted api.Duration `json:"lasted"`
	// AtLeast says that Lasted stops at the newest event of an interval that is still open, or whose end is unknown.
	AtLeast bool `json:"at_least,omitempty"`
	// Dropped says that Lasted stops where the rule was dropped or changed.
	Dropped bool   `json:"dropped,omitempty"`
	Text    string `json:"text"`
}

// follow looks up the end of each cited interval.
func (e *Explanation) follow(ctx context.Context, source Source, v *verdict.Verdict) error {
	ended, held, known := int64(math.MaxInt64), int64(math.MaxInt64), true
	lost := ""
	for _, cited := range v.Intervals {
		end, err := source.Ending(ctx, cited.Stream, cited.Seq)
		if err != nil {
			return err
		}
		reach := Reach{Process: cited.Process, Open: end.Open}
		if reach.Unknown, err = breaksOff(ctx, source, cited.Stream, end); err != nil {
			return err
		}
		switch {
		case !cited.Open:
			reach.Until, reach.Open = new(api.Time(cited.End)), false
		case end.Known:
			reach.Until = new(api.Time(end.Time))
		}
		if end.Known {
			reach.At = new(Offset(end.Label - v.From))
		}
		e.Reaches = append(e.Reaches, reach)
		if known = known && end.Known; end.Label < held {
			held, lost = end.Label, ""
		}
		if reach.Unknown && end.Label == held {
			lost = cited.Process
		}
		if !end.Open && !reach.Unknown {
			ended = min(ended, end.Label)
		}
	}
	// A folded verdict's from is not that of the violation which it cites.
	if known && v.Status == verdict.Violated && !v.Folded {
		e.Course = newCourse(v.From, held, ended, lost)
	}
	return nil
}

// stopWithRule cuts the course short where its rule, as it is in the first set, ceased to apply.
func (e *Explanation) stopWithRule(ctx context.Context, source Source, cursor string, v *verdict.Verdict, first *rules.Set) (err error) {
	rule := ruleOf(first, v)
	if rule == nil || e.Course == nil || e.Course.Lasted <= 0 {
		return nil
	}
	changed := false
	gone := func(after int) bool {
		if err != nil {
			return false
		}
		var set *rules.Set
		set, err = source.RulesAt(ctx, cursor, v.From+int64(after))
		changed = changed || set != first
		later := ruleOf(set, v)
		return set != nil && (later == nil || later.When != rule.When || later.Count != rule.Count)
	}
	lasted, dropped := int64(e.Course.Lasted), gone(int(e.Course.Lasted))
	if dropped {
		lasted = int64(sort.Search(int(lasted), gone))
	}
	if changed && err == nil && rule.Over != rules.All {
		// Older rules are kept without their names, so only the pair's last span tells that it left them.
		var next *verdict.Verdict
		if next, err = lastSpan(ctx, source, rule.Name, v, past.Between(v.From, v.From+lasted)); next != nil {
			lasted, dropped = next.To-v.From, true
		}
	}
	if !dropped {
		return err
	}
	e.Course = &Course{
		Lasted: api.Duration(lasted), AtLeast: true, Dropped: true,
		Text: fmt.Sprintf("It still held at %v, after %v, when its rule was dropped or changed.", api.Time(v.From+lasted), shownLength(lasted)),
	}
	return err
}

// lastSpan returns the one with which a violation's pair ended within a period, or nil. It may precede a late violation in the log.
func lastSpan(ctx context.Context, source Source, rule string, v *verdict.Verdict, p past.Period) (last *verdict.Verdict, _ error) {
	pair := &verdict.Predicate{Rule: rule, Processes: v.Processes}
	err := readVerdicts(ctx, source, "", pair, past.Window{Period: p}, func(next *verdict.Verdict) bool {
		if next.Ended && p.From < next.To && next.To < p.To {
			last = next.Clone()
		}
		return last == nil
	})
	return last, err
}

func shownLength(nanoseconds int64) time.Duration {
	length := rounded(nanoseconds)
	if length > time.Second {
		return length.Round(time.Millisecond)
	}
	return length
}

// breaksOff reports whether an interval stops at a gap, a crash or a seal, none of which shows that its state ended.
func breaksOff(ctx context.Context, source Source, stream event.Stream, end past.Ending) (bool, error) {
	if end.Final == 0 {
		return false, nil
	}
	x, g := excerpt{process: stream.Process}, gathering{source: source, limit: 1}
	err := g.take(ctx, &x, past.Place{Stream: stream}, end.Final, nil)
	return len(x.events) == 0 || !x.events[0].Last, err
}

// newCourse takes the time up to which every interval is known to have held, and
// the earliest end, which is MaxInt64 while none is known. lost names a process whose state is unknown after held.
func newCourse(from, held, ended int64, lost string) *Course {
	c := &Course{Lasted: api.Duration(held - from), AtLeast: held < ended}
	if ended < math.MaxInt64 {
		c.Ended = new(api.Time(ended))
	}
	lasted := shownLength(held - from)
	switch {
	case c.Ended == nil && lost != "":
		c.Text = fmt.Sprintf("It was last known to hold at %v, after %v. The state of %s is unknown from then on.", api.Time(held), max(lasted, 0), lost)
	case c.Ended == nil:
		c.Text = fmt.Sprintf("It has not been seen to end: the states still held at %v, after %v.", api.Time(held), max(lasted, 0))
	case c.AtLeast:
		c.Text = fmt.Sprintf("It ended by %v, after at least %v.", c.Ended, max(lasted, 0))
	case lasted < 0:
		c.Text = fmt.Sprintf("It is over: by the corrected clocks one state ended at %v, %v before another began.", c.Ended, -lasted)
	default:
		c.Text = fmt.Sprintf("It ended at %v, after %v.", c.Ended, lasted)
	}
	return c
}
