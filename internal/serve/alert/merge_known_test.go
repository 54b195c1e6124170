package alert

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// One receiver was down while an episode ended and the next began, so its state still has the first.
func TestNewURLsKeepTheEpisodeThatStands(t *testing.T) {
	bug := knownbug.Open(t, "new-urls-resolve-standing")
	stateWith := func(id string, idle time.Duration) []byte {
		open := &episode{Episode: Episode{ID: id, Kind: Violated, Rule: "r", Status: firing}, Announced: true}
		state, _ := json.Marshal(savedState{Version: stateVersion, Episodes: []savedEpisode{{State: open, Idle: idle}}})
		return state
	}
	ended, standing := stateWith("ended", time.Minute), stateWith("standing", 0)
	for _, states := range [][][]byte{{standing, ended}, {ended, standing}} {
		text, err := mergeStates(states)
		if err != nil {
			t.Fatal(err)
		}
		merged, err := parseState(text)
		if err != nil {
			t.Fatal(err)
		}
		if slices.ContainsFunc(merged.Strays, func(e *episode) bool { return e.ID == "standing" }) {
			bug.Shows("the standing episode is resolved, and the ended one is kept")
		}
	}
}
