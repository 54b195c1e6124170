package measure

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// FaultEnd is the end of a fault that was delivered, by the true clock. A crash ends
// when its towers are back, and a stale read when the tower acts on it.
type FaultEnd struct {
	world.FaultEnd
	// Over is when all that it did to the towers was done.
	Over time.Duration
}

// Recovery sums up a run's recoveries from one kind of fault, in milliseconds.
type Recovery struct {
	// Timed counts the faults that ended at least a hold before the run did. Harmful
	// counts those with anything to recover from, and Censored those that no legitimate state followed.
	Timed, Harmful, Censored int
	// Overlapped counts the recoveries that another fault struck, and so may have prolonged.
	Overlapped int
	Mean       Reading
	Longest    Value
}

// recoveries times each fault that left the towers at least a hold to recover in.
// Leaving out the later ones by the clock alone favours neither quick nor slow ones.
func (h *history) recoveries(ends []FaultEnd, restless bool) (kinds [scenario.Kinds]Recovery) {
	slices.SortStableFunc(ends, func(a, b FaultEnd) int { return cmp.Compare(a.Over, b.Over) })
	search := search{history: h, latest: h.s.Duration}
	for _, f := range ends {
		if f.Over > h.s.Duration-h.s.Hold {
			break
		}
		var took Reading
		if f.Harmless || f.Spell != 0 && !h.spells[f.Spell] {
			// No wait is this fault's doing. But a run that never settles has not recovered.
			for view := range took {
				took[view].Censored = restless
			}
		} else {
			took = search.wait(f.Over)
		}
		kinds[f.Kind].add(took, anyWithin(h.strikes, f.Over, f.Over+time.Duration(took[Likely].X*1e6)))
	}
	for kind := range kinds {
		for view := range views {
			kinds[kind].Mean[view].X /= float64(max(kinds[kind].Timed, 1))
		}
	}
	return kinds
}

// add counts one recovery. Mean holds the sum until all are in.
func (r *Recovery) add(took Reading, overlapped bool) {
	r.Timed++
	for view, v := range took {
		r.Mean[view] = r.Mean[view].plus(v)
	}
	if took[Likely].X > 0 {
		r.Harmful++
	}
	if overlapped && took[Likely].X > 0 {
		r.Overlapped++
	}
	if took[Likely].Censored {
		r.Censored++
	}
	r.Longest = r.Longest.max(took[Likely])
}

// Total sums up the counts of some runs' recoveries from a kind of fault. It has no Mean.
func Total(runs []Result, kind scenario.Kind) (total Recovery) {
	for i := range runs {
		r := &runs[i].Recovery[kind]
		total.Timed, total.Harmful = total.Timed+r.Timed, total.Harmful+r.Harmful
		total.Censored, total.Overlapped = total.Censored+r.Censored, total.Overlapped+r.Overlapped
		total.Longest = total.Longest.max(r.Longest)
	}
	return total
}

func (v Value) plus(o Value) Value { return Value{v.X + o.X, v.Censored || o.Censored} }

func (v Value) max(o Value) Value { return Value{max(v.X, o.X), v.Censored || o.Censored} }
