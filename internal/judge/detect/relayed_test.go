package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// expectLast checks the end of the transcript.
func (r *rig) expectLast(lines ...string) {
	r.Helper()
	if got, want := r.transcript(), strings.Join(lines, "\n"); !strings.HasSuffix(got, want) {
		r.Fatalf("verdicts:\n%s\nwant them to end with:\n%s", got, want)
	}
}

// chain sends a message from a to b through c, whose clock agrees with a's.
func (r *rig) chain(sent, received int64) {
	r.Helper()
	r.send("b", received, heard(r.send("c", sent+1, heard(r.send("a", sent)))))
}

// expireAll lets go of all the events that no predicate needs.
func (r *rig) expireAll() {
	for process, pos := range r.Needs(nothingIsEnough) {
		r.Expire(process, pos)
	}
	r.restore()
}

// idle lets 8 s pass in which a and b send heartbeats, from a time on.
func (r *rig) idle(from int64) {
	r.Helper()
	for at := from; at < from+8000; at += 1000 {
		r.beat(at, "a", "b")
		r.pass(time.Second)
	}
}

func TestTimeThatHingesOnALateRelayIsUncertainUntilItsEventsSay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fromA bool
		want  []string
	}{
		"the chain began at a":   {true, []string{"clash clear 0-200", "clash uncertain skew 200-9200"}},
		"only the relay is fast": {false, []string{"clash clear 0-200", "clash uncertain skew 200-9000", "clash clear 9000-9200"}},
	} {
		for _, expires := range []bool{false, true} {
			t.Run(fmt.Sprint(name, expires), func(t *testing.T) {
				forBoth(t, func(r *rig) {
					r.send("a", 0, ch(1))
					r.send("b", 0, ch(2))
					r.beat(200, "a", "b")
					var parts []func(*event.Event)
					if sent := r.send("a", 300); c.fromA {
						parts = append(parts, heard(sent))
					}
					relayed := r.draft("c", 301, parts...)
					r.send("b", 237, heard(relayed))
					r.idle(1000)
					if wanted := r.Wanted(); len(wanted) != 1 || wanted[0].Process != "c" {
						r.Fatalf("wanted %v, and not the relay", wanted)
					}
					if expires {
						r.expireAll()
					}
					r.beat(9000, "a", "b")
					r.save(relayed)
					r.beat(9100, "a", "b")
					r.beat(9200, "a", "b")
					r.finish()
					r.expect(c.want...)
				})
			})
		}
	}
}

func TestOtherEvidenceEndsTheDoubtOverAMissingRelay(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2))
		r.beat(200, "a", "b")
		r.send("a", 300)
		r.send("b", 237, heard(r.draft("c", 301)))
		r.idle(1000)
		r.send("b", 9001, heard(r.send("a", 9000)))
		r.idle(10_000)
		r.finish()
		r.expect("clash clear 0-200", "clash uncertain skew 200-9001", "clash clear 9001-17000")
	})
}

func TestAMissingRelayCastsNoDoubtOnMeasuredClocks(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		good := measured(-50, 50)
		r.send("a", 0, ch(1), good)
		r.send("b", 0, ch(2), good)
		r.send("b", 237, good, heard(r.draft("c", 301)))
		for at := int64(1000); at <= 8000; at += 1000 {
			r.send("a", at, good)
			r.send("b", at, good)
			r.pass(time.Second)
		}
		r.finish()
		r.expect("clash clear 0-8000")
	})
}

func TestALaterRuleKnowsWhatChainsShowed(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		play func(r *rig)
		want string
	}{
		"an early chain":                  {func(r *rig) { r.chain(100, 37) }, "uncertain skew"},
		"and a later one in time":         {func(r *rig) { r.chain(100, 37); r.chain(150, 152) }, "clear"},
		"and a message in time":           {func(r *rig) { r.chain(100, 37); r.send("b", 151, heard(r.send("a", 150))) }, "clear"},
		"and another that is early again": {func(r *rig) { r.chain(100, 37); r.chain(110, 112); r.chain(180, 117) }, "uncertain skew"},
		"and another, which comes again slowly": {func(r *rig) {
			r.chain(100, 37)
			sent := r.send("a", 110)
			r.send("b", 47, heard(r.send("c", 111, heard(sent))))
			r.send("b", 150, heard(r.send("d", 149, heard(sent))))
		}, "uncertain skew"},
		"and a message from a fast process": {func(r *rig) { r.chain(100, 37); r.send("b", 150, heard(r.send("d", 190))) }, "uncertain skew"},
		"a relay that is missing":           {func(r *rig) { r.send("b", 37, heard(r.draft("c", 101))) }, "uncertain skew"},
		"a relay that is fast":              {func(r *rig) { r.send("b", 37, heard(r.send("c", 101, heard(r.send("a", 36))))) }, "clear"},
	} {
		for _, epsilon := range []string{"5ms", "100ms"} {
			for _, expires := range []bool{false, true} {
				t.Run(fmt.Sprint(name, epsilon, expires), func(t *testing.T) {
					for _, source := range []string{clash, everyone} {
						r := started(t, strings.Replace(source, "5ms", epsilon, 1))
						c.play(r)

						r.idle(1000)
						if expires {
							r.expireAll()
						}
						r.apply(strings.Replace(source, "name: clash", "name: other", 1), 8500)
						r.beat(9000, "a", "b")
						r.finish()
						r.expectLast("other " + c.want + " 8500-9000")
					}
				})
			}
		}
	}
}

