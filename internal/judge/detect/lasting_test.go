package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestARestartOfTheGoodClockEndsNoDoubtAboutItsPartner(t *testing.T) {
	slowed := until(1000, 100, 20_000)
	for name, d := range map[string]duet{
		"its path has slowed": {a: voice{out: slowed, back: slowed}, b: voice{fast: always(-20_000), back: always(100)}},
		"it is no longer measured": {
			a: voice{fast: always(2400), out: slowed, back: until(2000, 100, -1)}, b: voice{fast: always(-4500), back: always(100)},
		},
	} {
		d.a.restart, d.handover, d.overlap, d.reversed, d.want = 2000, 8000, 1, true, "uncertain"
		t.Run(name, d.play)
	}
	t.Run("both are good", duet{a: voice{out: slowed, back: slowed, restart: 2000}, b: voice{back: always(100)}, handover: 8000, overlap: 50, want: "proven"}.play)
}

func TestAnOffsetThatReachesPastEpsilonCountsAgainstAPartnerWithNone(t *testing.T) {
	far, near := always(30_000), always(100)
	fast := func(claims, claimed int64, trip func(int64) int64) voice {
		return voice{fast: always(20_000), claims: always(claims), claimed: claimed, out: trip, back: trip}
	}
	for name, d := range map[string]duet{
		"it is not synchronised":      {a: fast(0, 1e15, far), b: voice{back: near}, want: "uncertain"},
		"it is honest":                {a: fast(20_000, 1000, far), b: voice{back: near}, want: "uncertain"},
		"the partner is far away":     {a: fast(20_000, 1000, near), b: voice{out: far, back: far}, want: "uncertain"},
		"the partner is just as fast": {a: fast(20_000, 1000, near), b: voice{fast: always(20_000), back: near}, want: "proven"},
	} {
		d.handover, d.overlap, d.reversed = 2000, 5, true
		t.Run(name, d.play)
	}
}

func TestStepsAddUpWhileMeasurementsAreTooWideToShowThem(t *testing.T) {
	far := always(10_000)
	for name, d := range map[string]duet{
		"slowly":               {b: voice{fast: stairs(10_000, 900, 11)}, every: 500, handover: 115_000, want: "uncertain"},
		"slowly back":          {b: voice{fast: stairs(10_000, -900, 11)}, every: 500, handover: 115_000, reversed: true, want: "uncertain"},
		"and then a restart":   {b: voice{fast: stairs(10_000, 900, 11), restart: 50_000}, every: 500, handover: 115_000, want: "uncertain"},
		"under a wide epsilon": {b: voice{fast: from(1000, 9000)}, wideUntil: 3000, handover: 6000, want: "uncertain"},
		"and are undone":       {b: voice{fast: sum(stairs(10_000, 900, 11), from(112_000, -9900))}, every: 500, handover: 115_000, want: "possible"},
	} {
		d.a.back, d.b.out, d.b.back, d.b.steps, d.overlap = always(100), far, far, true, 1
		t.Run(name, d.play)
	}
}

func TestStepsThatOnlyUndoDriftDoNotAddUpOnASlowPath(t *testing.T) {
	t.Parallel()
	for _, clusterDrifts := range []int64{0, 1} {
		forBoth(t, func(r *rig) {
			for at := int64(0); at <= 300_000; at += 500 {
				// It loses 4 ms a minute. The cluster's time may gain 50 ppm.
				fast, wall := -at%60_000/15, clusterDrifts*at*50
				dated := func(ev *event.Event) { ev.Measured.Wall = wall }
				r.offer(frameOf(r.draft("a", at, ch(1), around(0, 100), dated)))
				r.offer(frameOf(r.draft("b", at, ch(2), measured(fast-10_000, fast+10_000), dated, func(ev *event.Event) {
					if ev.Time += fast * us; at > 0 && fast == 0 {
						ev.Step = 4 * ms
					}
				})))
			}
			r.finish()
			for _, v := range r.verdicts {
				if v.Status.String() != "clear" {
					r.Fatalf("verdicts:\n%s", r.transcript())
				}
			}
		})
	}
}

func TestStepsThatOnlyUndoDriftKeepNoClockInDoubt(t *testing.T) {
	skipIfShort(t)
	jittery := func(at int64) int64 { return 10_000 + at/50%7*1500 }
	for direction, gains := range map[string]int64{"back": 1, "forward": -1} {
		for name, d := range map[string]duet{
			"on a jittery path":                {b: voice{out: jittery, back: jittery}},
			"on a path that slows one way":     {b: voice{out: until(3000, 5000, 30_000), back: always(5000)}},
			"on a path that slows, far off":    {b: voice{out: until(3000, 5000, 30_000), back: until(3000, 5000, 30_000)}, clusterFast: 50},
			"under an offset that never moves": {a: voice{claims: never, claimed: 100}, b: voice{claims: never, claimed: 2000}},
		} {
			if d.a.claims == nil {
				d.a.back = always(100)
			}
			d.b.fast, d.b.steps = func(at int64) int64 { return gains * (at % 1000) * 9 / 10 }, true
			d.handover, d.overlap, d.want = 12_400, 100, "proven"
			t.Run(direction+"/"+name, d.play)
		}
	}
}

