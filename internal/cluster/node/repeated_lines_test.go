package node_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestRepeatedLinesTakeFewCommitsAndAreStillCompared(t *testing.T) {
	t.Parallel()
	const count = 600
	m := startAll(plan(t, 1, 1, twoEdges))[0]
	line := func(seq, channel int) string {
		return event("p", seq, seq*1000, fmt.Sprintf(`"state":{"channel":%d}`, channel))
	}
	var first, second strings.Builder
	for seq := 1; seq <= count; seq++ {
		first.WriteString(line(seq, seq) + line(seq, seq))
		second.WriteString(line(count+seq, count+seq) + line(seq, seq))
	}
	before := m.metric("skewmon_shard_commit_index")
	m.send(first.String())
	m.send(second.String())
	if commits := m.metric("skewmon_shard_commit_index") - before; commits < 1 || commits > count/2 {
		t.Errorf("two requests took %v commits", commits)
	}
	const next = 2*count + 1
	_, err := m.Send(t.Context(), []byte(line(next, next)+line(next, next)+line(next, 0)+line(next+1, 0)))
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeConflict {
		t.Errorf("a repeat that differs gives %v", err)
	}
	body, err := m.Events(t.Context(), "p")
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	seq := 0
	for saved := range strings.Lines(string(text)) {
		if seq++; !strings.Contains(saved, fmt.Sprintf(`{"channel":%d}`, seq)) {
			t.Fatalf("event %d is %s", seq, saved)
		}
	}
	if err != nil || seq != next {
		t.Errorf("%d events are saved: %v", seq, err)
	}
}
