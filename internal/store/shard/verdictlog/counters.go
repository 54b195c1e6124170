package verdictlog

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Count is how many verdicts of one kind a rule has ever had. Those of
// RULE/via/C count towards RULE.
type Count struct {
	Rule       string
	Status     verdict.Status
	Proven     bool
	Reason     verdict.Reason
	Likelihood verdict.Likelihood
	N          uint64
}

type tally struct {
	of [len(kinds)]atomic.Uint64
	// bytes is what the rule has stored since the last TakeSizes. It is no part of the state.
	bytes atomic.Int64
}

type counters struct {
	mu    sync.Mutex
	rules map[string]*tally
	// pending has yet to be added to one of those. An atomic sum for each verdict would wait for all the writer's stores.
	pending      [len(kinds)]uint64
	pendingBytes int
	pendingFor   *tally
}

// count takes effect at the next addUp. Only the writer may call either. A verdict that extends another adds only its bytes.
func (c *counters) count(t *tally, k kind, extends bool, bytes int) {
	if t != c.pendingFor {
		c.addUp()
		c.pendingFor = t
	}
	if c.pendingBytes += bytes; !extends {
		c.pending[k]++
	}
}

func (c *counters) addUp() {
	if c.pendingBytes > 0 {
		c.pendingFor.bytes.Add(int64(c.pendingBytes))
		c.pendingBytes = 0
	}
	for k, n := range &c.pending {
		if n > 0 {
			c.pendingFor.of[k].Add(n)
			c.pending[k] = 0
		}
	}
}

func countedAs(rule string) string {
	rule, _, _ = strings.Cut(rule, "/via/")
	return rule
}

func (c *counters) tally(rule string) *tally {
	rule = countedAs(rule)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rules[rule] == nil {
		c.rules[rule] = new(tally)
	}
	return c.rules[rule]
}

func (c *counters) each(visit func(rule string, k kind, n uint64)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, rule := range slices.Sorted(maps.Keys(c.rules)) {
		for k := range kinds {
			if n := c.rules[rule].of[k].Load(); n > 0 {
				visit(rule, kind(k), n)
			}
		}
	}
}

// Counts lists the counts that are not zero, by rule. Two may differ only in N.
// Expiry does not lower them.
func (l *Log) Counts() (counts []Count) {
	l.table.each(func(rule string, k kind, n uint64) {
		counts = append(counts, Count{rule, kinds[k].status, kinds[k].proven, kinds[k].reason, kinds[k].likelihood, n})
	})
	return counts
}

// TakeSizes adds to sizes the bytes that each rule has appended since the last call or Open. Any goroutine may call it.
func (l *Log) TakeSizes(sizes map[string]int64) {
	c := &l.table.counters
	c.mu.Lock()
	defer c.mu.Unlock()
	for rule, t := range c.rules {
		if bytes := t.bytes.Swap(0); bytes > 0 {
			sizes[rule] += bytes
		}
	}
}

// ResetCounts starts them again from zero.
func (l *Log) ResetCounts() {
	l.table.addUp()
	l.table.each(func(rule string, k kind, _ uint64) { l.table.rules[rule].of[k].Store(0) })
}

func (c *counters) append(b []byte) []byte {
	var list []byte
	c.each(func(rule string, k kind, n uint64) {
		list = varint.AppendUints(varint.AppendBytes(list, rule), uint64(k), n)
	})
	return varint.AppendBytes(b, list)
}

func (c *counters) read(r *varint.Reader) {
	c.mu.Lock()
	c.rules = map[string]*tally{}
	c.mu.Unlock()
	for list := varint.NewReader(r.Bytes()); list.Len() > 0; {
		c.tally(list.Text()).of[list.Uint()%uint64(len(kinds))].Store(list.Uint())
	}
}
