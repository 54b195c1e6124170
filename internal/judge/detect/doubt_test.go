package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

const (
	day  = 86_400_000
	year = 365 * day
)

// offset reports bounds in microseconds.
func offset(lo, hi int64) func(*event.Event) {
	return func(ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: lo * 1000, Hi: hi * 1000} }
}

// around measures a clock that is so many milliseconds fast, to so many microseconds either way.
func around(fast, by int64) func(*event.Event) { return measured(fast*1000-by, fast*1000+by) }

// arrived says when the event reached a node, in milliseconds. It follows any measurement.
func arrived(at int64) func(*event.Event) {
	return func(ev *event.Event) { ev.Measured.Arrived = t0 + at*ms }
}

func TestEachEventIsJudgedByTheEpsilonOfItsOwnTime(t *testing.T) {
	for name, s := range map[string]struct {
		next string
		play func(r *rig)
	}{
		"a step back, and a wider one tomorrow": {"1s", func(r *rig) {
			r.send("a", 100, ch(7))
			r.send("a", 300, ch(1))
			r.send("b", 50)
			r.send("b", 110, stepped(-300), ch(7))
			r.send("b", 200, ch(2))
		}},
		"an early message, and a wider one tomorrow": {"1s", func(r *rig) { r.send("b", 60, heard(r.send("a", 150))) }},
		"a dip, and a narrower one tomorrow": {"1ms", func(r *rig) {
			r.send("a", 100, ch(7))
			r.send("b", 101, ch(9))
			r.send("b", 98, ch(7))
			r.send("b", 99, ch(2))
			r.send("a", 200, ch(1))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			plain, pending := started(t, clash), started(t, clash)
			pending.apply(strings.Replace(clash, "5ms", s.next, 1), day)
			for _, r := range []*rig{plain, pending} {
				s.play(r)
				r.beat(600, "a", "b")
				r.pass(3 * time.Second)
			}
			pending.expect(plain.transcript())
		})
	}
}

func TestANarrowerEpsilonAppliesFromItsTimeHoweverEventsArrive(t *testing.T) {
	for _, order := range []string{"one frame across the change", "saved before the change"} {
		r, wider := started(t, strings.Replace(clash, "5ms", "1s", 1)), order == "saved before the change"
		if !wider {
			r.apply(clash, 150)
		}
		var frame event.Encoder
		for _, ev := range []*event.Event{r.draft("a", 100, ch(3)), r.draft("a", 200, ch(4)), r.draft("a", 400, stepped(50)), r.draft("a", 650)} {
			frame.Add(ev)
		}
		if r.offer(frame.Cut(nil)); wider {
			r.apply(clash, 150)
		}
		r.beat(600, "b")
		r.finish()
		r.expect("clash clear 0-150", "clash clear 150-200", "clash uncertain skew 200-600")
	}
}

func TestANarrowerEpsilonProvesNothingOfStatesThatEndedBeforeIt(t *testing.T) {
	for _, source := range []string{clash, everyone} {
		r := started(t, strings.Replace(source, "5ms", "20ms", 1))
		r.apply(source, 118)
		r.send("a", 100, ch(7))
		r.send("b", 100, ch(7))
		r.send("a", 110, ch(1))
		r.send("b", 110, ch(2))
		r.beat(200, "a", "b")
		r.finish()
		r.expect("clash clear 0-100", "clash possible 100 a/2 b/2", "clash clear 110-118", "clash clear 118-200")
	}
}

func TestAReportedStepOfAnUnmeasuredClockLastsUntilItIsUndone(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, by := range []int64{2000, 20} {
		forBoth(t, func(r *rig) {
			r.send("a", 0, ch(1))
			r.send("b", 0, ch(2))
			r.send("a", 100)
			r.send("a", 200+by, stepped(by))
			for at := int64(1000); at < 200_000; at += 1000 {
				r.send("a", at+by, ch(7))
			}
			r.send("b", 300, ch(7))
			r.send("a", 200_000, stepped(-by))
			r.beat(200_100, "a", "b")
			r.finish()
			r.expect("clash clear 0-100", "clash uncertain skew 100-200000", "clash proven 200000 a/202 b/2")
		})
	}
}

