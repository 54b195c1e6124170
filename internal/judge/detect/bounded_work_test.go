package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// crowdAndBystanders has one over the pairs of a group, and one over the bystanders x and y.
func crowdAndBystanders(group, when string) string {
	return fmt.Sprintf(`epsilon: 5ms
rules:
  - {name: crowd, over: pairs, processes: [%s], when: '%s'}
  - {name: other, over: pairs, processes: [x, y], when: a.ch == b.ch}
`, group, when)
}

type crowdRig struct {
	*rig
	size int64
}

func newCrowd(t *testing.T, size int64, source string) crowdRig {
	c := crowdRig{newRig(t, source), size}
	c.config.EmitGroup = func(*verdict.GroupClear) {}
	c.restore()
	for at := int64(0); at <= 2000; at += 1000 {
		c.change(at)
		c.settle()
	}
	return c
}

// change gives each member a channel of its own, and takes one step.
func (c crowdRig) change(at int64) {
	for i := range c.size {
		c.offer(frameOf(c.draft(fmt.Sprint("p", i), at, ch(i))))
	}
	c.Tick(time.Second)
	c.stepOnce()
}

func (r *rig) stepOnce() {
	r.Helper()
	if _, err := r.Step(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) crowdViolations() (n int) {
	for _, v := range r.verdicts {
		if v.Rule == "crowd" && v.Status == verdict.Violated {
			n++
		}
	}
	return n
}

func (c crowdRig) expectFewPairs() {
	c.Helper()
	if made := c.Running(); made > int(c.size*c.size/16) {
		c.Fatalf("%d pairs of %d members were raised at once", made, c.size)
	}
}

// expectClash gives two members a negative channel.
func (c crowdRig) expectClash(at int64) {
	c.Helper()
	c.offer(frameOf(c.draft("p7", at, ch(-1))))
	c.offer(frameOf(c.draft("p290", at, ch(-1))))
	c.change(at + 500)
	if c.settle(); c.crowdViolations() != 1 {
		c.Errorf("want one violation, got %v", violationsOf(c.rig))
	}
}

func TestWideningALargeGroupRaisesFewPairs(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 400, crowdAndBystanders("'p*'", "a.ch == b.ch"))
	c.SetRules(parse(t, crowdAndBystanders("'p*', 'u*'", "a.ch == b.ch")), t0+2500*ms)
	c.expectFewPairs()
	c.expectClash(3000)
}

func TestARuleWithNoIndexRaisesPairsOnlyAsItCanPay(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 300, crowdAndBystanders("'p*'", "a.ch == b.ch"))
	c.SetRules(parse(t, crowdAndBystanders("'p*'", "a.ch + b.ch < -1")), t0+2500*ms)
	c.change(3000)
	c.expectFewPairs()
	c.expectClash(3200)
}

func TestARuleWithNoIndexOverThousandsGoesOnlySoFarIntoDebt(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	c := newCrowd(t, 5000, clash)
	if c.SetRules(parse(t, crowdAndBystanders("'p*'", "a.ch + b.ch < -1")), t0+2500*ms); c.Running() > 300_000 {
		t.Errorf("%d pairs were raised at once", c.Running())
	}
}

func TestADistanceBesideAnEqualityStillSparesTheWork(t *testing.T) {
	t.Parallel()
	r := newRig(t, crowdAndBystanders("p0, p1", "math.abs(a.ch - b.ch) <= 2 && a.ch % 2 == b.ch % 2"))
	random := rand.New(rand.NewPCG(1, 1))
	for i := range int64(2) {
		for _, f := range r.burst(fmt.Sprint("p", i), 2000, event.Range{Hi: 4 * ms}, func() func(*event.Event) { return ch(1000*i + random.Int64N(900)) }) {
			r.offer(f)
		}
		r.offer(frameOf(r.draft(fmt.Sprint("p", i), 100, ch(-50))))
		r.offer(frameOf(r.draft(fmt.Sprint("p", i), 200)))
	}
	for range 5 {
		r.stepOnce()
	}
	if r.crowdViolations() != 1 || slices.Contains(r.Slow(), "crowd") {
		t.Errorf("after five steps:\n%s", r.transcript())
	}
}

func TestWideningAGroupOfAbsentMembersRaisesFewPairs(t *testing.T) {
	t.Parallel()
	var names []string
	for i := range 1500 {
		names = append(names, fmt.Sprint("p", i))
	}
	group := strings.Join(names, ", ")
	c := crowdRig{newRig(t, crowdAndBystanders(group, "a.ch == b.ch")), 1500}
	c.config.EmitGroup = func(*verdict.GroupClear) {}
	c.restore()
	c.SetRules(parse(t, crowdAndBystanders(group+", u", "a.ch == b.ch")), t0+2500*ms)
	c.expectFewPairs()
	// They begin under the old version, which must still judge them.
	c.change(0)
	c.expectClash(1000)
}

func TestACostlyConditionOverAllDelaysOnlyItsRule(t *testing.T) {
	t.Parallel()
	const twice = "p.k.exists(x, p.k.filter(y, y == x).size() > 1)"
	keys := func(step uint64) func(*event.Event) {
		var list event.ListBuilder
		for i := range uint64(20) {
			_ = list.Add(event.Value{Kind: event.Int, Bits: i * step})
		}
		state, _ := event.NewState(event.Field{Name: "k", Value: list.Value()})
		return func(ev *event.Event) { ev.HasState, ev.State = true, state }
	}
	for _, form := range []string{"when: '%s'", "at_least: 2, when: '%s'", "above: 1, sum: '%s ? 1 : 0'"} {
		all := newTwins(t, clash+fmt.Sprintf("  - {name: costly, over: all, processes: [v, w], "+form+"}\n", twice))
		r, evaluated := all[0], all[0].CountEvaluations()
		var found []string
		note := func() {
			for _, v := range r.verdicts {
				if v.Status == verdict.Violated {
					found = append(found, fmt.Sprint(v.Rule, " ", (v.From-t0)/ms))
				}
			}
		}
		for at := int64(0); at < 3000; at += 300 {
			var frames []event.Frame
			for _, process := range []string{"v", "w"} {
				frames = append(frames, r.burst(process, 200, event.Range{Lo: at * ms, Hi: (at + 200) * ms}, func() func(*event.Event) { return keys(1) })...)
				if at == 2400 {
					frames = append(frames, frameOf(r.draft(process, at+250, keys(0))))
				}
			}
			all.save(append(frames, frameOf(r.draft("a", at, ch(2400))), frameOf(r.draft("b", at+100, ch(at)))))
			note()
			all.apply(func(r *rig) { r.Tick(300 * time.Millisecond) })
			note()
			all[2].restore()
		}
		if *evaluated > 1000 || !slices.Contains(found, "clash 2500") || !slices.Equal(r.Slow(), []string{"costly"}) {
			t.Errorf("%s: %d of 4000 states are evaluated, %v are slow, and the violations are %v", form, *evaluated, r.Slow(), found)
		}
		for len(r.Slow()) > 0 {
			all.apply(func(r *rig) { _, _ = r.StepOn(100) })
			note()
			all[2].restore()
		}
		if found = slices.DeleteFunc(found, func(v string) bool { return strings.HasPrefix(v, "clash") }); !slices.Equal(found, []string{"costly 2650"}) {
			t.Errorf("%s: it has caught up with %v", form, found)
		}
	}
}
