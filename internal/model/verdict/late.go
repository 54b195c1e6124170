package verdict

import "strings"

// Via follows a rule's name in the names of verdicts that are not on its predicates' own timelines.
const Via = "/via/"

// Late reports whether its verdicts are of time that was already published without them.
func (p *Predicate) Late() bool {
	return strings.Contains(p.Rule, Via) && !IsMember(p.Rule, p.Processes)
}
