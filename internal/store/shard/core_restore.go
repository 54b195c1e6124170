package shard

import (
	"math"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A restore loses whole runs of processes, of which a pattern then knows nothing. One false member still clears
// any other rule over all. But a count over a pattern cannot be clear in that time, unless its size says who is missing.

// restoredTime is the last time that the cluster was made from a backup.
type restoredTime struct {
	cluster uint64
	lost    event.Range
	// open is countsAnyone's cache, for a version of the rules.
	open    map[string]bool
	version uint64
}

// note says that a cluster began at one time from a backup of another. Until it knows when it began, that is 0.
func (r *restoredTime) note(cluster uint64, backedUp, began int64) {
	// Members are given as long to report as at any other time.
	const patience = int64(timeline.Patience)
	if r.cluster != cluster {
		r.cluster, r.lost = cluster, event.Range{Lo: backedUp - patience, Hi: math.MaxInt64}
	}
	if began != 0 {
		r.lost.Hi = min(r.lost.Hi, began+patience)
	}
}

// knows reports whether note can tell it nothing more of a cluster.
func (r *restoredTime) knows(cluster uint64) bool {
	return r.cluster == cluster && r.lost.Hi != math.MaxInt64
}

// emit passes on one of the engine's verdicts, with a gap for any lost time that it cannot call clear.
func (j *coreJudge) emit(v *verdict.Verdict) {
	lo, hi := max(v.From, j.restored.lost.Lo), min(v.To, j.restored.lost.Hi)
	if v.Status != verdict.Clear || lo >= hi || !j.restored.countsAnyone(j.m.Rules(), v.Rule) {
		j.m.emit(v)
		return
	}
	for i, span := range [...]event.Range{{Lo: v.From, Hi: lo}, {Lo: lo, Hi: hi}, {Lo: hi, Hi: v.To}} {
		part := *v
		if i == 1 {
			part = verdict.Verdict{Predicate: v.Predicate, Status: verdict.Uncertain, Reason: verdict.Gap, Message: "a restore may have lost members of this time"}
		}
		if part.Held = v.Held; span.Lo > v.From {
			part.Held = event.Range{}
		}
		if part.From, part.To, part.Ended = span.Lo, span.Hi, v.Ended && span.Hi == v.To; span.Lo < span.Hi {
			j.m.emit(&part)
		}
	}
}

// countsAnyone reports whether some kept version of a rule is a count or sum over a pattern, with no size.
func (r *restoredTime) countsAnyone(kept Rules, name string) bool {
	if r.version != kept.Version {
		r.version, r.open = kept.Version, map[string]bool{}
		for _, set := range kept.Sets() {
			for _, rule := range set.Rules {
				r.open[rule.Name] = r.open[rule.Name] || rule.Counts() && len(rule.Patterns) > 0 && rule.Size == 0
			}
		}
	}
	return r.open[name]
}

func (r *restoredTime) visit(c *serial.Codec) {
	serial.Ints(c, &r.cluster)
	serial.Ints(c, &r.lost.Lo, &r.lost.Hi)
}
