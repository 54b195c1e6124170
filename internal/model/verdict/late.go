package verdict

import (
	"strconv"
	"strings"
)

// Via follows a rule's name in the names of verdicts that are not on its predicates' own timelines.
const Via = "/via/"

// Late reports whether its verdicts are of time that was already published without them.
func (p *Predicate) Late() bool {
	return strings.Contains(p.Rule, Via) && !IsMember(p.Rule, p.Processes)
}

// ProofApart is the name of a stretch's late proof that would be out of order under RULE/via/proof, given its date.
func ProofApart(rule string, from int64) string {
	return rule + Via + LateProof + "/" + strconv.FormatInt(from, 10)
}
