//go:build unix

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"
)

// answer is what a node said about the past.
type answer struct {
	// kind is the last part of the request's path. A state is asked for at the range's start.
	kind    string
	process string
	span
	// settled says that it was asked after the run, when no more verdicts could come.
	settled bool
	// noted says that it named some of its range as undecided, and undecided is that part.
	noted     bool
	undecided span
	lines     [][]byte
}

func (a answer) String() string {
	return fmt.Sprintf("%s of %s from %s to %s, settled: %v", a.kind, a.process, timeText(a.from), timeText(a.to), a.settled)
}

func timeText(at int64) string { return time.Unix(0, at).UTC().Format(time.RFC3339Nano) }

var questions = []string{"state", "events", "verdicts", "report"}

// keepAsking asks about the past while nodes fail, half the time about the last few seconds.
func (f *fleet) keepAsking(ctx context.Context, c *cluster) {
	rng := random(3)
	for ; await(ctx, c.modern); time.Sleep(100 * time.Millisecond) {
		past := span{began.UnixNano(), now()}
		if rng.IntN(2) == 0 {
			past.from = past.to - 3e9
		}
		if f.ask(c, rng, past, false) != nil {
			count("questions about the past with no answer", 1)
		}
	}
}

// askAfterwards asks a healthy cluster, which must answer.
func (f *fleet) askAfterwards(c *cluster, past span) error {
	rng := random(4)
	for range 400 {
		if err := f.ask(c, rng, past, true); err != nil {
			return err
		}
	}
	return nil
}

func (f *fleet) ask(c *cluster, rng *rand.Rand, past span, settled bool) error {
	group := f.predicates[rng.IntN(len(f.predicates))].group
	a := answer{kind: questions[rng.IntN(len(questions))], process: group[rng.IntN(len(group))], settled: settled}
	a.from = past.from + rng.Int64N(past.length())
	a.to = min(a.from+1e6<<rng.IntN(12), past.to)
	query := "&process=" + a.process
	if a.kind == "report" {
		a.to, a.process, query = min(a.from+1e6<<rng.IntN(18), past.to), "all", ""
	}
	query = "from=" + timeText(a.from) + "&to=" + timeText(a.to) + query
	switch a.kind {
	case "state":
		query = "at=" + timeText(a.from)
	case "verdicts":
		query += "&status=all"
	}
	body, err := get(c.addrs[rng.IntN(3)], "/v1/"+a.kind+"?"+query)
	if err != nil {
		return fmt.Errorf("%v: %w", a, err)
	}
	for line := range bytes.Lines(body) {
		if bytes.HasPrefix(line, []byte(`{"note"`)) {
			a.takeNote(line)
		} else {
			a.lines = append(a.lines, line)
		}
	}
	f.answers = append(f.answers, a)
	return nil
}

func (a *answer) takeNote(line []byte) {
	note := parse[struct {
		Note     string
		From, To time.Time
	}](line)
	if note.Note != "undecided" {
		fail("history is gone though nothing may expire", *a, string(line))
		return
	}
	a.noted, a.undecided = true, span{note.From.UnixNano(), note.To.UnixNano()}
}

// checkHistory compares each answer with the record, and with the verdicts that the follower read.
func (f *fleet) checkHistory(followed []*verdict) {
	verdicts, truths := withLate(followed), convert(f.predicates, f.stretches)
	convert(f.answers, func(a answer) bool {
		count(fmt.Sprintf("answers about the past: %s, whole: %v", a.kind, a.whole()), 1)
		switch a.kind {
		case "state":
			f.checkStates(a)
		case "events":
			f.checkExport(a)
		case "verdicts":
			f.checkRange(a, followed)
		case "report":
			f.checkReport(a, verdicts, truths)
		}
		return true
	})
	if count("past states: proven", 0) == 0 {
		fail("no past state was proven")
	}
}

// whole reports whether the answer must speak for all of its range.
func (a answer) whole() bool { return a.settled || !a.noted }

// pastState is a line of an answer about states.
type pastState struct {
	Process, Certainty string
	Intervals          []cited
}