func TestSmallStepsAddUpHoweverSlowly(t *testing.T) {
	for _, every := range []int64{100, 60_000} {
		forBoth(t, func(r *rig) {
			r.send("a", 0, ch(1), arrived(1))
			r.send("b", 0, ch(2))
			for i := int64(1); i <= 5; i++ {
				r.send("a", i*(every+4), stepped(4), arrived(i*every+1))
			}
			r.send("b", 4*every)
			r.finish()
			r.expect(fmt.Sprint("clash clear 0-", every+4), fmt.Sprint("clash uncertain skew ", every+4, "-", 4*every))
		})
	}
}

func TestSmallStepsThatOnlyUndoDriftAreExcusedByEvidence(t *testing.T) {
	for name, c := range map[string]struct {
		evidence func(at int64) func(*event.Event)
		want     []string
	}{
		"measured": {func(int64) func(*event.Event) { return around(0, 50) }, []string{"clash clear 0-24000"}},
		"as prompt as before": {
			func(at int64) func(*event.Event) { return arrived(at + 1) },
			[]string{"clash clear 0-19500", "clash uncertain skew 19500-21500", "clash clear 21500-24000"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("a", 0, ch(1), c.evidence(0))
				r.send("b", 0, ch(2))
				for at := int64(500); at <= 24_000; at += 500 {
					r.send("a", at, c.evidence(at), stepped(map[int64]int64{10_000: 4, 20_000: 4}[at]))
				}
				r.send("b", 24_000)
				r.finish()
				r.expect(c.want...)
			})
		})
	}
}

func TestAClockThatWentBackAcrossARestartIsInDoubtUntilItsFramesArePrompt(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1), arrived(1))
		r.send("b", 0, ch(2))
		r.send("a", 1000, arrived(1001))
		r.send("a", 600, restarted, ch(1), arrived(1101))
		r.send("a", 3000, ch(7), arrived(3501))
		r.send("a", 3300, ch(1), arrived(3801))
		r.send("b", 3000, ch(7))
		r.send("b", 3300, ch(2))
		r.send("a", 4000, arrived(4001))
		r.beat(4100, "a", "b")
		r.finish()
		// The new run may as well have a true clock and a slow link, and have begun beside the old one.
		r.expect("clash clear 0-600", "clash uncertain gap 600-1000", "clash uncertain skew 1000-4000", "clash clear 4000-4100")
	})
}

func TestAClockThatCreepsAheadOfItsArrivalIsInDoubtUntilItIsRight(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1), arrived(0))
		r.send("b", 0, ch(2))
		// It gains 4 s, and loses them again, and no two readings are a second apart.
		for at := int64(500); at <= 16_000; at += 500 {
			r.send("a", at+max(min(at*4/5, (15_000-at)*2/5), 0), arrived(at))
		}
		r.send("a", 16_500, arrived(16_500))
		r.beat(17_000, "a", "b")
		r.finish()
		r.expect("clash uncertain skew 0-16500", "clash clear 16500-17000")
	})
}

func TestClocksFarAheadOfTheirArrivalDateNothingWhateverTheyClaim(t *testing.T) {
	t.Parallel()
	for i, claims := range []func(at int64) func(*event.Event){
		func(int64) func(*event.Event) { return func(*event.Event) {} },
		func(int64) func(*event.Event) { return offset(-1, 1) },
		func(at int64) func(*event.Event) { return offset(-1-at/100, 1+at/100) },
	} {
		for _, fromTheStart := range []int64{0, 1} {
			forBoth(t, func(r *rig) {
				both := func(at, fast int64, parts ...func(*event.Event)) {
					for _, process := range []string{"a", "b"} {
						r.send(process, at+fast, append(slices.Clone(parts), arrived(at), claims(at))...)
					}
				}
				r.send("a", fromTheStart*year, ch(1), arrived(0), claims(0))
				r.send("b", fromTheStart*year, ch(2), arrived(0), claims(0))
				both(100, year)
				both(200, year)
				both(300, year)
				if from := r.SetRules(r.config.Rules, 0); from > t0+301*ms {
					r.Fatalf("a change applies from %d ms", (from-t0)/ms)
				}
				both(400, 0)
				both(500, 0, ch(7))
				both(600, 0)
				r.finish()
				// The first gives no offset to prove by.
				r.expect("clash uncertain skew 0-400", "clash clear 400-500", "clash "+jsonl.Certainty(i > 0)+" 500 a/6 b/6")
			})
		}
	}
}

