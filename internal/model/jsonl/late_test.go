package jsonl_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestOnlyAVerdictOfPublishedTimeIsLate(t *testing.T) {
	for _, c := range []struct {
		rule      string
		processes []string
		late      bool
	}{
		{"clash", []string{"a", "b"}, false},
		{"clash/via/c", []string{"a", "b"}, true},
		{"clash/via/proof", []string{"a", "b"}, true},
		{verdict.MemberRule("clash", 0), []string{"a"}, false},
	} {
		line := jsonl.AppendVerdict(nil, &verdict.Verdict{Predicate: &verdict.Predicate{Rule: c.rule, Processes: c.processes}}, "")
		read, _, err := jsonl.ParseVerdict(line)
		if err != nil || read.Late() != c.late || strings.Contains(string(line), `"late":true`) != c.late {
			t.Errorf("%s: %v", line, err)
		}
	}
}
