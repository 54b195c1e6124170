package detect

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A violation that outlasts the gap of a returned process is the pair's own, and is dated at the gap's end.
// One that ends within the gap is published here. To tell them apart, both processes are given 5 s to pass
// the gap's end. If a pair had ended, and later rules list it by name, no gap covers the time between. Its
// violations and its doubts are both published here.

// late is the predicate RULE/via/P, where P is one of the pair. P was given up on, and has
// returned with events from a time that is published as a gap. This judges that time
// again, and publishes only what it finds.
type late struct {
	pair
	// It answers for the intervals that open from position first up to limit of each
	// side. That is from P's return, up to the next of either.
	first, limit [2]uint64
	// resumes says that the pair itself goes on at the gap's last moment. It reports what
	// opens then, from the positions in unswept, and what lasts beyond.
	resumes bool
	unswept [2]uint64
	// resumesAt is just after that moment, if l goes further to learn the length of a stretch that began in the gap.
	resumesAt int64
	// lasting names each side's interval that does so. It is known once that side has passed,
	// which is waited for until deadline. After that, both may report one violation.
	lasting  [2]opened
	passed   [2]bool
	deadline time.Duration
	// published is the newest from under its name, also of those that went before it.
	published int64
	// yields says that it is retiring because it is inTheWay.
	yields bool
	// lost is set if the pair's own verdicts on that time are gone, so that its doubts are news too.
	lost *lostTime
	// untold spans the time on which the pair has published nothing, not even a gap.
	untold event.Range
}

type opened struct{ incarnation, seq uint64 }

// welcome starts the late predicates of a process, if this frame is its return from silence, or another within that gap.
// missed is the time that its admission was too late for.
func (d *Detector) welcome(o *track.Offer, missed []owedTime) {
	t := o.Track
	if o.Frame.Seq != 1 && o.Foreign == nil || !d.givenUp[t] && len(missed) == 0 {
		return
	}
	if delete(d.givenUp, t); o.Pos == 0 {
		return
	}
	back := t.At(o.Pos).Label()
	running, lates := d.running(t), map[identity][]*predicate{}
	for l := range latesAmong(running) {
		l.stopAt(t, o.Pos, back)
		if id := identify(l.rule.name, l.name.Processes); !l.parked {
			lates[id] = append(lates[id], &l.predicate)
		}
	}
	gaps, heads := d.gapsOfRetired(t, back), map[identity]*predicate{}
	for _, p := range running {
		if body, two := p.body.(*pair); two {
			heads[p.identity()] = p
			if p.passedOver(back) || body.beganWithout(t, back) {
				gaps = append(gaps, d.timeOf(body, p.mute+1))
			}
		}
	}
	gaps = joinGaps(gaps)
	untold := d.untoldOf(t, back, missed)
	for _, gap := range unrecorded(missed, gaps) {
		// The partner may bring events from that time too.
		d.owe(gap)
		gaps = append(gaps, gap)
	}
	for _, gap := range joinGaps(gaps) {
		gap.since = max(gap.since, back-1)
		for part, next := range gap.leftBy(heads[gap.identity()], back) {
			l := &late{limit: [2]uint64{math.MaxUint64, math.MaxUint64}, untold: untold[gap.identity()]}
			l.first[slices.Index(gap.tracks, t)] = o.Pos
			if next != nil && next.rule.judgesLike(gap.rule, gap.tracks) {
				part.until, l.deadline = l.leaveTo(next.body.(*pair), gap.tracks), d.store.Now()+relayPatience
			}
			lates[gap.identity()] = d.judgeLate(l, t, part, lates[gap.identity()])
		}
	}
}

