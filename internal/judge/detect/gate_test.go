package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// until is one value up to a time, and another from then on.
func until(at, before, after int64) func(int64) int64 {
	return sum(always(before), from(at, after-before))
}

func TestAnOffsetThatIsContradictedProvesAndRefutesNothing(t *testing.T) {
	skipIfShort(t)
	near, slowed := always(100), until(1000, 100, 10_000)
	honest, honestMeasured := voice{claims: never, claimed: 100}, voice{claims: never, claimed: 100, back: near}
	liar := func(fast int64, out, back func(int64) int64, restart int64) voice {
		return voice{fast: always(fast), claims: never, claimed: 100, out: out, back: back, restart: restart}
	}
	for name, d := range map[string]duet{
		"by its measurements":               {a: liar(4000, near, near, 0), b: honest},
		"by under half of epsilon":          {a: liar(2400, near, near, 0), b: honest},
		"before it restarted unmeasured":    {a: liar(4000, until(1000, 100, 5000), until(1000, 100, -1), 1000), b: honest},
		"before its path slowed":            {a: liar(4000, slowed, slowed, 0), b: honestMeasured},
		"a little, before its path slowed":  {a: liar(2400, slowed, slowed, 0), b: honestMeasured},
		"a little, before it restarted far": {a: liar(2400, slowed, slowed, 1000), b: honest},
		"by its arrivals":                   {a: liar(4000, near, nil, 0), b: honest},
	} {
		d.handover, d.overlap, d.want = 6000, -2, "possible"
		t.Run(name+"/apart", d.play)
		d.overlap, d.reversed = 2, true
		t.Run(name+"/together", d.play)
	}
}

func TestAnOffsetThatNothingContradictsAnyLongerProves(t *testing.T) {
	near, honest := always(100), voice{claims: never, claimed: 100}
	for name, d := range map[string]duet{
		"it was always true":        {a: voice{claims: never, claimed: 100, back: near}},
		"the clock is slewed to it": {a: voice{fast: until(1000, 2000, 0), claims: never, claimed: 100, back: near}},
		"it owns up, unmeasured":    {a: voice{fast: always(2000), claims: from(2000, 2000), claimed: 100, back: until(1000, 100, -1), restart: 1000}},
		"the cluster is slow":       {a: honest, clusterFast: -50},
	} {
		d.b, d.handover, d.overlap, d.want = honest, 4000, 2, "proven"
		t.Run(name, d.play)
	}
}

func TestALeadCountsWhateverItsSize(t *testing.T) {
	ahead := voice{fast: always(4800)}
	for name, b := range map[string]voice{
		"against a measurement": {fast: always(-4500), back: always(100)},
		"against an offset":     {fast: always(-4500), claims: always(-4500), claimed: 100},
	} {
		t.Run(name+"/apart", duet{a: ahead, b: b, handover: 2000, overlap: -1, want: "uncertain"}.play)
		t.Run(name+"/together", duet{a: ahead, b: b, handover: 2000, overlap: 1, reversed: true, want: "uncertain"}.play)
	}
	t.Run("the cluster is a little slow", duet{b: voice{back: always(100)}, clusterFast: -4, handover: 2000, overlap: 6, want: "possible"}.play)
}

func TestOnlyALeadThatStandsExcusesAPartner(t *testing.T) {
	slewedRight := func(at int64) int64 { return max(300_000-at*100, 0) }
	for name, d := range map[string]duet{
		"it was slewed right":     {a: voice{fast: from(6000, 400_000)}, b: voice{fast: slewedRight}, overlap: -300, want: "uncertain"},
		"it is over half as much": {a: voice{fast: always(500_000)}, b: voice{fast: always(300_000)}, overlap: -100, want: "possible"},
		"the cluster is slow":     {b: voice{out: always(20_000)}, clusterFast: -300, overlap: 50, want: "possible"},
	} {
		d.handover = 8000
		t.Run(name, d.play)
	}
}

func TestAReadingAheadOfItsArrivalIsNoEndpointWhereverItLiesInItsFrame(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("b", 0, ch(2), arrived(1))
		r.send("a", 0, ch(1), arrived(1))
		r.send("a", 950, arrived(951))
		var frame event.Encoder
		for _, ev := range []*event.Event{r.draft("a", 1000, ch(7)), r.draft("a", 1510), r.draft("a", 1020), r.draft("a", 1030, ch(1))} {
			frame.Add(ev)
		}
		f := frame.Cut(nil)
		f.Measured.Arrived = t0 + 1031*ms
		r.offer(f)
		r.send("b", 1130, ch(7), arrived(1131))
		r.send("b", 1180, ch(2), arrived(1181))
		for at := int64(1200); at <= 4000; at += 50 {
			r.send("a", at, arrived(at+1))
			r.send("b", at, arrived(at+1))
		}
		r.finish()
		if got := r.transcript(); violations(r) > 0 || !strings.Contains(got, "skew 950-") || !strings.Contains(got[strings.LastIndex(got, "\n"):], "clear") {
			r.Fatalf("verdicts:\n%s", got)
		}
	})
}

// stairs goes up by size at each multiple of every, so many times.
func stairs(every, size, times int64) func(int64) int64 {
	return func(at int64) int64 { return size * min(at/every, times) }
}

func TestStepsAddUpUnderAnOffsetThatDoesNotFollowThem(t *testing.T) {
	exact := voice{claims: never, claimed: 100}
	stepping := func(fast func(int64) int64, claimed int64) voice {
		return voice{fast: fast, steps: true, claims: never, claimed: claimed, out: always(30_000)}
	}
	undoesDrift := func(at int64) int64 { return at % 300 * 3 }
	for name, d := range map[string]duet{
		"back":                    {a: exact, b: stepping(stairs(300, -900, 20), 2000), overlap: -5, want: "uncertain"},
		"forward":                 {a: stepping(stairs(300, 900, 20), 2000), b: exact, overlap: -5, want: "uncertain"},
		"wider than epsilon":      {a: exact, b: stepping(stairs(300, -900, 20), 4000), overlap: -5, want: "uncertain"},
		"by less than epsilon":    {a: exact, b: stepping(stairs(300, -900, 5), 1000), overlap: -2, want: "possible uncertain"},
		"the offsets follow them": {a: exact, b: voice{fast: undoesDrift, steps: true, claims: undoesDrift, claimed: 2000}, overlap: 4, want: "proven"},
	} {
		d.handover = 9000
		t.Run(name, d.play)
	}
}
