package alert

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAnAlertStandsWhileItsEditedRuleWaitsOutItsFor(t *testing.T) {
	expectAlertToStand(t, knownbug.Open(t, "edit-resolves-alert"), testConfig.Hold, 2*time.Minute)
}

func TestAnAlertWithAShortHoldStandsWhileTheNextGroupForms(t *testing.T) {
	expectAlertToStand(t, knownbug.Open(t, "leaver-resolves-alert"), 3*time.Second, 5*time.Second)
}

// expectAlertToStand ends a violated group. For the time unseen, its successor has no verdict and is not in the status.
func expectAlertToStand(t *testing.T, bug *knownbug.Bug, hold, unseen time.Duration) {
	t.Helper()
	s, config := newScene(t), testConfig
	config.Hold = hold
	s.tracker = newTracker(&config)
	s.setRules(s.now, allWebs)
	s.see(group(verdict.Violated, "w1", "w2"))
	s.expect(0, "firing: all is violated by w1, w2: 0 proven, 1 possible")
	s.see(ended(group(verdict.Clear, "w1", "w2")))
	const step = 500 * time.Millisecond
	for passed := step; passed < unseen; passed += step {
		s.poll(shown(nil), false, s.now)
		for _, line := range s.after(step) {
			if strings.HasPrefix(line, resolved) {
				bug.Shows("sent %q after %v, though nothing was clear", line, passed)
			}
		}
	}
}