// untoldOf spans, for each pair, the part of the missed time in which the returned process was taken for no member.
func (d *Detector) untoldOf(t *track.Track, back int64, missed []owedTime) map[identity]event.Range {
	untold, gapsWith := map[identity]event.Range{}, d.watchersOf(t).gapsByPartner()
	for _, m := range missed {
		from := max(m.since, back)
		for _, g := range gapsWith[m.tracks[1-slices.Index(m.tracks, t)]] {
			// The gap of a version that lists it by name begins only with that version.
			if g.rule == m.rule.name && (g.until <= m.until || d.tenureAt(m.rule, g.until-1).matches(t)) {
				from = max(from, g.until)
			}
		}
		if from < m.until {
			before := untold[m.identity()]
			untold[m.identity()] = event.Range{Lo: min(from, cmp.Or(before.Lo, from)), Hi: max(m.until, before.Hi)}
		}
	}
	return untold
}

// leftBy yields the parts of a gap in which none of a pair's versions, from head on, will judge a return at label back.
// With each comes the version that goes on where it ends, if any.
func (a *owedTime) leftBy(head *predicate, back int64) iter.Seq2[owedTime, *predicate] {
	return func(yield func(owedTime, *predicate) bool) {
		rest := *a
		for p := head; p != nil && p.mute <= rest.until; p = p.successor {
			before := owedTime{a.rule, a.tracks, rest.since, p.mute}
			if (max(back, rest.since) < p.mute || p.passedOver(back)) && !yield(before, p) {
				return
			}
			rest.since = max(rest.since, p.mute, p.term)
			if rest.since >= rest.until {
				return
			}
		}
		yield(rest, nil)
	}
}

// leaveTo makes l, which is over the given tracks, rely on a version of its pair from where that goes on. It returns l's end.
func (l *late) leaveTo(p *pair, tracks []*track.Track) (until int64) {
	l.resumes = true
	for s, t := range tracks {
		l.unswept[s] = p.next[slices.Index(p.track[:], t)]
	}
	if l.resumesAt = 0; !p.rule.duration.set {
		return p.mute + 1
	}
	l.resumesAt = p.mute + 1
	return max(min(l.resumesAt+p.rule.stretchReach(), p.term), l.resumesAt)
}

// gapEnd returns the label from which l reports nothing that begins.
func (l *late) gapEnd() int64 { return min(cmp.Or(l.resumesAt, forever), l.until) }

// followedOut reports whether l is past the gap's end, with no stretch from before that yet to be reported.
func (l *late) followedOut() bool {
	end := l.gapEnd()
	return end < l.until && l.hasDecided() && l.at >= end && l.held == nil && (l.stretches == nil || l.stretches.UndecidedFrom() >= end)
}

// resumesFrom reports whether p is a late predicate that relies on its pair at a label or later.
func (p *predicate) resumesFrom(label int64) bool {
	l, again := p.body.(*late)
	return again && l.resumes && l.until > label
}

// refitLate follows a change of the rules that may have withdrawn the versions that late predicates relied on.
// Each then ends where its pair's new version goes on, or at the change. None has begun, or the floor would be past it.
func (d *Detector) refitLate(from int64, kept map[*rule]bool) {
	var versions map[identity]*pair
	for p := range d.live {
		if kept[p.rule] || !p.resumesFrom(from) {
			continue
		}
		if versions == nil {
			versions = d.pairsAt(from)
		}
		l := p.body.(*late)
		next := versions[identify(l.rule.name, l.name.Processes)]
		alike := next != nil && next.rule.judgesLike(l.rule, l.tracks())
		if l.gapEnd() <= from {
			// The change may cut the stretch that it follows.
			if !alike {
				d.end(p, from)
			}
			continue
		}
		until := from
		if l.resumes = false; alike && next.mute < l.gapEnd() {
			until, l.passed, l.lasting = l.leaveTo(next, l.tracks()), [2]bool{}, [2]opened{}
		}
		d.end(p, until)
	}
}

// pairsAt returns the version of each pair whose term includes a label.
func (d *Detector) pairsAt(label int64) map[identity]*pair {
	versions := map[identity]*pair{}
	for p := range d.live {
		if body, two := p.body.(*pair); two && p.since <= label && label < p.term {
			versions[p.identity()] = body
		}
	}
	return versions
}

// passedOver reports whether p has gone by a label without a process that was given up on.
func (p *predicate) passedOver(label int64) bool { return label <= p.mute && p.since < p.mute }

