package web

import (
	"maps"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// witnesses has the members that the latest violation of each count or sum cites. The status lists only the whole group.
type witnesses map[string]witness

type witness struct {
	from    int64
	members []string
	// total is a sum's, if that is known.
	total float64
}

func (w witnesses) note(v *verdict.Verdict) {
	if old, known := w[v.Rule]; v.Status != verdict.Violated || known && v.From < old.from {
		return
	}
	if cited := v.Cited(); len(cited) < len(v.Processes) {
		w[v.Rule] = witness{from: v.From, members: cited}
	} else {
		delete(w, v.Rule)
	}
}

// with returns a copy in which others take their rules' places.
func (w witnesses) with(others witnesses) witnesses {
	all := witnesses{}
	maps.Copy(all, w)
	maps.Copy(all, others)
	return all
}

// atFault returns the processes whose states make up a predicate's trouble.
func (w witnesses) atFault(p api.PredicateStatus) []string {
	if latest, known := w[p.Rule]; known && p.Grade() != api.GradeUncertain {
		return latest.members
	}
	return p.Processes
}
