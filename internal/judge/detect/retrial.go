package detect

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// retrial makes a search the RULE/via/P of an `all` rule. P was given up on, and has come with events from
// a time that is published as a gap. The search goes over that time again, and publishes only what it finds.
type retrial struct {
	// It answers for the witnesses that have P's run, or a later one. It leaves those
	// with any of the further returns, or later runs, to their own retrials.
	run     event.Stream
	further []event.Stream
	// resumesAt is the label at which the rule's own search goes on, and reports a witness that lasts beyond it.
	// The members' events from then are waited for until deadline. After that, both may report one witness.
	resumesAt int64
	deadline  time.Duration
}

// blank is the time up to which a version of an `all` rule has gone on without a process.
type blank struct {
	arrear
	// group is set if it has patterns, and then there are no tracks.
	group   *tenure
	resumes bool
}

// blanksOf lists the blanks of a process, if this frame begins a run. It must be called before the process is admitted.
func (d *Detector) blanksOf(o *track.Offer) (blanks []blank) {
	t := o.Track
	if o.Frame.Seq != 1 && (o.Foreign == nil || !d.givenUp[t]) {
		return nil
	}
	// The gap may be another member's, if the search had passed this one's end.
	for _, m := range slices.SortedFunc(slices.Values(d.watchersOf(t).members), func(a, b *member) int { return a.wide.slot - b.wide.slot }) {
		if w := m.wide; !w.open() && !w.belated() && !w.parked {
			blanks = append(blanks, blank{arrear: w.waived(), resumes: w.waivedTo < w.until})
		}
	}
	if !d.givenUp[t] {
		return blanks
	}
	for _, a := range d.arrears {
		// Those of a process that had never begun are repaid in full.
		if a.rule.over == rules.All && o.Pos > 0 && slices.Contains(a.tracks, t) {
			blanks = append(blanks, blank{arrear: a})
		}
	}
	is := d.watchersOf(t).stint
	for r, g := range d.openTenures {
		if r.over != rules.All || g.vacant || !g.group.Includes(t.Name) || g.matches(t) && !is.silent {
			continue
		}
		passed := g.decided
		if g.whole != nil {
			passed = max(passed, g.whole.body.(*wide).passed(g.matches(t)))
		}
		// The admission may move the tenures.
		group := *g
		group.members = slices.Clone(g.members)
		b := blank{arrear: arrear{rule: r, since: g.since, until: min(passed, g.until, d.vacantFrom(r, t.At(o.Pos).Label()))}, group: &group}
		b.resumes = b.until == passed && passed < g.until
		blanks = append(blanks, b)
	}
	return blanks
}

// vacantFrom returns the beginning of a rule's first vacancy that ends after a label. That has a search of its own.
func (d *Detector) vacantFrom(r *rule, label int64) int64 {
	from := int64(forever)
	for _, g := range d.tenures {
		if g.vacant && g.rule == r && g.until > label {
			from = min(from, g.since)
		}
	}
	return from
}

// passed returns the label before which the search does not go back for a member that returns.
func (w *wide) passed(optional bool) int64 {
	switch {
	case !optional:
		return max(w.waivedTo, w.mute)
	case w.begun:
		return w.moment
	}
	return w.mute
}

// waived returns the time that the search would have to go over again for a listed member.
func (w *wide) waived() arrear { return arrear{w.rule, w.tracks(), w.since, min(w.waivedTo, w.until)} }