func (f *fleet) checkStates(a answer) {
	if a.settled && len(a.lines) != len(f.towers) {
		fail("a past state is missing", a, len(a.lines))
	}
	for _, text := range a.lines {
		l := parse[pastState](text)
		t, found := f.byName[l.Process], false
		count("past states: "+l.Certainty, 1)
		for _, in := range l.Intervals {
			seq := t.number(in.Incarnation, in.Seq)
			found = found || seq == t.inForce(a.from)
			if !t.sent(seq, &in.State) {
				fail("a past state was not sent", a, string(text))
			}
		}
		steady := t.inForce(a.from) != 0 && t.inForce(a.from-offsetWidth) == t.inForce(a.from+offsetWidth)
		switch {
		case l.Certainty != "uncertain" && !found, l.Certainty == "proven" && len(l.Intervals) != 1:
			fail("a past state is not the true one", a, t.inForce(a.from), string(text))
		case a.settled && t.exact() && steady && l.Certainty != "proven":
			fail("a past state that offsets prove is not proven", a, string(text))
		}
	}
}

// checkExport requires an unbroken run of what was sent, from the state in force at the range's start up to its end.
func (f *fleet) checkExport(a answer) {
	t := f.byName[a.process]
	first, last := t.checkRun(a.lines)
	if t.skewed != nil {
		return
	}
	inner, outer := a.widened(-epsilon), a.widened(epsilon)
	needed := t.inForce(inner.from)
	switch {
	case a.whole() && needed != 0 && inner.length() > 0 && (first == 0 || first > needed || last < t.before(inner.to)):
		fail("an export lacks events of its range", a, first, last, needed, t.before(inner.to))
	case first != 0 && t.exact() && a.whole() && (first < t.inForce(outer.from) || last > t.before(outer.to)+1):
		fail("an export has events from outside its range", a, first, last)
	}
}

// checkRun requires exported lines to be consecutive events, as they were sent. It returns the numbers of the first and last.
func (t *tower) checkRun(lines [][]byte) (first, last int) {
	for i, ev := range convert(lines, parse[event]) {
		last = t.number(ev.Incarnation, ev.Seq)
		if i == 0 {
			first = last
		}
		if !t.gave(first+i, ev) {
			fail("P1: an event changed", t.name, first+i, ev)
		}
	}
	return first, last
}

// checkRange requires just those of the follower's verdicts that cover some of the range.
func (f *fleet) checkRange(a answer, followed []*verdict) {
	got := byPredicate(convert(a.lines, f.parseVerdict))
	for _, v := range followed {
		if v.From.UnixNano() >= a.to || !slices.Contains(v.Processes, a.process) {
			continue
		}
		surely, perhaps := f.reaches(v, a.from)
		rest := got[v.predicate]
		switch {
		case len(rest) > 0 && sameVerdict(v, rest[0]):
			got[v.predicate] = rest[1:]
			// While the range is undecided, a violation's end may not be known yet.
			if !perhaps && (v.Status != "violated" || a.whole()) {
				fail("a range has a verdict that is not its own", a, v)
			}
		case surely && a.whole() && !a.mayPrecede(v):
			fail("a range lacks a verdict", a, v)
		}
	}
	for _, rest := range got {
		if len(rest) > 0 {
			fail("a range has a verdict that is not its own", a, rest[0])
		}
	}
}

// mayPrecede reports whether a verdict on a decided range can have been published after the answer. A late one can.
func (a answer) mayPrecede(v *verdict) bool { return !a.settled && v.late() }

// mayLack reports whether a report's decided line can lack a violation. A count's next witness
// may be dated in time that is known to be violated, which only the note calls undecided.
func (a answer) mayLack(p predicate, v *verdict) bool {
	return a.mayPrecede(v) || !a.whole() && p.partial && a.undecided.has(v.From.UnixNano())
}

// reaches reports whether a verdict covers a time, or a later one. Only the record knows when a violation ended.
func (f *fleet) reaches(v *verdict, at int64) (surely, perhaps bool) {
	if v.From.UnixNano() >= at || v.Status != "violated" {
		surely = v.From.UnixNano() >= at || v.To.UnixNano() > at
		return surely, surely
	}
	surely, perhaps = true, true
	for _, in := range v.Intervals {
		end := f.byName[in.Process].during(in.Seq).to
		surely, perhaps = surely && end > at+epsilon, perhaps && end > at-epsilon
	}
	// Skew, a change of the rule or another witness may take over sooner, and a stretch outlasts its first intervals.
	r := f.rules[v.rule()]
	return surely && len(v.Processes) == 2 && !r.changing && f.badClocks(v.Processes) == nil, perhaps || r.lasts > 0
}

