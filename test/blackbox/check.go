//go:build unix

package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sort"
	"strings"
	"time"
)

func check(c *cluster, f *fleet, lines []timedLine, past span) error {
	f.upgraded, f.rolled = c.upgraded, c.rolled.to
	f.findPasts()
	f.findStalls()
	export, err := checkEvents(c, f)
	if err != nil {
		return err
	}
	followed := convert(lines, func(line timedLine) *verdict {
		v := f.parseVerdict(line.text)
		v.seen = line.seen
		return v
	})
	timelines, beforeSkew := byPredicate(followed), span{past.from + 5e9, past.from + 25e9}
	if err := errors.Join(f.checkNodes(c, timelines), f.backtest(c, beforeSkew), f.backtest(c, past.widened(-past.length()/4))); err != nil {
		return err
	}
	c.close()
	f.findProgress(followed)
	reported, slowest := f.checkVerdicts("verdicts:", followed, c.outages)
	count("ms for the slowest report", int(slowest/1e6))
	for _, timeline := range timelines {
		for i := range timeline {
			f.checkLength(timeline[:i+1], c.outages)
		}
	}
	f.checkChanges(followed)
	f.checkHistory(followed)
	for name := range f.rules {
		if count("true violations of "+name, 0) == 0 {
			fail("nothing tested a rule", name)
		}
	}
	if *to != "" {
		f.checkWentOn(c.rolled, followed)
		err = c.checkHandovers()
	}
	if err := errors.Join(err, f.restore(c, 1, followed), f.restore(c, 3, followed)); err != nil {
		return err
	}
	if impatient() {
		// check gives up on nobody, so it finds more.
		return nil
	}
	return f.checkOffline(c, export, reported)
}

// checkVerdicts holds all that one judge said to the record. It returns the violations by what they cite, and the longest wait for one.
func (f *fleet) checkVerdicts(label string, all []*verdict, outages []span) (reported map[string]*verdict, slowest int64) {
	reported = map[string]*verdict{}
	timelines := byPredicate(all)
	for _, v := range all {
		count(strings.Join(strings.Fields(fmt.Sprintln(label, v.Status, v.Certainty, v.Reason)), " "), 1)
		if v.Status != "violated" {
			continue
		}
		if first := reported[v.cites]; first != nil && !f.mayRepeat(first, v, timelines[v.predicate]) {
			fail("P4: a violation was reported twice", v)
		}
		reported[v.cites] = v
	}
	convert(all, func(v *verdict) bool {
		f.checkClocks(v)
		f.checkEnded(v)
		if v.Status == "violated" {
			f.checkViolation(v, timelines[v.predicate])
		}
		return true
	})
	for _, timeline := range timelines {
		f.checkOrder(timeline)
	}
	verdicts := withLate(all)
	waits := convert(f.predicates, func(p predicate) int64 {
		return f.checkPredicate(p, verdicts[p.String()], reported, outages)
	})
	return reported, slices.Max(waits)
}

// checkPredicate takes all of a predicate's verdicts, late ones too. It returns the longest wait for a report.
func (f *fleet) checkPredicate(p predicate, verdicts []*verdict, reported map[string]*verdict, outages []span) int64 {
	timeline := slices.DeleteFunc(slices.Clone(verdicts), (*verdict).late)
	f.checkCover(p, timeline)
	if p.lasts > 0 {
		f.checkLasting(p, verdicts, outages)
		return 0
	}
	if p.partial {
		f.checkCount(p, verdicts, outages)
	}
	f.checkExact(p, reported)
	return f.checkFound(p, timeline, reported, outages)
}

// checkNodes compares each node's verdicts with the follower's.
func (f *fleet) checkNodes(c *cluster, timelines map[string][]*verdict) error {
	var checked []byte
	for _, addr := range c.addrs {
		body, err := get(addr, "/v1/verdicts?status=all")
		if err != nil {
			return err
		}
		if checked != nil && bytes.Equal(body, checked) {
			continue
		}
		checked = body
		if err := os.WriteFile(c.path("verdicts.jsonl"), body, 0o600); err != nil {
			return err
		}
		checkSame(timelines, byPredicate(convert(linesOf(body), f.parseVerdict)))
	}
	return nil
}

