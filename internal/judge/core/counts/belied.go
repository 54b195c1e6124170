package counts

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A message that contradicts two members' offsets does not say which is false. So neither counts against any other member either.
// That is too dear for a sender that may only have been set right since, so the lead must be more than it has ever allowed.

// route is the way of messages from one member to another.
type route struct{ sender, receiver int32 }

// noteBelied tells the trials whose offsets are contradicted at a label of the viewed window.
func (r *rule) noteBelied(w *worker, label int64) {
	w.Trial.Belied = w.Trial.Belied[:0]
	if !w.hull.Led() {
		return
	}
	if !w.routed {
		r.findRoutes(w)
	}
	if len(w.routes) > 0 {
		clear(w.walked)
	}
	w.Work.Hits += testHits * len(w.routes)
	for _, route := range w.routes {
		sender, receiver := w.Reader.ClockAt(r.Members[route.sender].Track, label), w.Reader.ClockAt(r.Members[route.receiver].Track, label)
		if sender != nil && receiver != nil && sender.Is(clock.Claims) && receiver.Leads.Of(sender.Name) > max(sender.MostAhead(), 0) {
			w.Trial.Belied = append(w.Trial.Belied, sender.Name, receiver.Name)
		}
	}
	slices.Sort(w.Trial.Belied)
}

// claim is the least that a member's offsets have allowed it to be ahead.
type claim struct {
	member int32
	ahead  int64
}

// findRoutes lists those that may contradict offsets anywhere in the window. True offsets seldom have any.
func (r *rule) findRoutes(w *worker) {
	claims, leads := map[clock.Name]claim{}, make([][]event.Leads, len(w.near))
	for i, m := range w.near {
		for _, c := range r.clocksOf(w, m) {
			if least, known := claims[c.Name]; c.Is(clock.Claims) && (!known || c.MostAhead() < least.ahead) {
				claims[c.Name] = claim{m, c.MostAhead()}
			}
			leads[i] = append(leads[i], c.Leads)
		}
	}
	w.routes, w.routed = w.routes[:0], true
	for i, m := range w.near {
		for _, list := range slices.Compact(leads[i]) {
			w.addRoutes(m, list, claims)
		}
	}
	slices.SortFunc(w.routes, func(a, b route) int { return int(cmp.Or(a.receiver-b.receiver, a.sender-b.sender)) })
	w.routes = slices.Compact(w.routes)
}

// addRoutes adds those to one receiver.
func (w *worker) addRoutes(receiver int32, leads event.Leads, claims map[clock.Name]claim) {
	note := func(sender claim, lead int64) {
		if lead > sender.ahead && sender.member != receiver {
			w.routes = append(w.routes, route{sender.member, receiver})
		}
	}
	w.Work.Hits += leads.Len()
	for name, lead := range leads.All() {
		if sender, isMember := claims[name]; isMember {
			note(sender, lead)
		}
	}
	if leads.Len() > event.MostLeads {
		for name, sender := range claims {
			note(sender, leads.Of(name))
		}
	}
}

// clocksOf returns all that a member has in the viewed window, and its last if it is silent there.
func (r *rule) clocksOf(w *worker, m int32) (clocks []*clock.Clock) {
	if first := w.Reader.ClockAt(r.Members[m].Track, w.viewed.from); first != nil {
		clocks = append(clocks, first)
	}
	w.covers = w.views[m].Covers(w.covers[:0], w.viewed.from, w.viewed.to)
	for _, cover := range w.covers {
		clocks = append(clocks, cover.Clock)
	}
	return clocks
}
