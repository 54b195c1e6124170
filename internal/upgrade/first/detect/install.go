package detect

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// SetRules replaces the rules from the given time on, or from just after all
// that is decided if that is later, and returns the time that it used.
// Predicates that the change does not touch carry on undisturbed. An earlier
// change that was to apply from a later time is withdrawn.
func (d *Detector) SetRules(set *rules.Set, from int64) (effective int64) {
	from = max(from, d.retiredAt)
	for p := range d.live {
		if p.hasDecided() {
			from = max(from, p.at+1)
		}
	}
	// A failure of History is kept, and Step reports it.
	_ = d.store.Guard(func() {
		if from < d.from {
			d.withdraw(from)
		}
		d.install(set, from)
	})
	return from
}

// hasDecided reports whether p has decided the time up to p.at, and does not merely
// stand there waiting for its rules to apply.
func (p *predicate) hasDecided() bool { return p.begun && (p.advanced || p.at != p.since) }

// withdraw removes the predicates that were to start after the given time, and ends
// there those that were to make way for them.
func (d *Detector) withdraw(from int64) {
	for p := range d.live {
		if p.mute > from {
			// Its successor goes too, and must not take the place of a version that still runs.
			p.successor = nil
			d.retire(p)
		}
	}
	for p := range d.live {
		if next := p.successor; next != nil && d.predicates[next.slot] == nil {
			p.successor = nil
		}
		if p.until != math.MaxInt64 {
			d.end(p, from)
		}
	}
}

// identity is what makes two predicates versions of the same one.
type identity struct{ rule, first, rest string }

func identify(rule string, processes []string) identity {
	if len(processes) == 2 {
		return identity{rule, min(processes[0], processes[1]), max(processes[0], processes[1])}
	}
	return identity{rule: rule, rest: strings.Join(slices.Sorted(slices.Values(processes)), "\x00")}
}

func (p *predicate) identity() identity { return identify(p.name.Rule, p.name.Processes) }

// installation is one change of the rules under way.
type installation struct {
	*Detector
	from int64
	// old holds the newest version of each predicate that is not yet claimed.
	old map[identity]*predicate
}

func (d *Detector) install(set *rules.Set, from int64) {
	d.store.Epsilon, d.maxSilence, d.from = int64(set.Epsilon), set.MaxSilence, from
	// The patrol asks again about those that the new rules wait for.
	clear(d.queries)
	in := installation{d, from, map[identity]*predicate{}}
	for p := range d.live {
		if !p.belated() && p.successor == nil {
			in.old[p.identity()] = p
		}
	}
	before, previous := slices.Clone(d.predicates), d.rules
	d.rules = nil
	for _, spec := range set.Rules {
		r := &rule{terms: terms{spec.Name, spec.When, spec.Over, int64(set.Epsilon), set.Refute, set.Fold}}
		if i := slices.IndexFunc(previous, func(old *rule) bool { return old.terms == r.terms }); i >= 0 {
			r = previous[i]
		} else {
			r.compile()
			r.since = from
		}
		since := r.since
		if from < since || !slices.Equal(r.group.Processes, spec.Processes) || !slices.Equal(r.group.Patterns, spec.Patterns) {
			d.closeTenure(r)
			since = from
		}
		r.tenure, r.whole = tenure{group: spec, since: since, until: math.MaxInt64}, nil
		d.rules = append(d.rules, r)
		in.apply(r, set.Edges)
	}
	for _, p := range before {
		if p != nil && in.old[p.identity()] == p {
			d.end(p, from)
		}
	}
	for _, r := range previous {
		if !slices.Contains(d.rules, r) {
			d.closeTenure(r)
		}
	}
	d.endPast(from)
}

// apply creates or keeps each of a rule's predicates.
func (in *installation) apply(r *rule, edges [][2]string) {
	if r.over == rules.Neighbours {
		for _, edge := range edges {
			in.claim(r, edge[:])
		}
		return
	}
	for _, name := range r.group.Processes {
		r.members = append(r.members, in.store.Track(name))
	}
	if len(r.group.Patterns) > 0 {
		for _, t := range in.store.Saving() {
			if r.group.Includes(t.Name) && !slices.Contains(r.group.Processes, t.Name) {
				r.members = append(r.members, t)
			}
		}
	}
	if r.over == rules.All {
		r.whole, r.elsewhere = in.claim(r, names(r.members)), !in.owns(r.name, names(r.members))
		return
	}
	if r.registry == nil && (len(r.members) > fewGuests || len(r.group.Patterns) > 0) {
		r.registry = newRegistry()
	}
	for i, a := range r.members {
		for _, b := range r.members[i+1:] {
			in.claim(r, []string{a.Name, b.Name})
		}
	}
}

