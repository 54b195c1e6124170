package detect

import "github.com/skewmon/skewmon/internal/model/rules"

// overruns lists the predicates that have no end, though the newest rules do not call for them
// or another does their work. There should be none.
func (d *Detector) overruns() (list []*predicate) {
	present := map[*rule]bool{}
	for _, r := range d.rules {
		present[r] = true
	}
	searching := map[*rule]bool{}
	for p := range d.live {
		switch r := p.rule; {
		case p.belated() || p.term != forever:
		case !present[r]:
			list = append(list, p)
		case r.over != rules.All:
		case searching[r] || !r.searchesWith(p):
			list = append(list, p)
		default:
			searching[r] = true
		}
	}
	return list
}

// searchesWith reports whether p may be the search of an `all` rule's newest group.
func (r *rule) searchesWith(p *predicate) bool {
	if len(r.group.Patterns) > 0 {
		return r.whole == nil || p == r.whole
	}
	return p.identity() == identify(r.name, r.group.Processes)
}
