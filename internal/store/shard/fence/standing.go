package fence

import (
	"maps"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// Readers take a predicate to stay as its last verdict says, and a judge says nothing more of a violation that
// stands. So where the two judges leave a predicate differently, the fence must publish the difference itself.

// leaves is how the two judges leave a predicate where its saved verdicts end.
type leaves struct {
	// violated says that the last of the saved verdicts is a violation that may stand. A fold says so only of the one that it cites.
	violated bool
	// cutTo ends the rest of a fold that they have cut.
	cutTo int64
	// judged is the end of the new judge's last verdict that begins by then, and standing that verdict, if it is a violation.
	judged   int64
	standing *verdict.Verdict
	// ending is set for a group that has not ended. The new judge may never have one of the same members.
	ending *verdict.Verdict
}

func (l *leaves) unsaid() bool { return l.standing != nil && !l.violated }

// unheard is a post's judged until the new judge has said anything of it. A violation may stand since before the checkpoint.
const unheard = math.MinInt64 + 1

// mayLack reports whether the new judge's next verdict may begin later than a reader expects one.
func (p *post) mayLack() bool { return p.unsaid() || p.judged == unheard && !p.violated && !p.ended }

// unsaidUpTo is unsaid for a violation that the new judge ends at a label. Two judges may date one end a little apart.
func (p *post) unsaidUpTo(label int64) bool {
	return p.unsaid() && label > p.published()+int64(p.standing.Epsilon)
}

// published is the end of the saved verdicts, and of any such rest after them.
func (p *post) published() int64 { return max(p.reached, p.cutTo) }

// noteSaid is for the violation that a fold cites, if that is the last of its predicate's saved verdicts.
func (f *Fence) noteSaid(name uint64) {
	if p, known := f.posts[name]; known {
		p.standing = nil
		f.posts[name] = p
	}
}

// noteEnding takes the next saved verdict of a post.
func (f *Fence) noteEnding(p *post, v *verdict.Verdict) {
	if v.Ended {
		p.ending = nil
	} else if p.ending == nil && f.form(v.Rule)&Wide != 0 {
		p.ending = &verdict.Verdict{Predicate: v.Predicate, Ended: true}
	}
}

// follow takes one of the new judge's verdicts, whose predicate has a post. A queue may show it older ones again.
func (f *Fence) follow(p post, v *verdict.Verdict) {
	to := max(end(v), v.From+1)
	if v.Folded {
		// A violation that outlasts the fold comes after it, and is dated within it.
		to = v.From + 1
	}
	if to < p.judged || baseRule(v) != v.Rule {
		return
	}
	name := f.nameOf(v.Rule, v.Processes)
	if f.regain(name, p.standing, v.From, v.Held); v.From > p.published() {
		return
	}
	stands := v.Status == verdict.Violated && !v.Folded && v.From < p.reached
	if _, known := f.posts[name]; !known && !stands {
		return
	}
	if p.judged, p.standing = to, nil; stands {
		p.standing = v.Clone()
	}
	f.posts[name] = p
}

// restate publishes a violation that has outlasted the saved verdicts, from where those end.
func (f *Fence) restate(p *post, emit func(*verdict.Verdict)) {
	v := *p.standing
	// Margins are counted from a verdict's start.
	v.Predicate, v.From, v.Margins, v.Restated = f.named(v.Rule, v.Predicate), p.published(), verdict.Margins{}, true
	v.Since, v.Until, v.Message = 0, 0, verdict.Resumed
	emit(&v)
	p.extend(&v)
}

// sayUpTo covers any time between the saved verdicts and the new judge's next, in which a violation stood for that judge.
func (f *Fence) sayUpTo(p *post, next *verdict.Verdict, emit func(*verdict.Verdict)) {
	from := max(p.published(), f.DoneWith(next.Rule, next.Processes).Spans)
	if p.unsaidUpTo(next.From) {
		f.restate(p, emit)
	} else if p.mayLack() && from < next.From {
		// It is too short to be worth a second report, or there is none to give again. Neither is it clear.
		emit(&verdict.Verdict{Predicate: next.Predicate, Status: verdict.Uncertain, Reason: verdict.Gap, From: from, To: next.From, Message: verdict.DatedApart})
	}
}

// holdBack is for a saved violation that the new judge dates after the saved verdicts. Unless a violation stands already, its time is unsaid.
func (f *Fence) holdBack(p post, v *verdict.Verdict) {
	if !p.violated {
		p.newest, p.reached, p.judged, p.standing = v.From, v.From, end(v), v.Clone()
	}
	f.posts[f.nameOf(v.Rule, v.Processes)] = p
}

// precedesRepeat reports whether a short span would end a standing violation that the new judge may be about to find, with a later date.
func (f *Fence) precedesRepeat(p post, v *verdict.Verdict) bool {
	short := v.Status != verdict.Violated && len(v.Intervals) == 0 && !v.Ended && v.To <= p.reached+int64(v.Epsilon)
	if !short || !p.violated || !f.datesApart {
		return false
	}
	saved := f.openFinding(f.nameOf(v.Rule, v.Processes), p)
	return saved != nil && !saved.cited
}

// Awaits reports whether any running predicate may yet publish time that is saved.
func (f *Fence) Awaits(frontiers []standing.Frontier) bool {
	// A group may go on under other members, and a member's quiet pairs have no posts.
	ofGroups, ofMembers := map[string]int64{}, map[[2]string]int64{}
	for _, p := range f.posts {
		if reached, known := ofGroups[p.rule]; f.form(p.rule)&Wide != 0 && (!known || p.reached > reached) {
			ofGroups[p.rule] = p.reached
		}
	}
	for _, g := range f.groups {
		for _, m := range g.Members {
			if reached, known := ofMembers[[2]string{g.Rule, m.Name}]; !known || min(m.To, m.Settled) > reached {
				ofMembers[[2]string{g.Rule, m.Name}] = min(m.To, m.Settled)
			}
		}
	}
	return slices.ContainsFunc(frontiers, func(at standing.Frontier) bool {
		of := &verdict.Predicate{Rule: at.Rule, Processes: at.Processes}
		reached, known := ofGroups[at.Rule]
		if at.Group {
			reached, known = ofMembers[[2]string{at.Rule, at.Processes[0]}]
		}
		from := at.Unpublished.From
		return !at.Lingers && (known && from < reached || from < f.withDone(f.postOf(of), of).reached)
	})
}

// Unsettled reports whether Settle may have something to publish.
func (f *Fence) Unsettled() bool {
	for name, p := range f.posts {
		if p.unsaid() || p.ending != nil || p.standing != nil && len(f.gaps[name]) > 0 {
			return true
		}
	}
	return false
}

// Settle publishes what no verdict of the new judge will: that a violation goes on past the saved
// verdicts, or that a group which only the old judge had is over.
// decided has how far each rule is, even one that has no frontier yet.
func (f *Fence) Settle(frontiers []standing.Frontier, decided map[string]int64, emit func(*verdict.Verdict)) {
	running, rulesReach := map[uint64]*standing.Frontier{}, maps.Clone(decided)
	for i := range frontiers {
		at := &frontiers[i]
		running[f.nameOf(at.Rule, at.Processes)] = at
		if reach, known := rulesReach[at.Rule]; !known || at.Unpublished.From < reach {
			rulesReach[at.Rule] = at.Unpublished.From
		}
	}
	for _, name := range slices.Sorted(maps.Keys(f.posts)) {
		p := f.posts[name]
		if p.standing != nil {
			p = f.postOf(p.standing.Predicate)
		}
		var to int64
		at, runs := running[name]
		if runs {
			to = at.ViolatedTo
		}
		if gaps := f.gaps[name]; runs && p.standing != nil && len(gaps) > 0 && gaps[0].Hi <= to {
			f.regain(name, p.standing, to, at.Held)
		}
		reach, ruleRuns := rulesReach[p.rule]
		end := p.published()
		if p.ending != nil {
			// A violation that stood has lasted for as long as it was judged.
			end = max(end, f.DoneWith(p.rule, p.ending.Processes).Spans)
		}
		switch {
		case runs && p.unsaidUpTo(to):
			f.restate(&p, emit)
		case !runs && p.ending != nil && (!ruleRuns || reach > end):
			if f.Owns(p.rule, p.ending.Processes) {
				emit(&verdict.Verdict{Predicate: f.named(p.rule, p.ending.Predicate), From: end, To: end, Ended: true})
			}
			p.ended, p.leaves = true, leaves{judged: p.judged, cutTo: p.cutTo}
		case runs && to > end:
			p.ending = nil
		}
		f.posts[name] = p
	}
}

func (l *leaves) visit(c *serial.Codec) {
	c.Bools(&l.violated)
	serial.Ints(c, &l.judged, &l.cutTo)
	for _, at := range []**verdict.Verdict{&l.standing, &l.ending} {
		serial.Optional(c, at, func(v *verdict.Verdict) { visitVerdict(c, v) })
	}
}

func visitVerdict(c *serial.Codec, v *verdict.Verdict) {
	var stored string
	if !c.Reading() {
		var b verdictlog.Batch
		b.Add(0, v)
		stored = string(b.Bytes())
	}
	if c.String(&stored); !c.Reading() {
		return
	}
	if err := verdictlog.ReadBatch([]byte(stored), func(_ uint64, read *verdict.Verdict) { *v = *read.Clone() }); err != nil {
		c.Fail(err)
	}
}
