package web

import (
	"maps"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const chartSeconds = 120

// tally counts verdicts by the second of their `from`.
type tally struct {
	seconds map[int64]*[api.Grades]int
	// last is the second of the verdict that arrived last, and arrived is when that was.
	last    int64
	arrived time.Time
}

// chart holds a count of each grade for each second from Start.
type chart struct {
	Start  api.Time         `json:"start"`
	Counts map[string][]int `json:"counts"`
}

func (t *tally) add(v *verdict.Verdict, arrived time.Time) {
	t.second(v.From / int64(time.Second))[api.GradeOf(v)]++
	t.arrived = arrived
}

func (t *tally) second(second int64) *[api.Grades]int {
	t.last = second
	if counts := t.seconds[second]; counts != nil {
		return counts
	}
	if t.seconds == nil {
		t.seconds = map[int64]*[api.Grades]int{}
	}
	if len(t.seconds) > 8*chartSeconds {
		maps.DeleteFunc(t.seconds, func(s int64, _ *[api.Grades]int) bool { return max(s-second, second-s) > 2*chartSeconds })
	}
	t.seconds[second] = new([api.Grades]int)
	return t.seconds[second]
}

// chart ends at now, unless verdicts are arriving about another time altogether, as
// those of a replayed trace are.
func (t *tally) chart(now time.Time) chart {
	end := now.Unix()
	if now.Sub(t.arrived) < chartSeconds*time.Second && time.Unix(t.last, 0).Sub(t.arrived).Abs() > chartSeconds*time.Second && t.seconds[end-1] == nil {
		end = t.last
	}
	start := end - chartSeconds + 1
	c := chart{api.Time(start * int64(time.Second)), map[string][]int{}}
	for grade := range api.Grades {
		series := make([]int, chartSeconds)
		for i := range series {
			if counts := t.seconds[start+int64(i)]; counts != nil {
				series[i] = counts[grade]
			}
		}
		c.Counts[grade.String()] = series
	}
	return c
}
