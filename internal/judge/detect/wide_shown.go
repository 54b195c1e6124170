package detect

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// lookPause is how long each member adds to the time between two looks at a group's clocks.
const lookPause = int64(200 * time.Microsecond)

// shownSkew is the skew that measurements have shown in a group. Skylines cannot hold that, since they
// do not say whose clocks they sum up. So each member is compared with the two furthest, while there is any.
type shownSkew struct {
	pairs []shownPair
	// The next look is due at label due, or when the skylines no longer say what skewed does.
	due    int64
	skewed bool
	// recalled says that the time before the search began is included.
	recalled bool
}

// shownPair goes by names, which a later version of the rule shares. A process is first in at most one.
type shownPair struct {
	first, second string
	*skew.Shown
}

// doubtNow is doubtAt for the moment, with the skew that has been shown.
func (w *wide) doubtNow(h *worker, limit int64) (condition, int64) {
	doubt, end := w.doubtAt(w.moment, limit)
	s, skewed := &w.shown, doubt.reason == verdict.Skew
	if !w.measuring && len(s.pairs) == 0 {
		return doubt, end
	}
	if !s.recalled || skewed != s.skewed || (skewed || len(s.pairs) > 0) && w.moment >= s.due {
		w.look(h, skewed)
	}
	s.skewed = skewed
	if skewed || len(s.pairs) > 0 {
		return uncertain(verdict.Skew), min(end, s.due)
	}
	return doubt, end
}

// look takes in the members' clocks at the moment. skewed is what the skylines say of it.
func (w *wide) look(h *worker, skewed bool) {
	s, epsilon, next := &w.shown, w.rule.epsilon, int64(forever)
	newest := make(map[string]track.At, len(w.members))
	var measured []track.At
	for _, m := range w.members {
		e := m.seek(h, w.moment)
		newest[m.track.Name] = e
		if e.OK() && e.Clock().Measured() {
			measured = append(measured, e)
		}
		if after := m.track.Ready(m.hint); after.OK() {
			next = min(next, after.Label())
		}
	}
	s.due = max(next, w.moment+int64(len(w.members))*lookPause)
	if next == forever {
		s.due = w.moment + longestSpan
	}
	var kept []shownPair
	first := map[string]bool{}
	keep := func(p shownPair) {
		if p.Shown != nil && !first[p.first] {
			kept, first[p.first] = append(kept, p), true
		}
	}
	for _, p := range s.pairs {
		if x, y := newest[p.first], newest[p.second]; x.OK() && y.OK() {
			keep(shownPair{p.first, p.second, p.After(x.Dated(), y.Dated(), epsilon)})
		}
	}
	extremes := furthest(measured, func(c *skew.Clock) event.Range { return c.Spread })
	if !s.recalled {
		extremes = append(extremes, furthest(measured, (*skew.Clock).BeforeReturn)...)
	}
	for _, y := range extremes {
		for _, x := range measured {
			if x == y || first[x.Track().Name] {
				continue
			}
			var shown *skew.Shown
			if skewed {
				shown = shown.After(x.Dated(), y.Dated(), epsilon)
			}
			if shown == nil && !s.recalled {
				shown = track.ShownBefore(x, y, epsilon)
			}
			keep(shownPair{x.Track().Name, y.Track().Name, shown})
		}
	}
	if !s.recalled {
		hiddenPairs(measured, epsilon, keep)
	}
	s.pairs, s.recalled = kept, true
}

// furthest returns the events whose clocks are surely the furthest ahead and behind.
func furthest(events []track.At, place func(*skew.Clock) event.Range) []track.At {
	if len(events) == 0 {
		return nil
	}
	return []track.At{
		slices.MaxFunc(events, func(x, y track.At) int { return cmp.Compare(place(x.Clock()).Lo, place(y.Clock()).Lo) }),
		slices.MinFunc(events, func(x, y track.At) int { return cmp.Compare(place(x.Clock()).Hi, place(y.Clock()).Hi) }),
	}
}

func (s *shownSkew) visit(c *serial.Codec) {
	if !c.Since(21) {
		return
	}
	c.Bools(&s.skewed, &s.recalled)
	serial.Ints(c, &s.due)
	serial.Slice(c, &s.pairs, func(p *shownPair) {
		c.String(&p.first)
		c.String(&p.second)
		serial.Optional(c, &p.Shown, func(shown *skew.Shown) { shown.Visit(c) })
	})
}
