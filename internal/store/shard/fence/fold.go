package fence

import (
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// cutFold publishes a fold that begins among the saved verdicts, and ends after them.
func (f *Fence) cutFold(p post, v *verdict.Verdict, via string, emit func(*verdict.Verdict)) post {
	found := f.findings[f.nameOf(baseRule(v), v.Processes)]
	rest := verdict.Verdict{Status: verdict.Uncertain, Reason: verdict.Gap, Message: "an upgrade has cut a fold short"}
	if v.Last != nil && v.Last.From >= p.reached {
		// The rest is a fold of its own. The one that the whole cites is mostly saved.
		rest = *v.Last
		rest.Folded, rest.Until, rest.Since, rest.Margins, rest.Held = true, v.Until, 0, verdict.Margins{}, event.Range{}
	}
	if !v.Restated && f.find(found, v) < 0 && f.citesOf(v) != f.citesOf(&rest) {
		head := *v
		head.Predicate, head.To = f.named(v.Rule+"/via/"+via, v.Predicate), p.reached
		emit(&head)
	}
	rest.Predicate, rest.From, rest.To = v.Predicate, p.published(), v.To
	if rest.From < rest.To {
		emit(&rest)
	}
	// If no verdict follows at once, the violation that it cites still stands.
	p.standing = v.Clone()
	p.standing.Folded, p.standing.To, p.standing.Last = false, 0, nil
	p.newest, p.cutTo, p.violated = p.reached, max(p.cutTo, v.To), false
	return p
}
