package web

import (
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// witnesses has the members that the latest violation of each count or sum cites. The status lists only the whole group.
type witnesses map[string]witness

type witness struct {
	from    int64
	members []string
}

func (w witnesses) note(v *verdict.Verdict) {
	if old, known := w[v.Rule]; v.Status != verdict.Violated || known && v.From < old.from {
		return
	}
	if cited := v.Cited(); len(cited) < len(v.Processes) {
		w[v.Rule] = witness{v.From, cited}
	} else {
		delete(w, v.Rule)
	}
}

// current leaves out the rules with `for`. A stretch has one verdict, whose members may have recovered since.
func (w witnesses) current(set *rules.Set) witnesses {
	kept := witnesses{}
	for i := 0; set != nil && i < len(set.Rules); i++ {
		if latest, known := w[set.Rules[i].Name]; known && !set.Rules[i].Lasts {
			kept[set.Rules[i].Name] = latest
		}
	}
	return kept
}

// atFault returns the processes whose states make up a predicate's trouble.
func (w witnesses) atFault(p api.PredicateStatus) []string {
	if latest, known := w[p.Rule]; known && p.Grade() != api.GradeUncertain {
		return latest.members
	}
	return p.Processes
}
