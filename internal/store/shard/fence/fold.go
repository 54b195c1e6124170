package fence

import "github.com/skewmon/skewmon/internal/model/verdict"

// cutFold publishes a fold that begins among the saved verdicts, and ends after them.
func (f *Fence) cutFold(p post, v *verdict.Verdict, via string, emit func(*verdict.Verdict)) post {
	if f.find(f.findings[f.nameOf(baseRule(v), v.Processes)], v) < 0 {
		head := *v
		head.Predicate, head.To = f.named(v.Rule+"/via/"+via, v.Predicate), p.reached
		emit(&head)
	}
	rest := verdict.Verdict{
		Predicate: v.Predicate, Status: verdict.Uncertain, Reason: verdict.Gap, From: p.published(), To: v.To,
		Message: "an upgrade has cut a fold short",
	}
	if rest.From < rest.To {
		emit(&rest)
	}
	// If no verdict follows at once, the violation that it cites still stands.
	p.standing = new(copyOf(v))
	p.standing.Folded, p.standing.To = false, 0
	p.newest, p.cutTo, p.violated = p.reached, max(p.cutTo, v.To), false
	return p
}
