package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Transcript writes verdicts as a story expects them. It leaves out what a story should not depend
// on: the order among predicates, the order of their members, and where spans are cut.
func Transcript(verdicts []verdict.Verdict) string {
	timelines := map[string][]verdict.Verdict{}
	for _, v := range verdicts {
		name := v.Rule + " " + strings.Join(slices.Sorted(slices.Values(v.Processes)), ",")
		timelines[name] = join(timelines[name], v)
	}
	var b strings.Builder
	for _, name := range slices.Sorted(maps.Keys(timelines)) {
		for i := range timelines[name] {
			fmt.Fprintln(&b, name, describe(&timelines[name][i]))
		}
	}
	return b.String()
}

func join(timeline []verdict.Verdict, v verdict.Verdict) []verdict.Verdict {
	if v.Status == verdict.Violated || len(v.Intervals) > 0 {
		return append(timeline, v)
	}
	if v.From == v.To {
		return timeline
	}
	if len(timeline) > 0 {
		last := &timeline[len(timeline)-1]
		if last.Status == v.Status && last.Reason == v.Reason && last.To == v.From {
			last.To = v.To
			return timeline
		}
	}
	return append(timeline, v)
}

func describe(v *verdict.Verdict) string {
	when, what := Millis(v.From-Origin), v.Status.String()
	if v.To != 0 {
		when += ".." + Millis(v.To-Origin)
	}
	switch v.Status {
	case verdict.Violated:
		what = jsonl.Certainty(v.Proven)
	case verdict.Uncertain:
		what = v.Reason.String()
	case verdict.Clear:
	}
	var cited []string
	for _, x := range v.Intervals {
		if x.Incarnation == 1 {
			cited = append(cited, fmt.Sprintf("%s/%d", x.Process, x.Seq))
		} else {
			cited = append(cited, fmt.Sprintf("%s:%d/%d", x.Process, x.Incarnation, x.Seq))
		}
	}
	slices.Sort(cited)
	return strings.Join(append([]string{when, what}, cited...), " ")
}