func TestAMeasurementOverrulesWhatArrivalsAtAWrongNodeSuggested(t *testing.T) {
	forBoth(t, func(r *rig) {
		const hours = 8 * 3_600_000
		r.send("a", hours, ch(1), arrived(0))
		r.send("b", hours, ch(2), arrived(0))
		for at := int64(100); at <= 2000; at += 100 {
			r.send("a", hours+at, around(hours, 10_000))
			r.send("b", hours+at, around(hours, 10_000))
		}
		r.finish()
		r.expect("clash uncertain skew 0-100", "clash clear 100-2000")
	})
}

func TestALeapThatIsOnlyRoughlyUndoneStaysInDoubt(t *testing.T) {
	for _, left := range []int64{200, -200} {
		forBoth(t, func(r *rig) {
			r.send("a", 0, ch(1), arrived(1))
			r.send("b", 0, ch(2))
			r.send("a", 5000, arrived(1001))
			for at := int64(2000); at <= 6000; at += 500 {
				r.send("a", at+left, arrived(at+1))
			}
			r.send("b", 5000)
			r.finish()
			r.expect("clash uncertain skew 0-5000")
		})
	}
}

func TestRepeatingAnOffsetThatAStepContradictedAcquitsNothing(t *testing.T) {
	forBoth(t, func(r *rig) {
		exact := offset(-1, 1)
		r.send("a", 0, ch(1), exact)
		r.send("b", 0, ch(7), exact)
		r.send("a", 300, stepped(200), exact)
		r.send("a", 400, ch(7), exact)
		r.send("a", 500, ch(1), exact)
		r.send("a", 400, stepped(-200), exact)
		r.send("a", 450, exact)
		r.beat(600, "a", "b")
		r.finish()
		r.expect("clash uncertain skew 0-400", "clash clear 400-600")
	})
}

func TestAnOffsetCannotDateAnEventAfterItsArrival(t *testing.T) {
	forBoth(t, func(r *rig) {
		slow := offset(-year*1000, -year*1000)
		r.send("a", 0, ch(1), arrived(0))
		r.send("b", 0, ch(2), arrived(0))
		for at := int64(100); at <= 300; at += 100 {
			r.send("a", at, arrived(at), slow)
			r.send("b", at, arrived(at), slow)
		}
		r.finish()
		r.expect("clash uncertain skew 0-300")
	})
}

func TestAnUnmeasuredClockThatWentBackIsNotTrustedOnceItHasMadeUpTheTime(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1), arrived(2))
		r.send("b", 0, ch(2))
		r.send("a", 400, arrived(402))
		r.send("a", 200, arrived(502))
		r.send("a", 600, ch(7), arrived(902))
		r.send("a", 700, ch(1), arrived(1002))
		r.send("b", 600, ch(7))
		r.send("b", 700, ch(2))
		// Only a clock that is right again can be this close to its arrival.
		r.send("a", 1100, arrived(1103))
		r.beat(1200, "a", "b")
		r.finish()
		r.expect("clash clear 0-400", "clash uncertain skew 400-1100", "clash clear 1100-1200")
	})
}

func TestAStepContradictsAnOffsetThatIgnoresIt(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1), offset(-1, 1))
		r.send("b", 0, ch(7), offset(-1, 1))
		r.send("a", 100)
		r.send("a", 250, stepped(50), offset(-1, 1))
		r.send("a", 350, ch(7))
		r.send("a", 450, ch(1))
		r.send("a", 500, offset(-2, 2))
		// It owns up, and is slewed back.
		r.send("a", 640, offset(39_999, 40_001))
		r.send("a", 1100, offset(-1, 1))
		r.beat(1200, "a", "b")
		r.finish()
		r.expect("clash clear 0-100", "clash uncertain skew 100-1100", "clash clear 1100-1200")
	})
}

