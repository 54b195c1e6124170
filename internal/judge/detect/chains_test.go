package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// untimed leaves the times out of an event's stamps, as the SDK does with those that are not early.
func untimed(ev *event.Event) {
	for i := range ev.Received {
		ev.Received[i].Full = false
	}
}

func plainly(*event.Event) {}

// hold has c receive a message and pass it on after many events. It returns them unsaved.
func (r *rig) hold(sent *event.Event, at int64) []*event.Event {
	held := []*event.Event{r.draft("c", at, heard(sent))}
	for range 2000 {
		held = append(held, r.draft("c", at))
	}
	return held
}

// saveAll saves events at once, and returns the last.
func (r *rig) saveAll(events []*event.Event) *event.Event {
	for _, ev := range events {
		r.offer(frameOf(ev))
	}
	r.settle()
	r.restore()
	return events[len(events)-1]
}

// drag leaves the processes' HLCs a day ahead.
func (r *rig) drag(clock func(*event.Event), processes ...string) {
	fast := r.send("d", day)
	for _, process := range processes {
		r.send(process, 0, clock, heard(fast))
	}
}

func TestAChainCountsHoweverLongItIs(t *testing.T) {
	t.Parallel()
	for name, clock := range map[string]func(*event.Event){"unmeasured": plainly, "measured": measured(-50, 50)} {
		for _, dragged := range [][]string{nil, {"b", "c"}, {"a", "b", "c"}} {
			t.Run(fmt.Sprint(name, dragged), func(t *testing.T) {
				forBoth(t, func(r *rig) {
					r.send("a", 0, ch(1))
					r.send("b", 0, ch(2), clock)
					if len(dragged) > 0 {
						r.drag(plainly, dragged[:len(dragged)-2]...)
						r.drag(clock, dragged[len(dragged)-2:]...)
					}
					r.send("a", 200)
					r.send("b", 200, clock)
					r.send("b", 237, clock, heard(r.saveAll(r.hold(r.send("a", 300), 236))))
					r.send("b", 1002, clock, heard(r.saveAll(r.hold(r.send("a", 1000), 1001))))
					r.send("a", 2000)
					r.send("b", 2000, clock)
					r.finish()
					r.expect("clash clear 0-200", "clash uncertain skew 200-1002", "clash clear 1002-2000")
				})
			})
		}
	}
}

func TestALongChainFromAnotherProcessCastsNoDoubtOnALateReceiversPair(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1), arrived(501))
		r.send("b", 0, ch(2), arrived(501))
		r.send("b", 503, heard(r.saveAll(r.hold(r.send("d", 1000), 1001))), arrived(1004))
		r.send("a", 2000, arrived(2501))
		r.send("b", 2000, arrived(2501))
		r.finish()
		r.expect("clash clear 0-2000")
	})
}

// caughtUp raises any bounds by 8 ms. Without that, a chain that is not early would only have been slow.
func caughtUp(clock func(*event.Event)) func(*event.Event) {
	return func(ev *event.Event) {
		clock(ev)
		for i := range ev.Measured.N {
			ev.Measured.Bounds[i].Lo += 8 * ms
			ev.Measured.Bounds[i].Hi += 8 * ms
		}
	}
}

func TestAChainCountsWhoseStampsHaveNoTimes(t *testing.T) {
	t.Parallel()
	coarse := measured(-100_000, 100_000)
	for name, c := range map[string]struct {
		origin  func(*event.Event)
		dragged bool
	}{
		"from an unmeasured clock": {plainly, false},
		"from a measured one":      {coarse, false},
		"under dragged HLCs":       {coarse, true},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				receiver := coarse
				beat := func(at int64) {
					r.send("a", at, c.origin)
					r.send("b", at, receiver)
				}
				chain := func(sent, relayed, received int64) {
					r.send("b", received, receiver, heard(r.send("c", relayed, coarse, heard(r.send("a", sent, c.origin)), untimed)), untimed)
				}
				r.send("a", 0, ch(1), c.origin)
				r.send("b", 0, ch(2), coarse)
				if c.dragged {
					r.drag(coarse, "a", "b", "c")
				}
				chain(100, 101, 102)
				beat(200)
				chain(300, 296, 292)
				beat(400)
				receiver = caughtUp(coarse)
				chain(500, 501, 502)
				beat(600)
				beat(700)
				r.finish()
				r.expect("clash clear 0-200", "clash uncertain skew 200-502", "clash clear 502-700")
			})
		})
	}
}