func sameVerdict(a, b *verdict) bool {
	x, y := *a, *b
	x.Cursor, x.seen, y.Cursor, y.seen = "", 0, "", 0
	return reflect.DeepEqual(x, y)
}

// total is a line of a report.
type total struct {
	Rule               string
	Processes          []string
	Violations, Proven int
	Violated           int64 `json:"violated_ns"`
	Least              int64 `json:"violated_least_ns"`
	Most               int64 `json:"violated_most_ns"`
	Uncertain          int64 `json:"uncertain_ns"`
	Undecided          int64 `json:"undecided_ns"`
}

// checkReport takes each predicate's verdicts by its name, and its true stretches by its index.
func (f *fleet) checkReport(a answer, verdicts map[string][]*verdict, truths [][]span) {
	lines, totals := convert(a.lines, parse[total]), map[string]total{}
	for i, line := range lines {
		name := predicateName(line.Rule, line.Processes)
		if _, known := f.named[name]; !known || totals[name].Rule != "" || i > 0 && line.Violated > lines[i-1].Violated {
			fail("a report's line is unknown, repeated or out of order", a, line)
		}
		totals[name] = *line
	}
	for i, p := range f.predicates {
		// A quiet pair of a large group has no line, which counts as a line of zeros. Only the note says that it is undecided.
		got, listed := totals[p.String()]
		if a.whole() || listed && got.Undecided == 0 {
			count("totals that were checked", 1)
			f.checkCounted(a, p, got, verdicts[p.String()])
			f.checkTimed(a, p, got, truths[i], verdicts[p.String()])
		}
	}
}

// checkCounted compares a total with the verdicts.
func (f *fleet) checkCounted(a answer, p predicate, got total, verdicts []*verdict) {
	var want total
	reached, later, laterProofs := a.from, 0, 0
	for _, v := range verdicts {
		switch from := v.From.UnixNano(); {
		case from >= a.to:
		case v.Status == "uncertain":
			want.Uncertain += span{from, v.To.UnixNano()}.within(span{reached, a.to}).length()
			reached = max(reached, v.To.UnixNano())
		case v.Status != "violated" || from < a.from:
		case a.mayLack(p, v) && v.provesAgain():
			laterProofs++
		case a.mayLack(p, v):
			later++
		case v.provesAgain():
			want.Proven++
		case v.Certainty == "proven":
			want.Proven++
			fallthrough
		default:
			want.Violations++
		}
	}
	more, moreProven := got.Violations-want.Violations, got.Proven-want.Proven
	if moreProven < 0 || moreProven > more+laterProofs || more < 0 || more > later {
		fail("a report's counts are not those of the verdicts", a, p, got, want)
	}
	if got.Uncertain != want.Uncertain {
		fail("a report's uncertain time is not that of the verdicts", a, p, got, want)
	}
}

// checkTimed compares a total with how long the condition truly held.
func (f *fleet) checkTimed(a answer, p predicate, got total, stretches []span, verdicts []*verdict) {
	if p.partial && a.within(f.common(p.group)) != a.span {
		return
	}
	var held, lasted int64
	for _, s := range stretches {
		held += a.within(s).length()
		if s.length() >= p.lasts {
			lasted += a.within(s).length()
		}
	}
	sliver := int64(f.sliver(p.group))
	adjoins := func(v *verdict) bool {
		return v.Status == "uncertain" && a.widened(sliver).meets(span{v.From.UnixNano(), v.To.UnixNano()})
	}
	if got.Most < lasted && slices.ContainsFunc(verdicts, adjoins) {
		// An uncertain span ends at a corrected time, which is inexact.
		lasted -= sliver
	}
	switch {
	case got.Least > got.Violated || got.Violated > got.Most:
		fail("a report's estimate is outside its bounds", a, p, got)
	case got.Least > held:
		fail("a report's least is above the truth", a, p, got, held)
	case got.Most+got.Uncertain < lasted:
		fail("a report's most is below the truth", a, p, got, lasted)
	}
}
