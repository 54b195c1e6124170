package rules

import (
	"strings"
	"testing"
)

func TestAFileOfTooManyValuesIsRefusedUnparsed(t *testing.T) {
	const values = 6_000_001
	for _, source := range []string{
		"rules: [" + strings.Repeat("a,", values) + "a]",
		"rules:\n" + strings.Repeat("-\n", values),
		strings.Repeat("a:\n", values),
	} {
		if _, err := Parse([]byte(source), ""); err == nil || !strings.Contains(err.Error(), "too many values") {
			t.Errorf("%.20q: %.200v", source, err)
		}
	}
}

func TestMistakesAreCollectedOnlyUpToALimit(t *testing.T) {
	source := "epsilon: 5ms\nrules: [{name: r, over: pairs, when: 'a.x == b.x', processes: [" + strings.Repeat("a,", 110_000) + "b]}]"
	if _, err := Parse([]byte(source), ""); err == nil || !strings.HasPrefix(err.Error(), "at least 100000 mistakes") {
		t.Errorf("%.200v", err)
	}
}
