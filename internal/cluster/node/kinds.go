package node

import (
	"slices"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// A pair belongs to a shard by its processes, and an `all` rule by its name. No reader could put the verdicts of a name
// in order that changed between the two. One shard may split later, so that is refused on any number.

// checkKinds is given the names that have verdicts in some shard, though no version that is kept has them.
func checkKinds(current shard.Rules, next map[string]bool, forgotten []string) error {
	before := current.Wide()
	for name, wide := range next {
		if was, known := before[name]; known && was != wide {
			return api.Errorf(api.CodeBadInput, "the name %q is or was that of a rule of another kind, and cannot change to or from `over: all`, "+
				"since its verdicts could then be read out of order; give it a new name", name)
		} else if !known && slices.Contains(forgotten, name) {
			return api.Errorf(api.CodeBadInput, "a former rule named %q still has verdicts, and may have been of another kind; give this one a new name", name)
		}
	}
	return nil
}

// forgottenAmong lists the names whose verdicts have outlived all the versions that had them.
func (h *held) forgottenAmong(names []string) (forgotten []string) {
	known := new(h.Machine.Rules()).Wide()
	for _, count := range h.Machine.Verdicts().Counts() {
		_, kept := known[count.Rule]
		if !kept && slices.Contains(names, count.Rule) && h.Machine.KeepsVerdictsOf(count.Rule) {
			forgotten = append(forgotten, count.Rule)
		}
	}
	return forgotten
}
