package bytime

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
)

// Round widens a period to a whole minute at each end whose part of a minute lies among expired verdicts.
func Round(p, expired past.Period) past.Period {
	head, _, tail := cut(p, minute)
	for _, part := range []past.Period{head, tail} {
		if part.Meets(expired) {
			p = p.Join(past.Period{From: floor(part.From, minute), To: ceiling(part.To, minute)})
		}
	}
	return p.Clip(past.Always)
}

// Report sums up a period, in no order: its whole slots from the totals, and the rest from the verdicts.
// It lists each predicate that runs, or that was violated or uncertain.
func (v *View) Report(p past.Period, present int64) (past.Report, error) {
	return v.ReportPart(p, present, &Part{most: math.MaxInt})
}

// ReportPart is Report for the predicates that are in a part once it returns. The holes are those of all.
func (v *View) ReportPart(p past.Period, present int64, part *Part) (past.Report, error) {
	r := reporter{View: v, part: part, lines: map[identity]*past.Total{}}
	slewed, err := v.inSlews(p, part)
	if err := cmp.Or(err, r.add(p)); err != nil {
		return past.Report{}, err
	}
	head, whole, tail := cut(p, minute)
	expired := v.index.totals[minutes].lost.Clip(whole).Join(head.Clip(v.Expired)).Join(tail.Clip(v.Expired))
	report := past.Report{Period: p, Holes: past.Holes{Expired: expired}}
	// A predicate that has yet to begin is undecided for all time.
	sinceFirst := past.Instant(present - 1).Join(v.index.covered).Clip(past.Period{To: present})
	running, members := map[*past.Total]bool{}, undecidedMembers{}
	for _, f := range v.Frontiers {
		undecided := f.Undecided.Clip(p)
		if f.Group {
			members[[2]string{f.Rule, f.Processes[0]}] = undecided.Clip(sinceFirst).Length()
		}
		if f.Lingers && undecided.Empty() || !v.Counts(f.Rule, f.Processes, false) {
			continue
		}
		report.Holes.Await(undecided)
		if !f.Group {
			line := r.line(string(appendKey(nil, f.Rule, f.Processes)))
			running[line], line.Undecided = true, max(line.Undecided, undecided.Clip(sinceFirst).Length())
		}
	}
	for id, line := range r.lines {
		if r.paceName(); !part.has(string(id)) {
			continue
		}
		for _, c := range []past.Column{past.ViolatedMost, past.Violated, past.ViolatedLeast, past.Uncertain} {
			line.Sums[c] = min(line.Sums[c], p.Length())
		}
		// The estimate is placed less exactly than the bounds are.
		line.Sums[past.Violated] = min(max(line.Sums[past.Violated], line.Sums[past.ViolatedLeast]), line.Sums[past.ViolatedMost])
		if slow := slewed[id]; slow != nil {
			// That time truly took longer, if its processes were dated by the cluster's.
			line.Sums[past.ViolatedMost] += min(slow.Sums[past.ViolatedMost], line.Sums[past.ViolatedMost]) / (event.SlewParts - 1)
		}
		if !running[line] {
			line.Undecided = members.ofPair(line)
		}
		if running[line] || line.Sums != (past.Sums{}) {
			report.Totals = append(report.Totals, *line)
		}
	}
	return report, nil
}

// inSlews sums up the parts of a period in which the cluster's time ran slow.
func (v *View) inSlews(p past.Period, of *Part) (map[identity]*past.Total, error) {
	r := reporter{View: v, part: of, lines: map[identity]*past.Total{}}
	for _, slew := range v.Slews {
		if part := Round(past.Between(slew.Lo, slew.Hi), v.Expired).Clip(p); !part.Empty() {
			if err := r.add(part); err != nil {
				return nil, err
			}
		}
	}
	return r.lines, nil
}

// undecidedMembers holds the nanoseconds that each member of a large group has yet to decide, by rule and process.
type undecidedMembers map[[2]string]int64

// ofPair stands in for the frontier that a quiet pair lacks.
func (m undecidedMembers) ofPair(line *past.Total) int64 {
	if len(line.Processes) != 2 {
		return 0
	}
	a, hasA := m[[2]string{line.Rule, line.Processes[0]}]
	b, hasB := m[[2]string{line.Rule, line.Processes[1]}]
	if !hasA || !hasB {
		return 0
	}
	return max(a, b)
}

type reporter struct {
	*View
	part  *Part
	lines map[identity]*past.Total
	// names counts those that it has looked at.
	names int
}

