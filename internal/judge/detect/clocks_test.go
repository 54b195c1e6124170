package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

const everyone = "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: [a, b], when: p.ch == 7}\n"

// forBoth runs a scenario, in which the two clash on channel 7 only, under a pair
// rule and under a wide one.
func forBoth(t *testing.T, scenario func(*rig)) {
	for name, source := range map[string]string{"pair": clash, "wide": everyone} {
		t.Run(name, func(t *testing.T) { scenario(newRig(t, source)) })
	}
}

func TestFrozenClocksAreCaughtBeforeAnyVerdictOnThatTime(t *testing.T) {
	forBoth(t, func(r *rig) {
		good := measured(-50, 50)
		r.send("a", 0, ch(1), good)
		r.send("b", 0, ch(7), good)
		r.send("a", 100, good)
		r.send("b", 150, ch(2), good)
		r.send("b", 2500, good)
		// a wakes two seconds later, and reads as if no time had passed.
		r.send("a", 110, ch(7), measured(-2_000_000, 50))
		r.send("a", 140, ch(1), measured(-2_000_050, -1_999_950))
		r.send("a", 2300, measured(-50, 50), stepped(2000))
		r.send("a", 2500, good)
		r.finish()
		r.expect("clash clear 0-100", "clash uncertain skew 100-2300", "clash clear 2300-2500")
	})
}

func TestSlowNetworkIsNotSkew(t *testing.T) {
	forBoth(t, func(r *rig) {
		slow, good := measured(-50_000, 50), measured(-50, 50)
		r.send("a", 0, ch(1), slow)
		r.send("b", 0, ch(7), good)
		r.send("a", 100, ch(7), slow)
		r.send("a", 400, ch(1), slow)
		r.send("a", 500, slow)
		r.send("b", 500, good)
		r.finish()
		r.expect("clash clear 0-100", "clash proven 100 a/2 b/1", "clash clear 400-500")
		if r.verdicts[1].Measured {
			r.Fatal("such coarse bounds cannot confirm epsilon")
		}
	})
}

func TestUnboundedClockThatLeapsAndReturnsDoesNotDragTime(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2))
		r.send("a", 100)
		r.send("a", 8*3_600_000, ch(3))
		r.send("a", 200)
		r.send("a", 300, ch(7))
		r.send("b", 310, ch(7))
		r.beat(400, "a", "b")
		r.finish()
		r.expect("clash clear 0-100", "clash uncertain skew 100-200", "clash clear 200-310", "clash proven 310 a/5 b/2")
	})
}

func TestViolationThatOutlastsASkewWindowIsReportedAtItsEnd(t *testing.T) {
	forBoth(t, func(r *rig) {
		good := measured(-50, 50)
		r.send("a", 0, ch(1), good)
		r.send("b", 0, ch(7), good)
		r.send("a", 100, good)
		r.send("a", 170, ch(7), measured(19_950, 20_050))
		r.send("a", 200, good)
		r.send("a", 300, good)
		r.send("b", 300, good)
		r.finish()
		r.expect("clash clear 0-100", "clash uncertain skew 100-200", "clash proven 200 a/3 b/1")
		if start := r.verdicts[len(r.verdicts)-1].Intervals[0].Start; start != t0+200*ms {
			r.Fatalf("the interval is cited from %d, not from its first good reading", start)
		}
	})
}

func TestMessageThatArrivesBeforeItWasSent(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2))
		r.send("b", 90)
		r.send("b", 100, heard(r.send("a", 165)))
		r.send("b", 200, heard(r.send("a", 199)))
		r.beat(300, "a", "b")
		r.finish()
		r.expect("clash clear 0-90", "clash uncertain skew 90-200", "clash clear 200-300")
	})
}

