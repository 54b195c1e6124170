package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A last frame that is late looks like a freeze, and a busy host closes thousands of members so. Each pair of
// such a member is skewed from its last good event on, whatever the partner does. So its pairs stay quiet, and
// the guest says from when. Those that may match are raised as ever, and find the doubt for themselves.

// manyGuests is the size of group up to which a doubt may as well be stored for each pair.
const manyGuests = 256

// sumsUpDoubts reports whether a join's members may be in doubt with their pairs quiet. Without
// EmitGroup, that changes nothing for a reader.
func (d *Detector) sumsUpDoubts(j *join) bool {
	return j.registry != nil && !d.config.pairwise && (len(j.guests) > manyGuests || d.config.EmitGroup == nil)
}

// noteLastDoubt marks the guest as Doubted, if its events from e on end its stint, at position stop, and have nothing odd but a bad clock.
func (g *guest) noteLastDoubt(d *Detector, prev, e track.At, stop uint64) {
	if g.pending || g.Doubted || stop == math.MaxUint64 || g.track.Silenced() || !prev.OK() || !d.sumsUpDoubts(g.rule.join) {
		return
	}
	for ; e.OK() && e.Has(track.Bad) && !e.Has(track.Odd&^track.Bad|track.Unjudged); e = e.Next() {
		// A doubt that takes no time is given some by the pairs.
		if e.Pos() == stop-1 && e.Label() > prev.Label() {
			g.Doubted, g.DoubtFrom, g.unsure = true, prev.Label(), max(g.unsure, e.Label()+g.rule.reach())
			return
		}
	}
}

// oddities returns those of some flags that only the guest's pairs can judge.
func (g *guest) oddities(flags track.Flags) track.Flags {
	if g.Doubted {
		return flags &^ track.Bad
	}
	return flags
}

// emitDoubts publishes the own span of each member whose gap or doubt a round is the first to reach. A doubt
// goes on to where the member is settled, since one that joins by then may have overlapped it.
func (d *Detector) emitDoubts(r *rule, c *verdict.GroupClear) {
	rest := r.join.restUntil()
	for i := range c.Members {
		for k := range c.Members[i].Stints() {
			if len(c.Members[i].Troubles) > 0 {
				d.emitTroubles(r, c.Members[i].During(k), rest)
			}
			if c.Members[i].Stint(k).Doubted {
				d.emitDoubt(r, c.Members[i].During(k))
			}
		}
	}
}

func (d *Detector) emitDoubt(r *rule, m verdict.StintView) {
	from := max(m.DoubtFrom, m.Since, m.From)
	to := min(m.Settled, m.To)
	if from >= to || m.Since >= m.End {
		return
	}
	d.emitOwnSpan(r, m.Name, &verdict.Verdict{
		Reason: verdict.Skew, From: from, To: to, Ended: to == m.Settled, Message: "it left with its clock in doubt, which holds for each of its pairs",
	})
}

// emitOwnSpan completes an uncertain span that stands for all of a member's pairs.
func (d *Detector) emitOwnSpan(r *rule, member string, v *verdict.Verdict) {
	v.Predicate, v.Status = d.newName(r, verdict.MemberRule(r.name, d.shard()), []string{member}), verdict.Uncertain
	hash := hashOf(v.Predicate)
	d.endings.raise(hash, v.From)
	v.From = d.endings.reached[hash]
	v.To = max(v.To, v.From+1)
	d.config.Emit(v)
}

func (d *Detector) shard() int {
	if d.config.Shard == nil {
		return 0
	}
	return d.config.Shard()
}
