package detect

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/stretch"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// While a member's state is unknown, its clock is bad or its state lacks a field, each of its pairs is uncertain, whatever
// the partner does. So its pairs stay quiet, and the guest lists that trouble. Those that may match, or whose clocks
// clash, are raised as ever, and find the trouble for themselves.

// mostTroubles bounds those that one guest keeps for slower and later partners.
const mostTroubles = 32

// listable is what may be odd about the events of a trouble.
const listable = track.Break | track.Unknown | track.Bad | track.Stepped

// noteTrouble lists that of the time between two events, and any that goes on after the second. It reports whether
// that is all that is odd about them. The guest's stint ends at position stop.
func (g *guest) noteTrouble(d *Detector, prev, e track.At, stop uint64) bool {
	g.endTrouble(max(g.label, g.Since))
	if g.loose || g.pending || g.Doubted || !d.sumsUpDoubts(g.rule.join) || !g.makeRoomForTrouble(d) {
		return false
	}
	// At either end of a stint, a bad clock may hide an overlap with a member that shares no time with it.
	if (e.Has(track.Bad|track.Stepped) || g.setsAside(e)) && (e.Pos() == g.first || e.Pos() == stop-1) {
		return false
	}
	after, ok := g.troubleAfter(d, e)
	if prev.OK() && ok {
		between, also := g.troubleBetween(d, prev, e)
		if ok = also && prev.Label() <= e.Label(); ok {
			g.addTrouble(between)
		}
	}
	if ok {
		g.addTrouble(after)
	}
	// A pair of two clocks that stay apart together has nothing more to read.
	if n := len(g.Troubles); ok && (!after.Apart || g.Troubles[n-1].Lo >= e.Label() || e.Odd()) {
		g.unsure = max(g.unsure, e.Label()+g.rule.reach())
	}
	return ok
}

// troubleAfter returns what begins or goes on at an event. It reports false if only the pairs can tell.
func (g *guest) troubleAfter(d *Detector, e track.At) (t verdict.Trouble, ok bool) {
	switch t.Lo, t.Hi = e.Label(), forever; {
	case e.Has(oddToAll&^listable | track.Unjudged):
		return t, false
	case e.Has(track.Unknown):
		t.Reason = verdict.Gap
	case e.Class(&g.rule.matcher) == wild:
		if t.Reason, t.Message = verdict.Error, g.failure(d, e); t.Message == "" {
			return t, false
		}
	}
	if e.Has(track.Bad) || isLost(e) {
		t.Reason, t.Message = verdict.Skew, ""
	} else if t.Reason == verdict.None && g.standsApart(e) {
		t.Reason, t.Apart = verdict.Skew, true
	}
	return t, true
}

// failure returns the error that stands for all the pairs of a state, if any does. One that can match no partner may
// still be false with some. Only a swamped group does without that clear time, and goes on so until the member has mended.
func (g *guest) failure(d *Detector, e track.At) string {
	message, always := g.rule.required.Failure(e.State(), g.role)
	goesOn := func(t verdict.Trouble) bool { return t.Reason == verdict.Error || t.Message == blanket.Message }
	if always || d.swamped(g.rule.join) || e.Pos() < g.absorbed || slices.ContainsFunc(troublesAfter(g.Troubles, g.label-1), goesOn) {
		return message
	}
	return ""
}

// isLost reports whether an event's clock has stepped, and nothing shows where to. It agrees with no other.
func isLost(e track.At) bool { return e.Clock().Lost() && !e.Clock().Bounded() }

func (g *guest) standsApart(e track.At) bool { return e.Clock().SteppedApart(g.rule.epsilon) }

// setsAside reports whether an event's clock is a trouble for as long as it stays so.
func (g *guest) setsAside(e track.At) bool {
	return e.Clock().Displaced() && (isLost(e) || g.standsApart(e))
}

// troubleBetween does so for the time between two events.
func (g *guest) troubleBetween(d *Detector, prev, e track.At) (t verdict.Trouble, ok bool) {
	t, ok = g.troubleAfter(d, prev)
	switch t.Hi = e.Label(); {
	case g.standsApart(prev) && !g.standsApart(e) && (e.Clock().Displaced() || !e.Has(track.Stepped)):
		// What its partners' measurements have shown of it may stand.
		ok = false
	case blamesBetween(prev, e) || isLost(e) || g.standsApart(e) != g.standsApart(prev):
		t.Reason, t.Message, t.Apart = verdict.Skew, "", false
	case e.Has(track.Break):
		t.Reason, t.Message, t.Apart = verdict.Gap, "", false
	}
	if t.Reason != verdict.Gap && !t.Apart {
		// A step or an error may take no label time at all, and must still be seen.
		t.Hi = max(t.Hi, t.Lo+1)
	}
	return t, ok
}

// endTrouble ends the one that goes on, if there is one.
func (g *guest) endTrouble(label int64) {
	if last := len(g.Troubles) - 1; last >= 0 && g.Troubles[last].Hi == forever {
		if g.Troubles[last].Hi = label; label <= g.Troubles[last].Lo {
			g.Troubles = g.Troubles[:last]
		}
	}
}

func (g *guest) addTrouble(t verdict.Trouble) {
	if n := len(g.Troubles); n > 0 {
		last := &g.Troubles[n-1]
		if t.Lo = max(t.Lo, last.Hi); t.Lo == last.Hi && t.Reason == last.Reason && t.Message == last.Message && t.Apart == last.Apart {
			last.Hi = max(last.Hi, t.Hi)
			return
		}
	}
	if t.Reason != verdict.None && t.Lo < t.Hi {
		g.Troubles = append(g.Troubles, t)
	}
}

