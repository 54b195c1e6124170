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

// cutGroup is a large group of which some members are cut off for a while. Times are in milliseconds.
type cutGroup struct {
	*rand.Rand
	// tunings has each member's intervals.
	tunings [][]tuning
	// most is the greatest number of predicates that ran at once.
	most int
}

type tuning struct {
	seq               uint64
	channel, from, to int64
}

const cutMembers, cutBeat, cutStory = 120, 250, 30_000

func (c *cutGroup) perform(r *rig) {
	unsent, back := make([][]*event.Event, cutMembers), make([]int64, cutMembers)
	share, spread := 1+c.IntN(9), upTo(c.Rand, 8000)
	for i := range back {
		if c.IntN(10) < share {
			back[i] = 17_000 + c.Int64N(spread+1)
		}
	}
	c.tunings = make([][]tuning, cutMembers)
	for now := int64(0); now <= cutStory; now += cutBeat {
		for _, i := range c.Perm(cutMembers) {
			unsent[i] = append(unsent[i], c.next(r, i, now))
			for ; len(unsent[i]) > 0 && (now < 2000 || now >= back[i]); unsent[i] = unsent[i][1:] {
				r.offer(frameOf(unsent[i][0]))
			}
		}
		// Rounds and restarts come while work is left.
		for range 8 {
			if _, err := r.Step(); err != nil {
				r.Fatal(err)
			}
		}
		if now > 10_000 {
			c.most = max(c.most, r.Running())
		}
		if r.Tick(cutBeat * time.Millisecond); c.IntN(8) == 0 {
			r.restore()
		}
	}
	r.pass(2 * time.Second)
}

// next makes a member's event of a beat. No two members change at the same instant, and exact offsets tell their order.
func (c *cutGroup) next(r *rig, i int, now int64) *event.Event {
	ev := r.draft(fmt.Sprint("db-", i), now, func(ev *event.Event) { ev.Time, ev.HasOffset = ev.Time+int64(i)*2*ms, true })
	if n := len(c.tunings[i]); n > 0 {
		c.tunings[i][n-1].to = ev.Time
	}
	if now == 0 || now < cutStory && c.IntN([]int{1, 1, 1, 2, 50}[i%5]) == 0 {
		own := tuning{ev.Seq, c.Int64N(10_000), ev.Time, ev.Time}
		ch(own.channel)(ev)
		c.tunings[i] = append(c.tunings[i], own)
	}
	return ev
}

func clashKey(a, b string) string { return min(a, b) + " " + max(a, b) }

// clashes lists those that truly happened.
func (c *cutGroup) clashes() (all []string) {
	type holder struct {
		tuning
		name string
	}
	holders := map[int64][]holder{}
	for i, tunings := range c.tunings {
		for _, own := range tunings {
			name := fmt.Sprint("db-", i, "/", own.seq)
			for _, other := range holders[own.channel] {
				if max(own.from, other.from) < min(own.to, other.to) {
					all = append(all, clashKey(name, other.name))
				}
			}
			holders[own.channel] = append(holders[own.channel], holder{own, name})
		}
	}
	slices.Sort(all)
	return all
}

func TestMembersThatReturnWithABacklogRaiseOnlyThePairsThatMayMatch(t *testing.T) {
	t.Parallel()
	for seed := range fewerIfShort(8) {
		c, r := cutGroup{Rand: rand.New(rand.NewPCG(seed, 33))}, newRig(t, strings.Replace(anyPairs, "10s", "1h", 1))
		r.config.EmitGroup = func(*verdict.GroupClear) {}
		r.restore()
		c.perform(r)
		var found []string
		for _, v := range r.verdicts {
			if in := v.Intervals; v.Status == verdict.Violated {
				found = append(found, clashKey(fmt.Sprint(in[0].Process, "/", in[0].Seq), fmt.Sprint(in[1].Process, "/", in[1].Seq)))
			}
		}
		if slices.Sort(found); len(found) == 0 || !slices.Equal(found, c.clashes()) {
			t.Errorf("seed %d:\n%q\nwant:\n%q", seed, found, c.clashes())
		}
		if c.most > 8*cutMembers {
			t.Errorf("seed %d: %d pairs ran at once, for %d violations", seed, c.most, len(found))
		}
	}
}