// findPasts gives every event its vector clock.
func (f *fleet) findPasts() {
	type place struct {
		t *tower
		i int
	}
	var order []place
	for _, t := range f.towers {
		for i := range t.events {
			order = append(order, place{t, i})
		}
	}
	slices.SortStableFunc(order, func(a, b place) int { return cmp.Compare(a.t.events[a.i].truth, b.t.events[b.i].truth) })
	for _, p := range order {
		r := p.t.events[p.i]
		if r.past = p.t.events[max(p.i-1, 0)].past; r.past == nil {
			r.past = new([allTowers]int32)
		}
		for _, s := range r.received {
			sender, past := f.byName[s.Process], *r.past
			for k, seq := range sender.events[s.Seq-1].past {
				past[k] = max(past[k], seq)
			}
			past[sender.index] = max(past[sender.index], int32(s.Seq))
			r.past = &past
		}
	}
}

// closing returns the index of the event that closes the interval opened at index i.
func (t *tower) closing(i int) int {
	for i++; i < len(t.events)-1 && t.events[i].channel == noState && !t.events[i].last; {
		i++
	}
	return i
}

// checkEvents holds P1: every node gives back exactly what was sent.
func checkEvents(c *cluster, f *fleet) (export []byte, err error) {
	refs := references{}
	defer refs.report()
	for _, t := range f.towers {
		var bodies [3][]byte
		for i, addr := range c.addrs {
			if bodies[i], err = get(addr, "/v1/events?process="+t.name); err != nil {
				return nil, err
			}
			if !bytes.Equal(bodies[i], bodies[0]) {
				fail("P1: nodes give different events", t.name, len(bodies[i]), len(bodies[0]))
			}
		}
		export = append(export, bodies[0]...)
		saved := convert(linesOf(bodies[0]), parse[event])
		count("events", len(saved))
		if len(saved) != len(t.events) || len(saved) < int(t.acked.Load()) {
			fail("P1: events are missing", t.name, len(saved), len(t.events), t.acked.Load())
			continue
		}
		for i, ev := range saved {
			r := t.events[i]
			if !t.gave(i+1, ev) {
				fail("P1: an event changed", t.name, ev, r)
			}
			refs.narrow(t, i, ev.Measured.Bounds)
			// Arrivals are the only evidence of an unbounded clock, so they must be true.
			if t.unbounded() && (ev.Arrived.UnixNano() < r.truth-epsilon || ev.Arrived.Sub(t.savedAt(i+1)) > time.Duration(epsilon)) {
				fail("an arrival is not between its event and the acknowledgement", t.name, ev, r)
			}
		}
	}
	return export, nil
}

func byPredicate(verdicts []*verdict) map[string][]*verdict {
	timelines := map[string][]*verdict{}
	for _, v := range verdicts {
		timelines[v.predicate] = append(timelines[v.predicate], v)
	}
	return timelines
}

// withLate is byPredicate, with those under RULE/via/NAME among their rule's.
func withLate(verdicts []*verdict) map[string][]*verdict {
	merged := map[string][]*verdict{}
	for _, v := range verdicts {
		name := v.predicate
		if v.late() {
			name = predicateName(v.rule(), v.Processes)
		}
		merged[name] = append(merged[name], v)
	}
	return merged
}

// checkSame holds P4: a node's final answer is what the follower was told.
func checkSame(followed, final map[string][]*verdict) {
	if len(followed) != len(final) {
		fail("P4: predicates came or went", len(followed), len(final))
	}
	for name, timeline := range final {
		// Giving up on the towers that have ended adds gaps after the follower has left.
		for impatient() && len(timeline) > len(followed[name]) && timeline[len(timeline)-1].Reason == "gap" {
			timeline = timeline[:len(timeline)-1]
		}
		if !slices.EqualFunc(followed[name], timeline, sameVerdict) {
			fail("P4: a verdict was lost, repeated or changed", name, len(followed[name]), len(timeline))
		}
	}
}

