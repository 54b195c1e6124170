package check

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The detector judges a predicate only while all its streams run. Silence must not
// pass for clear, so what lies beyond that is reported here.

// raggedEnd is how much earlier than another a stream may stop, as when a file is cut.
const raggedEnd = int64(time.Second)

// unjudged returns the span of a predicate that its streams leave unknown, if they do.
func unjudged(members []member) (gap verdict.Verdict, found bool) {
	// Judging stops with the first stream that ends while it is still a member.
	stop, silent := int64(math.MaxInt64), int64(math.MaxInt64)
	began, end := int64(math.MinInt64), int64(math.MinInt64)
	for _, m := range members {
		began, end = max(began, m.first), max(end, m.last)
		if !m.leaves {
			stop = min(stop, m.last)
		}
		if !m.ended {
			silent = min(silent, m.last)
		}
	}
	gap = verdict.Verdict{Status: verdict.Uncertain, Reason: verdict.Gap, From: stop, To: end}
	return gap, began >= stop || silent < end-raggedEnd
}

// reportUnjudged follows the detector's last verdicts.
func (c *checker) reportUnjudged(set *rules.Set, lives map[string]*life) {
	for i := range set.Rules {
		r := &set.Rules[i]
		for members := range predicates(set, r, lives) {
			gap, found := unjudged(members)
			if !found {
				continue
			}
			if r.Over == rules.All {
				members = slices.DeleteFunc(members, func(m member) bool { return m.leaves && m.last <= gap.From })
			}
			before := c.covered.find(r.Name, names(members), set.Epsilon)
			gap.Predicate, gap.From = before.predicate, max(gap.From, before.until)
			gap.To = max(gap.To, gap.From+1)
			c.publish(&gap)
		}
	}
}

// covered keeps how far each predicate's verdicts reach, so that a gap can follow them in order.
type covered struct {
	byID []reach
	// byName is made from byID when it is first needed, which for most traces is never.
	byName map[string]reach
}

type reach struct {
	predicate *verdict.Predicate
	until     int64
}

func (c *covered) note(v *verdict.Verdict) {
	for int(v.ID) >= len(c.byID) {
		c.byID = append(c.byID, reach{until: math.MinInt64})
	}
	c.byID[v.ID] = reach{v.Predicate, max(c.byID[v.ID].until, v.From, v.To)}
}

// find returns the reach of a predicate, which is made if it has had no verdict.
func (c *covered) find(rule string, processes []string, epsilon time.Duration) reach {
	name := func(rule string, processes []string) string {
		return fmt.Sprintf("%q%q", rule, slices.Sorted(slices.Values(processes)))
	}
	if c.byName == nil {
		c.byName = map[string]reach{}
		for _, r := range c.byID {
			if r.predicate != nil {
				c.byName[name(r.predicate.Rule, r.predicate.Processes)] = r
			}
		}
	}
	if known, ok := c.byName[name(rule, processes)]; ok {
		return known
	}
	return reach{&verdict.Predicate{ID: uint32(len(c.byID)), Rule: rule, Processes: processes, Epsilon: epsilon}, math.MinInt64}
}
