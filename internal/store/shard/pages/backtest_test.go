package pages_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/export"
	"github.com/skewmon/skewmon/internal/store/shard/pages/pagestest"
	"github.com/skewmon/skewmon/internal/testbed/clockworld"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

var seeds = flag.Uint64("stories", 1, "stories to play of each kind")

const (
	ms, t0 = coretest.Ms, coretest.T0
	clash  = "epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [a, b], when: a.k == b.k}]"
	anyTwo = "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['?'], at_least: 2, when: p.k == 1}]"
	// narrow is a measurement of a right clock.
	narrow = `"measured":{"wall":0,"bounds":[{"ref":7,"lo":-100000,"hi":100000}]}`
)

// cluster judges frames as they come, and is a past.Source of them.
type cluster struct {
	*coretest.Rig
	shard *pagestest.Shard
	names []string
	// newest has each process's last event.
	newest map[string]event.Event
}

func newCluster(t *testing.T, rules string) *cluster {
	t.Helper()
	return &cluster{Rig: coretest.NewRig(t, rules, core.Config{Cores: 1}), shard: pagestest.New(5*ms, 32), newest: map[string]event.Event{}}
}

func (c *cluster) must(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) save(f event.Frame) {
	if !slices.Contains(c.names, f.Process) {
		c.names = append(c.names, f.Process)
	}
	c.Save(f)
	c.must(c.shard.Save(f))
}

// send saves a history's next event, at a reading in milliseconds. It returns the fields by which another receives it.
func (c *cluster) send(process string, at int64, fields ...string) (heard string) {
	last := c.newest[process]
	incarnation, seq := max(last.Incarnation, 1), last.Seq+1
	if last.Last {
		incarnation, seq = incarnation+1, 1
	}
	head := fmt.Sprintf(`"process":%q,"incarnation":%d,"seq":%d,"time":%d`, process, incarnation, seq, t0+at*ms)
	line := "{" + strings.Join(append([]string{head}, fields...), ",") + "}"
	var ev event.Event
	c.must(jsonl.NewReader(strings.NewReader(line)).Next(&ev))
	ev.Measured.History, c.newest[process] = ev.Measured.N == 0, ev
	c.save(coretest.FrameOf(&ev))
	return fmt.Sprintf(`"hlc":[%[2]d,1],"received":[{%[1]s,"hlc":[%[2]d,0]}]`, head, ev.Time)
}

func k(value int) string { return fmt.Sprintf(`"state":{"k":%d}`, value) }

// during is the state that is 1 in some time, and otherwise 0.
func during(at, from, to int64) string { return k(map[bool]int{true: 1}[from <= at && at < to]) }

func (c *cluster) Plan(_ context.Context, of past.Selection) (plan past.Plan, _ error) {
	for _, name := range c.names {
		r := c.shard.Reader(name)
		x, _ := r.Excerpt(of)
		plan.Excerpts = append(plan.Excerpts, x)
		c.must(r.Err())
	}
	return plan, nil
}

func (c *cluster) Chunks(_ context.Context, asks []past.Ask) (answers [][]past.Chunk, _ error) {
	for _, ask := range asks {
		answers = append(answers, []past.Chunk{c.shard.Chunk(ask)})
	}
	return answers, nil
}

func (c *cluster) backtest(p past.Period) (found check.Summary, verdicts []verdict.Verdict) {
	c.Helper()
	b := check.Backtest{
		Rules: c.Config.Rules, Period: p, Source: c, Progress: func(int) {}, Quiet: func(*verdict.Verdict) bool { return true },
		Emit: func(v *verdict.Verdict) { verdicts = append(verdicts, *v.Clone()) },
	}
	plan, err := b.Plan(c.Context())
	c.must(err)
	found, err = b.Run(c.Context(), &plan)
	c.must(err)
	return found, verdicts
}

// checkExport judges the text of an export.
func (c *cluster) checkExport(p past.Period) (verdicts []verdict.Verdict) {
	c.Helper()
	plan, err := c.Plan(c.Context(), past.Selection{Period: p})
	c.must(err)
	var text strings.Builder
	c.must(export.Write(c.Context(), c, &plan, export.Options{}, func(lines []byte, _ int) error {
		_, err := text.Write(lines)
		return err
	}))
	_, err = check.Run(c.Context(), c.Config.Rules, strings.NewReader(text.String()), func(v *verdict.Verdict) { verdicts = append(verdicts, *v.Clone()) })
	c.must(err)
	return verdicts
}

func since(at int64) past.Period { return past.Between(t0+at*ms, t0+(at+60_000)*ms) }

// answers lists the violations that begin in a period, and what is said of some of its instants.
func answers(verdicts []verdict.Verdict, p past.Period) (all []string) {
	for _, v := range verdicts {
		if v.Status == verdict.Violated && past.Instant(v.From).Within(p) {
			all = append(all, fmt.Sprint(v.From-t0, " proven ", v.Proven, v.Intervals[0].Seq, v.Intervals[1].Seq))
		}
		for at := p.From + 1; at < p.To; at += 97 * ms {
			if v.Status != verdict.Violated && v.From <= at && at < v.To {
				all = append(all, fmt.Sprint(at-t0, v.Status, v.Reason))
			}
		}
	}
	slices.Sort(all)
	return all
}

