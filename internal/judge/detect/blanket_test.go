package detect_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// setOff puts a measured clock so many microseconds ahead.
func setOff(ev *event.Event, by int64) {
	ev.Time += by * 1000
	measured(by-100, by+100)(ev)
}

func TestMembersWithStrayClocksCostByTheirNumber(t *testing.T) {
	for name, stray := range map[string]func(ev *event.Event, member, second int64){
		"drift": func(ev *event.Event, member, second int64) { setOff(ev, second*(600+member)*(member%4-2)) },
		"bad offset": func(ev *event.Event, _, _ int64) {
			ev.HasOffset, ev.Offset = true, event.Range{Lo: -20 * ms, Hi: 20 * ms}
		},
		"small step": func(ev *event.Event, _, second int64) {
			if setOff(ev, 7000); second == 0 {
				stepped(7)(ev)
			}
		},
		"unlike steps": func(ev *event.Event, member, second int64) {
			if setOff(ev, 20_000+1000*member); second == 0 {
				stepped(20 + member)(ev)
			}
		},
		"wrong at a restart": func(ev *event.Event, member, second int64) {
			if setOff(ev, 20_000+1000*member); second == 0 {
				restarted(ev)
			}
		},
	} {
		for _, option := range []string{"", "for: 1s, "} {
			t.Run(option+name, func(t *testing.T) {
				t.Parallel()
				var played *rig
				stored := storedFor(t, strings.Replace(anyPairs, "when:", option+"when:", 1), func(r *rig, ev *event.Event, member, second int64) bool {
					if played = r; member%2 == 1 {
						stray(ev, member, second)
					}
					return true
				})
				if stored >= 20 {
					t.Errorf("%d verdicts were stored for each member", stored)
				}
				for _, v := range played.verdicts {
					if v.Status == verdict.Uncertain && !slices.ContainsFunc(v.Processes, func(name string) bool { return name[len(name)-1]%2 == 1 }) {
						t.Fatalf("the good clocks of %v are in doubt", v.Processes)
					}
				}
			})
		}
	}
}

func TestMembersWhoseErrorsDependOnThePartnerCostByTheirNumber(t *testing.T) {
	t.Parallel()
	stored := storedFor(t, strings.Replace(anyPairs, "when: ", "when: a.ch > 0 && b.ch > 0 && ", 1), func(_ *rig, ev *event.Event, _, second int64) bool {
		if second == 0 {
			ev.State, _ = event.NewState()
		}
		return true
	})
	if stored >= 20 {
		t.Errorf("%d verdicts were stored for each member", stored)
	}
}

func TestPairsThatMatchedOnStrayClocksDoNotPileUp(t *testing.T) {
	t.Parallel()
	const members = 300
	r, rng := newRig(t, anyPairs), rand.New(rand.NewPCG(1, 31))
	r.config.EmitGroup = func(*verdict.GroupClear) {}
	r.restore()
	for second := range int64(40) {
		for i := range int64(members) {
			r.offer(frameOf(r.draft(fmt.Sprint("db-", i), 1000*second, ch(rng.Int64N(members)), around(0, 100), arrived(1000*second), func(ev *event.Event) {
				setOff(ev, -i%2*(20_000+100*i))
			})))
		}
		r.Tick(time.Second)
		r.settle()
	}
	if raised := r.MostPredicates() / members; raised >= 10 {
		t.Errorf("each member cost %d predicates", raised)
	}
}

// strayClock begins wrong and wanders. Now and then its path is slow, or it reports a wide offset.
type strayClock struct {
	off, last, rate, slow int64
	hedges                bool
}

// leadAstray gives such clocks to a third of a log's processes, and such paths to a few more.
func leadAstray(seed uint64) func(*event.Event) {
	rng, clocks := rand.New(rand.NewPCG(seed, 31)), map[string]*strayClock{}
	return func(ev *event.Event) {
		c := clocks[ev.Process]
		if c == nil {
			c = &strayClock{last: ev.Time, hedges: rng.IntN(10) == 0}
			if clocks[ev.Process] = c; rng.IntN(3) == 0 {
				c.off, c.rate = rng.Int64N(16*ms)-8*ms+rng.Int64N(5)/4*30*ms, rng.Int64N(1800)-900
			}
		}
		c.off, c.last = c.off+(ev.Time-c.last)*c.rate/1e6, ev.Time
		if rng.IntN(40) == 0 && seed%4 == 1 {
			c.slow = 8*ms - c.slow
		}
		if c.hedges && rng.IntN(8) == 0 {
			width := 40*ms + rng.Int64N(20*ms)
			ev.HasOffset, ev.Offset = true, event.Range{Lo: c.off - width, Hi: c.off + width}
		}
		if ev.Time += c.off; ev.Measured.N > 0 {
			b := &ev.Measured.Bounds[0]
			b.Lo, b.Hi = b.Lo+c.off, b.Hi+c.off+c.slow
		}
	}
}

