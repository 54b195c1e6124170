package detect_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// cutFleet is a group of which some are cut off until they are sealed. They then send their backlog as a new incarnation.
type cutFleet struct {
	seed     uint64
	members  int
	channels int64
	listed   bool
	// churns says that some join late, and some leave.
	churns bool
	// relapses says that each closes and restarts early in its backlog.
	relapses bool
	// changeAt is when the rule changes, if it does.
	changeAt int64
}

// heldState is an interval in true milliseconds, under the name by which it is cited.
type heldState struct {
	process, name string
	ch            int64
	event.Range
}

type cutMember struct {
	name string
	// cuts lists the times in which it saves nothing. It has made its events up to at.
	cuts  []event.Range
	at    int64
	state *heldState
	// leaves is when it closes for good.
	leaves int64
	// resent counts its events since it was sealed, if it relapses.
	relapses bool
	resent   int
}

func (f cutFleet) source(epsilon int) string {
	names := []string{"'db-*'"}
	if f.listed {
		names = nil
		for i := range f.members {
			names = append(names, fmt.Sprint("db-", i))
		}
	}
	return fmt.Sprintf("epsilon: %dms\nmax_silence: 3s\nfold: false\nrules: [{name: r, over: pairs, processes: [%s], when: a.ch == b.ch}]", epsilon, strings.Join(names, ", "))
}

// play returns the saved states.
func (f cutFleet) play(r *rig, restless bool) (states []*heldState) {
	const step, end = 250, 40_000
	rng, members := rand.New(rand.NewPCG(f.seed, 35)), make([]*cutMember, f.members)
	for i := range members {
		m := &cutMember{name: fmt.Sprint("db-", i), at: rng.Int64N(step), leaves: math.MaxInt64, relapses: f.relapses}
		if f.churns && i%5 == 3 {
			m.leaves = 3000 + rng.Int64N(25_000)
		} else if f.churns && i%10 == 4 {
			m.at += rng.Int64N(15_000)
		}
		for from := 2000 + rng.Int64N(1+int64(f.seed%2)*4000); i%2 == 1 && len(m.cuts) <= i%8/7*int(f.seed%2); from += 500 + rng.Int64N(2000) {
			m.cuts = append(m.cuts, event.Range{Lo: from, Hi: from + 5500 + rng.Int64N(8000)})
			from = m.cuts[len(m.cuts)-1].Hi
		}
		members[i] = m
	}
	for now := int64(0); now < end; now += step {
		if f.changeAt > 0 && now == f.changeAt {
			r.config.Rules = parse(r, f.source(6))
			r.SetRules(r.config.Rules, t0+(now+2000)*ms)
		}
		for _, m := range members {
			cut := slices.ContainsFunc(m.cuts, func(c event.Range) bool { return c.Lo <= now && now < c.Hi })
			for sent := 0; !cut && m.at <= now && sent < 12; sent++ {
				if state := m.send(r, rng, f.channels); state != nil {
					states = append(states, state)
				}
			}
		}
		r.Tick(step * time.Millisecond)
		if r.settle(); restless && now%(7*step) == 0 {
			r.restore()
		}
	}
	return states
}

// send saves the member's next event, and returns any state that it opens.
func (m *cutMember) send(r *rig, rng *rand.Rand, channels int64) (opened *heldState) {
	parts, channel, changes := []func(*event.Event){around(0, 100)}, rng.Int64N(channels), rng.IntN(3) == 0
	const closesAt = 2
	info, _ := r.Process(m.name)
	if info.Sealed || m.resent == closesAt {
		parts, m.state = slices.Insert(parts, 0, restarted), nil
	}
	if m.relapses && (info.Sealed || m.resent > 0) {
		m.resent++
	}
	if changes = changes || m.state == nil; changes {
		parts = append(parts, ch(channel))
	}
	if m.at >= m.leaves || m.resent == closesAt {
		parts = append(parts, ends)
	}
	ev := r.draft(m.name, m.at, parts...)
	if r.offer(frameOf(ev)); m.state != nil {
		m.state.Hi = m.at
	}
	if changes {
		opened = &heldState{m.name, fmt.Sprint(ev.Stream, ev.Seq), channel, event.Range{Lo: m.at, Hi: m.at}}
		m.state = opened
	}
	if m.at += 20 + rng.Int64N(600); ev.Last && m.at >= m.leaves {
		m.at = math.MaxInt64
	}
	return opened
}

