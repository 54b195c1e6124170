package detect

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A group's witness is published once, and in order, so its date need not say what time it covers. These tell readers the rest.

// timesOf returns a witness's verdict.Verdict.Since and Until, before it is known where its From will lie.
func (p *predicate) timesOf(cites []cite) (since, until int64) {
	w, all := p.body.(*wide)
	switch {
	case !all:
		return 0, 0
	case w.belated():
		// Without an end, readers would take it to last as long as its closed intervals.
		return 0, max(min(knownEnd(cites), w.nextChange()), w.moment+1)
	}
	began := cites[w.latest(cites)].start.Label()
	if formed := w.rejoinedAt(cites); formed < w.mute {
		since = max(began, formed)
	} else if began < w.waivedTo {
		since = max(began, w.mute)
	}
	if w.count != nil {
		until = w.moment
	}
	return since, until
}

// rejoinedAt returns the label from which the group has truly had its members, if the last to join is a cited one that has returned.
// The search may have passed that in the member's gap, and taken it in only later.
func (w *wide) rejoinedAt(cites []cite) int64 {
	var last *member
	for _, m := range w.members {
		if m.optional && (last == nil || m.since > last.since) {
			last = m
		}
	}
	if last == nil || last.first == 0 || !slices.ContainsFunc(cites, func(c cite) bool { return c.from.Track() == last.track }) {
		return forever
	}
	if left := w.roster.left.label; left > last.since {
		// A count keeps a member for so long after its last event.
		return max(left+w.rule.reach(), w.since)
	}
	return max(last.since, w.since)
}

// knownEnd returns the label up to which all the intervals are known to have lasted.
func knownEnd(cites []cite) int64 {
	end := int64(forever)
	for i := range cites {
		last := cites[i].end
		if t := last.Track(); cites[i].cut && last.Label() < end {
			stream, seq := cites[i].from.Opening().Name()
			last = t.At(firstAfter(t, last.Pos(), stream, seq) - 1)
		}
		end = min(end, last.Label())
	}
	return end
}

// setTimes gives them to the violation that was published after so many verdicts, unless a fold has taken it.
func (h *worker) setTimes(before int, since, until int64) {
	if len(h.verdicts) == before || since|until == 0 {
		return
	}
	v := &h.verdicts[len(h.verdicts)-1]
	if v.Status != verdict.Violated || v.Folded {
		return
	}
	if since < v.From {
		v.Since = since
	}
	if until > v.From {
		v.Until = until
	}
}

// noteTold keeps the start of the violation that p's verdicts show to be going on, through any changes of witness.
func (p *predicate) noteTold(v *verdict.Verdict) {
	if p.rule.over != rules.All || v.Predicate != p.name || p.belated() {
		return
	}
	switch {
	case !past.Continues(v):
		p.violatedFrom = 0
	case v.Status == verdict.Violated && (p.violatedFrom == 0 || p.rule.duration.set):
		p.violatedFrom = cmp.Or(v.Since, v.From)
	}
}

// violatedSince returns when a standing violation began.
func (p *predicate) violatedSince() int64 {
	if p.fold == nil {
		return cmp.Or(p.violatedFrom, p.lastFrom)
	}
	return p.lastFrom
}

// noteStandby finds the earliest interval in force that may take over from one of the standing witness's.
func (w *wide) noteStandby(s *countSweep) {
	k := w.count
	if len(k.standing) == 0 {
		return
	}
	cited := map[intervalID]bool{}
	for _, id := range k.standing[len(k.standing)-1].intervals {
		cited[id] = true
	}
	k.standbyFrom = w.moment
	total, lightest := 0.0, math.Inf(1)
	for i := range s.parts {
		switch p := &s.parts[i]; {
		case p.doubt != noDoubt || p.end < w.moment:
		case cited[idOf(s.startOf(p))]:
			total, lightest = total+p.most, min(lightest, p.most)
		default:
			k.standbyFrom = min(k.standbyFrom, p.from)
		}
	}
	if s.suffices(total - lightest) {
		// Some of its own may do.
		k.standbyFrom = math.MinInt64
	}
}

// unwitnessed is as in Frontier.
func (p *predicate) unwitnessed() past.Period {
	if !p.counts() || p.rule.duration.set || p.current.status != verdict.Violated {
		return past.Period{}
	}
	return past.Between(max(p.body.(*wide).count.standbyFrom, p.lastFrom), p.at)
}

// retriesTo returns the end of the time that a retrial is for. Its stretches are followed that far, since no later verdict will end them.
func (p *predicate) retriesTo() int64 {
	to := int64(math.MinInt64)
	if p.retries() {
		for _, back := range p.body.(*wide).retrial.returns {
			to = max(to, back.until)
		}
	}
	return to
}