func TestMissingFieldIsUncertainWithTheMessage(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2))
		r.send("a", 100, func(ev *event.Event) { ev.HasState = true })
		r.send("a", 200, ch(1))
		r.beat(300, "a", "b")
		r.finish()
		r.expect("clash clear 0-100", "clash uncertain error 100-200", "clash clear 200-300")
		if message := r.verdicts[1].Message; !strings.Contains(message, "ch") {
			r.Fatalf("the message %q does not name the field", message)
		}
	})
}

func TestLateMessageFromAClockSincePutRightDoesNotProlongTheWindow(t *testing.T) {
	const hours = 8 * 3_600_000
	r, good := newRig(t, clash), measured(-50, 50)
	r.send("a", 0, ch(1), good)
	r.send("b", 0, ch(2), good)
	r.send("a", 100, good)
	sent := r.send("a", hours+110, measured(hours*1000-50, hours*1000+50))
	r.send("a", 120, good)
	r.send("b", 115, good)
	r.send("b", 130, heard(sent), good)
	r.send("a", 300, good)
	r.send("b", 300, good)
	r.finish()
	r.expect("clash clear 0-100", "clash uncertain skew 100-130", "clash clear 130-300")
}

func TestStepOnASlowNetworkStaysInDoubtUntilItIsUndone(t *testing.T) {
	forBoth(t, func(r *rig) {
		slow := measured(-50_000, 50_000)
		for range slowRounds {
			r.send("a", 0, ch(1), slow)
		}
		r.send("b", 0, ch(2), measured(-50, 50))
		r.send("a", 100, slow)
		r.send("a", 212, slow, stepped(12))
		r.send("a", 412, slow)
		r.send("a", 600, slow, stepped(-12))
		r.send("a", 900, slow)
		r.send("b", 900, measured(-50, 50))
		r.finish()
		r.expect("clash clear 0-100", "clash uncertain skew 100-600", "clash clear 600-900")
	})
}

func TestClocksThatDriftTogetherDoNotShortenACitedInterval(t *testing.T) {
	r := newRig(t, clash)
	for _, process := range []string{"a", "b"} {
		for step := range int64(5) {
			drift := measured(2000*step-50, 2000*step+50)
			if step%4 == 0 {
				r.offer(frameOf(r.draft(process, 100*step, ch(7+step*int64(process[0])), drift)))
			} else {
				r.offer(frameOf(r.draft(process, 100*step, drift)))
			}
		}
	}
	r.finish()
	r.expect("clash proven 0 a/1 b/1")
	for _, cited := range r.verdicts[0].Intervals {
		if !cited.Open && cited.End != t0+400*ms {
			t.Fatalf("%s is cited as ending %d ms in", cited.Process, (cited.End-t0)/ms)
		}
	}
}

// carried is an SDK's event from a time when no node was up. The nodes came back at
// 300 ms with a new reference, and then found its clock this many milliseconds fast.
func carried(fast int64) func(*event.Event) {
	return func(ev *event.Event) {
		ev.Measured = event.Measurement{N: 2}
		ev.Measured.Bounds[0] = event.Bound{Ref: event.CarriedRef, Range: event.Range{Lo: fast*ms - 50_000, Hi: fast*ms + 50_000}}
		ev.Measured.Bounds[1] = event.Bound{Ref: 7, Range: event.Range{Lo: ev.Time - t0 - 300*ms, Hi: event.MaxTime / 2}}
	}
}

// nearClash has a leave channel 7 ten milliseconds before b takes it, while no node is up.
func (r *rig) nearClash(fast, foundFast int64) {
	r.send("a", fast+100, ch(7), carried(foundFast))
	r.send("a", fast+130, ch(1), carried(foundFast))
	r.send("b", 100, ch(2), carried(0))
	r.send("b", 140, ch(7), carried(0))
	r.send("b", 170, ch(2), carried(0))
	r.send("a", foundFast+300, measured(foundFast*1000-50, foundFast*1000+50))
	r.send("b", 300, measured(-50, 50))
	r.finish()
}