// makeRoomForTrouble drops the older half if need be, unless a partner has yet to pass it. A late one then gets a predicate.
func (g *guest) makeRoomForTrouble(d *Detector) bool {
	if j := g.rule.join; len(g.Troubles) >= mostTroubles && g.Troubles[mostTroubles/2].Hi+2*g.rule.reach() < j.slowest() {
		g.Troubles = slices.Clone(g.Troubles[mostTroubles/2:])
		j.noteIrregular(g)
	} else if d.swamped(j) {
		g.mergeTroubles()
	}
	return len(g.Troubles) < mostTroubles
}

// troublesAfter drops those that end by a label.
func troublesAfter(list []verdict.Trouble, label int64) []verdict.Trouble {
	for i := range list {
		if list[i].Hi > label {
			return list[i:]
		}
	}
	return nil
}

// takeOverTroubles puts a pair in the state that its guests' troubles would have left it in, had it swept them.
func (p *pair) takeOverTroubles(d *Detector, guests [2]*guest) {
	a, b := guests[0], guests[1]
	if t, _ := a.TroubleWith(&b.Member, p.at-1, forever); t.Reason != verdict.None {
		p.span = condition{status: verdict.Uncertain, reason: t.Reason, message: t.Message}
		p.window = t.Reason == verdict.Skew && t.Message != blanket.Message
	}
	if p.rule.duration.set {
		p.takeOverChain(d, a, b)
	}
}

// takeOverChain tells the pair's stretches of the troubles that adjoin its start, through which the condition may have held.
func (p *pair) takeOverChain(d *Detector, a, b *guest) {
	var chain verdict.Trouble
	endless, links := false, 0
	for from := max(a.Stint(0).Since, b.Stint(0).Since); from < p.at; {
		t, to := a.TroubleWith(&b.Member, from, p.at)
		if t.Lo, t.Hi, from = from, to, to; t.Reason == verdict.None {
			continue
		}
		if links == 0 || t.Lo > chain.Hi+p.rule.epsilon {
			chain, endless, links = t, false, 0
		}
		links, chain.Hi, chain.Reason, chain.Message = links+1, t.Hi, t.Reason, t.Message
		// The start of a long chain may have been dropped.
		endless = endless || t.Reason == verdict.Skew || p.rule.beginsAt(t.Lo) || links >= mostTroubles/2
	}
	if links > 0 && p.at <= chain.Hi+p.rule.reach() {
		d.outOfTurn(&p.predicate, func(h *worker) {
			endless = endless || p.truncatedIn(chain.Lo, chain.Hi)
			p.tracker(h).Recall(stretch.Doubt{Reason: chain.Reason, Message: chain.Message}, chain.Range, endless)
		})
	}
}

// restUntil returns the latest label at which some member is not known to stand apart.
func (j *join) restUntil() int64 {
	until := int64(math.MinInt64)
	for _, m := range j.guests {
		to := m.End
		if n := len(m.Troubles); n > 0 && m.Troubles[n-1].Apart && m.Troubles[n-1].Hi == forever {
			to = m.Troubles[n-1].Lo
		}
		until = max(until, to)
	}
	return until
}

// emitTroubles publishes the member's own spans for what a round adds to the troubles of one stint. rest is from restUntil.
func (d *Detector) emitTroubles(r *rule, m verdict.StintView, rest int64) {
	for _, t := range m.Troubles {
		end := min(t.Hi, m.End)
		if untold := min(end, m.To); t.Apart && rest < untold {
			end, r.join.allApart = rest, max(r.join.allApart, untold)
		}
		if from, to := max(t.Lo, m.Since, m.From), min(end, m.To); from < to {
			d.emitOwnSpan(r, m.Name, &verdict.Verdict{Reason: t.Reason, From: from, To: to, Ended: to == end, Message: messageOf(t)})
		}
	}
}

func messageOf(t verdict.Trouble) string {
	switch {
	case t.Message != "":
	case t.Apart:
		return "its clock had stepped away, which holds for each of its pairs, unless the partner's had too"
	case t.Reason == verdict.Skew:
		return "its clock was in doubt, which holds for each of its pairs"
	case t.Reason == verdict.Gap:
		return "its state was unknown, which holds for each of its pairs"
	}
	return t.Message
}

// reportTrouble counts a member whose trouble goes on as one uncertain predicate, under the name of its own spans.
func (d *Detector) reportTrouble(r *Report, j *join, limit int) {
	rest := slices.ContainsFunc(j.guests, func(g *guest) bool { return g.present() && !g.ongoing().Apart })
	for _, g := range j.guests {
		t := g.ongoing()
		if t.Reason == verdict.None || !g.present() || t.Apart && !rest {
			continue
		}
		name := &verdict.Predicate{Rule: verdict.MemberRule(j.rule.name, d.shard()), Processes: []string{g.Name}, Epsilon: time.Duration(j.rule.epsilon)}
		now := standing.Condition{Status: verdict.Uncertain, Reason: t.Reason, Message: messageOf(t), Since: t.Lo}
		r.Uncertain++
		r.List(Standing{Predicate: name, Condition: now, Until: g.label}, limit)
	}
}

func (g *guest) ongoing() verdict.Trouble {
	t, _ := g.TroubleAt(forever-1, forever)
	return t
}
