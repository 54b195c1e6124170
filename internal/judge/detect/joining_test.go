package detect_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// joining runs a group of which each member begins at a time that start gives, and returns how many verdicts were stored one by one.
func joining(t *testing.T, members int64, seconds int64, start func(member int64) (begins, saved int64)) int {
	r := newRig(t, anyPairs)
	r.config.EmitGroup = func(*verdict.GroupClear) {}
	r.restore()
	for at := int64(0); at <= 1000*seconds; at += 1000 {
		for i := range members {
			begins, saved := start(i)
			if at == saved && begins < saved {
				r.offer(frameOf(r.draft(fmt.Sprint("db-", i), begins, ch(i))))
			}
			if at >= saved {
				r.offer(frameOf(r.draft(fmt.Sprint("db-", i), at, func(ev *event.Event) {
					if ev.Seq == 1 {
						ch(i)(ev)
					}
				})))
			}
		}
		r.Tick(time.Second)
		r.settle()
	}
	return len(r.verdicts)
}

func TestMembersThatJoinTogetherCostByTheirNumber(t *testing.T) {
	t.Parallel()
	const members = 300
	for name, start := range map[string]func(int64) (int64, int64){
		"at once":      func(int64) (int64, int64) { return 0, 0 },
		"20 s delayed": func(member int64) (int64, int64) { return 0, min(member/40, 1) * 20_000 },
	} {
		if stored := joining(t, members, 25, start); stored > 4*members {
			t.Errorf("%d members joined %s, and %d verdicts were stored one by one", members, name, stored)
		}
	}
}

// eventful gives a member changes and a rare gap. Every twelfth has a clock that is 3 ms ahead of the one before.
func eventful(rng *rand.Rand, member int) func(*event.Event) {
	return func(ev *event.Event) {
		ev.Gap = ev.Seq > 1 && rng.IntN(100) == 0
		if ev.Seq == 1 || rng.IntN(3) == 0 {
			ch(rng.Int64N(100))(ev)
		}
		around(0, 100)(ev)
		if member%12 == 0 {
			around(int64(member/12-1)*3, 100)(ev)
		}
	}
}

// The first members have matches, gaps and skew before the rest are heard of, which began at about the same time.
func TestMembersThatJoinTogetherGetTheVerdictsOfPlainPairs(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const members, source = 36, "epsilon: 5ms\ntopology: [%s]\nrules: [{name: r, over: %s, when: a.ch == b.ch}]"
	var edges []string
	for a := range members {
		for b := range a {
			edges = append(edges, fmt.Sprintf("[p%02d, p%02d]", b, a))
		}
	}
	for seed := range 2 * *groupSeeds {
		run := func(over string) map[string]string {
			r, rng := newRig(t, fmt.Sprintf(source, strings.Join(edges, ", "), over)), rand.New(rand.NewPCG(seed, 4))
			var unsent []event.Frame
			for at := int64(0); at <= 12_000; at += 1000 {
				for i := range members {
					frame := frameOf(r.draft(fmt.Sprintf("p%02d", i), at+rng.Int64N(25)*members+int64(i), eventful(rng, i)))
					if i < 20 {
						r.offer(frame)
					} else {
						unsent = append(unsent, frame)
					}
				}
				if at >= int64(seed%5)*2000 {
					r.replay([]entry{{frames: unsent}}, "", "", true)
					unsent = nil
				}
				r.pass(time.Second)
			}
			r.finishByName()
			return r.transcripts()
		}
		expectSame(t, run("pairs, processes: ['p*']"), run("neighbours"))
	}
}

// A history comes faster than time passes. All members are in one state, but no two at once.
func TestMembersThatComeOneAfterAnotherGetNoPredicates(t *testing.T) {
	t.Parallel()
	const members = 200
	r := newRig(t, anyPairs)
	for i := range int64(members) {
		r.offer(frameOf(r.draft(fmt.Sprint("db-", i), 5000*i, ch(7))))
		r.offer(frameOf(r.draft(fmt.Sprint("db-", i), 5000*i+1000, ends)))
	}
	r.pass(time.Second)
	if created := r.Created(); created > members {
		t.Errorf("%d members got %d predicates", members, created)
	}
}