func (f *fleet) checkOrder(timeline []*verdict) {
	// A count may speak before all its members have begun, but need not.
	owed := int64(0)
	if first := timeline[0]; f.rules[first.rule()].partial {
		owed = f.common(first.Processes).from + epsilon/2
	}
	for i, v := range timeline[1:] {
		before := timeline[i]
		if v.From.Before(before.From) {
			fail("P4: from went back", before, v)
		}
		if before.Status == "clear" && v.From.Before(before.To) {
			fail("a verdict begins inside a clear span", before, v)
		}
		if before.Status != "violated" && before.Reason != "relay" && v.From.After(before.To) && v.From.UnixNano() > owed {
			fail("no verdict covers the time after a span", before, v)
		}
	}
}

// mayRepeat reports whether a skew window or a change of its rule may lie between two reports.
// A count also cites a possible witness again, once a proof inside it has ended.
func (f *fleet) mayRepeat(first, again *verdict, timeline []*verdict) bool {
	between := func(v *verdict) bool {
		return v.Reason == "skew" && !v.From.Before(first.From) && !v.To.After(again.From)
	}
	if again.provesAgain() && first.Certainty == "possible" {
		return true
	}
	if f.rules[again.rule()].partial && again.Certainty == "possible" {
		since, until := slices.Index(timeline, first), slices.Index(timeline, again)
		if 0 <= since && since < until && slices.ContainsFunc(timeline[since:until], func(v *verdict) bool { return v.Certainty == "proven" }) {
			return true
		}
	}
	// Only the cluster's verdicts have cursors, and only its rules change.
	return again.Cursor != "" && f.rules[again.rule()].changing && again.From.After(first.From) ||
		f.badClocks(again.Processes) != nil && slices.ContainsFunc(timeline, between)
}

// checkCover requires verdicts from when all of a group have begun until one has made its final event.
// A violation covers the time up to its earliest end, which only the record knows. A stretch lasts until the next verdict.
func (f *fleet) checkCover(p predicate, timeline []*verdict) {
	common := f.common(p.group)
	covered, final := common.from, common.to
	for i, v := range timeline {
		if v.From.UnixNano() > covered+epsilon/2 {
			fail("no verdict covers the time before one", time.Unix(0, covered).UTC(), v)
		}
		end := v.To.UnixNano()
		if v.Status == "violated" && p.lasts > 0 {
			end = final
			if i+1 < len(timeline) {
				end = timeline[i+1].From.UnixNano()
			}
		} else if v.Status == "violated" {
			end = math.MaxInt64
			for _, in := range v.Intervals {
				end = min(end, f.byName[in.Process].during(in.Seq).to)
			}
		}
		covered = max(covered, v.From.UnixNano(), end)
	}
	// Whether a last short stretch is clear depends on whether its tower returns.
	if covered+epsilon/2+p.lasts < final {
		fail("verdicts stop before the events do", p.name, p.group, time.Duration(final-covered))
	}
}

// checkEnded lets a predicate end only in a span, and only with the last event of a member that a pattern names, or as its rule is reworded.
func (f *fleet) checkEnded(v *verdict) {
	if !v.Ended {
		return
	}
	count("predicates that ended", 1)
	left := func(name string) bool {
		t := f.byName[name]
		// It may be known that the member will leave, though its partner has ended first.
		end := f.common(v.Processes).to
		return !slices.Contains(f.rules[v.rule()].listed, name) && t.late && end <= v.To.UnixNano()+epsilon
	}
	if r := f.rules[v.rule()]; v.Status == "violated" || !r.changing && (r.listed == nil || !slices.ContainsFunc(v.Processes, left)) {
		fail("a predicate ended though no member had left", v)
	}
}

