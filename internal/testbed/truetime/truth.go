package truetime

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// instant is what was so in one slot.
type instant struct {
	// holds says that the events show the condition to hold, and lacking that some were late, or never came.
	holds, lacking bool
	// punctual says that the events which were not late show it too.
	punctual bool
	// members has a bit for each that runs.
	members int
}

func (p *Play) at(slot int64) (now instant) {
	total, late, all, anyStalls := int64(0), int64(0), true, false
	for i, a := range p.players {
		beat := int(slot+playBeat-int64(i*playSlot))/playBeat - 1
		stalls := a.stall.first > 0 && beats{a.stall.first - 1, a.stall.last + 1}.has(beat)
		now.lacking, anyStalls = now.lacking || stalls, anyStalls || stalls
		if !slices.ContainsFunc(a.runs, func(run beats) bool { return run.has(beat) && beat < run.last }) {
			awaited := !p.pattern || a.crashes && a.silence().has(beat)
			all, now.lacking = all && !awaited, now.lacking || awaited || p.sized || a.crashes && beats{a.end(), a.retired - 1}.has(beat)
			continue
		}
		weight := a.weight[beat]
		if !p.sum {
			weight = min(weight, 1)
		}
		if stalls {
			late += weight
		}
		total, all, now.members = total+weight, all && weight > 0, now.members|1<<i
	}
	now.holds = p.need > 0 && total >= p.need || p.need == 0 && all && now.members != 0
	now.punctual = now.holds && (!anyStalls || p.need > 0 && total-late >= p.need)
	return now
}

// violations lists the times for which the condition held long enough.
func (p *Play) violations() (held []event.Range) {
	for slot := int64(0); slot <= (playBeats+1)*playBeat; slot += playSlot {
		switch last := len(held) - 1; {
		case !p.at(slot).holds:
		case last >= 0 && held[last].Hi == slot:
			held[last].Hi += playSlot
		default:
			held = append(held, event.Range{Lo: slot, Hi: slot + playSlot})
		}
	}
	return slices.DeleteFunc(held, func(r event.Range) bool { return r.Width() < p.lasts })
}

// inDoubt reports whether a slot lacks evidence. Under `for`, so does one near such a slot, or near a change of members or rules.
func (p *Play) inDoubt(slot int64) bool {
	for near := slot - (p.lasts+playSlot-1)/playSlot*playSlot; near < slot+p.lasts+playSlot; near += playSlot {
		if now := p.at(near); now.lacking || p.bystander || now.members != p.at(slot).members || near == p.reworded && near*p.lasts > 0 {
			return true
		}
	}
	return false
}

// Slot is the time between two events. Nothing changes within one.
const Slot = playSlot * ms

func periodOf(r event.Range) past.Period { return past.Between(t0+r.Lo*ms, t0+r.Hi*ms) }

// Violations lists the periods for which the condition held long enough.
func (p *Play) Violations() (all []past.Period) {
	for _, r := range p.violations() {
		all = append(all, periodOf(r))
	}
	return all
}

// ViolationAt returns the one that holds a time, or nothing.
func (p *Play) ViolationAt(at int64) past.Period {
	for _, held := range p.Violations() {
		if past.Instant(at).Within(held) {
			return held
		}
	}
	return past.Period{}
}

// Due reports whether one of them lasted long enough under the rule that applied at its start.
func (p *Play) Due(held past.Period) bool {
	change := t0 + p.reworded*ms
	return change <= held.From || change > held.From+p.lasts*ms
}

// KeepsMembers reports whether one of them lasted long enough before its members changed.
func (p *Play) KeepsMembers(held past.Period) bool {
	first := (held.From - t0) / ms
	for slot := first - playSlot; p.lasts > 0 && slot <= first+p.lasts; slot += playSlot {
		if p.pattern && (p.at(slot).members != p.at(first).members || p.givesUpAt(slot)) {
			return false
		}
	}
	return true
}

// givesUpAt reports whether a member that has crashed may leave the group then.
func (p *Play) givesUpAt(slot int64) bool {
	return slices.ContainsFunc(p.players, func(a *player) bool {
		return a.crashes && beats{a.silence().last, a.silence().last + 2}.has(int(slot/playBeat))
	})
}

// LeavesUnheard reports whether a member ends in a stall. The group is then known by two names for a while.
func (p *Play) LeavesUnheard() bool {
	return p.pattern && slices.ContainsFunc(p.players, func(a *player) bool { return !a.crashes && a.stall.has(a.end()) })
}

// Steady reports whether a period has one set of members and one rule, and lacks no evidence.
func (p *Play) Steady(period past.Period) bool {
	first := (period.From - t0) / Slot * playSlot
	for slot := first; t0+slot*ms < period.To; slot += playSlot {
		if p.inDoubt(slot) || p.at(slot).members != p.at(first).members || slot == p.reworded && slot > first {
			return false
		}
	}
	return true
}

// Lasted returns the time from a violation's date until its first interval truly ended, or under `for` its stretch.
func (p *Play) Lasted(v *verdict.Verdict) past.Period {
	lasted := past.Period{From: v.From, To: p.ViolationAt(v.From).To}
	for i := 0; p.lasts == 0 && i < len(v.Intervals); i++ {
		in := &v.Intervals[i]
		var end int64
		for _, ev := range p.Events[in.Process] {
			if ev.Stream != in.Stream {
				continue
			}
			if end = ev.Time; ev.Seq > in.Seq && ev.HasState {
				break
			}
		}
		lasted.To = min(lasted.To, end)
	}
	return lasted
}

// AnyPeriod draws one whose ends lie well within slots.
func (p *Play) AnyPeriod() past.Period {
	from := t0 + p.Int64N(playBeats*playBeat/playSlot)*Slot + Slot/2
	return past.Between(from, from+1+p.Int64N(1<<p.IntN(10))*Slot)
}

// RulesAt returns those that applied at a time.
func (p *Play) RulesAt(at int64) *rules.Set {
	if at < t0+p.reworded*ms {
		return p.sets[0]
	}
	return p.sets[len(p.sets)-1]
}