// beganWithout reports whether p has swept only its first moment without t, which is back from a label.
// A partner that joined there may overlap intervals of t that end just before.
func (p *pair) beganWithout(t *track.Track, back int64) bool {
	s := 1 - slices.Index(p.track[:], t)
	if p.since != p.mute || back > p.mute || !p.optional[s] {
		return false
	}
	swept := p.track[s].At(p.next[s] - 1)
	return swept.OK() && swept.Label() == p.since
}

func (a *owedTime) identity() identity { return identify(a.rule.name, names(a.tracks)) }

// joinGaps sorts gaps, and makes one of those that touch and have the same pair and terms.
func joinGaps(gaps []owedTime) (joined []owedTime) {
	slices.SortStableFunc(gaps, func(a, b owedTime) int { return cmp.Compare(a.since, b.since) })
	newest := map[identity]int{}
	for _, gap := range gaps {
		if i, ok := newest[gap.identity()]; ok && gap.since <= joined[i].until && gap.rule.judgesLike(joined[i].rule, gap.tracks) {
			joined[i].until = max(joined[i].until, gap.until)
			continue
		}
		newest[gap.identity()], joined = len(joined), append(joined, gap)
	}
	return joined
}

// unrecorded returns the missed times that lie within none of the gaps.
func unrecorded(missed, gaps []owedTime) []owedTime {
	byPair := map[identity][]owedTime{}
	for _, gap := range gaps {
		byPair[gap.identity()] = append(byPair[gap.identity()], gap)
	}
	return slices.DeleteFunc(missed, func(m owedTime) bool {
		return m.since >= m.until || slices.ContainsFunc(byPair[m.identity()], func(gap owedTime) bool { return gap.since <= m.since && m.until <= gap.until })
	})
}

// latesAmong yields the late predicates that are running, each followed by those that wait for it.
func latesAmong(running []*predicate) iter.Seq[*late] {
	return func(yield func(*late) bool) {
		for _, p := range running {
			for _, again := p.body.(*late); again && p != nil; p = p.successor {
				if !yield(p.body.(*late)) {
					return
				}
			}
		}
	}
}

// judgeLate starts l on a gap as RULE/via/T, after any that has that name. It keeps the list of running predicates that it looks among.
func (d *Detector) judgeLate(l *late, t *track.Track, gap owedTime, running []*predicate) []*predicate {
	l.published = math.MinInt64
	d.name(&l.predicate, l, gap.rule, gap.rule.name+"/via/"+t.Name, names(gap.tracks))
	l.prepare(d, gap.since)
	d.enlist(&l.predicate)
	l.endBy(gap.until)
	for before := range latesAmong(running) {
		if before.successor == nil && before.identity() == l.identity() {
			before.successor, l.parked = &l.predicate, true
			l.seekStart()
			return running
		}
	}
	return append(running, &l.predicate)
}

// handOver keeps what a predicate that yields was waiting for. That hinges on the partner's
// restart, so it goes on under the partner's name, where it holds up no return of P.
func (d *Detector) handOver(l *late) {
	s := 1 - l.side()
	partner := l.track[s]
	if !l.yields || partner.After(0) >= l.limit[s] {
		return
	}
	rest := &late{first: l.first, limit: l.limit, resumes: l.resumes, resumesAt: l.resumesAt, unswept: l.unswept, lasting: l.lasting, passed: l.passed, deadline: l.deadline, lost: l.lost, untold: l.untold}
	rest.first[s] = partner.After(0)
	end := partner.At(partner.After(0) - 1).Label()
	d.judgeLate(rest, partner, owedTime{l.rule, l.tracks(), max(l.since, end-1), l.until}, d.running(partner))
}

// gapsOfRetired lists the pairs that ended without t after a label.
func (d *Detector) gapsOfRetired(t *track.Track, label int64) (gaps []owedTime) {
	for _, a := range d.owedTimes {
		if label < a.until && a.rule.over != rules.All && slices.Contains(a.tracks, t) && !slices.ContainsFunc(a.tracks, absent) {
			gaps = append(gaps, a)
		}
	}
	return gaps
}