// paceName ends a spell of work every so many names, since a page of them takes far longer than the pacer can charge for.
func (r *reporter) paceName() {
	const spellNames = 1024
	if r.names++; r.names%spellNames == 0 {
		_ = r.Pace() // It fails again before the next page, or at the end.
	}
}

// line returns one that is not kept, if the key is of another part.
func (r *reporter) line(key string) *past.Total {
	r.paceName()
	// Most keys are their own identities.
	line := r.lines[identity(key)]
	if line != nil {
		return line
	}
	if !r.part.has(key) {
		return new(past.Total)
	}
	id := identityOf(key)
	if line = r.lines[id]; line == nil {
		line = new(past.Total)
		line.Rule, line.Processes = parseKey(key)
		r.lines[id] = line
		fit(r.part, r.lines)
	}
	return line
}

func (r *reporter) sumsOf(n name) *past.Sums {
	if r.paceName(); !r.part.has(n.key) {
		return nil
	}
	// Each founding shard labels its totals as shard 0's until it first splits, but has inherited none.
	inherited := r.Inherited > 0 && n.shard != r.index.shard
	if line := r.lines[identity(n.key)]; line != nil && r.Counts(line.Rule, line.Processes, inherited) {
		return &line.Sums
	}
	if rule, processes := parseKey(n.key); r.Counts(rule, processes, inherited) {
		return &r.line(n.key).Sums
	}
	return nil
}

func (r *reporter) add(p past.Period) error {
	head, whole, tail := cut(p, minute)
	r.eachOpen(func(key string, s stretch, _ bool) { r.addOpen(key, s, p) })
	return cmp.Or(r.addSlots(minutes, whole), r.addPart(head), r.addPart(tail))
}

// addPart takes a part of a minute.
func (r *reporter) addPart(p past.Period) error {
	head, whole, tail := cut(p, grains[fine])
	if whole.Empty() || whole.Meets(r.index.totals[fine].lost) {
		return r.addVerdicts(p)
	}
	return cmp.Or(r.addSlots(fine, whole), r.addVerdicts(head), r.addVerdicts(tail), r.checkKept())
}

func (r *reporter) addSlots(tier int, p past.Period) error {
	if p.Empty() {
		return nil
	}
	for _, each := range r.index.predicates {
		if sums := r.sumsOf(name{each.key, r.index.shard}); sums != nil {
			each.rows[tier].sum(p, sums)
		}
	}
	pages := pageReader{spool: r.index.totals[tier].spool, grain: grains[tier], sumsOf: r.sumsOf}
	return walk(pages.spool, r.pages[tier], p, func(n *node) (deeper bool, _ error) {
		switch err := r.Pace(); {
		case err != nil:
			return false, err
		case n.leaf():
			return false, pages.add(n.record, p)
		case n.Within(p) && n.record.Size > 0:
			return false, pages.add(n.record, allMinutes)
		}
		return true, nil
	})
}

func (r *reporter) addVerdicts(p past.Period) error {
	if p.Empty() {
		return nil
	}
	byKey, err := r.replay(p, r.part, func(string, stretch) {}, nil)
	if err != nil {
		return err
	}
	err = r.eachLong(p, func(key string, s stretch) {
		if !r.part.has(key) || !r.counts(key, s.ordinal) {
			return
		}
		id := identityOf(key)
		if byKey[id] == nil {
			byKey[id] = &replayed{key: key, within: p}
		}
		s.count(byKey[id])
		fit(r.part, byKey)
	})
	for _, each := range byKey {
		each.sums[past.ViolatedMost] = each.most.length()
		r.line(each.key).Add(&each.sums, 1)
	}
	return cmp.Or(err, r.removeRepeats(p), r.checkKept())
}

// removeRepeats takes off the time that a replay of a period has counted twice.
func (r *reporter) removeRepeats(p past.Period) error {
	return r.index.repeats.each(r.spool, p, r.Pace, func(key []byte, item *varint.Reader) {
		again := readRepeat(item)
		if again.Meets(p) && again.column != past.ViolatedMost && again.ordinal > r.expired && r.counts(string(key), again.ordinal) {
			r.line(string(key)).Sums[again.column] -= again.Clip(p).Length()
		}
	})
}

// addOpen leaves out the time that is counted already, since an open stretch's repeats are not listed yet.
func (r *reporter) addOpen(key string, s stretch, p past.Period) {
	if r.counts(key, s.ordinal) {
		part := replayed{within: p, counted: r.index.countedOf(key, &s)}
		s.count(&part)
		counted := r.index.byKey[identityOf(key)].most
		part.sums[past.ViolatedMost] = slices.Clone(counted).with(s.most().Clip(p)).length() - counted.length()
		r.line(key).Add(&part.sums, 1)
	}
}