// checkClocks holds P5: a bad clock's predicates are uncertain while it is bad.
func (f *fleet) checkClocks(v *verdict) {
	bad := f.badClocks(v.Processes)
	if v.Epsilon != "5ms" {
		fail("P5: epsilon changed", v)
	}
	if v.Reason == "skew" && bad == nil {
		count("skew verdicts on good clocks", 1)
		count("µs of skew on good clocks, in "+v.rule(), int(v.To.Sub(v.From).Microseconds()))
		// A coarse bound can leave a near miss in doubt, but no more.
		if v.To.Sub(v.From) > 100*time.Millisecond && !f.byOldJudge(v) && !f.mayDoubtOnOneSign(v) {
			fail("P5: good clocks are called skewed", v)
		}
	}
	group := v.Processes
	if f.rules[v.rule()].partial {
		// A count goes on without a member that is in doubt.
		group = convert(v.Intervals, func(in cited) string { return in.Process })
		bad = f.badClocks(group)
	}
	if bad == nil || v.Status == "uncertain" {
		return
	}
	for t := v.From.UnixNano(); t == v.From.UnixNano() || v.Status == "clear" && t < v.To.UnixNano(); t += epsilon {
		// Two clocks that are both fast agree with each other.
		ahead := func(b *tower) bool { return b.skewed(t-epsilon) && b.skewed(t+epsilon) }
		right := func(name string) bool { return !f.byName[name].skewedDuring(span{t - epsilon, t + epsilon}) }
		if slices.ContainsFunc(bad, ahead) && slices.ContainsFunc(group, right) {
			fail("P5: decided during skew", v)
			return
		}
	}
}

// mayDoubtOnOneSign reports whether a late frame or a fast peer can keep good clocks from being clear, as it does
// unless all are measured against one reference at the time. Their violations are still owed.
func (f *fleet) mayDoubtOnOneSign(v *verdict) bool {
	var around []*record
	for _, name := range v.Processes {
		t := f.byName[name]
		around = append(around, t.events[max(t.before(v.From.UnixNano())-1, 0):min(t.before(v.To.UnixNano())+1, len(t.events))]...)
	}
	confirms := func(ref json.Number) bool {
		return !slices.ContainsFunc(around, func(r *record) bool { return r.carried || !slices.Contains(r.refs, ref) })
	}
	return !slices.ContainsFunc(around[0].refs, confirms)
}

// checkViolation holds P2, and that a proven violation really happened.
func (f *fleet) checkViolation(v *verdict, timeline []*verdict) {
	if !f.matches(v) {
		fail("P2: the states do not match", v)
	}
	f.checkBasis(v)
	// What is proven of a stretch is its length, and not that its first intervals met.
	proven := v.Certainty == "proven" && f.rules[v.rule()].lasts == 0
	for _, a := range v.Intervals {
		t := f.byName[a.Process]
		end := t.closing(a.Seq - 1)
		if !t.sent(a.Seq, &a.State) || !f.quoted(v, timeline, t, t.events[a.Seq-1:end+1], a.Start, a.End) {
			fail("P2: it cites what was not sent", v)
		}
		for _, b := range v.Intervals {
			other := f.byName[b.Process].events[b.Seq-1]
			switch {
			case a.Process == b.Process:
			case b.Start.UnixNano()-t.events[end].reading > epsilon && t.skewed == nil:
				fail("P2: no overlap within epsilon", v)
			case int(other.past[t.index]) > end:
				fail("P2: not causally consistent", v)
			case proven && other.truth > t.events[end].truth:
				fail("a proven violation did not happen", v)
			}
		}
	}
}

// matches reports whether a violation cites at most one state of each member, and those that its rule needs.
func (f *fleet) matches(v *verdict) bool {
	p, known := f.named[predicateName(v.rule(), v.Processes)]
	var channels []int64
	for _, name := range p.group {
		if i := slices.IndexFunc(v.Intervals, func(in cited) bool { return in.Process == name }); i >= 0 {
			channels = append(channels, v.Intervals[i].State.Channel)
		}
	}
	return known && len(channels) == len(v.Intervals) && (p.partial || len(channels) == len(p.group)) && p.holds(channels)
}