func TestAnOffsetDoesNotOutweighAMeasurement(t *testing.T) {
	for name, partner := range map[string]func(*event.Event){"measured": around(0, 20_000), "only reported": func(*event.Event) {}} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("a", 500, ch(1), offset(-1, 1), around(500, 20_000))
				r.send("b", 0, ch(2), offset(-1, 1), partner)
				r.send("a", 600, ch(7), around(500, 20_000))
				r.send("a", 700, ch(1), around(500, 600_000))
				r.send("b", 600, ch(7), partner)
				r.send("b", 700, ch(2), partner)
				r.send("a", 1500, around(500, 20_000))
				r.send("b", 900, partner)
				r.finish()
				r.expect("clash uncertain skew 20-900")
			})
		})
	}
}

func TestAnyReferenceThatShowsSkewCounts(t *testing.T) {
	// The first reference is far away, and the second is near.
	near := func(fast int64) func(*event.Event) {
		return func(ev *event.Event) {
			around(fast, 20_000)(ev)
			ev.Measured.N, ev.Measured.Bounds[1] = 2, event.Bound{Ref: 8, Range: event.Range{Lo: fast*ms - 50_000, Hi: fast*ms + 50_000}}
		}
	}
	forBoth(t, func(r *rig) {
		for at := int64(0); at <= 300; at += 100 {
			r.send("a", at, ch(1), near(12))
			r.send("b", at, ch(2), near(0))
		}
		r.finish()
		r.expect("clash uncertain skew 0-300")
	})
}

func TestAnOffsetThatAMeasurementContradictsProvesNothing(t *testing.T) {
	forBoth(t, func(r *rig) {
		// a is 3 ms fast, and its state ends within the measurements' error of b's start.
		a, b := around(3, 1000), around(0, 1000)
		r.send("a", 3, ch(7), offset(-1, 1), a)
		r.send("b", 0, ch(2), offset(-1, 1), b)
		r.send("a", 102, ch(1), a)
		r.send("b", 100, ch(7), b)
		r.send("a", 203, a)
		r.send("b", 200, b)
		r.finish()
		r.expect("clash clear 0-100", "clash possible 100 a/1 b/2", "clash clear 100-200")
	})
}

func TestABadClockStaysBadUntilItIsMeasuredGood(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	unmeasured := func(*event.Event) {}
	for name, poor := range map[string][2]func(*event.Event){
		"both turn coarse":         {measured(0, 44_000), measured(-50, 40_000)},
		"the partner turns coarse": {around(43, 50), measured(-50, 40_000)},
		"bounds go missing":        {unmeasured, unmeasured},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("a", 43, ch(1), around(43, 50))
				r.send("b", 0, ch(2), around(0, 50))
				for at := int64(500); at < 100_000; at += 500 {
					r.send("a", at+43, ch(7+at/500%2), poor[0])
					r.send("b", at, ch(7), poor[1])
				}
				r.send("a", 100_000, ch(1), around(0, 50))
				r.send("b", 99_900, around(0, 50))
				r.send("a", 100_100, around(0, 50))
				r.send("b", 100_100, around(0, 50))
				r.finish()
				r.expect("clash uncertain skew 0-100000", "clash clear 100000-100100")
			})
		})
	}
}

func TestDoubtOutlastsTheProcess(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 43, ch(1), around(43, 50))
		r.send("b", 0, ch(7), around(0, 50))
		r.send("a", 143, restarted, ch(7), measured(0, 44_000))
		r.send("a", 343, measured(0, 44_000))
		r.send("b", 300, around(0, 50))
		r.finish()
		r.expect("clash uncertain skew 0-300")
	})
}