func TestABadClockThatStartsDuringAnOutageIsUncertain(t *testing.T) {
	for _, fast := range []int64{40, -40, 8 * 3_600_000} {
		forBoth(t, func(r *rig) {
			r.nearClash(fast, fast)
			r.expect("clash uncertain skew 100-300")
		})
	}
}

func TestABadClockStaysBadWhileNothingMeasuresIt(t *testing.T) {
	for _, foundFast := range []int64{40, 0} {
		forBoth(t, func(r *rig) {
			r.send("a", 40, ch(1), measured(39_950, 40_050))
			r.send("b", 0, ch(2), measured(-50, 50))
			r.nearClash(40, foundFast)
			r.expect("clash uncertain skew 0-300")
		})
	}
}

func TestAClockThatWasSlewedRightBeforeItsFirstMeasurementProvesNothing(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.nearClash(40, 0)
		r.expect("clash possible 140 a/1 b/2", "clash clear 170-300")
	})
	forBoth(t, func(r *rig) {
		r.send("a", 140, ch(7), carried(0))
		r.send("a", 170, ch(1), carried(0))
		r.send("b", 140, ch(7))
		r.send("b", 170, ch(2))
		r.send("a", 300, measured(-50, 50))
		r.send("b", 300)
		r.finish()
		r.expect("clash possible 140 a/1 b/1", "clash clear 170-300")
	})
}

func TestAStepWhileNothingMeasuresIsInDoubtUntilItIsUndone(t *testing.T) {
	forBoth(t, func(r *rig) {
		good := measured(-50, 50)
		r.send("a", 0, ch(1), good)
		r.send("b", 0, ch(2), good)
		r.send("a", 100, carried(0))
		r.send("a", 150, carried(40), stepped(40))
		r.send("a", 240, ch(7), carried(40))
		r.send("a", 270, ch(1), carried(40))
		r.send("b", 240, ch(7), carried(0))
		r.send("b", 270, ch(2), carried(0))
		r.send("a", 290, carried(0), stepped(-40))
		r.send("a", 500, good)
		r.send("b", 500, good)
		r.finish()
		r.expect("clash clear 0-100", "clash uncertain skew 100-290", "clash clear 290-500")
	})
}

func TestAnOutageAloneIsNotSkew(t *testing.T) {
	forBoth(t, func(r *rig) {
		good := measured(950, 1050)
		r.send("a", 1, ch(1), good)
		r.send("b", 1, ch(7), good)
		r.send("a", 101, ch(7), carried(1))
		r.send("a", 201, ch(1), carried(1))
		r.send("a", 251, ch(7), carried(1))
		r.send("b", 261, carried(1))
		r.send("a", 401, good)
		r.send("b", 401, good)
		r.finish()
		r.expect("clash clear 0-100", "clash possible 100 a/2 b/1", "clash clear 200-250", "clash proven 250 a/4 b/1")
	})
}

func TestAWideProofDoesNotDependOnWhetherItsCloseWasSaved(t *testing.T) {
	const three = "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: [a, b, c], when: p.ch == 7}\n"
	for _, closedFirst := range []bool{false, true} {
		r, good := newRig(t, three), measured(-50, 50)
		r.send("a", 0, ch(7), good)
		r.send("b", 1, ch(7), good)
		r.send("c", 2, ch(7), good)
		r.send("a", 3, good)
		r.send("b", 3, good)
		// a's close has no floor, and is within epsilon of every start.
		closeA := func() { r.send("a", 4, ch(1), carried(0)); r.send("a", 100, good) }
		if closedFirst {
			closeA()
		}
		r.send("c", 3, good)
		if !closedFirst {
			closeA()
		}
		r.send("b", 100, good)
		r.send("c", 100, good)
		r.finish()
		r.expect("clash proven 2 a/1 b/1 c/1", "clash clear 4-100")
	}
}