func TestAChainCountsFromWhenItsOverdueRelayIsSaved(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stamps func(*event.Event)
		want   []string
	}{
		"with times":    {plainly, []string{"clash clear 0-200", "clash uncertain skew 200-9000"}},
		"without times": {untimed, []string{"clash clear 0-200", "clash uncertain skew 200-9000"}},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("a", 0, ch(1))
				r.send("b", 0, ch(2))
				r.beat(200, "a", "b")
				late := r.draft("e", 296, heard(r.send("a", 300)))
				r.send("b", 292, heard(r.saveAll(r.hold(late, 294))), c.stamps)
				r.idle(1000)
				r.save(late)
				r.beat(9000, "a", "b")
				r.finish()
				r.expect(c.want...)
			})
		})
	}
}

func TestALongChainContradictsOffsets(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1), offset(-1, 1))
		r.send("b", 0, ch(2), offset(-1, 1))
		r.send("b", 37, heard(r.saveAll(r.hold(r.send("a", 100), 101))))
		r.beat(200, "a", "b")
		r.beat(300, "a", "b")
		r.finish()
		r.expect("clash uncertain skew 0-300")
	})
}

func TestALaterRuleFollowsTheChainsThatAreKept(t *testing.T) {
	t.Parallel()
	long := func(r *rig, sent, received int64, parts ...func(*event.Event)) {
		r.send("b", received, append([]func(*event.Event){heard(r.saveAll(r.hold(r.send("a", sent), sent+1)))}, parts...)...)
	}
	for name, c := range map[string]struct {
		play func(r *rig)
		want string
	}{
		"a long chain":               {func(r *rig) { long(r, 100, 37) }, "uncertain skew"},
		"a chain with no times":      {func(r *rig) { long(r, 100, 37, untimed) }, "uncertain skew"},
		"a message with no time":     {func(r *rig) { r.send("b", 37, heard(r.send("a", 100)), untimed) }, "uncertain skew"},
		"a chain, and a long answer": {func(r *rig) { r.chain(100, 37); long(r, 150, 152) }, "clear"},
		"a long chain, and a message that was sent before it": {func(r *rig) {
			slow := r.send("a", 90)
			long(r, 100, 37)
			r.send("b", 150, heard(slow))
		}, "uncertain skew"},
		"a long chain, and a later message": {func(r *rig) { long(r, 100, 37); r.send("b", 151, heard(r.send("a", 150))) }, "clear"},
	} {
		for _, epsilon := range []string{"5ms", "100ms"} {
			t.Run(name+" under "+epsilon, func(t *testing.T) {
				for _, source := range []string{clash, everyone} {
					// The first rule is over other processes.
					r := started(t, strings.NewReplacer("5ms", epsilon, "[a, b]", "[x, y]").Replace(source))
					c.play(r)
					r.idle(1000)
					r.apply(strings.Replace(source, "name: clash", "name: other", 1), 7500)
					r.beat(9000, "a", "b")
					r.finish()
					r.expectLast("other " + c.want + " 7500-9000")
				}
			})
		}
	}
}

func TestALaterRuleOverALargeGroupFollowsTheChainsThatAreKept(t *testing.T) {
	t.Parallel()
	group := []string{"a", "b"}
	for i := range 20 {
		group = append(group, fmt.Sprint("p", i))
	}
	r := newRig(t, strings.Replace(clash, "[a, b]", "[x, y]", 1))
	for i, process := range group {
		r.send(process, 0, ch(int64(i)))
	}
	r.send("b", 37, heard(r.saveAll(r.hold(r.send("a", 100), 101))), untimed)
	r.beat(1000, group...)
	r.apply(strings.Replace(clash, "name: clash, over: neighbours", "name: other, over: pairs, processes: ["+strings.Join(group, ", ")+"]", 1), 1500)
	r.beat(1200, group...)
	r.beat(2000, group...)
	r.finish()
	if got := r.transcript(); strings.Count(got, "uncertain") != 1 || !strings.Contains(got, "other uncertain skew 1500-2000") {
		t.Fatal(got)
	}
}

