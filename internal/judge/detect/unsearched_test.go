package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

var (
	sharpBounds  = measured(-50, 50)
	coarseBounds = measured(-100_000, 100_000)
)

// pairAnd lists some other processes, and then a and b.
func pairAnd(others int) (group []string) {
	for i := range others {
		group = append(group, fmt.Sprint("p", i))
	}
	return append(group, "a", "b")
}

func ruleOver(kind, name string, group []string) string {
	when := map[string]string{"pairs": "a.ch == b.ch", "all": "p.ch == -1"}[kind]
	return fmt.Sprintf("epsilon: 5ms\nrules:\n  - {name: %s, over: %s, processes: [%s], when: %s}\n", name, kind, strings.Join(group, ", "), when)
}

// beatOn saves a heartbeat of each process at once.
func (r *rig) beatOn(clock func(*event.Event), at int64, group ...string) {
	var events []*event.Event
	for _, process := range group {
		events = append(events, r.draft(process, at, clock))
	}
	r.saveAll(events)
}

func (r *rig) beginOn(clock func(*event.Event), group ...string) {
	for i, process := range group {
		r.send(process, 0, ch(int64(i)), clock)
	}
}

// beatsOn lets whole seconds pass.
func (r *rig) beatsOn(clock func(*event.Event), from, to int64, group ...string) {
	for at := from; at <= to; at += 1000 {
		r.beatOn(clock, at, group...)
		r.pass(time.Second)
	}
}

// quietChain sends a message from a to b through c with the SDK's stamps. No step of it is early.
func (r *rig) quietChain(origin, clock func(*event.Event), sent, received int64) {
	r.send("b", received, clock, heard(r.send("c", (sent+received)/2, clock, heard(r.send("a", sent, origin)), untimed)), untimed)
}

// expectAt checks what is said of a and b at a moment.
func (r *rig) expectAt(at int64, want verdict.Status) {
	r.Helper()
	if got := r.statusAt(at); got != want {
		r.Fatalf("it is %v at %d, want %v", got, at, want)
	}
}

func (r *rig) statusAt(at int64) verdict.Status {
	r.Helper()
	i := slices.IndexFunc(r.verdicts, func(v *verdict.Verdict) bool {
		return slices.Contains(v.Processes, "a") && slices.Contains(v.Processes, "b") && v.From <= t0+at*ms && t0+at*ms < v.To
	})
	if i < 0 {
		r.Fatalf("nothing covers %d", at)
	}
	return r.verdicts[i].Status
}

// eachChain runs a scenario with a chain that is early by 8 ms, and with one that is not early.
func eachChain(t *testing.T, play func(t *testing.T, kind string, takes int64, want verdict.Status)) {
	for _, kind := range []string{"pairs", "all"} {
		for takes, want := range map[int64]verdict.Status{-8: verdict.Uncertain, 2: verdict.Clear} {
			t.Run(fmt.Sprint(kind, takes), func(t *testing.T) {
				t.Parallel()
				play(t, kind, takes, want)
			})
		}
	}
}

func TestAChainCountsHoweverBusyTheRestOfALargeGroupIs(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	eachChain(t, func(t *testing.T, kind string, takes int64, want verdict.Status) {
		const others, rounds = 30, 1200
		group := pairAnd(others)
		r := newRig(t, ruleOver(kind, "many", group))
		r.beginOn(coarseBounds, group...)
		r.beatsOn(coarseBounds, 1000, 1000, group...)
		last := r.send("d", day)
		for at := int64(1000); at < 5000; at += 1000 {
			for i := range int64(others * rounds) {
				last = r.draft(group[i%others], at+1+i/others*998/rounds, coarseBounds, heard(last), untimed)
				r.offer(frameOf(last))
			}
			if at == 2000 {
				r.quietChain(coarseBounds, coarseBounds, 2950, 2950+takes)
			}
			r.beatsOn(coarseBounds, at+1000, at+1000, group...)
		}
		r.finish()
		r.expectAt(4500, want)
	})
}

