package counts

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

type finding = timeline.Finding[witness]

// pass goes over some time in windows, and publishes on one timeline.
type pass struct {
	name  string
	front kernel.Mark
	line  timeline.Line[witness]
	// A late pass is over the span, and a margin on each side. Its debts lie within that, which may grow while it pays.
	late, pays bool
	span       event.Range

	// predicate names the members at the front, unless there are none. It has those that join up to keepsName.
	// The timeline began with first.
	predicate, first *verdict.Predicate
	vacant           bool
	keepsName        int64

	// These are kept for as long as a candidate of their time waits. No witness lasts through one of the breaks.
	members []standing
	breaks  []int64

	// current is the newest witness, and former the one before. narrow is the newest spare,
	// and held has the newest that came after their relays.
	current, former, narrow witness
	held                    []witness
	storm                   storm
	// turnover is the label of the newest witness that lacks some of a plain `all` rule's members. vacated is when the group last became empty.
	turnover, vacated int64
	// found is the label of the newest witness. The batches of a burst there need no other.
	found int64
	// reach is the newest window's, and blur is that without the doubted clocks, whose time is uncertain anyway.
	reach, blur int64
	// Bounds did not confirm epsilon up to declared, and offsets were relied on up to reported.
	declared, reported int64
}

// standing is what a pass knows of one member.
type standing struct {
	// named says that the predicate has it.
	named bool
	// It is in no witness while excluded, and while disputed in none that has a clock which is skewed against its own.
	// While owed, no earlier pass has seen its events.
	excluded, disputed, owed []event.Range
	// While it is joining, a witness from before may stand for it.
	joining []event.Range
}

func (s *standing) blank() bool {
	return !s.named && len(s.excluded)+len(s.disputed)+len(s.owed)+len(s.joining) == 0
}

func newPass(name string) *pass {
	return &pass{name: name, front: kernel.Mark{Old: column.Dawn, New: column.Dawn}, declared: column.Dawn, reported: column.Dawn, turnover: column.Dawn, vacated: column.Dawn, found: column.Dawn, vacant: true}
}

func (p *pass) owes(label int64) bool {
	return slices.ContainsFunc(p.members, func(s standing) bool { return kernel.Within(s.owed, label) })
}

func (p *pass) nextBreak(after int64) int64 {
	if i, _ := slices.BinarySearch(p.breaks, after+1); i < len(p.breaks) {
		return p.breaks[i]
	}
	return column.Dusk
}

func (p *pass) start(at int64) {
	p.front.Old, p.front.New = at, at
	p.line.Reset(at)
}

// oldest is the least label at which it may yet seek a witness.
func (p *pass) oldest() int64 { return min(p.front.New, p.line.Oldest()) }

// commit ends a window, and forgets what lies further than a reach behind every candidate.
func (p *pass) commit(seats []int32, reach int64) {
	p.front.Old = p.front.New
	oldest := p.oldest() - reach
	over := func(r event.Range) bool { return r.Hi < oldest }
	for _, m := range seats {
		s := &p.members[m]
		s.excluded, s.owed = slices.DeleteFunc(s.excluded, over), slices.DeleteFunc(s.owed, over)
		s.disputed, s.joining = slices.DeleteFunc(s.disputed, over), slices.DeleteFunc(s.joining, over)
	}
	p.breaks = slices.DeleteFunc(p.breaks, func(label int64) bool { return label < oldest })
	if n := len(p.held) - mostHeld; n > 0 {
		p.held = append(slices.DeleteFunc(p.held[:n], func(w witness) bool { return w.from < oldest }), p.held[n:]...)
	}
}

// run judges a pass's window. No span goes beyond the limit.
func (r *rule) run(w *worker, p *pass, limit int64) {
	w.sheet, w.seats, w.floors = sheet{}, r.seats(p), w.floors[:0]
	defer func() { w.Trial.Belied = w.Trial.Belied[:0] }()
	var findings []finding
	if p.front.Old < p.front.New {
		findings = r.find(w, p, p.front.Old, p.front.New)
	} else if !p.line.Waits() && !r.paused {
		return
	}
	t := &w.Turn
	t.Predicate, t.To, t.Limit, t.Late, t.Now = p.first, p.front.New, limit, p.late, r.Env.Now()
	t.Paused, t.Skipped = r.paused && !p.late, r.skipped(p)
	t.Lost = event.Range{Lo: max(p.span.Lo, r.Env.Expired()), Hi: min(p.span.Hi, r.Env.Lost())}
	t.Reach, t.Declared, t.Reported = p.blur, p.declared, p.reported
	t.Rest, t.Searched, t.Allowance = column.Dusk, column.Dawn, kernel.Allowance
	for _, m := range r.roll.seats {
		t.Rest = min(t.Rest, r.Rest(m, t.To))
	}
	first := len(t.Out.Verdicts)
	p.line.Run(t, r.newCourt(w, p), findings)
	r.note(p, t.Out.Verdicts[first:])
}

// find returns a window's findings, in order.
func (r *rule) find(w *worker, p *pass, from, to int64) []finding {
	var findings []finding
	if !p.late && r.crossesClearing(w, from, to) {
		p.reach, p.blur = w.reach, w.reach
		findings = r.appendNames(w, w.findings[:0], p, from, to)
	} else {
		findings = r.search(w, p, from, to)
	}
	if clock.Reported(&w.hull, &w.hull, w.Trial.Epsilon) {
		p.reported = to
	} else if !clock.Confirmed(&w.hull, &w.hull, w.Trial.Epsilon) {
		p.declared = to
	}
	if !p.late && from < r.begin {
		findings = r.hideStart(findings, from, to)
	}
	w.findings = findings
	return findings
}

