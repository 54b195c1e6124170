package placement

import (
	"crypto/sha256"
	"runtime"
	"sync"
	"weak"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// A million edges take half a second to lay out, in which a replica saves nothing. So a node does that once for all its
// replicas, and can do it beforehand.

const leastShared = 50_000

type borderKey struct {
	set  weak.Pointer[rules.Set]
	plan [sha256.Size]byte
}

// knownBorders maps a borderKey to a *sharedBorders, for as long as its rules are in use.
var knownBorders sync.Map

type sharedBorders struct {
	once sync.Once
	borders
}

// bordersOnce returns what find does, which must depend only on the plan and the rules.
func bordersOnce(plan *Plan, set *rules.Set, find func() borders) borders {
	if len(set.AllEdges()) < leastShared {
		return find()
	}
	key := borderKey{weak.Make(set), sha256.Sum256(plan.Marshal())}
	stored, known := knownBorders.LoadOrStore(key, new(sharedBorders))
	if !known {
		runtime.AddCleanup(set, func(key borderKey) { knownBorders.Delete(key) }, key)
	}
	shared := stored.(*sharedBorders)
	shared.once.Do(func() { shared.borders = find() })
	return shared.borders
}
