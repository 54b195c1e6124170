package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A request of b seems to take 50 ms. Only its next shows whether it was delayed, or b's clock had stood still.
func TestADelayedFrameIsJudgedAsSoonAsItDiffersFromAFrozenOne(t *testing.T) {
	near := measured(-50, 50)
	play := func(delayUs int64) *rig {
		r := newRig(t, clash)
		for _, process := range []string{"a", "b"} {
			r.send(process, 0, ch(int64(process[0])), near)
			r.send(process, 500, near)
		}
		r.send("a", 1000, ch(1), near)
		r.send("a", 1020, ch(2), near)
		r.send("a", 2000, near)
		late := measured(-delayUs, 50)
		r.send("b", 1000, ch(1), late)
		r.send("b", 1020, ch(3), late, func(ev *event.Event) { ev.Measured.Acked = 2 })
		r.pass(11 * time.Second)
		return r
	}
	if len(play(4000).certainties()) == 0 {
		t.Error("a frame that is late by less than epsilon gets no verdict")
	}
	for frozen, next := range map[bool]func(*event.Event){false: near, true: measured(-50_000, -49_900)} {
		r := play(50_000)
		r.send("b", 12_000, next)
		if r.settle(); (len(r.certainties()) == 0) != frozen {
			t.Errorf("frozen is %t:\n%s", frozen, r.transcript())
		}
	}
}

// slowBatch is a story in which w0 posts its first 3 s in one request that takes 330 ms, and its next at 15 s.
// The others are near and prompt. w0 holds channel 1 from 2000 to 2150 ms, and so do they if it clashes.
type slowBatch struct {
	form string
	size int
	// fast is how far w0's clock is ahead. dies says that it has frozen for that long, and never posts again.
	fast                   int64
	clashes, dies, restore bool
}

// play returns when a violation was first reported, or 0.
func (s slowBatch) play(r *rig) (reported int64) {
	near := around(0, 500)
	var step int64
	for now := int64(0); now <= 17_000; now += step {
		if step = 500 - now%500; now == 2000 {
			step = 150
		}
		for i := 1; i < s.size; i++ {
			name, takes := fmt.Sprint("w", i), s.clashes && (i == 1 || s.form == dueForms[2])
			switch {
			case now == 0 || now == 2150:
				r.send(name, now, ch(0), near)
			case now == 2000 && takes:
				r.send(name, now, ch(1), near)
			case now%500 == 0:
				r.send(name, now, near)
			}
		}
		switch {
		case now == 0 && s.dies:
			r.send("w0", -500, ch(0), near)
		case now == 3000:
			slow := measured((s.fast-330)*1000, s.fast*1000+500)
			for _, at := range []int64{0, 2000, 2150, 3000} {
				r.send("w0", at+s.fast, ch(between(2000, 2150, 1)(at)), slow, func(ev *event.Event) { ev.Measured.Acked = 0 })
			}
		case now >= 15_000 && !s.dies:
			r.send("w0", now+s.fast, around(s.fast, 500))
		case now == 15_000:
			r.GiveUp("w0", 0)
		}
		if r.Tick(time.Duration(step) * time.Millisecond); s.restore && now%7500 == 0 {
			r.restore()
		}
		if r.settle(); reported == 0 && len(r.certainties()) > 0 {
			reported = now
		}
	}
	r.finish()
	return reported
}

