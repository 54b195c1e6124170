package scenario

import (
	"strings"
	"testing"
)

func TestTooManyRunsAreRefused(t *testing.T) {
	_, err := Parse(Source{Text: "topology: {kind: ring, towers: 3}\ntrials: 100000\nfaults: [{kind: perturb, rate: 1, sweep: [2, 3, 4]}]"})
	if err == nil || !strings.Contains(err.Error(), "line 2: 100000 trials at each of 4 rates") {
		t.Errorf("got %v", err)
	}
}
