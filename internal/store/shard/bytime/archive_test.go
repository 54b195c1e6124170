package bytime

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestLateVerdictsBehindThousandsCountAsTheirUnion(t *testing.T) {
	const length = 4 * 3 * mostPeriods
	for _, c := range []past.Column{past.Uncertain, past.Folded, past.Violated} {
		steady, restarted, rng := newRig(t, vfs.NewMem(1), "d"), newRig(t, vfs.NewMem(1), "d"), rand.New(rand.NewPCG(uint64(c), 0))
		own, via := countOver("a", "b", "c")
		union := make([]int64, 2*length)
		publish := func(of *verdict.Predicate, from, to int64, then ...verdict.Verdict) {
			v := spanIn(c, of, origin+from*ms, origin+to*ms)
			if c == past.Violated {
				v = witness(of, v.From, v.To-v.From)
			}
			for _, r := range []*rig{steady, restarted} {
				r.publish(append([]verdict.Verdict{v}, then...)...)
			}
			for at := from; at < to; at++ {
				union[at] = ms
			}
		}
		for at := int64(0); at < length; at += 4 {
			publish(own, at, at+2, span(own, verdict.None, origin+(at+2)*ms, origin+(at+4)*ms))
		}
		for i := range 50 {
			// The last are left for views to follow.
			if i%10 == 0 {
				steady.catchUp()
				restarted.catchUp()
				restarted.reopen()
			}
			from := rng.Int64N(length - 2000)
			publish(via, from, from+1+rng.Int64N(2000))
		}
		if !bytes.Equal(steady.Checkpoint(nil), restarted.Checkpoint(nil)) {
			t.Errorf("column %d: the replicas differ", c)
		}
		for _, p := range []past.Period{{To: 2 * length}, {From: 1234, To: 23456}} {
			if got, want := restarted.report(past.Between(origin+p.From*ms, origin+p.To*ms)).Totals[0].Sums[c], sum(union[p.From:p.To]); got != want {
				t.Errorf("from %d to %d ms column %d has %d, want %d", p.From, p.To, c, got, want)
			}
		}
	}
}

func TestALateWitnessAmongExpiredOnesAddsOnlyToTheMost(t *testing.T) {
	r := newRig(t, vfs.NewMem(1), "d")
	own, via := countOver("a", "b", "c")
	const count = 2 * mostPeriods
	for at := origin; at < origin+2*count*ms; at += 2 * ms {
		r.publish(witness(own, at, ms), span(own, verdict.None, at+ms, at+2*ms))
	}
	r.catchUp()
	r.Mark()
	r.log.Expire(r.log.Mark())
	r.spool.Drop(r.spool.Roll())
	r.publish(witness(via, origin, 10*ms))
	if got := r.report(past.Always).Totals[0].Sums; got[past.Violated] != count*ms || got[past.ViolatedMost] < (count+5)*ms {
		t.Errorf("the sums are %v", got)
	}
}