// quoted reports whether an interval is cited by its own readings. One of a good
// clock must be whole, unless it reaches into a partner's skew. One of a bad clock must be cut to good readings.
func (f *fleet) quoted(v *verdict, timeline []*verdict, t *tower, events []*record, start, end time.Time) bool {
	find := func(at time.Time) int {
		return slices.IndexFunc(events, func(r *record) bool { return r.reading == at.UnixNano() })
	}
	first, last := find(start), len(events)-1
	if !end.IsZero() {
		last = find(end)
	}
	if first < 0 || last < 0 {
		return false
	}
	if t.skewed != nil {
		// Two clocks that are both fast agree with each other.
		return len(f.badClocks(v.Processes)) > 1 || !events[first].ahead() && (end.IsZero() || !events[last].ahead())
	}
	begins := first == 0 || f.delayedBySkew(v, timeline, events, first) ||
		f.unmeasuredSinceSkew(v, t, events[first]) && touchesSkew(timeline, events[first-1], events[first])
	return begins && (last == len(events)-1 || f.cutBySkew(v, timeline, events, last))
}

// delayedBySkew reports whether an interval's events before i received a partner's stamp that was really
// ahead, and later than all of them, and the step to event i touches a published skew span.
func (f *fleet) delayedBySkew(v *verdict, timeline []*verdict, events []*record, i int) bool {
	fromFuture := func(s stamp) bool {
		sent := f.byName[s.Process].events[s.Seq-1]
		return slices.Contains(v.Processes, s.Process) && sent.ahead() && sent.reading > events[i-1].reading
	}
	heard := func(r *record) bool { return slices.ContainsFunc(r.received, fromFuture) }
	return slices.ContainsFunc(events[:i], heard) && touchesSkew(timeline, events[i-1], events[i])
}

// unmeasuredSinceSkew reports whether an event is a tower's first with bounds after an outage, in
// which a partner's clock was really ahead. Nothing before it could show that the two agree again.
func (f *fleet) unmeasuredSinceSkew(v *verdict, t *tower, event *record) bool {
	if event.carried {
		return false
	}
	for i := slices.Index(t.events, event) - 1; i >= 0 && t.events[i].carried; i-- {
		if slices.ContainsFunc(f.badClocks(v.Processes), func(b *tower) bool { return b.skewed(t.events[i].truth) }) {
			return true
		}
	}
	return false
}

// cutBySkew reports whether a partner's clock was really ahead in the rest of an interval, or when it
// sent what the next event received, and the step from event i to that one touches a published skew span.
func (f *fleet) cutBySkew(v *verdict, timeline []*verdict, events []*record, i int) bool {
	ahead := func(b *tower) bool {
		sentAhead := func(s stamp) bool { return s.Process == b.name && b.events[s.Seq-1].ahead() }
		return b.skewedDuring(span{events[i].truth, events[len(events)-1].truth}) || slices.ContainsFunc(events[i+1].received, sentAhead)
	}
	return slices.ContainsFunc(f.badClocks(v.Processes), ahead) && touchesSkew(timeline, events[i], events[i+1])
}

func touchesSkew(timeline []*verdict, from, to *record) bool {
	return slices.ContainsFunc(timeline, func(v *verdict) bool {
		return v.Reason == "skew" && v.From.UnixNano() <= to.truth && v.To.UnixNano() > from.truth
	})
}

// sliver is how far a group's corrected times can be out.
func (f *fleet) sliver(group []string) time.Duration {
	sliver := 500 * time.Microsecond
	for _, name := range group {
		if t := f.byName[name]; t.unbounded() {
			sliver += time.Duration(t.offset).Abs()
		}
	}
	return sliver
}

// longClears joins adjacent clear spans, and returns those that are longer than a sliver.
func longClears(clears spans, sliver time.Duration) (joined spans) {
	for _, v := range clears {
		if n := len(joined); n > 0 && joined[n-1].To.Equal(v.From) {
			joined[n-1].To = v.To
		} else {
			joined = append(joined, &verdict{From: v.From, To: v.To})
		}
	}
	return slices.DeleteFunc(joined, func(v *verdict) bool { return v.To.Sub(v.From) <= sliver })
}

// spans are some of a predicate's verdicts, in order.
type spans []*verdict

