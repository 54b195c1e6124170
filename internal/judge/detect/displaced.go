package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A verdict is displaced if its name has passed its date. It is published as a late one, and nothing follows to end it.

// displace renames v, and gives a violation from a group's own search its end.
func (d *Detector) displace(p *predicate, v *verdict.Verdict) {
	w, all := p.body.(*wide)
	own := all && !past.Late(v)
	v.Predicate = d.viaFirst(p, v)
	if own && v.Status == verdict.Uncertain && v.Message == "" {
		// Reports take a late doubt without a message for a repeat.
		v.Message = "a late member has shown this since the rule changed"
	}
	if !own || v.Status != verdict.Violated || v.Folded || len(v.Intervals) == 0 {
		return
	}
	cited, until := past.CitedEnd(v), w.nextChange()
	for _, in := range v.Intervals {
		// A failure of History is kept, and Step reports it.
		end, _ := d.Ending(in.Stream, in.Seq)
		until = min(until, max(end.Label, cited))
	}
	if v.Until = max(until, v.From+1); p.rule.duration.set {
		// Its Held was of the stretch before. Its own comes with its extension.
		v.Held = event.Range{Lo: v.From, Hi: v.From}
	}
	mark := &p.rule.published[len(p.rule.published)-1]
	*mark = p.rule.markOf(v)
	mark.displaced = true
}

func (p *predicate) mayBeDisplaced() bool {
	return p.rule.over == rules.All && p.term != forever && !p.belated()
}

// extendDisplaced takes a stretch that is over. If its verdict was displaced, it publishes the time after the intervals that were cited.
func (d *Detector) extendDisplaced(p *predicate, v *verdict.Verdict) {
	r, whole := p.rule, p.rule.markOf(v)
	i := slices.IndexFunc(r.published, func(old witnessMark) bool {
		return old.displaced && old.hash == whole.hash && whole.from < old.to && old.to < whole.to-r.reach()
	})
	if i < 0 {
		return
	}
	part := whole.extensionOf(v, r.published[i].to, whole.to, r.published[i:i+1])
	part.Predicate, r.published[i].to = d.viaFirst(p, v), whole.to
	d.keepInOrder(p, part)
	d.config.Emit(part)
}

// viaFirst returns the name RULE/via/MEMBER for v.
func (d *Detector) viaFirst(p *predicate, v *verdict.Verdict) *verdict.Predicate {
	return d.newName(p.rule, v.Rule+"/via/"+slices.Min(v.Processes), v.Processes)
}
