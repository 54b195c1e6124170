package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAViolationThatWentOnInASilenceIsKnownToHave(t *testing.T) {
	r := groupRig(t, "processes: [a, b], at_least: 2")
	r.post("a", 0, ch(1))
	r.post("b", 0, ch(1))
	r.post("b", 2000)
	r.post("a", 13_000)
	r.pass(7 * time.Second)
	r.post("b", 12_000, ch(0))
	r.beat(14_000, "a", "b")
	r.pass(7 * time.Second)
	r.expectAmong("r proven 0 a/1 b/1")
	r.expectNoClearWithin(0, 12_000)
	if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
		return v.Status == verdict.Violated && past.Extent(v).Meets(past.Instant(t0+5000*ms))
	}) {
		t.Error("its last 10 s have only a gap")
	}
}

// a holds from 1 to 4 s, b from 2 s, and c from 3 s. That is one stretch, whenever b's events come.
func TestAStretchThatALateMemberBeganGetsOneVerdict(t *testing.T) {
	play := func(delay time.Duration) *rig {
		r := groupRig(t, anyTwoOfThree+", for: 90ms")
		for _, process := range []string{"a", "b", "c"} {
			r.send(process, 0, ch(0), offBy(0))
		}
		holdFrom := func(process string, at int64) {
			r.post(process, at, ch(1))
			r.post(process, 4000, ch(0))
			r.post(process, 12_000)
		}
		holdFrom("a", 1000)
		holdFrom("c", 3000)
		r.pass(delay)
		holdFrom("b", 2000)
		r.pass(7 * time.Second)
		return r
	}
	if r := play(0); len(r.certainties()) != 1 {
		t.Fatalf("with nobody late:\n%s", r.transcript())
	}
	r := play(7 * time.Second)
	r.expectAmong("r proven 3000")
	// A follower, and reads of its start, its end and all of it
	for _, p := range []past.Period{{}, past.Instant(t0 + 2500*ms), past.Instant(t0 + 3000*ms), past.Always} {
		read := past.Window{Period: p}
		if n := len(slices.DeleteFunc(slices.Clone(r.verdicts), func(v *verdict.Verdict) bool { return v.Status != verdict.Violated || !read.Covers(0, 1, v) })); n != 1 {
			t.Errorf("%v has %d verdicts of one stretch:\n%s", p, n, r.transcript())
		}
	}
}

// c holds from its first event on, which is saved 7 s late.
func TestALateJoinersViolationIsReportedOnce(t *testing.T) {
	for _, size := range []string{"", ", size: 3"} {
		r := groupRig(t, "processes: ['?'], at_least: 2"+size)
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(0))
		r.beat(3000, "a", "b")
		r.pass(3 * time.Second)
		r.beat(6000, "a", "b")
		r.pass(4 * time.Second)
		r.send("c", 1000, ch(1))
		r.beat(9000, "a", "b", "c")
		r.pass(12 * time.Second)
		start := past.Window{Period: past.Instant(t0 + 1500*ms)}
		if len(r.certainties()) != 1 || !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated && start.Covers(0, 1, v) }) {
			t.Errorf("%s:\n%s", size, r.transcript())
		}
	}
}

// c joins late, and holds with a from 2 to 12 s. The stretch of a and b, from 5 to 8 s, was published without it.
func TestALateJoinerIsNamedInItsStretch(t *testing.T) {
	r := groupRig(t, "processes: ['?'], size: 3, at_least: 2, for: 2s")
	r.send("a", 0, ch(1))
	for i, at := range []int64{0, 5000, 8000} {
		r.send("b", at, ch(int64(i%2)))
	}
	r.beat(20_000, "a", "b")
	r.pass(12 * time.Second)
	for i, at := range []int64{0, 2000, 12_000} {
		r.post("c", at, ch(int64(i%2)))
	}
	r.beat(30_000, "c", "a", "b")
	r.pass(12 * time.Second)
	for _, w := range []past.Window{{}, {Period: past.Between(t0+6000*ms, t0+20_000*ms)}} {
		if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
			return v.Status == verdict.Violated && slices.Contains(v.Processes, "c") && w.Covers(0, 1, v)
		}) {
			t.Errorf("no violation names c in %v:\n%s", w.Period, r.transcript())
		}
	}
}
