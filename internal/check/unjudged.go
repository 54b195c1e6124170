package check

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A predicate is judged only while all its streams run. Silence must not
// pass for clear, so what lies beyond that is reported here.

// raggedEnd is how long before the others a stream may stop, as when a file is cut, and leave no gap.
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

// cutShort selects the members whose streams may leave a pair of the group unjudged, so that the other pairs need no look.
func cutShort(members []member, hiding map[[2]string]bool) func(member) bool {
	began, end := int64(math.MinInt64), int64(math.MinInt64)
	for _, m := range members {
		began, end = max(began, m.first), max(end, m.last)
	}
	hides := map[string]bool{}
	for pair := range hiding {
		hides[pair[0]] = true
	}
	return func(m member) bool {
		return !m.leaves && m.last <= began || !m.ended && m.last < end-raggedEnd || hides[m.name]
	}
}

// reportUnjudged follows the judge's last verdicts.
func (c *checker) reportUnjudged(set *rules.Set, lives map[string]*life, tails tails) {
	for i := range set.Rules {
		r := &set.Rules[i]
		if r.Counts() {
			c.reportUnjudgedCount(r, group(r, lives), tails, set.Epsilon)
			continue
		}
		var hiding map[[2]string]bool
		if r.Over != rules.All {
			hiding = tails.hidingPairs(set, r, lives)
		}
		for members := range predicates(set, r, lives, cutShort(group(r, lives), hiding)) {
			gap, found := unjudged(members)
			if r.Over == rules.All {
				found = found || tails.hidesFromAll(r, members)
				members = slices.DeleteFunc(members, func(m member) bool { return m.leaves && m.last <= gap.From })
			} else {
				found = found || hiding[topology.Key(members[0].name, members[1].name)]
			}
			if found {
				c.reportGap(gap, c.covered.find(r.Name, names(members), set.Epsilon))
			}
		}
	}
}

// reportUnjudgedCount covers a count whose verdicts stop with its first stream, as when another begins only after that,
// or the rest end soon after. Otherwise the judge goes on without the streams that stop.
func (c *checker) reportUnjudgedCount(r *rules.Rule, members []member, tails tails, epsilon time.Duration) {
	hides := tails.hidesFromAll(r, members)
	if gap, found := unjudged(members); found && len(r.Patterns) == 0 || hides {
		members = slices.DeleteFunc(members, func(m member) bool { return m.leaves && m.last <= gap.From })
		if before := c.covered.find(r.Name, names(members), epsilon); before.until <= gap.From || hides && before.until < gap.To {
			c.reportGap(gap, before)
		}
	}
}

func (c *checker) reportGap(gap verdict.Verdict, before reach) {
	gap.Predicate, gap.From = before.predicate, max(gap.From, before.until)
	gap.To = max(gap.To, gap.From+1)
	c.leadIn.pass(&gap, c.show)
}

// covered keeps how far each predicate's verdicts reach, so that a gap can follow them in order.
type covered struct {
	// byID is moved to byName when that is first needed, which for most traces is never.
	// The pairs of a large group, whose IDs are not small, go there at once.
	byID   []reach
	byName map[string]reach
}

type reach struct {
	predicate *verdict.Predicate
	until     int64
}

func nameOf(rule string, processes []string) string {
	return rule + "\x00" + strings.Join(slices.Sorted(slices.Values(processes)), "\x00")
}

func (c *covered) note(v *verdict.Verdict) {
	if v.ID >= verdict.SharedIDs {
		c.raise(reach{v.Predicate, max(v.From, v.To)})
		return
	}
	for int(v.ID) >= len(c.byID) {
		c.byID = append(c.byID, reach{until: math.MinInt64})
	}
	c.byID[v.ID] = reach{v.Predicate, max(c.byID[v.ID].until, v.From, v.To)}
}

func (c *covered) raise(r reach) {
	if c.byName == nil {
		c.byName = map[string]reach{}
	}
	name := nameOf(r.predicate.Rule, r.predicate.Processes)
	if known, ok := c.byName[name]; !ok || known.until <= r.until {
		c.byName[name] = r
	}
}

// find returns the reach of a predicate, which is made if it has had no verdict.
func (c *covered) find(rule string, processes []string, epsilon time.Duration) reach {
	for _, r := range c.byID {
		if r.predicate != nil {
			c.raise(r)
		}
	}
	c.byID = c.byID[:0]
	if known, ok := c.byName[nameOf(rule, processes)]; ok {
		return known
	}
	return reach{&verdict.Predicate{ID: verdict.SharedIDs, Rule: rule, Processes: processes, Epsilon: epsilon}, math.MinInt64}
}