func TestProcessThatBeganOnAFastClockIsJudgedOnceItIsMeasured(t *testing.T) {
	forBoth(t, func(r *rig) {
		const hours = 8 * 3_600_000
		good := measured(-50, 50)
		r.send("a", hours, ch(1))
		r.send("b", 0, ch(7), good)
		r.send("b", 50, good)
		r.send("a", hours+100, measured(hours*1000-50, hours*1000+50))
		r.send("a", 200, good)
		r.send("a", 300, ch(7), good)
		r.send("a", 900, good)
		r.send("b", 900, good)
		r.finish()
		r.expect("clash uncertain skew 100-200", "clash clear 200-300", "clash proven 300 a/4 b/1")
	})
}

func TestARestartDuringAnOutageHidesNoEarlierInterval(t *testing.T) {
	onFirstReference := func(ev *event.Event) { ev.Measured.Bounds[ev.Measured.N-1].Ref = 1 }
	r := newRig(t, clash)
	r.send("b", 0, ch(2), measured(-50, 50), onFirstReference)
	r.send("a", 290, ch(7), carried(0), onFirstReference)
	r.send("a", 298, carried(0), onFirstReference, func(ev *event.Event) { ev.Measured.Bounds[1].Lo -= 2 * ms })
	r.send("a", 299, restarted, carried(0), onFirstReference)
	r.send("b", 301, ch(7), measured(-50, 50), onFirstReference)
	r.finish()
	if got := r.transcript(); !strings.Contains(got, "clash possible 301 a/1 b/2") {
		t.Fatal(got)
	}
}

func TestAWideVerdictOnMixedClocksDoesNotDependOnWhetherItsCloseWasSaved(t *testing.T) {
	const three = "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: [a, b, c], when: p.ch == 7}\n"
	for _, closedFirst := range []bool{false, true} {
		r, good := newRig(t, three), measured(-50, 50)
		r.send("c", 0, ch(7))
		r.send("b", 1, ch(7))
		r.send("a", 2, ch(7), good)
		r.send("a", 20, good)
		closeA := func() { r.send("a", 30, ch(1), carried(0)); r.send("a", 100, good) }
		if closedFirst {
			closeA()
		}
		if r.beat(20, "b", "c"); !closedFirst {
			closeA()
		}
		r.beat(100, "b", "c")
		r.finish()
		r.expect("clash possible 2 a/1 b/1 c/1", "clash clear 30-100")
	}
}

func TestASteppedClockStaysBadWhileItsPartnerIsCoarse(t *testing.T) {
	forBoth(t, func(r *rig) {
		good, out, slow := measured(-50, 50), measured(-12_050, -11_950), measured(-50_000, 50)
		r.send("a", 0, ch(1), good)
		for range slowRounds + 1 {
			r.send("b", 0, ch(2), slow)
		}
		r.send("a", 100, good)
		r.send("a", 188, out, stepped(-12))
		r.send("a", 288, out)
		r.send("a", 388, out)
		r.send("a", 600, good, stepped(12))
		r.send("a", 900, good)
		r.send("b", 900, slow)
		r.finish()
		r.expect("clash clear 0-100", "clash uncertain skew 100-600", "clash clear 600-900")
	})
}

// The ranges, as on a starved machine, would allow the clocks to be within epsilon. They do not show it.
func TestAStepJustOverEpsilonStaysInDoubtWhileRangesAllowForIt(t *testing.T) {
	for _, c := range []struct{ before, out, partner func(*event.Event) }{
		{measured(-1200, 1200), measured(3900, 10_100), measured(-2400, 2600)},
		{measured(-100, 100), measured(5000, 7100), measured(-100, 2400)},
	} {
		forBoth(t, func(r *rig) {
			r.send("a", 0, ch(1), c.before)
			r.send("b", 0, ch(2), measured(-1200, 1200))
			r.send("a", 100, c.before)
			r.send("a", 207, c.out, stepped(7))
			for at := int64(300); at <= 900; at += 50 {
				r.send("a", at+7, c.out)
				r.send("b", at, c.partner)
			}
			r.finish()
			if lines := strings.Split(strings.TrimSpace(r.transcript()), "\n"); len(lines) != 2 || !strings.HasPrefix(lines[1], "clash uncertain skew 100-") {
				t.Errorf("got %q", lines)
			}
		})
	}
}

