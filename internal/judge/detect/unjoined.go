package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/skyline"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A joining is dated on the joiner's own clock, and may have happened later than its label. So for a while
// the search also looks for witnesses without the joiners. Each is a possible violation of RULE/via/JOINER.

// unjoined is a witness of the group less some members, who may not have been there yet.
type unjoined struct {
	finding
	cites  []cite
	joiner string
}

// unsureTo returns the label after which every member has surely joined.
func (w *wide) unsureTo() int64 {
	if w.joined == skyline.Ground {
		return math.MinInt64
	}
	return w.joined + w.joiningTime()
}

func (w *wide) lastJoining() int64 {
	last := int64(skyline.Ground)
	for _, m := range w.members {
		if m.optional {
			last = max(last, m.since)
		}
	}
	return last
}

// joiningTime is how far past its label a joining may concern another member's event.
func (w *wide) joiningTime() int64 { return w.rule.reach() + w.clocks.Stagger(w.moment) }

// isNew reports whether the member was absent until shortly before the moment.
func (m *member) isNew(h *worker, within int64) bool {
	return m.optional && m.wide.moment-within <= m.since && m.first >= m.track.Oldest() &&
		!slices.ContainsFunc(h.watchers[m.track.Index].earlier, func(s stint) bool { return s.stop == m.first && s.until >= m.since })
}

// examineAllSets is examine for the present members, and for the sets that may still lack the newest.
func (w *wide) examineAllSets(h *worker, end int64, measured bool) (next int64, ok bool) {
	if w.moment > w.unsureTo() {
		return w.examine(h, end, measured)
	}
	found, soonest := w.seekUnjoined(h, end)
	if h.turn.more || found != nil && h.awaits(&w.predicate, &found.finding, found.cites) {
		return 0, false
	}
	if next, ok = w.examine(h, end, measured); !ok || next == w.moment {
		return next, ok
	}
	if found != nil {
		w.reportUnjoined(h, found, measured)
	}
	if soonest <= w.unsureTo() {
		next = min(next, soonest)
	}
	return next, true
}

// seekUnjoined leaves out the new members that stand in the way of a witness at the moment.
// It also returns the next moment worth such a look.
func (w *wide) seekUnjoined(h *worker, end int64) (found *unjoined, next int64) {
	slack, within := w.openingSlack(), w.joiningTime()
	var present, absent []*member
	var cites []cite
	for _, m := range w.members {
		switch e := m.lastSatisfying(h, w.moment, slack); {
		case e.OK():
			present, cites = append(present, m), append(cites, cite{from: e, start: startOf(e, m.floor)})
		case m.isNew(h, within):
			absent = append(absent, m)
		default:
			return nil, m.nextOpening(h, w.moment+1, end, wanted{satisfying: true})
		}
	}
	next = end
	for _, m := range w.members {
		next = m.nextOpening(h, w.moment+1, next, wanted{satisfying: true})
	}
	// Only a leaving makes news of intervals that began earlier.
	rest := *w
	rest.afresh, rest.resumed = w.afresh && w.moment == w.roster.left.label, false
	for len(present) > 0 && followsAnother(absent, present) {
		tried := slices.Clone(cites)
		rest.members = present
		f := rest.narrow(h, tried, &suspects{})
		if w.deadEnds = rest.deadEnds; h.turn.more {
			break
		}
		i := f.start
		if f.outcome == apart {
			if i == f.end {
				break
			}
		} else if i = w.begunAfter(h, absent, tried); i < 0 {
			if len(absent) == 0 || w.joinedBeforeLeaving(absent, tried) || w.foundBefore(tried) || w.endedBeforeLeaving(tried) || !w.isNews(h, tried) {
				break
			}
			if f.partial = true; f.outcome == proofPending {
				f.outcome = possible
			}
			return &unjoined{f, tried, absent[0].track.Name}, next
		} else if w.giveWay(&tried[i], present[i], tried[w.latest(tried)].start, false) {
			cites[i] = tried[i]
			continue
		}
		// A joiner that satisfies the rule may have come only once the others no longer did, or after one that is absent.
		if !present[i].isNew(h, within) {
			break
		}
		absent, present, cites = append(absent, present[i]), slices.Delete(present, i, i+1), slices.Delete(cites, i, i+1)
	}
	return nil, next
}

// followsAnother reports whether the absent joined after one of the present. A group begins with its first member.
func followsAnother(absent, present []*member) bool {
	first := int64(forever)
	for _, m := range present {
		if m.optional {
			first = min(first, m.since)
		} else {
			first = min(first, m.began)
		}
	}
	return !slices.ContainsFunc(absent, func(m *member) bool { return m.since <= first })
}

// joinedBeforeLeaving reports whether a witness is news only by the last leaving, and one of these members surely joined before that.
func (w *wide) joinedBeforeLeaving(absent []*member, cites []cite) bool {
	return cites[w.latest(cites)].start.Label() < w.moment && slices.ContainsFunc(absent, func(m *member) bool {
		first := m.track.At(m.first)
		return w.precedesLeaving(m.since, m.since-aheadOfReading(first), w.marginFor(w.roster.left.slack+w.slackOf(first.Clock())))
	})
}

// begunAfter returns the index of a cite that surely began after one of these members joined, or -1.
// Each absence is tested like an interval that ends with its member's first event.
func (w *wide) begunAfter(h *worker, absent []*member, cites []cite) int {
	for _, m := range absent {
		first := m.track.At(m.first)
		absence := cite{from: first, start: first, end: first, peak: first.Point().Time, closed: true}
		for i := range cites {
			h.work++
			o, how := w.rule.byClocks(&absence, cites[i].start)
			if o == apart || how != byBounds && h.happenedBefore(first, cites[i].start).Answer == track.Yes {
				return i
			}
		}
	}
	return -1
}

// reportUnjoined leaves a violation for the detector to name. A doubt goes to the present members' predicate.
func (w *wide) reportUnjoined(h *worker, found *unjoined, measured bool) {
	w.noteAhead(h, found.cites)
	c := found.condition()
	if w.rule.duration.length > w.joiningTime() {
		return
	}
	if w.rule.duration.length > 0 {
		// It lasted until the joining, which is dated too roughly to say how long.
		c = uncertain(verdict.Gap)
	}
	if c.status != verdict.Violated {
		w.cover(h, &c, false, w.moment+1)
		return
	}
	name := &verdict.Predicate{Rule: w.name.Rule + "/via/" + found.joiner}
	for i := range found.cites {
		name.Processes = append(name.Processes, found.cites[i].from.Track().Name)
	}
	h.work += citeWork
	v := verdict.Verdict{
		Predicate: name, Status: verdict.Violated, From: w.moment, Measured: measured && !found.declared,
		Overlap: c.overlap, Estimated: c.estimated, Intervals: h.intervalsOf(found.cites),
	}
	v.SetTiming(&c.timing)
	h.turn.unjoined = append(h.turn.unjoined, v)
}

// emitUnjoined names and emits what reportUnjoined has left.
func (d *Detector) emitUnjoined(p *predicate, verdicts []verdict.Verdict) {
	for i := range verdicts {
		verdicts[i].Predicate = d.newName(p.rule, verdicts[i].Rule, verdicts[i].Processes)
	}
	d.emit(p, verdicts)
}