// stopAt leaves a further return of t, at a position and label, to that return's own predicates.
func (l *late) stopAt(t *track.Track, pos uint64, label int64) {
	s := slices.Index(l.track[:], t)
	l.limit[s] = min(l.limit[s], pos)
	if end := label + l.rule.reach(); end < l.until {
		l.resumes = l.resumes && end >= l.gapEnd()
		l.endBy(end)
	}
}

func (l *late) run(h *worker) bool {
	if l.next == [2]uint64{} && !l.begun {
		// A return may start thousands at once, so each finds its place in a turn that is paid for.
		l.seekStart()
		h.noteSeek(l.track[1-l.side()], l.mute)
	}
	for s, t := range l.track {
		if l.resumes && !l.findLasting(s, l.gapEnd()-1) && !t.Closed() && h.now < l.deadline {
			l.waits[0] = t
			return false
		}
	}
	before := len(h.verdicts)
	more := l.pair.run(h)
	done := h.turn.retires || l.deserted() || l.spent() || l.followedOut()
	l.yields = !done && l.inTheWay()
	h.turn.retires = done || l.yields
	if h.turn.retires {
		l.settleStretches(h, true)
	}
	if l.span.status == verdict.Uncertain && l.fold == nil && l.owesDoubt(l.from, l.at) {
		// What is unpublished is dropped below.
		l.publish(h)
	}
	for i := before; i < len(h.verdicts); i++ {
		l.extendLasting(&h.verdicts[i])
	}
	found := l.keepNews(h.verdicts[before:])
	h.verdicts, l.from = h.verdicts[:before+len(found)], l.at
	if l.held != nil {
		l.held.published.from = l.held.published.at
	}
	return more
}

// keepNews drops, in place, the verdicts that are the pair's own to give, and dates the rest.
func (l *late) keepNews(verdicts []verdict.Verdict) []verdict.Verdict {
	found := slices.DeleteFunc(verdicts, func(v verdict.Verdict) bool { return !l.isNews(&v) })
	for i := range found {
		if v := &found[i]; l.lost == nil && !v.Folded && len(v.Intervals) == 0 {
			v.From, v.To = max(v.From, l.untold.Lo), min(v.To, l.untold.Hi)
			// Reports count a late doubt only if it says why it is new.
			v.Message = cmp.Or(v.Message, "a member that was taken to have left has returned with events from this time")
		}
	}
	l.putInOrder(found)
	return found
}

// putInOrder dates verdicts within P's return. The next may begin just after this one's end, and its verdicts must not go back.
func (l *late) putInOrder(found []verdict.Verdict) {
	for i := range found {
		l.published = max(l.published, min(found[i].From, l.lastOfReturn()))
		if found[i].From = l.published; found[i].Status != verdict.Violated {
			found[i].To = max(found[i].To, l.published+1)
		} else {
			l.endInTime(&found[i])
		}
	}
}

// endInTime keeps readers from taking a violation to last as long as its intervals do. Later time is for the
// pair's next version to judge, if it has one.
func (l *late) endInTime(v *verdict.Verdict) {
	if past.CitedEnd(v) > l.gapEnd() {
		v.Until, v.Held = max(l.gapEnd(), v.From+1), event.Range{}
	}
}

// side returns P's.
func (l *late) side() int {
	return slices.Index(l.name.Processes, l.name.Rule[len(l.rule.name+"/via/"):])
}

// inTheWay reports whether it holds up a later return of P, only to wait for restarts.
func (l *late) inTheWay() bool {
	running := func(t *track.Track) bool { return t != nil && !t.Closed() }
	s := l.side()
	if l.limit[s] == math.MaxUint64 || l.task != none || l.awaitsRelay() || !l.awaitsRestart() || slices.ContainsFunc(l.waits[:], running) {
		return false
	}
	// A return that is well past the partner's end must wait for its restart too.
	t, partner := l.track[s], l.track[1-s]
	return t.At(max(l.limit[s], t.Oldest())).Label() <= partner.At(partner.After(0)-1).Label()+l.rule.reach()
}