// auditStates checks that every true overlap is cited and is in no clear span, and that nothing else is cited. It returns how many are cited twice.
func (r *rig) auditStates(states []*heldState) (overlaps, repeats int) {
	both := func(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }
	cited, calm, lastFrom := map[[2]string]int{}, map[[2]string][]event.Range{}, map[string]int64{}
	for _, v := range r.verdicts {
		name := fmt.Sprint(v.Rule, v.Processes)
		if v.From < lastFrom[name] {
			r.Fatalf("%s goes back to %d", name, v.From-t0)
		}
		if lastFrom[name] = v.From; v.Status == verdict.Violated {
			a, b := v.Intervals[0], v.Intervals[1]
			cited[both(fmt.Sprint(a.Stream, a.Seq), fmt.Sprint(b.Stream, b.Seq))]++
		} else if v.Status == verdict.Clear {
			pair := both(v.Processes[0], v.Processes[1])
			calm[pair] = append(calm[pair], event.Range{Lo: (v.From - t0) / ms, Hi: (v.To - t0) / ms})
		}
	}
	byChannel := map[int64][]*heldState{}
	for _, a := range states {
		for _, b := range byChannel[a.ch] {
			from, to, key := max(a.Lo, b.Lo), min(a.Hi, b.Hi), both(a.name, b.name)
			cleared := func(s event.Range) bool { return max(s.Lo, from)+1 < min(s.Hi, to) }
			if from < to && to < 38_000 {
				if overlaps++; cited[key] == 0 || slices.ContainsFunc(calm[both(a.process, b.process)], cleared) {
					r.Fatalf("%v overlap from %d to %d, and are cited %d times", key, from, to, cited[key])
				}
			}
			if repeats += max(cited[key]-1, 0); from <= to+6 {
				delete(cited, key)
			}
		}
		byChannel[a.ch] = append(byChannel[a.ch], a)
	}
	if len(cited) > 0 {
		r.Errorf("these never overlapped: %v", cited)
	}
	return overlaps, repeats
}

func TestSealedMembersBacklogsGiveEveryViolation(t *testing.T) {
	for form := range 4 {
		for seed := range 3 * *groupSeeds {
			f := cutFleet{seed: seed, members: 32 + int(seed%3/2)*110, churns: form%2 == 0 && seed%5 > 0, channels: []int64{30, 300, 1000}[seed%3], listed: form%2 == 1, changeAt: int64(form/2) * int64(1+(seed+1)*29%80) * 250}
			t.Run(fmt.Sprintf("listed=%t,changes=%t/%d", f.listed, f.changeAt > 0, seed), func(t *testing.T) {
				t.Parallel()
				steady, restless := newRig(t, f.source(5)), newRig(t, f.source(5))
				var states []*heldState
				for _, r := range []*rig{steady, restless} {
					r.config.Swamp()
					r.restore()
					states = f.play(r, r == restless)
				}
				if !reflect.DeepEqual(steady.verdicts, restless.verdicts) || !bytes.Equal(steady.Checkpoint(nil), restless.Checkpoint(nil)) {
					t.Error("the replicas differ")
				}
				// A change of the rule reports standing violations again.
				if overlaps, repeats := steady.auditStates(states); overlaps == 0 || repeats > 0 && f.changeAt == 0 {
					t.Errorf("of %d violations, %d are repeated", overlaps, repeats)
				}
			})
		}
	}
}

func TestABacklogOfTwoRunsLeavesItsGapStanding(t *testing.T) {
	for seed := range 6 * *groupSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := cutFleet{seed: seed, members: 32, channels: 30, listed: seed%3 == 2, relapses: true}
			r := newRig(t, f.source(5))
			r.config.Swamp()
			r.restore()
			if overlaps, repeats := r.auditStates(f.play(r, seed%2 == 0)); overlaps == 0 || repeats > 0 {
				t.Errorf("of %d violations, %d are repeated", overlaps, repeats)
			}
		})
	}
}

// cost returns how many verdicts were stored one by one, and how many predicates existed at once, for each member.
func (f cutFleet) cost(t *testing.T) (stored, raised int) {
	r := newRig(t, f.source(5))
	r.config.EmitGroup = func(*verdict.GroupClear) {}
	r.restore()
	r.auditStates(f.play(r, false))
	return len(r.verdicts) / f.members, r.MostPredicates() / f.members
}

func TestSealedMembersBacklogsCostByTheirNumber(t *testing.T) {
	for _, listed := range []bool{false, true} {
		t.Run(fmt.Sprint("listed=", listed), func(t *testing.T) {
			t.Parallel()
			if stored, raised := (cutFleet{members: 300, channels: 30_000, listed: listed}).cost(t); stored >= 60 || raised >= 10 {
				t.Errorf("each member cost %d verdicts and %d predicates", stored, raised)
			}
		})
	}
}