func TestASearchForAChainGoesOnOverStepsAndRestarts(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, later := range []bool{false, true} {
		forBoth(t, func(r *rig) {
			r.send("a", 0, ch(1))
			r.send("b", 0, ch(2))
			relayed := r.draft("c", 101, heard(r.send("a", 100)))
			var encoder event.Encoder
			for encoder.Add(relayed); relayed.Seq < 400_000; encoder.Add(relayed) {
				if relayed = r.draft("c", 101); encoder.Full() {
					r.offer(encoder.Cut(nil))
				}
			}
			r.offer(encoder.Cut(nil))
			frames := []event.Frame{frameOf(r.draft("b", 37, heard(relayed))), frameOf(r.draft("a", 200)), frameOf(r.draft("b", 200))}
			if later {
				r.apply(strings.Replace(clash, "name: clash", "name: other", 1), 150)
			}
			if steps := stepsToJudge(r, [][]event.Frame{frames}); steps < 2 {
				r.Errorf("it took %d steps", steps)
			}
			r.finish()
			if got := r.transcript(); strings.Contains(got, "clear") || !strings.HasSuffix(got, "-200") {
				r.Fatal(got)
			}
		})
	}
}

func TestAChainCountsInALargeGroup(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		stamps  func(*event.Event)
		returns bool
	}{
		"with no times":              {untimed, false},
		"after its receiver returns": {untimed, true},
	} {
		t.Run(name, func(t *testing.T) {
			group := []string{"m-a", "m-b"}
			for i := range 20 {
				group = append(group, fmt.Sprint("m-", i))
			}
			r := newRig(t, strings.Replace(clash, "over: neighbours", "over: pairs, processes: ['m-*']", 1))
			for i, process := range group {
				r.send(process, 0, ch(int64(i)))
			}
			beat := func(from, to int64) {
				for at := from; at <= to; at += 1000 {
					r.beat(at, group...)
					r.pass(time.Second)
				}
			}
			beat(1000, 3000)
			r.send("m-b", 3037, heard(r.saveAll(r.hold(r.send("m-a", 3100), 3101))), c.stamps)
			beat(4000, 5000)
			if c.returns {
				r.send("m-b", 5100, ends)
				group = slices.Delete(group, 1, 2)
				beat(6000, 8000)
				r.send("m-b", 8500, restarted, ch(1))
				group = append(group, "m-b")
			}
			beat(9000, 11_000)
			r.finish()
			r.verdicts = slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool {
				return !slices.Contains(v.Processes, "m-a") || !slices.Contains(v.Processes, "m-b") || v.To <= t0+9000*ms
			})
			if got := r.transcript(); got == "" || strings.Contains(got, "clear") {
				t.Fatal(got)
			}
		})
	}
}

// manyHold starts an `all` rule over a, b and others, which never satisfy it.
func manyHold(t *testing.T, others int, clock func(*event.Event)) (r *rig, beat func(at int64)) {
	group := []string{"a", "b"}
	for i := range others {
		group = append(group, fmt.Sprint("p", i))
	}
	r = newRig(t, "epsilon: 5ms\nrules:\n  - {name: many, over: all, processes: ["+strings.Join(group, ", ")+"], when: p.ch == 1}\n")
	for _, process := range group {
		r.send(process, 0, ch(0), clock)
	}
	return r, func(at int64) {
		for _, process := range group {
			r.send(process, at, clock)
		}
	}
}

