package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/skyline"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// A witness counts only while its members are the whole group. The leaving before that time and the
// joining after it are read on other members' clocks, so a proof must keep clear of both.

// boundary is a change of members, and how far from its label that may have happened. The reading is its own clock's.
type boundary struct{ label, slack, reading int64 }

// leavings has the greatest label and the greatest reading of some leavings, with slack enough for all.
type leavings struct {
	boundary
	// Those two may be different members'. These are what went with each.
	readingAtLabel, labelAtReading int64
}

// noBoundary is before all time.
var noBoundary = leavings{boundary{label: skyline.Ground, reading: skyline.Ground}, skyline.Ground, skyline.Ground}

// with adds a leaving.
func (l leavings) with(o boundary) leavings {
	if o.label >= l.label {
		l.readingAtLabel = o.reading
	}
	if o.reading >= l.reading {
		l.labelAtReading = o.label
	}
	label := max(l.label, o.label)
	l.boundary = boundary{label, max(l.label+l.slack, o.label+o.slack) - label, max(l.reading, o.reading)}
	return l
}

// noteLeaving takes in a stint that has ended by the search's moment.
func (w *wide) noteLeaving(t *track.Track, s stint) {
	if s.since < s.until {
		w.roster.left = w.roster.left.with(w.leavingOf(t, s))
	}
}

func (w *wide) leavingOf(t *track.Track, s stint) boundary {
	left := w.boundaryAt(t, s.stop-1, s.until)
	if last := t.At(s.stop - 1); last.OK() {
		left.slack = w.leavingSlack(last)
	}
	return left
}

// boundaryAt is one that a member's event makes.
func (w *wide) boundaryAt(t *track.Track, pos uint64, label int64) boundary {
	if e := t.At(max(pos, t.Oldest())); e.OK() {
		return boundary{label, w.slackOf(e.Clock()), label - aheadOfReading(e)}
	}
	return boundary{label, w.rule.reach(), label}
}

func aheadOfReading(e track.At) int64 { return e.Label() - e.Point().Time }

// labelled returns where a boundary lies among a witness's labels if only the clocks' readings can be compared,
// as when one side gives no bounds. Otherwise it returns the boundary's own label.
func (w *wide) labelled(b boundary, cites []cite) (earliest, latest int64) {
	earliest, latest = b.label, b.label
	for i := range cites {
		if from := cites[i].from; b.slack+w.slackOf(from.Clock()) >= w.rule.reach() {
			earliest, latest = min(earliest, b.reading+aheadOfReading(from)), max(latest, b.reading+aheadOfReading(from))
		}
	}
	return earliest, latest
}

// margin is how far apart the labels of a boundary and of a member's event near the moment must be, to show their order.
func (w *wide) margin(b boundary) int64 {
	return w.marginFor(b.slack + max(w.clocks.Slack(w.moment, w.moment+w.rule.reach()), 0))
}

// marginFor is that of two labels whose slacks add up to the given one.
func (w *wide) marginFor(slack int64) int64 {
	if slack >= w.rule.reach() && !w.reported && !w.measuring {
		return w.rule.epsilon
	}
	return min(slack+w.rule.labelError(), w.rule.reach())
}

// endedBeforeLeaving reports whether a witness was surely over while the member that left last was still there.
func (w *wide) endedBeforeLeaving(cites []cite) bool {
	if w.roster == nil || cites[w.latest(cites)].start.Label() >= w.roster.left.label {
		return false
	}
	margin := w.margin(w.roster.left.boundary)
	if !w.rule.refute {
		margin = max(margin, w.rule.epsilon)
	}
	return slices.ContainsFunc(cites, func(c cite) bool {
		next := c.from.Next()
		// A leaving is 1 ns after its member's last event.
		return next.OK() && next.Label() < w.moment && w.precedesLeaving(next.Label()+1, next.Peak(c.start.Pos())+1, margin)
	})
}

// precedesLeaving reports whether an event surely came before the last leaving, given the margin of their labels.
// Where that is over epsilon the readings decide, as between intervals, unless the labels show the leaving's to be skewed ahead.
func (w *wide) precedesLeaving(label, reading, margin int64) bool {
	left, epsilon := &w.roster.left, w.rule.epsilon
	shown := func(byLabels, byReadings int64) bool { return byReadings > epsilon && byReadings-byLabels <= epsilon }
	return left.label-label > margin ||
		margin > epsilon && (shown(left.label-label, left.readingAtLabel-reading) || shown(left.labelAtReading-label, left.reading-reading))
}

// clearsBoundaries reports whether a witness surely held while the group had no other member.
// If only a member's next event can tell, it returns that member.
func (w *wide) clearsBoundaries(h *worker, cites []cite) (clears bool, awaited *track.Track) {
	if w.roster == nil {
		return true, nil
	}
	if w.moment < w.roster.unknownTo {
		return false, nil
	}
	left := w.roster.left.boundary
	began, gone := cites[w.latest(cites)].start.Label(), w.goneBy(cites)
	if _, latest := w.labelled(left, cites); latest > left.label+w.rule.epsilon && began < latest+w.rule.epsilon {
		return false, nil
	}
	from := max(began, left.label)
	if w.mayHaveJoined(h, cites, from) {
		return false, nil
	}
	for _, m := range w.roster.waiting {
		if m.since > from+w.rule.reach()+max(w.clocks.StaggerFrom(from), longestSpan) {
			continue
		}
		joined := w.boundaryAt(m.track, m.first, m.since)
		if earliest, _ := w.labelled(joined, cites); earliest <= max(from+w.margin(joined), left.label+w.marginFor(left.slack+joined.slack)) {
			return false, nil
		}
	}
	for i := 0; began < gone && i < len(cites); i++ {
		t := cites[i].from.Track()
		last := t.At(max(t.LastBy(gone-1), cites[i].from.Pos()))
		switch next := t.Ready(last.Pos() + 1); {
		case last.Has(track.Unknown) || last.Opening().Pos() != cites[i].from.Opening().Pos():
			return false, nil
		case next.OK() && next.Has(track.Break) || !next.OK() && t.Closed():
			return false, nil
		case !next.OK():
			awaited = t
		}
	}
	return true, awaited
}