// spent reports whether no event could give it more to judge, so that it need not wait for one.
func (l *late) spent() bool { return l.mute >= l.gapEnd() && l.task == none && l.held == nil }

// lastOfReturn returns the label of P's last event so far, before any further return.
func (l *late) lastOfReturn() int64 {
	t := l.track[l.side()]
	return t.At(max(min(l.limit[l.side()], t.After(0))-1, t.Oldest())).Label()
}

// findLasting reports whether a side has passed a label, and notes its interval there.
func (l *late) findLasting(s int, label int64) bool {
	if l.passed[s] {
		return true
	}
	t := l.track[s]
	last := t.At(t.LastBy(label))
	next := t.Ready(last.Pos() + 1)
	if l.passed[s] = next.OK(); next.OK() && !last.Has(track.Unknown) && !next.Has(track.Break) && !l.resumesInSkew(s, last, next) {
		var stream event.Stream
		stream, l.lasting[s].seq = last.Opening().Name()
		l.lasting[s].incarnation = stream.Incarnation
	}
	return l.passed[s]
}

// resumesInSkew reports whether a side's events around the end begin a skew window. The pair then reports only what outlasts that too.
func (l *late) resumesInSkew(s int, last, next track.At) bool {
	partner := l.track[1-s]
	beside := partner.Ready(partner.LastBy(l.gapEnd() - 1))
	return blamesBetween(last, next) || beside.OK() && skew.Agree(next.Clock(), beside.Clock(), l.rule.epsilon) == skew.Skewed
}

// owesDoubt reports whether the pair's own verdicts leave out some of a time.
func (l *late) owesDoubt(from, to int64) bool {
	return l.lost != nil || max(from, l.untold.Lo) < min(to, l.untold.Hi)
}

// isNews reports whether a verdict cites intervals that the pair itself does not judge.
func (l *late) isNews(v *verdict.Verdict) bool {
	if l.lost != nil && max(v.From, v.To-1) <= l.lost.told || l.resumesAt != 0 && v.From >= l.resumesAt {
		return false
	}
	if v.Folded || len(v.Intervals) == 0 {
		return v.Folded || v.Status == verdict.Uncertain && l.owesDoubt(v.From, v.To)
	}
	for s, i := range v.Intervals {
		pos, saved := l.track[s].Position(i.Incarnation, i.Seq)
		if saved && (pos < l.first[s] || pos >= l.limit[s]) {
			return false
		}
		if saved && l.resumes && pos >= l.unswept[s] && v.From >= l.gapEnd()-1 {
			if e := l.track[s].At(pos); e.OK() && e.Label() == l.gapEnd()-1 {
				return false
			}
		}
	}
	return !l.resumes && l.lost == nil || citedBy(v) != l.lasting || v.Extends()
}

// extendLasting makes an extension of the violation that outlasts the gap, since the pair's own verdict covers only the time after that.
func (l *late) extendLasting(v *verdict.Verdict) {
	if l.resumes && v.Status == verdict.Violated && !v.Folded && citedBy(v) == l.lasting && v.From < l.gapEnd()-l.rule.reach() {
		v.Message, v.Until, v.Held = verdict.BeganEarlier, l.gapEnd(), event.Range{}
	}
}

func citedBy(v *verdict.Verdict) (cited [2]opened) {
	for s, i := range v.Intervals {
		cited[s] = opened{i.Incarnation, i.Seq}
	}
	return cited
}

func (l *late) visit(d *Detector, c *serial.Codec) {
	l.pair.visit(d, c)
	for s := range l.track {
		serial.Ints(c, &l.first[s], &l.limit[s], &l.unswept[s], &l.lasting[s].incarnation, &l.lasting[s].seq)
	}
	serial.Ints(c, &l.deadline)
	serial.Ints(c, &l.published)
	c.Bools(&l.resumes, &l.passed[0], &l.passed[1])
	serial.Optional(c, &l.lost, func(lost *lostTime) { lost.visit(c) })
	if c.Since(22) {
		serial.Ints(c, &l.untold.Lo, &l.untold.Hi, &l.resumesAt)
	}
}
