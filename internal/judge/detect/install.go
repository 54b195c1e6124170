package detect

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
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
		d.withdraw(from)
		d.install(set, from)
	})
	return from
}

// hasDecided reports whether p has decided the time up to p.at, and does not merely
// stand there waiting for its rules to apply.
func (p *predicate) hasDecided() bool { return p.begun && (p.advanced || p.at != p.since) }

// decidedTo returns the label up to which p has decided anything.
func (p *predicate) decidedTo() int64 {
	if p.hasDecided() {
		return p.at
	}
	return math.MinInt64
}

// withdraw removes the predicates that were to start after the given time, and ends
// there those that were to make way for them.
func (d *Detector) withdraw(from int64) {
	for p := range d.live {
		if next := p.successor; next != nil && next.since > from {
			p.successor = nil
		}
	}
	for p := range d.live {
		if p.since > from {
			d.retire(p)
		}
	}
	for p := range d.live {
		if p.until != forever {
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

// identity leaves out the processes if they come and go.
func (p *predicate) identity() identity {
	if p.open() {
		return identity{rule: p.name.Rule}
	}
	return identify(p.name.Rule, p.name.Processes)
}

// installation is one change of the rules under way.
type installation struct {
	*Detector
	from int64
	// old holds the newest version of each predicate that is not yet claimed.
	old map[identity]*predicate
}

func (d *Detector) install(set *rules.Set, from int64) {
	d.store.SetEpsilon(int64(set.Epsilon), from)
	d.maxSilence, d.from, d.listed = set.MaxSilence, from, listedBy(set)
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
	// The predicates of a pattern that stays as it is end only when their processes leave.
	spared := map[*rule]bool{}
	for _, spec := range set.Rules {
		r := &rule{terms: terms{spec.Name, spec.When, spec.Over, int64(set.Epsilon), set.Refute, set.Fold}}
		if i := slices.IndexFunc(previous, func(old *rule) bool { return old.terms == r.terms }); i >= 0 {
			r = previous[i]
		} else {
			r.compile()
			r.since = from
		}
		if from < r.since || !slices.Equal(r.group.Processes, spec.Processes) || !slices.Equal(r.group.Patterns, spec.Patterns) || r.group.Size != spec.Size {
			d.closeTenure(r)
			r.since, r.decided = from, math.MinInt64
		} else if len(spec.Patterns) > 0 {
			spared[r] = true
		}
		r.group, r.members, r.until = spec, nil, forever
		d.rules = append(d.rules, r)
		in.apply(r, set.Edges, spared[r])
	}
	for _, p := range before {
		if p != nil && in.old[p.identity()] == p && (!spared[p.rule] || p.since < p.rule.since) {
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
func (in *installation) apply(r *rule, edges [][2]string, spared bool) {
	if r.over == rules.Neighbours {
		for _, edge := range edges {
			in.claim(r, edge[:])
		}
		return
	}
	for _, name := range r.group.Processes {
		r.members = append(r.members, in.store.Track(name))
	}
	for _, t := range in.store.Saving() {
		if r.matches(t) && !in.watchersOf(t).left() {
			r.members = append(r.members, t)
		}
	}
	switch everyone := slices.Concat(r.members, in.departedSince(&r.tenure, in.from)); {
	case r.over == rules.All && len(r.group.Patterns) > 0:
		r.elsewhere = !in.owns(r.name, names(r.members))
		if !spared && !r.elsewhere && len(everyone) > 0 {
			r.whole = in.createOpen(r, &r.tenure, in.from)
			in.queue(in.take(r, names(r.members)), r.whole)
		}
	case r.over == rules.All:
		in.claim(r, names(r.members))
	default:
		if r.registry == nil && (len(r.members) > fewGuests || len(r.group.Patterns) > 0) {
			r.registry = newRegistry()
		}
		for i, a := range everyone {
			for _, b := range everyone[i+1:] {
				in.claim(r, []string{a.Name, b.Name})
			}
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

// take returns the newest version of a rule's predicate that is not yet claimed, if any.
func (in *installation) take(r *rule, processes []string) *predicate {
	for _, id := range [...]identity{identify(r.name, processes), {rule: r.name}} {
		if old := in.old[id]; old != nil {
			delete(in.old, id)
			return old
		}
	}
	return nil
}

// claim creates or keeps the rule's predicate over the processes, unless it belongs to another detector.
func (in *installation) claim(r *rule, processes []string) {
	if !in.owns(r.name, processes) {
		return
	}
	old := in.take(r, processes)
	if old == nil || old.rule != r || old.until != forever || old.open() {
		in.queue(old, in.create(r, &r.tenure, slices.Clone(processes), in.from))
	} else if body, two := old.body.(*pair); two {
		body.optional = r.optional(body.track)
	}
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
	p.body, p.rule, p.name = b, r, d.newName(r, name, processes)
	p.since, p.mute, p.lastFrom, p.until = math.MinInt64, math.MinInt64, math.MinInt64, forever
	d.endings.recall(p)
}

func (d *Detector) newName(r *rule, name string, processes []string) *verdict.Predicate {
	d.nextID++
	return &verdict.Predicate{ID: d.nextID - 1, Rule: name, Processes: processes, Epsilon: time.Duration(r.epsilon)}
}

// create starts a predicate of a group, which judges the time from the given label on.
func (d *Detector) create(r *rule, g *tenure, processes []string, from int64) *predicate {
	if r.over == rules.All {
		return &d.createWide(r, processes, from).predicate
	}
	return &d.createPair(r, g, processes, from).predicate
}

func (d *Detector) createWide(r *rule, processes []string, from int64) *wide {
	w := &wide{waivedTo: math.MinInt64}
	d.name(&w.predicate, w, r, r.name, processes)
	w.since, w.mute = from, from
	d.enlist(&w.predicate)
	for _, name := range processes {
		w.members = append(w.members, d.newMember(w, d.store.Track(name), unending))
	}
	return w
}

func (d *Detector) createPair(r *rule, g *tenure, processes []string, from int64) *pair {
	p := &pair{}
	d.name(&p.predicate, p, r, r.name, processes)
	p.lazy = len(g.members) > fewGuests
	p.start(d, from)
	p.optional = g.optional(p.track)
	p.until = min(d.silentFrom(g, p.track[0]), d.silentFrom(g, p.track[1]))
	return p
}

// start enlists a pair that has its name.
func (p *pair) start(d *Detector, from int64) {
	p.since, p.mute = from, from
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

// checkRoom refuses a new process that a pattern would add to a full group.
func (d *Detector) checkRoom(process string) error {
	for _, r := range d.rules {
		if r.over != rules.Pairs || len(r.members) < rules.MaxPairGroup || !r.group.Includes(process) {
			continue
		}
		if _, begun := d.Process(process); !begun && !slices.Contains(r.group.Processes, process) {
			return fmt.Errorf("rule %q already has %d processes, the most for a rule over pairs", r.name, len(r.members))
		}
	}
	return nil
}