// The faults of these clocks begin after 15 s, so most lie before the ranges.
func TestABacktestOrExportGivesWhatTheClusterGave(t *testing.T) {
	for i, family := range clockworld.Families {
		t.Run(family.Name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				c, now := newCluster(t, clash), time.Duration(0)
				for _, a := range family.Draw(seed + uint64(i+1)).Play() {
					c.Tick(max(a.At-now, 0))
					now = max(now, a.At)
					c.save(a.Frame)
				}
				c.shard.End()
				c.compare(seed, family, c.Finish())
			}
		})
	}
}

func (c *cluster) compare(seed uint64, family clockworld.Family, live []verdict.Verdict) {
	for from := int64(20_000); from < 110_000; from += 2 * 17_321 {
		p := past.Between(t0+from*ms, t0+(from+3000)*ms)
		_, backtested := c.backtest(p)
		// An export stops short at its range, so the ends of its last states need a wider one.
		exported := c.checkExport(past.Between(p.From-1000*ms, p.To+2000*ms))
		for reader, verdicts := range map[string][]verdict.Verdict{"a backtest": backtested, "an export": exported} {
			got, want := answers(verdicts, p), answers(live, p)
			for i := range min(len(got), len(want)) {
				// A file has its stamps in full, so check also knows the sender of an early message, for which epsilon then proves nothing.
				if family.Senders == clockworld.History && got[i] == strings.Replace(want[i], "proven true", "proven false", 1) {
					got[i] = want[i]
				}
			}
			if !slices.Equal(got, want) {
				c.Errorf("seed %d: from %d ms, %s adds %q and lacks %q", seed, from, reader, coretest.Without(got, want), coretest.Without(want, got))
			}
		}
	}
}

// The measured c writes to a, which is 300 ms slow, and restarts. It then holds together with b, whose clock is good too.
func TestABacktestBlamesNoMeasuredSenderForTheMessagesOfItsEarlierRun(t *testing.T) {
	t.Parallel()
	c := newCluster(t, anyTwo)
	c.send("a", 100, k(0))
	c.send("b", 400, k(0))
	c.send("a", 701, c.send("c", 1000, k(0), narrow))
	c.send("c", 1500, narrow, `"last":true`)
	for at := int64(3000); at <= 8000; at += 100 {
		c.send("a", at-300)
		c.send("b", at, during(at, 6000, 7000))
		c.send("c", at, during(at, 6000, 7000), narrow)
	}
	if whole, _ := c.backtest(since(0)); whole.Proven == 0 {
		t.Fatalf("the whole history gives %+v", whole)
	}
	if found, _ := c.backtest(since(5000)); found.Proven == 0 {
		t.Errorf("a backtest from after the restart gives %+v", found)
	}
}

// The measured c shows before a backtest's range that a is 300 ms slow, and leaves within it. a and b then hold at equal readings.
func TestABacktestKeepsTheDoubtOfAWitnessThatLeavesInItsRange(t *testing.T) {
	t.Parallel()
	c := newCluster(t, anyTwo)
	c.send("a", 100, k(0))
	c.send("b", 400, k(0))
	c.send("a", 701, c.send("c", 1000, k(0), narrow))
	for at := int64(1050); at <= 14_000; at += 50 {
		c.send("a", at, during(at, 13_000, 13_100))
		c.send("b", at, during(at, 13_000, 13_100))
		if at <= 11_000 {
			c.send("c", at, k(0), narrow, fmt.Sprint(`"last":`, at == 11_000))
		}
	}
	if slices.ContainsFunc(c.Finish(), func(v verdict.Verdict) bool { return v.Proven }) {
		t.Fatal("states that never met are proven")
	}
	// One sign of skew hides no violation, but it leaves no proof by epsilon, and nothing that needs a is clear.
	if found, _ := c.backtest(since(10_000)); found.Proven > 0 || found.Possible+found.Uncertain == 0 {
		t.Errorf("a backtest gives %+v", found)
	}
}

// a gave its state and its offset only once, and that event has expired.
func TestABacktestKnowsAStateAndAnOffsetWhoseEventHasExpired(t *testing.T) {
	t.Parallel()
	c := newCluster(t, clash)
	c.send("a", 0, k(1), `"offset":[0,0]`)
	c.send("b", 0, k(2), `"offset":[0,0]`)
	for at := int64(100); at <= 40_000; at += 100 {
		c.send("a", at)
		c.send("b", at)
	}
	c.shard.Expire("a", 300)
	// That is too brief for epsilon to prove.
	c.send("b", 40_100, k(1))
	c.send("b", 40_101, k(2))
	c.send("a", 40_200)
	c.send("b", 40_200)
	if c.shard.Reader("a").Describe().Expired == 0 {
		t.Fatal("nothing has expired")
	}
	found, verdicts := c.backtest(since(40_050))
	cited := verdicts[slices.IndexFunc(verdicts, func(v verdict.Verdict) bool { return v.Status == verdict.Violated })].Intervals[0]
	if found.Proven != 1 || found.Uncertain > 0 || cited.Seq != 1 || cited.Start != t0 {
		t.Errorf("a backtest gives %+v, and cites %+v", found, cited)
	}
}
