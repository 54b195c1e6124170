package released

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// rule is one version of one.
type rule struct {
	rules.Rule
	epsilon time.Duration
	// lasts says that it has a `for`, which clocks may show as so long.
	lasts  bool
	length int64
	// shares says that its condition needs a shared item, which adds to what is stored.
	shares bool
	// It applies since a label. inForce says that the newest version has it.
	since   int64
	inForce bool
}

func (c *checkpoint) detector() {
	// Counters, free slots and a hold.
	c.skip("3 [1] 5 (1 [s])")
	for range c.count() {
		c.int()
		c.patience = max(c.patience, c.int())
	}
	c.ints(3)
	c.ints(3 * c.count())
	c.skip("[1]")
	for _, p := range c.Processes {
		c.watchers(p)
	}
	c.skip("[1]")
	for range c.count() {
		var r *rule
		if c.present() {
			r = c.rule()
		}
		c.rules = append(c.rules, r)
	}
	inForce := c.count()
	for range inForce {
		r := c.ruleOf()
		r.inForce, c.InForce[r.Name] = true, r.since
	}
	c.skip("[1 [s] [s]]")
	for range c.count() {
		if at(c.reader, c.rules) != nil {
			c.skip("4 [1 [1]]")
		}
	}
	tenures := c.count()
	c.repeat(tenures, "1 [1] 4 [2] 1 [s] [s] 1")
	// Time that is owed to the dead. Their events from then are refused now.
	c.skip("[1 [1] 2]")
	c.predicates()
	c.ints(inForce + tenures)
	// Predicates that have ended.
	c.skip("[2] 1 [s [s] [1] 4]")
	c.Restored, c.Lost = c.uint(), c.span()
	c.Tombstones.Visit(c.Codec)
	c.skip("[3]")
	for range c.count() {
		c.retrial()
	}
}

// ruleOf reads a reference to one.
func (c *checkpoint) ruleOf() *rule {
	if r := at(c.reader, c.rules); r != nil {
		return r
	}
	c.Fail(errors.New("a rule is missing"))
	return &rule{}
}

func (c *checkpoint) rule() *rule {
	r := &rule{Rule: rules.Rule{Name: c.text(), When: c.text(), Over: rules.Scope(c.int())}}
	r.epsilon = time.Duration(c.int())
	c.skip("1 s")
	r.Greatest = event.State{Shape: c.text(), Values: []byte(c.text())}
	c.skip("[s s s s]")
	r.lasts, r.length = c.present(), c.int()+c.int()
	c.ints(2)
	r.AtLeast, r.Sum, r.Above = int(c.int()), c.text(), math.Float64frombits(c.uint())
	c.skip("[1]")
	r.since = c.int()
	// The rest of its group, its meter of storms, and its newest witnesses.
	c.skip("3 [2] 192 [7]")
	r.shares = r.When != "" && r.Compiled().NewSharing(rules.RoleA|rules.RoleB) != nil
	if c.present() {
		c.join(r)
	}
	return r
}

// join is how a large rule judges the pairs that have no predicate.
func (c *checkpoint) join(r *rule) {
	c.int()
	var quiet []Task
	for range c.count() {
		if !c.present() {
			continue
		}
		if task, open := c.guest(r); open {
			quiet = append(quiet, task)
		}
	}
	if r.Over == rules.Pairs {
		c.ints(4)
		interval := "v"
		if byElement := c.present(); byElement {
			interval = "v 1"
		}
		c.skip("2 [" + interval + "] [v]")
	}
	c.skip("[s] 1")
	until := c.int()
	c.skip("8 " + recent + "[1] [1] [2]")
	for _, task := range quiet {
		if task.From < until {
			c.add(task, r)
		}
	}
}

// guest is a member of a join. It reports whether that has quiet pairs with time left.
func (c *checkpoint) guest(r *rule) (_ Task, open bool) {
	p := c.process()
	c.skip("1 v")
	label, _, f := c.int(), c.int(), c.flags()
	c.ints(13)
	to, end := label+c.int(), label+c.int()
	c.skip("3 " + recent)
	if doubted := c.flags().has(1); doubted {
		c.int()
	}
	if c.int(); r.shares {
		c.skip("[6] [1]")
	}
	c.skip("1 [3]")
	stints := c.count()
	c.repeat(stints, "3 (1)")
	c.ints(3 * stints)
	c.skip("(5)")
	to = max(to, p.First)
	task := Task{Processes: []string{p.Name}, Quiet: true, From: to, Reached: to, Begun: f.has(0)}
	if missed := c.present(); missed {
		_, back, _ := c.int(), c.int(), c.int()
		task.From, task.Late = min(to, back), true
		c.skip("[s]")
	}
	c.skip("2 [3 s 1]")
	loose := f.has(1)
	return task, !loose && p.Events > 0 && task.From < end
}

// retrial is a search of an `all` rule's past, for members whose events have come late, or may yet.
func (c *checkpoint) retrial() {
	r, from := c.ruleOf(), int64(Never)
	c.skip("3 [s]")
	for range c.count() {
		c.skip("s 1")
		from = min(from, c.span().Lo)
	}
	// A count has gone on without these members.
	for range c.count() {
		name, owed := c.text(), c.span()
		if slices.ContainsFunc(c.Processes, func(p *Process) bool { return p.Name == name }) {
			from = min(from, max(owed.Lo, owed.Hi-c.patience))
		}
	}
	c.skip("[1] 1")
	if from != Never {
		c.add(Task{Wide: true, Late: true, From: from, Reached: from}, r)
	}
}