// search is find for a window in which all the members are read.
func (r *rule) search(w *worker, p *pass, from, to int64) []finding {
	r.view(w, from, to)
	for _, m := range w.near {
		w.Reader.Matcher(r.Index).Charge(&w.views[m], from, to)
	}
	// A stretch may be measured here before any candidate is tried.
	r.noteBelied(w, from)
	w.doubts = w.doubts[:0]
	skews := r.findSkews(w, p, from, to)
	r.shortenReach(w, p, from, to)
	findings := append(r.appendNames(w, w.findings[:0], p, from, to), skews...)
	r.findDoubts(w, p, from, to)
	findings = r.appendLastMembers(w, findings)
	parts, findings := r.narrow(w, findings, r.settled(w, p, from), to)
	marked := len(findings)
	for _, part := range parts {
		r.gather(w, part.Lo, part.Hi)
		before := len(findings)
		findings = r.sweep(w, findings, r.stepsOf(w, p, part.Lo, part.Hi), part.Lo, part.Hi)
		planFolds(findings[before:], part.Hi)
	}
	if marked > 0 {
		slices.SortStableFunc(findings, func(a, b finding) int { return cmp.Compare(a.From, b.From) })
	}
	return findings
}

// settled returns the label before which a large group's current witness leaves nothing to find, from a given one on.
func (r *rule) settled(w *worker, p *pass, from int64) int64 {
	if len(p.current.cut) == 0 || !r.large(p) || !r.Lasts || p.line.Waits() || !p.current.final {
		return from
	}
	return max(from, r.newCourt(w, p).covered)
}

// hideStart leaves out the spans before all listed members have begun, unless there may be a violation for them to end.
func (r *rule) hideStart(findings []finding, from, to int64) []finding {
	first := slices.IndexFunc(findings, func(f finding) bool { return f.Witness.sheet != sheet{} })
	if first >= 0 {
		r.begin = min(r.begin, findings[first].From)
	}
	if from == r.begin {
		return findings
	}
	return slices.Insert(findings, 0, finding{From: from, To: min(r.begin, to), Away: true})
}

// listNear lists the members that may have a spell within the reach of a window.
func (r *rule) listNear(w *worker, from, to int64) {
	w.near, w.views = w.near[:0], grown(w.views, len(r.members))
	earliest := from - r.mostReach() - 1
	for _, m := range w.seats {
		if r.Marks[m].Begin < to && (len(r.Members[m].Away) == 0 || r.belongs(m, earliest, to)) {
			w.near = append(w.near, m)
		}
	}
}

// view gives the worker a view of each of those.
func (r *rule) view(w *worker, from, to int64) {
	r.listNear(w, from, to)
	least := int64(0)
	if group := r.lineupAt(from); r.Counts() && (r.Lasts || len(w.near) < max(group.size, group.listed)) {
		// Nothing is known of a missing member's clock but the declaration. A stretch bridges as much, so its doubts must too.
		least = 2 * w.Trial.Epsilon
	}
	w.hull, w.reach = r.ViewAll(w.Worker, w.near, w.views, from-least, to)
	w.reach, w.sharp = max(w.reach, least), w.reach
	w.viewed, w.routed = sheet{from, to}, false
}

// gather lists the terms of a part of the viewed window, member by member.
func (r *rule) gather(w *worker, from, to int64) {
	w.sheet, w.terms, w.sorted, w.placed = sheet{from, to}, w.terms[:0], false, false
	for _, m := range w.near {
		w.terms = r.appendTerms(w, w.terms, m, from, to)
	}
	w.Work.Hits += len(w.near) + len(w.terms)
}

// stepsOf returns the steps of the gathered terms, and of all else that changes the totals in their part of a window.
func (r *rule) stepsOf(w *worker, p *pass, from, to int64) []step {
	steps := w.steps[:0]
	for terms := w.terms; len(terms) > 0; {
		n := 1
		for n < len(terms) && terms[n].member == terms[0].member {
			n++
		}
		steps, terms = r.appendSteps(w, steps, terms[:n], from, to), terms[n:]
	}
	during := func(time event.Range, first step, last stepKind) {
		if time.Lo < to && from < time.Hi {
			first.at = max(time.Lo, from)
			steps = append(steps, first, step{at: time.Hi, member: first.member, kind: last, doubt: first.doubt})
		}
	}
	for i, d := range w.doubts {
		during(d.Range, step{member: d.member, kind: doubtBegins, doubt: int32(i)}, doubtEnds)
	}
	if !r.Counts() || r.lineupAt(from).size > 0 {
		for m, stay := range r.presence(w.seats) {
			if stay.Lo > r.founded && !r.Members[m].RenamedAt(stay.Lo) {
				// Until then it is not needed, or still missing, since it may have joined later than it seems.
				stay.Lo = min(stay.Lo+w.reach+1, stay.Hi)
			}
			during(stay, step{member: m, kind: joins}, leaves)
		}
	}
	mark := func(labels []int64, kind stepKind) {
		for _, at := range labels {
			if from <= at && at < to {
				steps = append(steps, step{at: at, kind: kind})
			}
		}
	}
	mark(w.retries, retries)
	mark(p.breaks, retries)
	mark(w.departures, departs)
	w.steps = steps
	return steps
}
