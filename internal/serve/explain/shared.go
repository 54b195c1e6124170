package explain

import (
	"encoding/json"
	"fmt"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Shared is what a field of the first cited state has in common with one of the second.
type Shared struct {
	Fields [2]string       `json:"fields"`
	Items  json.RawMessage `json:"items"`
}

// nameShared adds what the lists of a pair's violation have in common. The rule is nil if it is no longer kept.
func (e *Explanation) nameShared(r *rules.Rule, v *verdict.Verdict) {
	if r == nil || len(v.Intervals) != 2 {
		return
	}
	a, b := &v.Intervals[0], &v.Intervals[1]
	for _, s := range r.Shared(a.State, b.State) {
		e.Shared = append(e.Shared, Shared{s.Fields, jsonl.AppendItems(nil, s.Items, len(s.Items))})
		e.Why += fmt.Sprintf(" Both `%s` of %s and `%s` of %s have %s.", s.Fields[0], a.Process, s.Fields[1], b.Process, jsonl.AppendItems(nil, s.Items, jsonl.ItemsShown))
	}
}