func TestALaterRuleOverALargeGroupFollowsTheChainsToAnSDK(t *testing.T) {
	t.Parallel()
	eachChain(t, func(t *testing.T, kind string, takes int64, want verdict.Status) {
		group := pairAnd(20)
		r := newRig(t, ruleOver(kind, "first", []string{"x", "y"}))
		r.beginOn(coarseBounds, group...)
		r.quietChain(coarseBounds, coarseBounds, 300, 300+takes)
		r.beatsOn(coarseBounds, 1000, 1000, group...)
		r.apply(ruleOver(kind, "later", group), 1500)
		r.beatsOn(coarseBounds, 2000, 4000, group...)
		r.finish()
		r.expectAt(3000, want)
	})
}

func TestAChainFromAnUnmeasuredClockCountsUnderAFarDrag(t *testing.T) {
	t.Parallel()
	eachChain(t, func(t *testing.T, kind string, takes int64, want verdict.Status) {
		r := newRig(t, ruleOver(kind, "two", pairAnd(0)))
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2), coarseBounds)
		r.drag(coarseBounds, "c")
		r.quietChain(plainly, coarseBounds, 300, 300+takes)
		r.send("a", 1000)
		r.send("b", 1000, coarseBounds)
		r.finish()
		r.expectAt(900, want)
	})
}

func TestAnOverdueRelayThatDraggedAnSDKsHLCLeavesItInDoubt(t *testing.T) {
	t.Parallel()
	eachChain(t, func(t *testing.T, kind string, takes int64, want verdict.Status) {
		group := pairAnd(20)
		r := newRig(t, ruleOver(kind, "many", group))
		r.beginOn(coarseBounds, group...)
		// Either a is fast, or d is.
		sent := r.send("a", 292-takes, coarseBounds)
		r.send("a", 300, coarseBounds)
		relayed := r.draft("c", 296, coarseBounds, heard(sent), heard(r.send("d", 301, coarseBounds)), untimed)
		r.send("b", 292, coarseBounds, heard(relayed), untimed)
		r.beatsOn(coarseBounds, 1000, 9000, group...)
		r.save(relayed)
		r.beatsOn(coarseBounds, 10_000, 12_000, group...)
		r.finish()
		r.expectAt(2000, verdict.Uncertain)
		r.expectAt(11_500, want)
	})
}

func TestAChainCountsThatBeginsInAFrameYetToComeWithWiderBounds(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"pairs", "all"} {
		for _, others := range []int{0, 20} {
			t.Run(fmt.Sprint(kind, others), func(t *testing.T) {
				group, fine := pairAnd(others), measured(-1000, 1000)
				r := newRig(t, ruleOver(kind, "many", group))
				r.beginOn(fine, group...)
				r.beatsOn(fine, 1000, 2000, group...)
				// The last fine event of a is labelled after the receipt, though it came before.
				r.send("a", 2293, fine)
				sent := r.draft("a", 2300, coarseBounds)
				r.send("b", 2292, fine, heard(r.send("c", 2296, coarseBounds, heard(sent), untimed)), untimed)
				r.beatOn(fine, 2400, slices.Delete(slices.Clone(group), others, others+1)...)
				r.pass(time.Second)
				r.save(sent)
				for at := int64(3000); at <= 5000; at += 1000 {
					r.send("a", at, coarseBounds)
					r.beatsOn(fine, at, at, slices.Delete(slices.Clone(group), others, others+1)...)
				}
				r.finish()
				r.expectAt(4000, verdict.Uncertain)
			})
		}
	}
}

func TestAMatchDoesNotHideTheChainBeforeIt(t *testing.T) {
	t.Parallel()
	group := pairAnd(20)
	r := newRig(t, ruleOver("pairs", "many", group))
	r.beginOn(coarseBounds, group...)
	r.beatsOn(coarseBounds, 1000, 3000, group...)
	r.quietChain(coarseBounds, coarseBounds, 3100, 3092)
	r.send("a", 3500, ch(77), coarseBounds)
	r.send("b", 3500, ch(77), coarseBounds)
	r.send("a", 3600, ch(78), coarseBounds)
	r.beatsOn(coarseBounds, 4000, 6000, group...)
	r.finish()
	r.expectAt(5000, verdict.Uncertain)
}