func names(tracks []*track.Track) []string {
	names := make([]string, len(tracks))
	for i, t := range tracks {
		names[i] = t.Name
	}
	return names
}

func (d *Detector) owns(rule string, processes []string) bool {
	return d.config.Owns == nil || d.config.Owns(rule, processes)
}

// claim returns the rule's predicate over the processes, which is nil if it
// belongs to another detector.
func (in *installation) claim(r *rule, processes []string) *predicate {
	if len(processes) == 0 || !in.owns(r.name, processes) {
		return nil
	}
	id := identify(r.name, processes)
	old := in.old[id]
	delete(in.old, id)
	if old != nil && old.rule == r && old.until == math.MaxInt64 {
		return old
	}
	p := in.create(r, slices.Clone(processes), in.from)
	in.queue(old, p)
	return p
}

// queue makes p take over from an earlier version, or run at once if there is none.
func (d *Detector) queue(old, p *predicate) {
	if old == nil {
		d.list(p)
		return
	}
	old.successor, p.parked = p, true
	d.end(old, p.since)
}

// end makes a predicate stop at the given time.
func (d *Detector) end(p *predicate, until int64) {
	p.until = min(p.until, until)
	if !p.parked && (slices.ContainsFunc(p.body.tracks(), absent) || p.until <= p.mute) {
		d.retire(p)
	} else {
		d.schedule(p)
	}
}

func (d *Detector) name(p *predicate, b body, r *rule, name string, processes []string) {
	p.body, p.rule, p.since, p.mute, p.until = b, r, math.MinInt64, math.MinInt64, math.MaxInt64
	p.name = &verdict.Predicate{ID: d.nextID, Rule: name, Processes: processes, Epsilon: time.Duration(r.epsilon)}
	d.nextID++
}

// create starts a predicate that judges the time from the given label on.
func (d *Detector) create(r *rule, processes []string, from int64) *predicate {
	if r.over == rules.All {
		w := &wide{members: make([]member, len(processes)), waivedTo: math.MinInt64}
		d.name(&w.predicate, w, r, r.name, processes)
		for i, name := range processes {
			t := d.store.Track(name)
			w.members[i] = member{wide: w, track: t, absorbed: t.Seek(0, from)}
		}
		d.enlist(&w.predicate)
		for i := range w.members {
			w.members[i].absorb()
		}
		w.since, w.mute = from, from
		return &w.predicate
	}
	p := &pair{}
	d.name(&p.predicate, p, r, r.name, processes)
	p.lazy = len(r.members) > fewGuests
	p.start(d, from)
	return &p.predicate
}

// start enlists a pair that has its name.
func (p *pair) start(d *Detector, from int64) {
	p.since, p.mute, p.hold = from, from, math.MinInt64
	for s, name := range p.name.Processes {
		p.track[s] = d.store.Track(name)
		if p.next[s] = p.track[s].Seek(0, from); p.next[s] == p.track[s].Oldest() {
			// An opening may have expired, so what is open must be matched where judging starts.
			p.mute = max(p.mute, keptFrom(p.track[s]))
		}
	}
	for s := 0; s < len(p.track) && p.mute > from; s++ {
		p.next[s] = p.track[s].Seek(0, p.mute)
	}
	if p.mute != math.MinInt64 {
		p.redo = afresh
	}
	d.enlist(&p.predicate)
}

// MaxPairGroup is the most processes that a rule over pairs may have.
const MaxPairGroup = 2000

// checkRoom refuses a new process that a pattern would add to a full group.
func (d *Detector) checkRoom(process string) error {
	for _, r := range d.rules {
		if r.over != rules.Pairs || len(r.members) < MaxPairGroup || !r.group.Includes(process) {
			continue
		}
		if _, begun := d.Process(process); !begun && !slices.Contains(r.group.Processes, process) {
			return fmt.Errorf("rule %q already has %d processes, the most for a rule over pairs", r.name, len(r.members))
		}
	}
	return nil
}
