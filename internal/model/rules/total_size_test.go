package rules

import (
	"fmt"
	"strings"
	"testing"
)

func TestConditionsThatWouldTakeTooLongToCompileAreRefused(t *testing.T) {
	t.Parallel()
	file := func(rules int) []byte {
		source := []byte("epsilon: 5ms\nrules:\n")
		for i := range rules {
			source = fmt.Appendf(source, "  - {name: r%d, over: all, processes: [x], when: 'p.s == \"%s\"'}\n", i, strings.Repeat("é", maxWhenRunes-9))
		}
		return source
	}
	if _, err := Parse(file(64), ""); err != nil {
		t.Error(err)
	}
	if _, err := Parse(file(65), ""); err == nil || !strings.Contains(err.Error(), "262144 characters") {
		t.Errorf("got %v", err)
	}
	if _, err := ParseSaved(file(65)); err != nil {
		t.Errorf("rules that an earlier release accepted: %v", err)
	}
}
