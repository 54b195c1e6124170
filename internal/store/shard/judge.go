package shard

import (
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// release is set by the linker, in the builds that tests run as real processes.
var release string

var builtJudge = map[string]Judge{"": CoreJudge, "next": NextJudge}[release]

// dated is a version of the rules, as a judge takes it.
type dated struct {
	entry.Rules
	set *rules.Set
	// exact keeps a new rule from reaching back into time that is judged, and due says that its date has come.
	exact, due bool
}
