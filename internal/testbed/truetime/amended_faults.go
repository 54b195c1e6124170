package truetime

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// fact is what was truly so of a predicate at some time.
type fact struct {
	// terms is all that makes it the predicate that it is, besides its members: the wording, and a pair's roles or separation.
	terms [2]int64
	// begun says that all its members have, and doubtful that the state of some is unknown or late.
	holds, begun, doubtful bool
}

// snapshot is the middle of a slot, in milliseconds, and the predicates that exist then, by their sorted names.
type snapshot struct {
	at    int64
	facts map[string]fact
}

func keyOf(processes []string) string {
	return strings.Join(slices.Sorted(slices.Values(processes)), " ")
}

func citations(v *verdict.Verdict) string {
	var cited []string
	for _, in := range v.Intervals {
		cited = append(cited, fmt.Sprint(in.Process, "/", in.Incarnation, "/", in.Seq))
	}
	return keyOf(cited)
}

// stateAt returns an actor's channel, if it runs at a time.
func (p *Amended) stateAt(i int, at int64) (channel int64, runs bool) {
	beat := int((at-int64(i)*actorSlot+playBeat)/playBeat) - 1
	if !slices.ContainsFunc(p.actors[i].runs, func(run beats) bool { return run.has(beat) && beat < run.last }) {
		return 0, false
	}
	return p.actors[i].channel[beat], true
}

// present is an actor that is a member at some time.
type present struct {
	index   int
	channel int64
	// a and b are its groups.
	a, b              bool
	begun, runs, late bool
}

func (p *Amended) factsAt(at int64) map[string]fact {
	e := &p.editions[0]
	for i := range p.editions {
		if p.editions[i].from <= at {
			e = &p.editions[i]
		}
	}
	members, facts := p.membersAt(e, at), map[string]fact{}
	if p.wide() && len(members) > 0 {
		var names []string
		for _, m := range members {
			names = append(names, actorNames[m.index])
		}
		return map[string]fact{keyOf(names): p.factOfGroup(e, members)}
	}
	for n, x := range members {
		for _, y := range members[:n] {
			if f, exists := p.factOfPair(e, x, y); exists {
				facts[keyOf([]string{actorNames[x.index], actorNames[y.index]})] = f
			}
		}
	}
	return facts
}

func (p *Amended) membersAt(e *edition, at int64) (members []present) {
	for i, a := range p.actors {
		m := present{index: i, a: includes(e.a, a.name), b: p.form == twoGroups && includes(e.b, a.name), begun: int64(a.runs[0].first*playBeat+i*actorSlot) < at}
		m.channel, m.runs = p.stateAt(i, at)
		m.late = a.stall.first >= 0 && int64(a.stall.first-1)*playBeat <= at && at <= int64(a.stall.last+2)*playBeat
		if listed := slices.Contains(e.a, a.name) || m.b && slices.Contains(e.b, a.name); p.form == neighbours || listed || m.runs && (m.a || m.b) {
			members = append(members, m)
		}
	}
	return members
}

func (p *Amended) factOfGroup(e *edition, members []present) fact {
	f, matching, total := fact{terms: [2]int64{int64(e.wording)}, begun: true, doubtful: len(members) < e.size()}, 0, int64(0)
	for _, m := range members {
		total, matching = total+m.channel, matching+int(min(m.channel, 1))
		f.begun, f.doubtful = f.begun && m.begun, f.doubtful || !m.runs || m.late
	}
	f.holds = [forms]bool{everyMember: matching == len(members), twoMembers: matching >= 2, heavyMembers: total > 3}[p.form]
	return f
}