// retry starts a retrial for each blank that a process's return reaches into.
func (d *Detector) retry(o *track.Offer, blanks []blank) {
	if len(blanks) == 0 {
		return
	}
	t, back := o.Track, o.Track.At(o.Pos).Label()
	if blanks = slices.DeleteFunc(blanks, func(b blank) bool { return !b.canBeSearchedFrom(back) }); len(blanks) == 0 {
		return
	}
	slices.SortStableFunc(blanks, func(a, b blank) int { return cmp.Compare(a.since, b.since) })
	var last []*wide
	for _, w := range d.retrialsInOrder() {
		if slices.ContainsFunc(blanks, func(b blank) bool { return b.rule == w.rule && b.since < w.until && w.since < b.until }) {
			w.retrial.further = append(w.retrial.further, o.Frame.Stream)
		}
		if w.successor == nil {
			last = append(last, w)
		}
	}
	for _, b := range blanks {
		w := d.searchAgain(&b, t, max(b.since, back))
		w.name = d.newName(b.rule, b.rule.name+"/via/"+t.Name, w.name.Processes)
		w.retrial, d.retrials[w] = &retrial{run: o.Frame.Stream, resumesAt: forever}, true
		if w.endBy(b.until); b.resumes {
			w.retrial.resumesAt, w.retrial.deadline = b.until, d.store.Now()+relayPatience
		}
		// Those of one name take turns, which keeps their verdicts in order.
		if i := slices.IndexFunc(last, func(before *wide) bool { return before.identity() == w.identity() }); i >= 0 {
			last[i].successor, w.parked, last[i] = &w.predicate, true, w
		} else {
			last = append(last, w)
		}
	}
}

// canBeSearchedFrom reports whether any of the blank is left from a label on, and its listed members have all begun.
func (b *blank) canBeSearchedFrom(label int64) bool {
	return max(b.since, label) < b.until && !slices.ContainsFunc(b.tracks, absent) && (b.group == nil || !slices.ContainsFunc(b.group.members, absent))
}

func (d *Detector) searchAgain(b *blank, t *track.Track, from int64) *wide {
	if b.group == nil {
		return d.createWide(b.rule, names(b.tracks), from)
	}
	if b.group.matches(t) {
		b.group.members = append(b.group.members, t)
	}
	return d.createOpen(b.rule, b.group, from).body.(*wide)
}

// awaitsSequel makes a retrial wait until it can tell which witnesses last beyond its end. It reports whether it must.
func (w *wide) awaitsSequel(h *hand) bool {
	if w.retrial == nil || w.retrial.resumesAt != w.until || h.now >= w.retrial.deadline {
		return false
	}
	for m := range w.everyone {
		if !m.left() && !m.track.Closed() && newestLabel(m.track) <= w.until {
			w.waits[0] = m.track
			return true
		}
	}
	return false
}

// leavesToSequel reports whether a retrial's witness lasts into the time of the rule's own search.
func (w *wide) leavesToSequel(cites []cite) bool {
	return w.retrial != nil && w.retrial.resumesAt == w.until && !slices.ContainsFunc(cites, func(c cite) bool {
		t := c.from.Track()
		last := t.At(t.LastBy(w.until))
		next := t.Ready(last.Pos() + 1)
		reaches := last.Label() == w.until && t.Closed() || next.OK() && (last.Label() == w.until || !next.Has(track.Break))
		return !reaches || last.Has(track.Unknown) || last.Opening().Pos() != c.from.Opening().Pos()
	})
}

// answersFor reports whether a witness is this retrial's to publish.
func (r *retrial) answersFor(cites []cite) bool {
	cited := func(run event.Stream) bool {
		return slices.ContainsFunc(cites, func(c cite) bool {
			own, _ := c.from.Name()
			return own.Process == run.Process && own.Incarnation >= run.Incarnation
		})
	}
	return cited(r.run) && !slices.ContainsFunc(r.further, cited)
}

// retries reports whether p is a retrial.
func (p *predicate) retries() bool {
	w, all := p.body.(*wide)
	return all && w.retrial != nil
}

// retrialsInOrder lists the retrials by slot.
func (d *Detector) retrialsInOrder() []*wide {
	return slices.SortedFunc(maps.Keys(d.retrials), func(a, b *wide) int { return a.slot - b.slot })
}

// joinRetrials makes a process that has begun or returned a member of those whose patterns match it.
func (a *admission) joinRetrials() {
	for _, w := range a.retrialsInOrder() {
		if w.roster != nil && a.since < w.until && a.tenureAt(w.rule, w.since).matches(a.track) {
			a.enrol(w, a.track, a.stint)
		}
	}
}

func (r *retrial) visit(c *serial.Codec) {
	visitRun := func(run *event.Stream) {
		c.String(&run.Process)
		serial.Ints(c, &run.Incarnation)
	}
	visitRun(&r.run)
	serial.Slice(c, &r.further, visitRun)
	serial.Ints(c, &r.resumesAt)
	serial.Ints(c, &r.deadline)
}