func TestGivingUpOnARelayEndsNoDoubt(t *testing.T) {
	t.Parallel()
	for _, silentFirst := range []bool{false, true} {
		for _, source := range []string{clash, everyone} {
			r := started(t, source)
			r.send("c", 0)
			r.beat(200, "a", "b")
			giveUp := func() {
				silence, _ := r.Silence("c")
				r.Seal(silence)
			}
			if silentFirst {
				giveUp()
			}
			r.send("b", 237, heard(r.draft("c", 301, heard(r.send("a", 300)))))
			r.idle(1000)
			giveUp()
			r.beat(9000, "a", "b")
			r.send("c", 9000, restarted)
			r.beat(9500, "a", "b")
			r.chain(10_000, 10_002)
			r.beat(10_100, "a", "b")
			r.finish()
			r.expect("clash clear 0-200", "clash uncertain skew 200-10002", "clash clear 10002-10100")
		}
	}
}

func TestAChainContradictsOffsetsThoughItsRelayClaimsNone(t *testing.T) {
	t.Parallel()
	for _, relay := range []string{"prompt", "second", "late"} {
		t.Run(relay, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("a", 0, ch(1), offset(-1, 1))
				r.send("b", 0, ch(2), offset(-1, 1))
				relayed := r.draft("c", 101, heard(r.send("a", 100)))
				saveIf := func(when string) {
					if relay == when {
						r.save(relayed)
					}
				}
				saveIf("prompt")
				r.send("b", 37, heard(relayed))
				r.beat(200, "a", "b")
				saveIf("second")
				r.idle(1000)
				saveIf("late")
				r.beat(9000, "a", "b")
				r.beat(9100, "a", "b")
				r.finish()
				r.expect("clash uncertain skew 0-9100")
			})
		})
	}
}

func TestARelayThatRestartsWithEventsUnsavedLeavesItsChainInDoubt(t *testing.T) {
	t.Parallel()
	for _, restartsFirst := range []bool{false, true} {
		forBoth(t, func(r *rig) {
			r.send("a", 0, ch(1))
			r.send("b", 0, ch(2))
			r.send("c", 0)
			r.beat(200, "a", "b")
			receipt := r.draft("b", 237, heard(r.draft("c", 301, heard(r.send("a", 300)))))
			events := []*event.Event{receipt, r.draft("c", 400, restarted)}
			if restartsFirst {
				slices.Reverse(events)
			}
			r.save(events[0])
			r.save(events[1])
			r.beat(1000, "a", "b")
			r.chain(2000, 2002)
			r.beat(2100, "a", "b")
			r.finish()
			r.expect("clash clear 0-200", "clash uncertain skew 200-2002", "clash clear 2002-2100")
		})
	}
}

func TestASlowClockAtTheEndOfALongChainIsInDoubt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// Only the clocks of b and c may be wrong.
		b, c int64
		want []string
	}{
		"the receiver is slow":   {b: -500, want: []string{"clash clear 0-100", "clash uncertain skew 100-2000"}},
		"only the relay is fast": {c: 500, want: []string{"clash clear 0-2000"}},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("a", 0, ch(1), arrived(1))
				r.send("b", 0, ch(2), arrived(1-c.b))
				r.send("b", 100, arrived(101-c.b))
				relayed := r.send("c", 1001+c.c, heard(r.send("a", 1000, arrived(1001))))
				for range 2000 {
					relayed = r.draft("c", 1002+c.c)
					r.offer(frameOf(relayed))
				}
				r.send("b", 1003+c.b, heard(relayed), arrived(1004))
				r.send("a", 2000, arrived(2001))
				r.send("b", 2000, arrived(2001-c.b))
				r.finish()
				r.expect(c.want...)
			})
		})
	}
}

func TestAMeasuredReceiverKeepsAChainThatAWideEpsilonAllowed(t *testing.T) {
	for _, source := range []string{clash, everyone} {
		r, good := started(t, strings.Replace(source, "5ms", "100ms", 1)), measured(-50, 50)
		r.send("b", 37, good, heard(r.send("c", 101, heard(r.send("a", 100)))))
		r.apply(source, 500)
		for at := int64(200); at <= 1000; at += 200 {
			r.send("a", at)
			r.send("b", at, good)
		}
		r.finish()
		r.expectLast("clash uncertain skew 500-1000")
	}
}

func TestALostRelayCastsNoDoubtByAnHLCThatWasDraggedLongBefore(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2))
		fast := r.send("d", day)
		r.send("b", 100, heard(fast))
		r.send("c", 100, heard(fast))
		r.send("b", 302, heard(r.draft("c", 301)))
		r.send("c", 400, restarted)
		r.beat(1000, "a", "b")
		r.finish()
		r.expect("clash clear 0-1000")
	})
}

func TestAnOlderMessageDoesNotAnswerALaterChain(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2))
		r.send("b", 37, heard(r.send("a", 100)))
		slow := r.send("a", 110)
		r.send("b", 237, heard(r.send("c", 301, heard(r.send("a", 300)))), heard(slow))
		r.beat(1000, "a", "b")
		r.finish()
		r.expect("clash uncertain skew 0-1000")
	})
}

func TestARuleThatBeginsBetweenTwoChainsKnowsTheFirstThoughItsRelayCameLast(t *testing.T) {
	for _, source := range []string{clash, everyone} {
		r := started(t, strings.Replace(source, "5ms", "4ms", 1))
		r.apply(strings.Replace(source, "name: clash", "name: other", 1), 500)
		late := r.draft("c", 101, heard(r.send("a", 100)))
		r.send("b", 37, heard(late))
		r.beat(400, "a", "b")
		r.beat(600, "a", "b")
		r.send("b", 898, heard(r.send("d", 901, heard(r.send("a", 900)))))
		r.save(late)
		r.beat(1000, "a", "b")
		r.finish()
		if got := r.transcript(); !strings.Contains(got, "other uncertain skew 500-898") {
			t.Fatal(got)
		}
	}
}
