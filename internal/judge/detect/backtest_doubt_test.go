package detect_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/check"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// homes is a past.Source that reads each process from its rig.
type homes map[string]*rig

func (h homes) Plan(_ context.Context, of past.Selection) (plan past.Plan, _ error) {
	for _, name := range slices.Sorted(maps.Keys(h)) {
		x, _ := h[name].Excerpt(name, of, 0, 0)
		for _, other := range h {
			x.Convict(other.Convictions(name, of.From))
		}
		plan.Excerpts = append(plan.Excerpts, x)
	}
	return plan, nil
}

func (h homes) Chunks(_ context.Context, asks []past.Ask) (answers [][]past.Chunk, _ error) {
	for _, ask := range asks {
		home := h[ask.Process]
		info, _ := home.Process(ask.Process)
		var c past.Chunk
		for c.End <= ask.Pos {
			_, frames, err := home.history.Chunk(info.ID, c.End)
			if err != nil {
				return nil, err
			}
			c = past.Chunk{Pos: c.End, End: c.End, After: past.Earliest, Frames: frames}
			for _, f := range frames {
				c.End += uint64(f.Count)
			}
		}
		answers = append(answers, []past.Chunk{c})
	}
	return answers, nil
}

// backtest judges the time from a reading on by the rig's rules.
func (r *rig) backtest(source homes, from int64) (found check.Summary, violations []*verdict.Verdict) {
	r.Helper()
	b := check.Backtest{
		Rules: r.config.Rules, Period: past.Between(t0+from*ms, t0+(from+60_000)*ms), Source: source, Progress: func(int) {},
		Quiet: func(*verdict.Verdict) bool { return false },
		Emit: func(v *verdict.Verdict) {
			if v.Status == verdict.Violated {
				violations = append(violations, v.Clone())
			}
		},
	}
	plan, err := b.Plan(r.Context())
	if err == nil {
		found, err = b.Run(r.Context(), &plan)
	}
	if err != nil {
		r.Fatal(err)
	}
	return found, violations
}

// The measured c writes to a, which is 300 ms slow, and restarts. It then holds together with b, whose clock is good too.
func TestABacktestBlamesNoMeasuredSenderForTheMessagesOfItsEarlierRun(t *testing.T) {
	t.Parallel()
	r, gauge := groupRig(t, "processes: ['?'], at_least: 2"), measured(-100, 100)
	r.leaveAfterShowing(-300, gauge)
	r.send("c", 3000, restarted, ch(0), gauge)
	for at := int64(3100); at <= 8000; at += 100 {
		state := ch(between(6000, 7000, 1)(at))
		r.send("a", at-300)
		r.send("b", at, state)
		r.send("c", at, state, gauge)
	}
	source := homes{"a": r, "b": r, "c": r}
	r.finish()
	if whole, _ := r.backtest(source, 0); len(r.certainties()) == 0 || whole.Proven == 0 {
		t.Fatalf("the whole history has no violation:\n%s", r.transcript())
	}
	if found, _ := r.backtest(source, 5000); found.Proven == 0 {
		t.Errorf("a backtest from after the restart gives %+v", found)
	}
}

// The measured c shows before a backtest's range that a is 300 ms slow, and leaves within it. a and b then hold at equal readings.
func TestABacktestKeepsTheDoubtOfAWitnessThatLeavesInItsRange(t *testing.T) {
	t.Parallel()
	for _, homeLacksWitness := range []bool{false, true} {
		r, home, gauge := groupRig(t, "processes: ['?'], at_least: 2"), newRig(t, clash), measured(-100, 100)
		send := func(process string, at int64, parts ...func(*event.Event)) *event.Event {
			ev := r.send(process, at, parts...)
			if process == "a" || !homeLacksWitness {
				home.save(ev)
			}
			return ev
		}
		send("a", 100, ch(0))
		send("b", 400, ch(0))
		send("a", 701, heard(send("c", 1000, ch(0), gauge)))
		for at := int64(1050); at <= 14_000; at += 50 {
			state := ch(between(13_000, 13_100, 1)(at))
			send("a", at, state)
			if send("b", at, state); at < 11_000 {
				send("c", at, ch(0), gauge)
			} else if at == 11_000 {
				send("c", at, ends, gauge)
			}
		}
		if r.finish(); len(r.certainties()) > 0 {
			t.Fatalf("states that never met:\n%s", r.transcript())
		}
		// One sign of skew hides no violation, but it leaves no proof by epsilon, and nothing that needs a is clear.
		if found, _ := r.backtest(homes{"a": home, "b": r, "c": r}, 10_000); found.Proven > 0 || found.Possible+found.Uncertain == 0 {
			t.Errorf("if a's home lacks the witness: %t, a backtest gives %+v", homeLacksWitness, found)
		}
	}
}

// a gave its state and its offset only once, and that event has expired.
func TestABacktestKnowsAStateAndAnOffsetWhoseEventHasExpired(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	exact := func(ev *event.Event) { ev.HasOffset = true }
	r.send("a", 0, ch(1), exact)
	r.send("b", 0, ch(2), exact)
	for at := int64(100); at <= 40_000; at += 100 {
		r.beat(at, "a", "b")
	}
	r.pass(10 * time.Second)
	r.expireAll()
	// That is too brief for epsilon to prove.
	r.send("b", 40_100, ch(1))
	r.send("b", 40_101, ch(2))
	r.beat(40_200, "a", "b")
	if r.Describe("a").Expired == 0 {
		t.Fatal("nothing has expired")
	}
	found, violations := r.backtest(homes{"a": r, "b": r}, 40_050)
	if found.Proven != 1 || found.Uncertain > 0 || violations[0].Intervals[0].Seq != 1 || violations[0].Intervals[0].Start != t0 {
		t.Errorf("a backtest gives %+v, with %+v", found, violations)
	}
}