func TestDoubtEndsAtOnceWhenAClockIsSetRight(t *testing.T) {
	for _, slow := range []int64{20_000, 800} {
		forBoth(t, func(r *rig) {
			good, wide := offset(-100, 100), offset(-slow*1000-100, 100)
			r.send("a", 0, ch(1), good)
			r.send("b", 0, ch(7), good)
			r.send("a", 100, wide)
			r.send("a", 200-slow, offset(-slow*1000-100, -slow*1000+100))
			r.send("a", 300-slow, wide)
			r.send("a", 400, wide)
			r.send("a", 500, good)
			r.send("a", 600, ch(7))
			r.send("a", 700, ch(1))
			r.beat(800, "a", "b")
			r.finish()
			r.expect("clash uncertain skew 0-500", "clash clear 500-600", "clash proven 600 a/7 b/1", "clash clear 700-800")
		})
	}
}

func TestOnASlowNetworkMeasurementsAsGoodAsBeforeEndDoubt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ fast, away, back int64 }{
		"it drifts and is stepped back":    {fast: 100, back: -100},
		"it freezes and is stepped on":     {fast: -100, back: 100},
		"it steps and is slewed back":      {fast: 100, away: 100},
		"a step that the bounds allow for": {fast: 12, away: 12},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				slow := around(0, 10_000)
				for range slowRounds + 1 {
					r.send("a", 0, ch(1), slow)
					r.send("b", 0, ch(7), slow)
				}
				r.send("a", 200+c.fast, around(c.fast, 10_000), stepped(c.away))
				r.send("a", 90_000+c.fast, around(c.fast, 10_000))
				r.send("a", 90_500, slow, stepped(c.back))
				r.send("a", 90_600, ch(7), slow)
				r.send("a", 90_700, ch(1), slow)
				r.send("a", 90_800, slow)
				r.send("b", 90_800, slow)
				r.finish()
				r.expect("clash uncertain skew 0-90500", "clash clear 90500-90600", "clash proven 90600 a/13 b/9", "clash clear 90700-90800")
			})
		})
	}
}

func TestClocksThatLeapAheadOfTheirArrivalAreUncertainAndDateNothing(t *testing.T) {
	for _, reported := range []int64{0, 1} {
		forBoth(t, func(r *rig) {
			both := func(at, fast, step int64, parts ...func(*event.Event)) {
				for _, process := range []string{"a", "b"} {
					r.send(process, at+fast, append(slices.Clone(parts), arrived(at+1), stepped(step*reported))...)
				}
			}
			r.send("a", 0, ch(1), arrived(1))
			r.send("b", 0, ch(2), arrived(1))
			both(100, 0, 0)
			both(200, year, year)
			both(300, year, 0)
			if from := r.SetRules(r.config.Rules, 0); from > t0+301*ms {
				r.Fatalf("a change applies from %d ms", (from-t0)/ms)
			}
			both(400, 0, -year)
			both(500, 0, 0, ch(7))
			both(600, 0, 0)
			r.finish()
			r.expect("clash clear 0-100", "clash uncertain skew 100-400", "clash clear 400-500", "clash possible 500 a/6 b/6")
		})
	}
}

func TestALeapThatIsUndoneUnseenEndsOnceFramesArePunctual(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1), arrived(1))
		r.send("b", 0, ch(2))
		r.send("a", 2100, arrived(101))
		// One frame that is as late as the clock is fast shows nothing.
		r.send("a", 2200, arrived(2201))
		r.send("a", 4300, arrived(2301))
		r.send("a", 10_000, arrived(10_001))
		r.send("a", 11_500, arrived(11_501))
		r.beat(12_000, "a", "b")
		r.finish()
		r.expect("clash uncertain skew 0-11500", "clash clear 11500-12000")
	})
}

// playBesideAWrongNode has two good clocks clash once. b's frames take 3 ms longer than a's.
func playBesideAWrongNode(r *rig, arrival func(at int64) int64, bounds func(*event.Event)) {
	for at := int64(0); at <= 12_000; at += 2000 {
		clashing := map[int64]int64{6000: 7}[at]
		r.send("a", at, ch(max(clashing, 1)), bounds, arrived(arrival(at)))
		r.send("b", at, ch(max(clashing, 2)), bounds, arrived(arrival(at)+3))
	}
	r.finish()
}

