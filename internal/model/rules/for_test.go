package rules

import (
	"strings"
	"testing"
)

func withFor(line string) (*Set, error) {
	return Parse([]byte("epsilon: 5ms\nrules:\n  - name: r\n    "+line+"\n    over: all\n    processes: [a]\n    when: p.up\n"), "")
}

func TestEachForIsSavedAndMakesAnotherVersion(t *testing.T) {
	var sets []*Set
	for _, line := range []string{"", "for: 0s", "for: 20ms"} {
		set, err := withFor(line)
		if err != nil {
			t.Fatal(err)
		}
		if saved, err := ParseSaved(set.Marshal()); err != nil || !set.Rules[0].SameCondition(&saved.Rules[0]) {
			t.Errorf("%q is saved as %s: %v", line, set.Marshal(), err)
		}
		for _, other := range sets {
			if set.Rules[0].SameCondition(&other.Rules[0]) {
				t.Errorf("%q is taken for %s", line, other.Marshal())
			}
		}
		sets = append(sets, set)
	}
}

func TestABadForIsRefusedWithItsLine(t *testing.T) {
	for _, value := range []string{"-1ms", "20", "721h", "[1s]", ""} {
		if _, err := withFor("for: " + value); err == nil || !strings.Contains(err.Error(), "line 4") {
			t.Errorf("for: %s gives %v", value, err)
		}
	}
}