func (list spans) touch(s span) bool {
	i := sort.Search(len(list), func(i int) bool { return list[i].To.UnixNano() > s.from })
	return i < len(list) && list[i].From.UnixNano() <= s.to
}

// reachInto reports whether one reaches further into s than a label can be out.
func (list spans) reachInto(s span) bool {
	return s.to-s.from > epsilon && list.touch(span{s.from + epsilon/2, s.to - epsilon/2})
}

// surround reports whether s lies well within one, which serves where s is too short to reach into.
func (list spans) surround(s span) bool {
	i := sort.Search(len(list), func(i int) bool { return list[i].To.UnixNano() >= s.to+epsilon/2 })
	return i < len(list) && list[i].From.UnixNano() <= s.from-epsilon/2
}

// checkAbsences requires that the time between two incarnations is not clear.
func (f *fleet) checkAbsences(p predicate, clears spans) {
	for _, name := range p.group {
		t := f.byName[name]
		for _, n := range t.returnings() {
			count("absences between incarnations, by predicate", 1)
			if away := (span{t.events[n-1].truth, t.events[n].truth}); clears.reachInto(away) {
				fail("time between incarnations is clear", p.name, p.group, away)
			}
		}
	}
}

// split returns a predicate's clear spans, and the uncertain ones that may hide a violation.
func split(verdicts []*verdict) (clears, doubts spans) {
	for _, v := range verdicts {
		switch {
		case v.late():
		case v.Status == "clear":
			clears = append(clears, v)
		case v.Status == "uncertain" && v.Reason != "gap":
			// A gap excuses nothing, since the states of a true violation are known.
			doubts = append(doubts, v)
		}
	}
	return clears, doubts
}

const reportWithin = int64(10 * time.Second)

// wait returns how long a verdict took to be read, from when it had happened and the cluster had a quorum.
func wait(v *verdict, reachable int64, outages []span) int64 {
	for _, outage := range outages {
		if outage.from < v.seen && outage.from < reachable+reportWithin {
			reachable = max(reachable, outage.to)
		}
	}
	return v.seen - reachable
}

// checkFound holds P3, and returns the longest wait for a report.
func (f *fleet) checkFound(p predicate, timeline []*verdict, reported map[string]*verdict, outages []span) (slowest int64) {
	clears, doubts := split(timeline)
	switch {
	case p.partial:
	case p.over == "all":
		// It stays clear while another member rules it out.
		f.checkDoubtful(p, clears)
	default:
		f.checkAbsences(p, clears)
	}
	sliver := f.sliver(p.group)
	long := longClears(clears, sliver)
	// held is how long the rule has held without a break. Corrected times are
	// inexact, so a sliver between two of its violations may be clear.
	var held span
	f.overlaps(p, func(cites string, during span) {
		count("true violations of "+p.name, 1)
		if during.from > held.to {
			held.from = during.from
		}
		if held.to = during.to; clears.reachInto(during) || long.reachInto(held) || long.surround(during) {
			fail("P3: a violation lies in a clear span", held, cites)
		}
		v := reported[cites]
		switch {
		case v != nil:
			waited := wait(v, during.to, outages)
			slowest = max(slowest, waited)
			if waited > reportWithin {
				fail("P3: reported after more than 10 s", f.delays(v), v)
			}
		case len(p.group) > 2:
			// A wider rule owes only enough witnesses.
		case !doubts.touch(span{during.from - epsilon, during.to + epsilon}):
			fail("P3: a true violation was not reported", cites, during)
		case f.badClocks(p.group) != nil:
			count("true violations left uncertain, with a bad clock", 1)
		default:
			fail("P3: a true violation on good clocks was left uncertain", cites, during)
		}
	})
	return slowest
}

// delays says how long after a violation each cited interval's opening was saved, and it was read.
func (f *fleet) delays(v *verdict) string {
	saved := map[string]time.Duration{}
	for _, in := range v.Intervals {
		saved[in.Process] = f.byName[in.Process].savedAt(in.Seq).Sub(v.From)
	}
	return fmt.Sprint("saved after ", saved, ", read after ", time.Unix(0, v.seen).Sub(v.From))
}