func TestLateTracesAndAWrongNodeAreNotSkew(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const hours = 8 * 3_600_000
	for name, c := range map[string]struct {
		arrival func(at int64) int64
		// Clocks that nothing measures leave the same evidence as clocks that are all hours ahead.
		needsBounds bool
	}{
		"an old trace, all at once":      {arrival: func(int64) int64 { return 100 * day }},
		"the node is a little slow":      {arrival: func(at int64) int64 { return at - 900 }},
		"the node is hours fast":         {arrival: func(at int64) int64 { return at + hours }},
		"the node steps back, and again": {arrival: func(at int64) int64 { return at - at/4000*hours }},
		"the node steps on, and returns": {arrival: func(at int64) int64 { return at + at/4000%2*hours }},
		"a backlog at a slow node":       {arrival: func(at int64) int64 { return max(at, min(at*4, 8000)) - 900 }},
		"the node is hours slow":         {func(at int64) int64 { return at - hours }, true},
		"a backlog at a node hours slow": {func(at int64) int64 { return max(at, min(at*4, 8000)) - hours }, true},
	} {
		t.Run(name, func(t *testing.T) {
			want := []string{"clash clear 0-6000", "clash proven 6000 a/4 b/4", "clash clear 8000-12000"}
			forBoth(t, func(r *rig) {
				playBesideAWrongNode(r, c.arrival, func(ev *event.Event) {
					around(0, 50)(ev)
					ev.Measured.Wall = c.arrival(0) * ms
				})
				// The cluster's time dates the verdicts.
				for _, v := range r.verdicts {
					v.From, v.To = v.From-c.arrival(0)*ms, v.To-c.arrival(0)*ms
				}
				r.expect(want...)
			})
			forBoth(t, func(r *rig) {
				playBesideAWrongNode(r, c.arrival, func(*event.Event) {})
				if !c.needsBounds {
					r.expect(want[0], "clash possible 6000 a/4 b/4", want[2])
				} else if strings.Contains(r.transcript(), "clear") || violations(r) > 0 {
					r.Fatalf("verdicts:\n%s", r.transcript())
				}
			})
		})
	}
}

func TestAProcessThatBeganAheadOfItsArrivalIsJudgedOnceItIsSetBack(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", year, ch(1), arrived(0))
		r.send("b", 0, ch(7))
		r.send("a", 200, ch(1), arrived(201))
		r.send("a", 300, ch(7), arrived(301))
		r.beat(400, "a", "b")
		r.finish()
		r.expect("clash uncertain skew 0-200", "clash clear 200-300", "clash possible 300 a/3 b/1")
	})
}

func TestAProcessThatFreezesAndEndsBeforeAReplyIsUncertain(t *testing.T) {
	for _, end := range []func(*event.Event){ends, func(*event.Event) {}} {
		forBoth(t, func(r *rig) {
			good, woken := measured(-50, 50), measured(-2_000_000, 50)
			r.send("b", 0, ch(7), good)
			r.send("b", 2500, good)
			r.send("a", 0, ch(1), good)
			r.send("a", 100, good)
			r.send("a", 110, ch(7), woken)
			r.send("a", 140, ch(1), woken, end, func(ev *event.Event) { ev.Measured.Acked = 2 })
			r.finish()
			r.expect("clash clear 0-100", "clash uncertain skew 100-140")
		})
	}
}

func TestAStartInAnOutageIsNotProvenByEpsilon(t *testing.T) {
	const want = "clash possible 100 a/1 b/1"
	for _, leaves := range []int64{200, 400} {
		forBoth(t, func(r *rig) {
			r.send("b", 0, ch(7))
			r.send("a", 100, ch(7), carried(0), arrived(300))
			r.send("b", leaves, ch(2))
			r.send("a", 500, measured(-50, 50))
			r.send("b", 500)
			r.finish()
			if got, _, _ := strings.Cut(r.transcript(), "\n"); got != want {
				r.Fatalf("got %s, want %s", got, want)
			}
		})
	}
}