func TestAGroupFindsOverlapsWhoseLabelsLieFarApart(t *testing.T) {
	far := voice{out: always(40_000), back: always(40_000)}
	for name, d := range map[string]duet{
		"the cluster is fast":          {clusterFast: 50, reversed: true},
		"the cluster is slow":          {clusterFast: -50},
		"by less than the trip's time": {clusterFast: 35, reversed: true},
	} {
		d.a, d.b, d.handover, d.overlap, d.want = voice{back: always(100)}, far, 2000, 10, "possible"
		t.Run(name, d.play)
	}
}

func TestAMeasuredClockThatRestartsUnmeasuredKeepsItsPlaceInTime(t *testing.T) {
	const hour = 3_600_000
	plain := voice{back: until(1000, 100, -1), restart: 1000}
	vouches := plain
	vouches.claims, vouches.claimed = never, 100
	for name, d := range map[string]duet{
		"both do":                   {a: plain, b: plain, clusterFast: hour, want: "possible"},
		"the cluster is slow":       {a: plain, b: plain, clusterFast: -hour, want: "possible"},
		"one does":                  {a: plain, b: voice{back: always(100)}, clusterFast: hour, want: "possible"},
		"they report their offsets": {a: vouches, b: vouches, clusterFast: hour, want: "possible uncertain"},
	} {
		d.handover, d.overlap = 4000, 50
		t.Run(name, d.play)
	}
}

func TestAFaultOnAPathThatHadSlowedEndsThoughTheClustersTimeIsOff(t *testing.T) {
	slowed := until(1000, 100, 8000)
	slewedBack := func(at int64) int64 { return from(6000, max(20_000-(at-6000)*10, 0))(at) }
	for name, d := range map[string]duet{
		"it is right again":   {b: voice{fast: slewedBack}, want: "proven"},
		"it stays wrong":      {b: voice{fast: from(6000, 20_000)}, want: "uncertain"},
		"it was always wrong": {b: voice{fast: sum(always(-7000), slewedBack)}, want: "uncertain"},
	} {
		d.a.back, d.b.out, d.b.back, d.clusterFast, d.handover, d.overlap = always(100), slowed, slowed, 50, 10_000, 50
		d.b.steps = true
		t.Run(name, d.play)
	}
}

func TestOneEndsOffsetDoesNotExcuseALead(t *testing.T) {
	prompt, far := voice{claims: never, claimed: 100}, voice{claims: never, claimed: 100, out: always(35_000)}
	for name, d := range map[string]duet{
		"only the slow one":  {b: far, want: "uncertain"},
		"only the quick one": {a: prompt, b: voice{out: far.out}, want: "uncertain"},
	} {
		d.clusterFast, d.handover, d.overlap = -50, 3000, 50
		t.Run(name, d.play)
	}
}

func TestDoubtLastsToTheCloseOfAFrozenClock(t *testing.T) {
	for name, frozen := range map[string]func(lost int64) func(*event.Event){
		"it reports steps": func(int64) func(*event.Event) { return stepped(-100) },
		"it is measured":   func(lost int64) func(*event.Event) { return measured(-lost*1000-100, (100-lost)*1000+100) },
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				good := func(*event.Event) {}
				if name == "it is measured" {
					good = around(0, 100)
				}
				r.send("b", 0, ch(7), around(0, 100))
				r.send("a", 0, ch(1), good, arrived(0))
				r.send("a", 1000, good, arrived(1000))
				r.send("a", 1000, frozen(100), arrived(1100))
				r.send("a", 1000, ch(7), frozen(200), arrived(1200))
				r.send("a", 1000, frozen(300), arrived(1300), ends)
				r.send("b", 2000, around(0, 100))
				r.finish()
				if last := r.verdicts[len(r.verdicts)-1]; last.Status.String() != "uncertain" || last.To != t0+1300*ms {
					r.Fatalf("verdicts:\n%s", r.transcript())
				}
			})
		})
	}
}

func TestALastFrameThatIsNoSlowerThanThoseBeforeItIsNoFreeze(t *testing.T) {
	for late, want := range map[int64]string{30: "proven", 300: "uncertain"} {
		forBoth(t, func(r *rig) {
			slow := measured(-30_000, 100)
			r.send("b", 0, ch(7), around(0, 100))
			r.send("b", 2000, around(0, 100))
			r.send("a", 0, ch(1), around(0, 100))
			r.send("a", 100, slow)
			r.send("a", 150, slow)
			unanswered := func(ev *event.Event) { ev.Measured.Acked = 2 }
			r.send("a", 200, ch(7), measured(-late*1000, 100), unanswered)
			r.send("a", 250, ends, measured(-late*1000, 100), unanswered)
			r.finish()
			if got := r.transcript(); !strings.Contains(got, want) || strings.Contains(got, "proven") == strings.Contains(got, "uncertain") {
				r.Fatalf("after %d ms:\n%s", late, got)
			}
		})
	}
}