func TestASlowBatchIsReportedInTimeAndClearOnlyOnceConfirmed(t *testing.T) {
	t.Parallel()
	for seed := range fewerIfShort(120) {
		rng := rand.New(rand.NewPCG(seed, 47))
		s := slowBatch{dueForms[seed%5], []int{2, 3, 20}[rng.IntN(3)], 300 * rng.Int64N(2), rng.IntN(3) > 0, rng.IntN(4) == 0, rng.IntN(2) == 0}
		if s.dies {
			s.fast = -300
		}
		rest := []string{"", ", for: 50ms"}[rng.IntN(2)]
		r := newRig(t, "epsilon: 50ms\nrules: [{name: r, processes: ['w*'], "+s.form+rest+"}]")
		reported := s.play(r)
		isClear := slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
			return v.Status == verdict.Clear && v.From <= t0+2100*ms && t0+2100*ms < v.To && slices.Contains(v.Processes, "w0") && slices.Contains(v.Processes, "w1")
		})
		// A sum goes on in doubt without w0. The others make a count clear, whatever its clock.
		switch good := s.fast == 0 && !s.clashes; {
		case isClear && s.clashes, isClear && !good && s.form != dueForms[3], !isClear && good && s.form != dueForms[4]:
			t.Errorf("seed %d: clear is %v in %+v%s", seed, isClear, s, rest)
		case s.fast == 0 && s.clashes && (reported == 0 || reported > 3000+dueWithin):
			t.Errorf("seed %d: reported at %d ms in %+v%s", seed, reported, s, rest)
		case !s.clashes && slices.Contains(r.certainties(), true):
			t.Errorf("seed %d: a false proof in %+v%s", seed, s, rest)
		}
	}
}

// Even with w0 counted as true, there is no second member for a witness.
func TestASlowBatchLeavesClearACountThatTheOthersMakeSo(t *testing.T) {
	t.Parallel()
	r := newRig(t, "epsilon: 50ms\nrules: [{name: r, processes: ['w*'], "+dueForms[3]+"}]")
	slowBatch{form: dueForms[3], size: 3}.play(r)
	if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
		return v.Status == verdict.Clear && v.From <= t0+2100*ms && t0+2100*ms < v.To
	}) {
		t.Errorf("the time of the slow request is never clear:\n%s", r.transcript())
	}
}

// Nothing ever confirms a's clock. b either holds for a while, or is unconfirmed too.
func TestASlowBatchLeavesInDoubtACountThatDependsOnIt(t *testing.T) {
	t.Parallel()
	for _, bothSlow := range []bool{false, true} {
		r := newRig(t, "epsilon: 50ms\nrules: [{name: r, processes: [a, b, c], "+dueForms[3]+"}]")
		near, slow := around(0, 500), measured(-330_000, 500)
		r.send("a", 0, ch(0), slow)
		r.send("a", 3000, slow, func(ev *event.Event) { ev.Measured.Acked = 0 })
		if bothSlow {
			r.send("b", 0, ch(0), slow)
			r.send("b", 3000, slow, func(ev *event.Event) { ev.Measured.Acked = 0 })
		}
		for at := int64(0); at <= 15_000; at += 500 {
			if !bothSlow {
				r.send("b", at, ch(between(2000, 2500, 1)(at)), near)
			}
			r.send("c", at, ch(0), near)
			r.pass(500 * time.Millisecond)
		}
		r.expectAt(2100, verdict.Uncertain)
	}
}

// a's last request takes 4 ms, and it dies. The others make the time clear without it.
func TestAMemberThatDiesAfterASlowRequestStopsNoCount(t *testing.T) {
	t.Parallel()
	r := newRig(t, "epsilon: 5ms\nrules: [{name: r, processes: [a, b, c], "+dueForms[3]+"}]")
	r.send("a", 0, ch(0), around(0, 100))
	r.send("a", 500, measured(-4000, 100))
	for at := int64(0); at <= 15_000; at += 500 {
		r.send("b", at, ch(0), around(0, 100))
		r.send("c", at, ch(0), around(0, 100))
		r.pass(500 * time.Millisecond)
	}
	r.expectAt(13_000, verdict.Clear)
}

// A lone node gives a late frame's own range as carried, so that it proves nothing. It may still hide a freeze.
func TestALoneNodesLateLastFrameIsNotClear(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	r.send("a", 0, ch(1), around(0, 100))
	r.send("b", 0, ch(2), around(0, 100))
	r.send("a", 500, measured(-200_000, 100), func(ev *event.Event) {
		m := &ev.Measured
		m.N, m.Bounds[1] = 2, m.Bounds[0]
		m.Bounds[0].Ref, m.Bounds[1].Hi = event.CarriedRef, 500*ms
	})
	r.send("b", 1000, around(0, 100))
	r.pass(5 * time.Second)
	r.finish()
	r.expectNotClearAt(400)
}
