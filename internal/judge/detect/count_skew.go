package detect

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/skyline"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// A group's skylines say when some two clocks are skewed, but not whose. In such a window a count blames the
// members whose clocks are far out or in dispute, and goes on with the rest if those agree with each other.

// blames reports whether a member's clock is doubtful between e and its next event, if it has one. If not, it is one of the others.
func (s *countSweep) blames(m *member, e, next track.At) bool {
	next, epsilon := cmp.Or(next, e), s.wide.rule.epsilon
	if s.farOut(e.Clock()) || s.farOut(next.Clock()) || m.disputed.Highest(e.Label(), max(e.Label(), next.Label()-1)) != skyline.Ground {
		return true
	}
	for _, c := range [...]*skew.Clock{e.Clock(), next.Clock()} {
		if c != s.newestOther {
			s.others.Add(c, 0, 1, epsilon)
			s.newestOther = c
		}
	}
	return false
}

func (s *countSweep) farOut(c *skew.Clock) bool {
	high, low := c.ExtentBesideClaims(s.wide.rule.epsilon)
	_, stepped := c.Tolerates(s.wide.rule.epsilon)
	return c.Astray || stepped && s.blamesSteps || high > s.tolerance.Hi || low < s.tolerance.Lo || c.Lead().Shown() > s.tolerance.Width()/2
}

// usualOffset returns where most members' clocks stand at the moment, or 0 if there is no such place. The cluster's own time may be off.
func (w *wide) usualOffset() int64 {
	var offsets []int64
	for _, m := range w.members {
		if e := m.lastSought(); e.OK() && m.label >= w.moment {
			high, low := e.Clock().ExtentBesideClaims(w.rule.epsilon)
			offsets = append(offsets, high/2+low/2)
		}
	}
	slices.Sort(offsets)
	half := len(offsets) / 2
	for i := 0; i+half < len(offsets); i++ {
		if low, high := offsets[i], offsets[i+half]; high-low <= w.rule.epsilon && bounds.Abs(offsets[half]) > w.rule.epsilon/2 {
			return low/2 + high/2
		}
	}
	return 0
}

// explainsSkew reports whether no skew is left without the members that are blamed. It ends the sweep where one of those recovers.
func (s *countSweep) explainsSkew() bool {
	w, blamed := s.wide, map[string]bool{}
	for i := range s.parts {
		if p := &s.parts[i]; p.from <= s.from && s.from < p.end && (p.doubt >= doubtSkew || !p.event.OK()) {
			blamed[w.members[p.member].track.Name], s.to = true, min(s.to, p.end)
		}
	}
	skewed, _ := s.others.SkewedAt(0, w.rule.epsilon)
	return s.skewed && !skewed && !slices.ContainsFunc(w.shown.pairs, func(p shownPair) bool { return !blamed[p.first] && !blamed[p.second] })
}

// moveFloors puts the bad readings that the search has passed out of its reach.
func (s *countSweep) moveFloors() {
	w := s.wide
	for i := 0; s.skewed && i < len(s.parts); i++ {
		if p := &s.parts[i]; p.doubt >= doubtSkew && p.from < w.moment && p.event.OK() {
			m := w.members[p.member]
			m.floor = max(m.floor, min(p.event.Pos(), m.track.Seek(m.hint, w.moment-1)))
		}
	}
}

// dispute records that early messages to the member put the clocks in doubt between two labels.
func (m *member) dispute(disputes []track.Dispute, from, to int64) {
	w := m.wide
	window := w.count == nil
	for i := 0; i < len(disputes) && w.count != nil; i++ {
		// Before a message that is explained, there may be no clock to blame, and a window would then take in all.
		d, judgedAt := &disputes[i], []int64{from, max(to-1, from)}
		if d.Received() >= m.ear.next {
			judgedAt = []int64{m.labelAt(d.Received())}
		} else if d.AddsNothing() {
			window = true
		}
		party := slices.IndexFunc(w.members, func(each *member) bool { return each.track.Name == d.Sent.Process })
		for _, label := range judgedAt {
			receiver, sender := true, false
			if party >= 0 {
				receiver, sender = d.BlamesAt(label, m.track, w.members[party].track, w.eachTrack, w.rule.epsilon)
			}
			if window = window || receiver || sender; receiver {
				m.disputed.Raise(from, to, doubtSkew)
			}
			if sender {
				w.members[party].disputed.Raise(from, to, doubtSkew)
			}
		}
	}
	if window {
		w.doubts.Raise(from, to, doubtSkew)
	}
}

// eachTrack is tracks with no list.
func (w *wide) eachTrack(yield func(*track.Track) bool) {
	for _, m := range w.members {
		if !yield(m.track) {
			return
		}
	}
}