func TestABlanketHidesNoViolationAndClearsNoDoubt(t *testing.T) {
	for _, kinds := range [][]string{{"lost"}, {"blip", "close"}, {"error"}, {"step"}, slices.Sorted(maps.Keys(troubles))} {
		for seed := range max(4**groupSeeds, 14) {
			// In the last, a path recovers between two rounds.
			if seed >= 4**groupSeeds && (seed != 13 || kinds[0] != "step") {
				continue
			}
			t.Run(fmt.Sprint(strings.Join(kinds, "-"), "/", seed), func(t *testing.T) {
				t.Parallel()
				source := "epsilon: %dms\nrules:\n  - {name: r, over: pairs, processes: ['p*'], when: a.ch > 3 && b.ch > 3 && a.ch == b.ch" + []string{"", ", for: 400ms"}[seed/2%2] + "}\n"
				log, seals := troubledLog(seed, kinds, leadAstray(seed))
				compareWithPairs(t, source, log, seals[:])
			})
		}
	}
}

func TestABlanketHidesNoViolationAmongMessages(t *testing.T) {
	const source = "epsilon: %dms\nfold: false\nrules:\n  - {name: r, over: pairs, processes: ['p*'], when: a.ch == b.ch}\n"
	var seed uint64
	for _, mishap := range []string{"fast", "slow", "blip", "loose", "coarse", "carried", "wall"} {
		for _, bounds := range []string{"none", "reported", "measured"} {
			for range *groupSeeds {
				seed++
				log := groupLog(seed, bounds, mishap)
				t.Run(fmt.Sprint(mishap, "/", bounds, "/", seed), func(t *testing.T) {
					skipIfShort(t)
					t.Parallel()
					compareWithPairs(t, source, log, make([][]seal, len(log)))
				})
			}
		}
	}
}

// compareWithPairs plays a log to a swamped group, and to one that raises every pair in doubt.
func compareWithPairs(t *testing.T, source string, log []entry, seals [][]seal) {
	t.Helper()
	pairwise, swamped, restless := newRig(t, fmt.Sprintf(source, 5)), newRig(t, fmt.Sprintf(source, 5)), newRig(t, fmt.Sprintf(source, 5))
	pairwise.doubtEachPair()
	either := absences{}
	for _, r := range []*rig{pairwise, swamped, restless} {
		if r != pairwise {
			r.config.Swamp()
			r.restore()
		}
		r.playTroubles(source, log, seals, r == restless, either)
	}
	if !reflect.DeepEqual(swamped.verdicts, restless.verdicts) || !bytes.Equal(swamped.Checkpoint(nil), restless.Checkpoint(nil)) {
		t.Error("the replicas differ")
	}
	violations, calm := swamped.violatedAndClear(either)
	wanted, allowed := pairwise.violatedAndClear(either)
	expectSame(t, texts(violations), texts(wanted))
	for _, v := range pairwise.verdicts {
		// A quiet pair could wait for the measurement that its predicate had to do without.
		if pair := fmt.Sprint(slices.Sorted(slices.Values(v.Processes))); strings.HasPrefix(v.Message, "a later verdict was due") {
			allowed[pair] = append(allowed[pair], event.Range{Lo: v.From, Hi: v.To})
		}
	}
	for pair, spans := range calm {
		if extra := joinRanges(without(spans, allowed[pair])); len(extra) > 0 {
			t.Fatalf("%s is clear from %d to %d", pair, extra[0].Lo-t0, extra[0].Hi-t0)
		}
	}
	if len(calm) < len(allowed)/4 {
		t.Errorf("%d pairs have clear time, of %d", len(calm), len(allowed))
	}
}