// a and b are 5.5 ms apart, though b's range has its middle within epsilon of all of a's.
func TestAfterAStepThePartnersRangeMustRuleOutSkewToo(t *testing.T) {
	forBoth(t, func(r *rig) {
		partner := measured(-100, 2300)
		r.send("a", 0, ch(1), measured(-600, -400))
		r.send("b", 0, ch(2), partner)
		r.send("a", 100, measured(-600, -400))
		for at := int64(200); at <= 500; at += 100 {
			r.send("a", at+6, measured(5400, 5600), stepped(map[int64]int64{200: 6}[at]))
			r.send("b", at, partner)
		}
		r.finish()
		r.expect("clash clear 0-100", "clash uncertain skew 100-498")
	})
}

func TestClocksThatStepTogetherAreJudgedAgain(t *testing.T) {
	forBoth(t, func(r *rig) {
		good, out := measured(-50, 50), measured(11_950, 12_050)
		for i, process := range []string{"a", "b"} {
			r.send(process, 0, ch(int64(i)), good)
			r.send(process, 100, good)
			r.send(process, 212, out, stepped(12))
			r.send(process, 912, out)
		}
		r.finish()
		r.expect("clash clear 0-100", "clash uncertain skew 100-200", "clash clear 200-900")
	})
}

// A carried measurement counts by its end nearest zero, which here is within epsilon.
func TestASteppedClockStaysBadWhileEitherMeasurementIsCarried(t *testing.T) {
	carry := func(lo, hi int64) func(*event.Event) {
		return func(ev *event.Event) {
			measured(lo, hi)(ev)
			ev.Measured.N, ev.Measured.Bounds[1], ev.Measured.Bounds[0].Ref = 2, ev.Measured.Bounds[0], event.CarriedRef
		}
	}
	for _, c := range []struct{ out, partner func(*event.Event) }{
		{measured(6950, 7050), carry(0, 2400)},
		{carry(5800, 8200), measured(1150, 1250)},
	} {
		forBoth(t, func(r *rig) {
			good, fine := measured(-50, 50), measured(1150, 1250)
			step := func(by int64) func(*event.Event) { return func(ev *event.Event) { ev.Step = by * ms } }
			r.send("a", 0, ch(1), good)
			r.send("b", 0, ch(2), fine)
			r.send("a", 100, good)
			r.send("b", 100, fine)
			r.send("a", 207, c.out, step(7))
			r.send("a", 307, c.out)
			r.send("a", 407, c.out)
			r.send("b", 150, c.partner)
			r.send("b", 500, c.partner)
			r.send("a", 600, good, step(-7))
			r.send("a", 900, good)
			r.send("b", 901, fine)
			r.finish()
			r.expect("clash clear 0-100", "clash uncertain skew 100-600", "clash clear 600-899")
		})
	}
}

func TestAReadingThatRepeatsInALaterFrameHidesNoViolation(t *testing.T) {
	r := newRig(t, clash)
	for at := int64(0); at < 100; at += 10 {
		r.offer(frameOf(r.draft("a", at, ch(1))))
		r.offer(frameOf(r.draft("b", at+1, ch(2))))
	}
	for _, ev := range []*event.Event{r.draft("a", 100), r.draft("b", 100, ch(7)), r.draft("b", 200), r.draft("b", 300)} {
		r.offer(frameOf(ev))
	}
	r.settle()
	r.offer(frameOf(r.draft("a", 100, ch(7))))
	r.offer(frameOf(r.draft("a", 250)))
	r.finish()
	r.expect("clash clear 1-100", "clash proven 100 a/12 b/11")
}