func TestAChainWithNoTimesCountsInALargeAllRule(t *testing.T) {
	t.Parallel()
	for name, clock := range map[string]func(*event.Event){"unmeasured": plainly, "measured": measured(-100_000, 100_000)} {
		t.Run(name, func(t *testing.T) {
			r, beat := manyHold(t, 18, clock)
			receiver := clock
			chain := func(sent, relayed, received int64) {
				r.send("b", received, receiver, heard(r.send("c", relayed, clock, heard(r.send("a", sent, clock)), untimed)), untimed)
			}
			chain(100, 101, 102)
			beat(200)
			chain(300, 296, 292)
			beat(400)
			receiver = caughtUp(clock)
			chain(500, 501, 502)
			beat(600)
			beat(700)
			r.finish()
			r.expect("many clear 0-200", "many uncertain skew 200-502", "many clear 502-700")
		})
	}
}

func TestAChainAfterAnEarlyMessageNeedsALaterAnswer(t *testing.T) {
	t.Parallel()
	for _, dragged := range []bool{false, true} {
		forBoth(t, func(r *rig) {
			r.send("a", 0, ch(1))
			if r.send("b", 0, ch(2)); dragged {
				r.drag(plainly, "a", "b", "c")
			}
			early, between := r.send("a", 300), r.send("a", 301)
			relayed := r.saveAll(r.hold(r.send("a", 302), 303))
			r.beat(200, "b")
			r.send("b", 250, heard(early))
			r.send("b", 260, heard(relayed))
			r.send("b", 400, heard(between))
			r.beat(1000, "a", "b")
			r.finish()
			r.expect("clash clear 0-200", "clash uncertain skew 200-1000")
		})
	}
}

func TestAChainToAnSDKCountsInAQuietPair(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	group, edges := []string{"a", "b"}, "[a, b]"
	for i := range 20 {
		group, edges = append(group, fmt.Sprint("p", i)), edges+fmt.Sprintf(", [b, p%d]", i)
	}
	sharp, coarse := measured(-50, 50), measured(-100_000, 100_000)
	for shape, source := range map[string]string{
		"group":    strings.Replace(clash, "over: neighbours", "over: pairs, processes: ["+strings.Join(group, ", ")+"]", 1),
		"topology": strings.Replace(clash, "[a, b]", edges, 1),
	} {
		for name, c := range map[string]struct {
			others func(*event.Event)
			delay  time.Duration
		}{"all coarse": {coarse, 0}, "the origin turns coarse, and is late": {sharp, 2 * time.Second}} {
			t.Run(shape+"/"+name, func(t *testing.T) {
				r := newRig(t, source)
				for i, process := range group {
					r.send(process, 0, ch(int64(i)), c.others)
				}
				beat := func(from, to int64, a func(*event.Event)) {
					for at := from; at <= to; at += 1000 {
						r.send("a", at, a)
						for _, process := range group[1:] {
							r.send(process, at, c.others)
						}
						r.pass(time.Second)
					}
				}
				beat(1000, 3000, c.others)
				turned, sent := r.draft("a", 3050, coarse), r.draft("a", 3100, coarse)
				r.send("b", 3092, c.others, heard(r.send("c", 3096, coarse, heard(sent), untimed)), untimed)
				r.pass(c.delay)
				r.saveAll([]*event.Event{turned, sent})
				beat(4000, 8000, coarse)
				r.finish()
				r.verdicts = slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Clear || v.From > t0+4000*ms })
				if got := r.transcript(); !strings.HasPrefix(got, "clash uncertain skew 30") || strings.Contains(got, "\n") {
					t.Fatal(got)
				}
			})
		}
	}
}

func TestAChainCountsFromAnOriginWhoseBoundsHaveJustWidened(t *testing.T) {
	t.Parallel()
	sharp, coarse := measured(-50, 50), measured(-100_000, 100_000)
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1), sharp)
		r.send("b", 0, ch(2), sharp)
		r.send("a", 200, sharp)
		r.send("b", 200, sharp)
		r.send("b", 292, sharp, heard(r.send("c", 296, coarse, heard(r.send("a", 300, coarse)), untimed)), untimed)
		for at := int64(400); at <= 800; at += 100 {
			r.send("a", at, coarse)
			r.send("b", at, sharp)
		}
		r.finish()
		r.expect("clash clear 0-200", "clash uncertain skew 200-800")
	})
}