func (p *Amended) factOfPair(e *edition, x, y present) (f fact, exists bool) {
	f = fact{terms: [2]int64{int64(e.wording), 1}, holds: x.channel == y.channel, begun: x.begun && y.begun, doubtful: !x.runs || !y.runs}
	if p.form == neighbours {
		f.terms[1] = e.edges[x.index][y.index]
		f.holds = max(x.channel-y.channel, y.channel-x.channel) < f.terms[1]
	}
	if p.form == twoGroups {
		f.terms[1], f.holds = 0, false
		for way, two := range [][2]present{{x, y}, {y, x}} {
			if two[0].a && two[1].b {
				f.terms[1], f.holds = f.terms[1]|1<<way, f.holds || two[0].channel > two[1].channel
			}
		}
	}
	f.holds = f.holds && !f.doubtful
	return f, f.terms[1] != 0
}

func (p *Amended) instants() (all []snapshot) {
	for beat := range int64(amendedBeats + 1) {
		for slot := range int64(len(actorNames) + 1) {
			at := beat*playBeat + slot*actorSlot + actorSlot/2
			all = append(all, snapshot{at, p.factsAt(at)})
		}
	}
	return all
}

// Fault returns the first way in which the verdicts differ from what happened. Each predicate is held to true time by its own
// members and terms alone, so whatever else a change does must make no difference to it.
func (p *Amended) Fault() error {
	lines, instants := map[string][]*verdict.Verdict{}, p.instants()
	for _, v := range p.Verdicts {
		if !verdict.IsMember(v.Rule, v.Processes) {
			lines[keyOf(v.Processes)] = append(lines[keyOf(v.Processes)], v)
		}
	}
	for _, now := range instants {
		for key := range now.facts {
			if lines[key] == nil {
				lines[key] = []*verdict.Verdict{}
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(lines)) {
		if err := cmp.Or(faultOfOrder(lines[key]), p.faultOfRepeats(key, lines[key], instants), p.faultOfLine(key, lines[key], instants)); err != nil {
			return fmt.Errorf("%w, for %s", err, key)
		}
	}
	return p.faultOfSpells(instants)
}

// faultOfOrder requires a predicate's verdicts to be in order, and its names to keep theirs until it ends. Each violation must end.
func faultOfOrder(line []*verdict.Verdict) error {
	var last *verdict.Verdict
	for _, v := range line {
		switch {
		case past.Late(v):
			continue
		case last == nil:
		case v.From < last.From:
			return fmt.Errorf("out of order at %d", (v.From-t0)/ms)
		case !last.Ended && !slices.Equal(v.Processes, last.Processes):
			return fmt.Errorf("other order of names at %d", (v.From-t0)/ms)
		}
		last = v
	}
	if last != nil && last.Status == verdict.Violated {
		return fmt.Errorf("never ended at %d", (last.From-t0)/ms)
	}
	return nil
}

// wide reports whether the rule has one predicate, of all its members.
func (p *Amended) wide() bool { return p.form >= everyMember }

// spell returns the time around an instant for which a predicate's condition held. A group's goes on when its members change.
// So may a pair's when its roles or its separation do, if loosely is set.
func (p *Amended) spell(key string, instants []snapshot, i int, loosely bool) event.Range {
	own := instants[i].facts[key]
	holds := func(n int) bool {
		if n < 0 || n == len(instants) {
			return false
		}
		f := instants[n].facts[key]
		for _, group := range instants[n].facts {
			if p.wide() {
				f = group
			}
		}
		return f.holds && (f.terms == own.terms || loosely && f.terms[0] == own.terms[0])
	}
	first, last := i, i
	for holds(first - 1) {
		first--
	}
	for holds(last + 1) {
		last++
	}
	return event.Range{Lo: instants[first].at - actorSlot/2, Hi: instants[last].at + actorSlot/2}
}

// faultOfRepeats allows a witness, or a stretch, a second verdict only if that adds a proof, or the predicate has changed or been in doubt meanwhile.
func (p *Amended) faultOfRepeats(key string, line []*verdict.Verdict, instants []snapshot) error {
	for n, v := range line {
		for _, known := range line[:n] {
			if v.Status != verdict.Violated || known.Status != verdict.Violated || v.Extends() || v.Proven && !known.Proven || p.lasts == 0 && citations(v) != citations(known) {
				continue
			}
			first, last := (min(v.From, known.From)-t0)/ms, (max(v.From, known.From)-t0)/ms
			same, terms := true, [2]int64{-1}
			for _, now := range instants {
				if f, exists := now.facts[key]; first <= now.at && now.at <= last+actorSlot {
					same = same && exists && f.holds && (terms[0] < 0 || f.terms == terms) && (p.lasts == 0 || !f.doubtful)
					terms = f.terms
				}
			}
			// A group's possible witness is reported again when a proof within it ends.
			proven := func(o *verdict.Verdict) bool { return o.Proven && known.From <= o.From && o.From <= v.From }
			if excused := p.wide() && (p.Large || !v.Proven && slices.ContainsFunc(line, proven)); same && !excused {
				return fmt.Errorf("repeat at %d", (v.From-t0)/ms)
			}
		}
	}
	return nil
}

// said returns the statuses that some verdicts give a time in milliseconds.
func said(line []*verdict.Verdict, covers []event.Range, at int64) (statuses [3]bool) {
	for i, v := range line {
		extent := past.Extent(v)
		if covers[i].Lo <= at*ms && at*ms < covers[i].Hi || past.Late(v) && !past.Confirms(v) && extent.Meets(past.Instant(t0+at*ms)) {
			statuses[v.Status] = true
		}
	}
	return statuses
}

// faultOfLine holds one predicate's verdicts to what was so at each instant.
func (p *Amended) faultOfLine(key string, line []*verdict.Verdict, instants []snapshot) error {
	var spell, loose event.Range
	covers := extents(line)
	for i, now := range instants {
		f, exists := now.facts[key]
		if f.holds && now.at > spell.Hi {
			spell, loose = p.spell(key, instants, i, false), p.spell(key, instants, i, true)
		}
		// The states with which a predicate begins may have been in force for long enough before.
		begins := slices.ContainsFunc(p.editions, func(e edition) bool { return e.from == loose.Lo })
		violated, mayBe := f.holds && spell.Width() > p.lasts+2*actorSlot, f.holds && (begins || loose.Width() > p.lasts-2*actorSlot)
		is := said(line, covers, now.at)
		switch {
		case p.wide() && p.Large:
			// Its name has all who are members within a second.
		case !exists && (is[verdict.Clear] || is[verdict.Violated]):
			return fmt.Errorf("no such predicate at %d", now.at)
		case violated && is[verdict.Clear]:
			return fmt.Errorf("false clear at %d", now.at)
		case violated && !is[verdict.Violated] && (p.lasts == 0 || !p.wide()):
			return fmt.Errorf("not violated at %d", now.at)
		case !mayBe && is[verdict.Violated]:
			return fmt.Errorf("violated for too long at %d", now.at)
		case exists && f.begun && is == [3]bool{} && now.at < (amendedBeats-1)*playBeat:
			return fmt.Errorf("no verdict at %d", now.at)
		case exists && !f.holds && !f.doubtful && !is[verdict.Clear] && f.begun && now.at < (amendedBeats-1)*playBeat:
			return fmt.Errorf("needless doubt at %d", now.at)
		}
	}
	return nil
}

// faultOfSpells holds a group's verdicts to true time, whichever members they name.
func (p *Amended) faultOfSpells(instants []snapshot) error {
	if !p.wide() {
		return nil
	}
	var spell event.Range
	covers := extents(p.Verdicts)
	for i, now := range instants {
		for key, f := range now.facts {
			if f.holds && now.at > spell.Hi {
				spell = p.spell(key, instants, i, false)
			}
			is := said(p.Verdicts, covers, now.at)
			violated := f.holds && spell.Width() > p.lasts+2*actorSlot
			switch {
			case violated && is[verdict.Clear]:
				return fmt.Errorf("false clear of a group at %d", now.at)
			case violated && !is[verdict.Violated]:
				return fmt.Errorf("a group's violation is only a doubt at %d", now.at)
			case is[verdict.Violated] && (!f.holds || spell.Width() < p.lasts-2*actorSlot):
				return fmt.Errorf("a group is violated for too long at %d", now.at)
			}
		}
	}
	return nil
}
