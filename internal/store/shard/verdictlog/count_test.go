package verdictlog

import (
	"bytes"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestVerdictsThatCiteSomeOfTheirProcessesShareASlot(t *testing.T) {
	group := &verdict.Predicate{Rule: "two", Processes: []string{"a", "b", "c", "d"}}
	var list []verdict.Verdict
	var batch Batch
	for i, cited := range []string{"cadb", "db", "ab", "bd", "cd", "c"} {
		v := verdict.Verdict{Predicate: group, Status: verdict.Violated, From: int64(i)}
		for _, process := range cited {
			v.Intervals = append(v.Intervals, verdict.Interval{Stream: event.Stream{Process: string(process), Incarnation: uint64(i + 1)}, Seq: 3, Open: true})
		}
		if i < 2 {
			v.Total = 0.1 * float64(i+1)
		}
		list = append(list, v)
		batch.Add(uint64(i), &v)
	}
	read := 0
	err := ReadBatch(batch.Bytes(), func(ordinal uint64, v *verdict.Verdict) {
		read++
		line := jsonl.AppendVerdict(nil, v, "")
		parsed, _, err := jsonl.ParseVerdict(line)
		if err != nil || parsed.Total != list[ordinal].Total || !bytes.Equal(line, jsonl.AppendVerdict(nil, &list[ordinal], "")) {
			t.Errorf("read %+v, want %+v", *v, list[ordinal])
		}
	})
	if err != nil || read != len(list) || len(batch.slots) != 1 {
		t.Errorf("read %d verdicts, with %d slots: %v", read, len(batch.slots), err)
	}
}
