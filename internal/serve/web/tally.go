package web

import (
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	chartSeconds = 120
	recentRows   = 25
	rowProcesses = 3
)

// tally counts verdicts by the second of their `from`, and keeps the newest of
// each kind apart, so that a flood of one kind does not hide the others.
type tally struct {
	seconds map[int64]*[kindCount]int
	// last is the second of the verdict that arrived last.
	last   int64
	recent [kindCount]struct {
		rows [recentRows]row
		next int
	}
	count int
}

// row is one verdict in the page's list.
type row struct {
	Cursor    string   `json:"cursor"`
	Kind      string   `json:"kind"`
	Rule      string   `json:"rule"`
	Processes []string `json:"processes"`
	// Others counts the processes left out.
	Others int      `json:"others"`
	From   api.Time `json:"from"`
	Note   string   `json:"note"`
	order  int
}

// chart holds a count of each kind for each second from Start.
type chart struct {
	Start     api.Time `json:"start"`
	Proven    []int    `json:"proven"`
	Possible  []int    `json:"possible"`
	Uncertain []int    `json:"uncertain"`
}

func (t *tally) add(v *verdict.Verdict, cursor string) {
	k := kindOf(v)
	t.second(v.From / int64(time.Second))[k]++
	shown := min(len(v.Processes), rowProcesses)
	recent := &t.recent[k]
	t.count++
	recent.rows[recent.next] = row{cursor, kindNames[k], v.Rule, v.Processes[:shown], len(v.Processes) - shown, api.Time(v.From), note(v), t.count}
	recent.next = (recent.next + 1) % recentRows
}

func note(v *verdict.Verdict) string {
	switch {
	case v.Status == verdict.Uncertain:
		return v.Reason.String()
	case v.Folded:
		return "folded"
	case v.Measured:
		return "measured"
	default:
		return "declared"
	}
}

func (t *tally) second(second int64) *[kindCount]int {
	t.last = second
	if counts := t.seconds[second]; counts != nil {
		return counts
	}
	if t.seconds == nil {
		t.seconds = map[int64]*[kindCount]int{}
	}
	if len(t.seconds) > 8*chartSeconds {
		maps.DeleteFunc(t.seconds, func(s int64, _ *[kindCount]int) bool { return max(s-second, second-s) > 2*chartSeconds })
	}
	t.seconds[second] = new([kindCount]int)
	return t.seconds[second]
}

// chart ends at now, unless the verdicts are about another time altogether, as
// those of a replayed trace are.
func (t *tally) chart(now time.Time) chart {
	end := now.Unix()
	if t.count > 0 && max(end-t.last, t.last-end) > chartSeconds && t.seconds[end-1] == nil {
		end = t.last
	}
	start := end - chartSeconds + 1
	c := chart{api.Time(start * int64(time.Second)), make([]int, chartSeconds), make([]int, chartSeconds), make([]int, chartSeconds)}
	for i := range chartSeconds {
		if counts := t.seconds[start+int64(i)]; counts != nil {
			c.Proven[i], c.Possible[i], c.Uncertain[i] = counts[kindProven], counts[kindPossible], counts[kindUncertain]
		}
	}
	return c
}

// rows lists the kept verdicts, newest first.
func (t *tally) rows() []row {
	rows := []row{}
	for k := range t.recent {
		rows = append(rows, t.recent[k].rows[:]...)
	}
	rows = slices.DeleteFunc(rows, func(r row) bool { return r.order == 0 })
	slices.SortFunc(rows, func(a, b row) int { return b.order - a.order })
	return rows
}
