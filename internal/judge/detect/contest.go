package detect

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The old holder of a name is noticed when it says that it was superseded, as the clients do once a heartbeat
// is refused. The doubt then ends 2 s after it last says so. One that only keeps sending is noticed when a
// node refuses an event of the last 30 s from over 0.1 s after the takeover, or two requests 0.5 to 30 s
// apart, or when such an event conflicts within one incarnation. That doubt lasts twice the time between its
// requests, and at least 2 s. Anything less looks like a process that crashed with events on their way.

// contest is a time in which two live processes held one name. A trace, or a copy that
// catches up, may bring several before any is judged, so each leads to the next.
type contest struct {
	from, to int64
	process  string
	next     *contest
}

// contest keeps the time between two labels from being called clear.
func (t *timeline) contest(process string, from, to int64) {
	for t.begun && t.held == nil && t.contested != nil && t.contested.to <= t.at {
		t.contested = t.contested.next
	}
	place := &t.contested
	for *place != nil && (*place).to < from {
		place = &(*place).next
	}
	later := *place
	for ; later != nil && later.from <= to; later = later.next {
		from, to = min(from, later.from), max(to, later.to)
	}
	*place = &contest{from, to, process, later}
}

// contestedFrom returns the label of the takeover, or of the oldest event that is kept since. If there
// was no earlier incarnation, nothing shows that the other process is older than the newest event.
func contestedFrom(t *track.Track, newest int64) int64 {
	info, _ := t.Info()
	first, _ := t.Position(info.Incarnation, 1)
	if from, waits := t.Takeover(); waits {
		first = from
	}
	if earlier, ok := t.Ousted(); ok {
		// Nothing says which incarnation was heard.
		first = min(cmp.Or(first, earlier), earlier)
	}
	if first == 0 {
		return newest
	}
	return t.At(max(first, t.Oldest())).Label()
}

// contestOverlap covers the time that a new incarnation's first event reaches back into its predecessor's. A process
// has one timeline, so those events are not judged, though either run may have ended without hearing of the other.
func (d *Detector) contestOverlap(o *track.Offer) {
	t := o.Track
	if o.Frame.Seq != 1 || o.Pos <= t.Oldest() {
		return
	}
	first, last := t.At(o.Pos), t.At(o.Pos-1)
	// A label never goes back, and that of an end may be its arrival.
	dated := func(e track.At) int64 { return min(e.Label(), e.Point().Time-e.Clock().Shift) }
	if from, to := max(dated(first), 0), min(dated(last), first.Label()); to-from > first.Epsilon() {
		// Each name's verdicts are in order, and this may reach back past earlier doubts.
		d.contestUnder(fmt.Sprintf("/run/%d", o.Frame.Incarnation), t, min(max(from, d.knownSince(t.Name)), to), from, to)
	}
}

// knownSince returns the label of the oldest event that is kept of some processes.
func (d *Detector) knownSince(processes ...string) int64 {
	since := int64(forever)
	for _, process := range processes {
		if t := d.store.Lookup(process); t != nil && !absent(t) {
			since = min(since, t.At(t.Oldest()).Label())
		}
	}
	return since
}

// doubtDecided publishes the part of a contest that t's predicates have already passed.
// Their verdicts are never taken back, so it is a gap of RULE/via/T and a suffix.
func (d *Detector) doubtDecided(suffix string, t *track.Track, from, to int64) {
	if from >= to {
		return
	}
	times := d.formerTimes(t.Name)
	running := slices.DeleteFunc(d.running(t), (*predicate).belated)
	runs := map[identity]*predicate{}
	for _, p := range running {
		runs[p.identity()] = p
	}
	// A pair ends when either member leaves, and the one that runs may have begun with a return.
	for r, g := range d.openTenures {
		if r.over != rules.Pairs || !g.group.Includes(t.Name) {
			continue
		}
		ended := func(other *track.Track, was stint) {
			pair := r.inOrder(min(t.Name, other.Name), max(t.Name, other.Name))
			if p := runs[identify(r.name, pair)]; p != nil {
				was.until = min(was.until, p.since)
			}
			if other != t && g.matches(other) && d.owns(r.name, pair) && r.pairing.groups.Pairs(t.Name, other.Name) {
				times = append(times, r.judged(pair, max(g.since, was.since), min(g.until, was.until)))
			}
		}
		for _, gone := range d.departuresSince(from) {
			was, known := d.watchersOf(gone.track).endedAt(gone.until)
			if known && gone.track != t {
				ended(gone.track, was)
			} else if known {
				for _, other := range d.store.Saving() {
					is := d.watchersOf(other).stint
					ended(other, stint{since: max(was.since, is.since), until: min(was.until, is.until)})
				}
			}
		}
	}
	began := d.knownSince(t.Name)
	for _, p := range running {
		// It will never come to the time before the name began.
		times = append(times, p.rule.judged(p.name.Processes, p.since, max(p.decidedTo(), min(began, p.until))))
	}
	for i := 0; from < began && i < len(times); i++ {
		// A clock that has yet to be set may reach back years before any of them.
		times[i].since = max(times[i].since, d.knownSince(times[i].processes...))
	}
	d.doubtAgain(suffix, t, times, verdict.Verdict{Reason: verdict.Gap, From: from, To: to, Message: twoNamed(t.Name)})
}

// doubtAgain publishes under RULE/via/T the parts of some times that a doubt covers.
func (d *Detector) doubtAgain(suffix string, t *track.Track, times []judgedTime, doubt verdict.Verdict) {
	via := "/via/" + t.Name
	if slices.ContainsFunc(d.running(t), (*predicate).belated) {
		// One that has the name may have earlier verdicts yet to come.
		via += via
	}
	slices.SortStableFunc(times, func(a, b judgedTime) int { return cmp.Compare(max(a.since, doubt.From), max(b.since, doubt.From)) })
	reached := map[identity]int64{}
	for _, j := range times {
		v, id := doubt, identify(j.rule, j.processes)
		v.Status, v.Ended, v.From, v.To = verdict.Uncertain, true, max(v.From, j.since, reached[id]), min(v.To, j.until)
		if v.From < v.To {
			v.Predicate, reached[id] = d.nameUnder(j.epsilon, j.rule+via+suffix, j.processes), v.To
			d.config.Emit(&v)
		}
	}
}

func twoNamed(process string) string { return "two live processes are named " + process }

// recallContests tells a predicate that is new to a process of the contests for its name that it has yet to pass.
func (d *Detector) recallContests(p *predicate, t *track.Track) {
	for _, k := range d.watchersOf(t).contests {
		if !p.begun || k.Hi > p.at {
			p.contest(t.Name, k.Lo, k.Hi)
		}
	}
}

func (k *contest) visit(c *serial.Codec) {
	serial.Ints(c, &k.from, &k.to)
	c.String(&k.process)
	serial.Optional(c, &k.next, func(next *contest) { next.visit(c) })
}