func TestALaterRuleDoubtsWhatExpiredUnsearched(t *testing.T) {
	t.Parallel()
	held := func(events int, takes int64) func(*rig) {
		return func(r *rig) {
			relayed := []*event.Event{r.draft("c", 301, heard(r.send("a", 300)), heard(r.send("d", 350)))}
			for range events {
				relayed = append(relayed, r.draft("c", 301))
			}
			r.send("b", 300+takes, heard(r.saveAll(relayed)))
		}
	}
	for name, c := range map[string]struct {
		clock func(*event.Event)
		play  func(*rig)
		first []string
		want  verdict.Status
	}{
		"a long chain that is early":    {plainly, held(1000, -50), nil, verdict.Uncertain},
		"a long chain that is not":      {plainly, held(1000, 2), nil, verdict.Clear},
		"one that is too long":          {plainly, held(20_000, -50), nil, verdict.Uncertain},
		"and a later message":           {plainly, held(20_000, -50), nil, verdict.Clear},
		"one that a predicate followed": {plainly, held(20_000, 2), pairAnd(0), verdict.Clear},
		"one to the SDK":                {coarseBounds, func(r *rig) { r.quietChain(coarseBounds, coarseBounds, 300, 292) }, nil, verdict.Uncertain},
		"bounds confirm epsilon":        {sharpBounds, func(r *rig) { r.quietChain(coarseBounds, coarseBounds, 300, 292) }, nil, verdict.Clear},
	} {
		for _, kind := range []string{"pairs", "all"} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				first := c.first
				if first == nil {
					first = []string{"x", "y"}
				}
				r := newRig(t, ruleOver(kind, "first", first))
				r.beginOn(c.clock, "a", "b")
				c.play(r)
				r.beatsOn(c.clock, 1000, 3000, "a", "b")
				for _, process := range []string{"a", "b", "c"} {
					info, _ := r.Process(process)
					r.Expire(info.ID, info.Events-1)
				}
				if r.restore(); name == "and a later message" {
					r.send("b", 3101, heard(r.send("a", 3100)))
				}
				r.apply(ruleOver(kind, "later", pairAnd(0)), 3500)
				r.beatsOn(c.clock, 4000, 5000, "a", "b")
				r.finish()
				r.expectAt(4500, c.want)
			})
		}
	}
}

func TestDraggedHLCsRaiseNoPairsWhoseBoundsRuleOutAnEarlyChain(t *testing.T) {
	t.Parallel()
	group, roughly := pairAnd(30), measured(-2000, 2000)
	r := newRig(t, ruleOver("pairs", "many", group))
	r.beginOn(roughly, group...)
	last := r.send("d", day)
	for at := int64(1000); at <= 5000; at += 1000 {
		for _, process := range group {
			last = r.draft(process, at, roughly, heard(last), untimed)
			r.offer(frameOf(last))
		}
		r.pass(time.Second)
		if n := r.Running(); n > 0 {
			t.Fatalf("%d pairs are raised at %d", n, at)
		}
	}
}

func TestALaterRuleDoubtsAChainWhoseRelayAloneHasExpired(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"pairs", "all"} {
		for _, others := range []int{0, 20} {
			t.Run(fmt.Sprint(kind, others), func(t *testing.T) {
				group := pairAnd(others)
				r := newRig(t, ruleOver(kind, "first", []string{"x", "y"}))
				r.beginOn(coarseBounds, group...)
				r.quietChain(coarseBounds, coarseBounds, 300, 292)
				r.beatsOn(coarseBounds, 1000, 3000, append(pairAnd(others), "c")...)
				relay, _ := r.Process("c")
				r.Expire(relay.ID, relay.Events-1)
				r.apply(ruleOver(kind, "later", group), 3500)
				r.beatsOn(coarseBounds, 4000, 6000, group...)
				r.finish()
				r.expectAt(4500, verdict.Uncertain)
			})
		}
	}
}
