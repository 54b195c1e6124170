package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

const hour = 3_600_000

var kindsOfRule = map[string]string{
	"pair":    clash,
	"wide":    everyone,
	"large":   largeDuet,
	"pattern": "epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, processes: ['*'], when: a.ch == b.ch}\n",
	"roster":  "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: ['*'], size: 2, when: p.ch == 7}\n",
	"open":    "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: ['*'], when: p.ch == 7}\n",
}

// slewedBack is the error of a cluster's time that is fast, and loses a twelfth from 2 s on.
func slewedBack(fast int64) func(int64) int64 {
	return func(at int64) int64 { return max(fast-max(at-2000, 0)/12, 0) }
}

// mixedPair plays a measured a and an unmeasured b, whose clocks are right, over some time.
// In every second they clash for 100 ms, and later b alone holds the channel.
func mixedPair(r *rig, from, to int64, fast func(int64) int64) {
	for at := from; at < to; at += 100 {
		a, b := int64(0), int64(1)
		switch at % 1000 {
		case 500:
			a, b = 7, 7
		case 800:
			b = 7
		}
		r.send("a", at, voice{back: always(100)}.event(at, at, fast(at)), ch(a))
		r.send("b", at, voice{}.event(at, at, fast(at)), ch(b))
		r.pass(100 * time.Millisecond)
	}
}

func TestAMixedPairIsPromptlyUncertainWhileTheClustersTimeIsFast(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, fast := range map[string]func(int64) int64{
		"by 20 s": always(20_000), "by an hour": always(hour), "slewing": slewedBack(hour), "from the start on": from(200, hour),
	} {
		for kind, source := range kindsOfRule {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, source)
				mixedPair(r, 0, 6000, fast)
				for at := int64(6000); at < 12_000; at += 3000 {
					before := len(r.verdicts)
					mixedPair(r, at, at+3000, fast)
					if !slices.ContainsFunc(r.verdicts[before:], func(v *verdict.Verdict) bool { return v.Reason == verdict.Skew }) {
						t.Fatalf("no doubt is published from %d ms on:\n%s", at, r.transcript())
					}
				}
				if slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
					return v.Status == verdict.Violated || v.Status == verdict.Clear && v.To > t0+500*ms
				}) {
					t.Fatalf("the pair is judged:\n%s", r.transcript())
				}
			})
		}
	}
}

func TestAMixedPairIsJudgedOnceTheClustersTimeHasSlewedBack(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for kind, source := range kindsOfRule {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, source)
			mixedPair(r, 0, 30_000, slewedBack(2000))
			r.pass(7 * time.Second)
			for at := int64(2500); at < 26_000; at += 1000 {
				r.expectAt(at, verdict.Uncertain)
			}
			if violations(r) != 4 {
				t.Fatalf("the last four clashes are not what is reported:\n%s", r.transcript())
			}
		})
	}
}

// b keeps its last correction when it restarts unmeasured, until the slew has taken the time a second from that.
func TestVerdictsGoOnWhenAClockLeavesItsPlaceUnderATimeThatSlews(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, second := range map[string]voice{"with offsets": {restart: 1000, claims: never, claimed: 100}, "with none": {restart: 1000}} {
		for kind, source := range kindsOfRule {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				r, measured, before := newRig(t, source), voice{back: always(100)}, 0
				for at := int64(0); at <= 30_000; at += 200 {
					b := second
					if at < second.restart {
						b = measured
					}
					r.send("a", at, measured.event(at, at, slewedBack(hour)(at)), ch(0))
					r.send("b", at, b.event(at, at, slewedBack(hour)(at)), ch(1))
					if r.pass(200 * time.Millisecond); at == 26_000 {
						before = len(r.verdicts)
					}
				}
				if len(r.verdicts) == before || violations(r) > 0 {
					t.Fatalf("the verdicts stop, or are wrong:\n%s", r.transcript())
				}
			})
		}
	}
}
