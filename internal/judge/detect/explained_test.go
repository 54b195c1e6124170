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

// One clock stands still for 1.2 s, and is stepped right at 3 s. Until arrivals excuse that step it counts as bad.
// In that time a message from a reaches b 50 ms early, because the other clock is wrong all along.
func TestAStepThatArrivalsExcuseExplainsNoMessage(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	excusedStep(t, false)
}

func TestAStepThatArrivalsExcuseExplainsNoChain(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	excusedStep(t, true)
}

func excusedStep(t *testing.T, relayed bool) {
	frozen := func(at int64) int64 { return until(3000, -min(max(at-1000, 0), 1200), 0)(at) }
	for name, c := range map[string]struct{ a, b func(at int64) int64 }{
		"the sender's":   {frozen, always(-50)},
		"the receiver's": {always(50), frozen},
		"none is early":  {frozen, always(0)},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				send := func(process string, fast func(int64) int64, at int64, parts ...func(*event.Event)) *event.Event {
					if by := fast(at) - fast(max(at-100, 0)); by > 50 {
						parts = append(parts, stepped(by))
					}
					return r.send(process, at+fast(at), append(parts, arrived(at+60))...)
				}
				for at := int64(0); at <= 7000; at += 100 {
					if sent := send("a", c.a, at, ch(1)); at == 3200 {
						if relayed {
							sent = send("c", always(-50), at, heard(sent))
						}
						send("b", c.b, at, ch(2), heard(sent))
					} else {
						send("b", c.b, at, ch(2))
					}
				}
				if r.finish(); c.a(0) == c.b(0) {
					r.expectAt(6000, verdict.Clear)
				} else {
					r.expectAt(6000, verdict.Uncertain)
				}
			})
		})
	}
}

func TestAStepBackEndsTheDoubtOfTheMessagesThatItExplains(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		for at := int64(0); at <= 3000; at += 100 {
			fast := from(1000, 400)(at) - from(1500, 400)(at)
			step := map[int64]int64{1000: 400, 1500: -400}[at]
			if sent := r.send("a", at+fast, ch(1), stepped(step), arrived(at+1)); at == 1200 {
				r.send("b", at, ch(2), heard(sent), arrived(at+1))
			} else {
				r.send("b", at, ch(2), arrived(at+1))
			}
		}
		r.finish()
		r.expectAt(1400, verdict.Uncertain)
		r.expectAt(1600, verdict.Clear)
	})
}

// leadThenDelay has a 50 ms fast, as its arrivals and one message show. From 2 s on its frames take 48 ms longer.
func leadThenDelay(t *testing.T, kind string, others int, relayed bool, steps map[int64]int64) *rig {
	group := pairAnd(others)
	r, fast := newRig(t, ruleOver(kind, "some", group)), int64(50)
	for at := int64(0); at <= 7000; at += 100 {
		fast += steps[at]
		events := []*event.Event{r.draft("a", at+fast, ch(1), stepped(steps[at]), arrived(at+1+from(2000, 48)(at)))}
		if at == 500 && relayed {
			events = append(events, r.draft("c", at, heard(events[0]), arrived(at+1)))
		}
		if at == 500 {
			events = append(events, r.draft("b", at, heard(events[len(events)-1]), arrived(at+1)))
		}
		for i, process := range slices.Concat(group[:others], []string{"b"}) {
			events = append(events, r.draft(process, at, ch(int64(2+i)), arrived(at+1)))
		}
		r.saveAll(events)
	}
	r.finish()
	return r
}

func TestLaterFramesEndNoDoubtThatAMessageBegan(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		relayed bool
		steps   map[int64]int64
		want    verdict.Status
	}{
		"through a relay":                  {relayed: true, want: verdict.Uncertain},
		"through a relay, and set right":   {relayed: true, steps: map[int64]int64{1500: -50}, want: verdict.Clear},
		"steps that cancel":                {steps: map[int64]int64{1200: 20, 1500: -20}, want: verdict.Uncertain},
		"greater steps that cancel, later": {steps: map[int64]int64{3500: 40, 3800: -40}, want: verdict.Uncertain},
		"set right in two steps":           {steps: map[int64]int64{1200: -20, 1500: -30}, want: verdict.Clear},
	} {
		for _, kind := range []string{"pairs", "all"} {
			for _, others := range []int{0, 30} {
				t.Run(fmt.Sprint(name, "/", kind, others), func(t *testing.T) {
					t.Parallel()
					leadThenDelay(t, kind, others, c.relayed, c.steps).expectAt(6500, c.want)
				})
			}
		}
	}
}

// a posts every 200 ms, with events 100 ms apart, so its step back of 50 ms does not show between two readings.
func TestAStepInsideABatchEndsTheDoubtOfAMessage(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		for at := int64(100); at <= 6000; at += 100 {
			sent := r.send("a", at+until(1600, 50, 0)(at), ch(1), stepped(map[int64]int64{1600: -50}[at]), arrived(at+at%200+1))
			if at == 600 {
				r.send("b", at, heard(sent), arrived(at+1))
			}
			r.send("b", at, ch(2), arrived(at+1))
		}
		r.finish()
		r.expectAt(1000, verdict.Uncertain)
		r.expectAt(5500, verdict.Clear)
	})
}

// One clock is 300 ms off from the start or from 0.5 s, as one message at 1 s shows. It is set right at 12 s.
func TestAClockThatIsSetRightEndsTheDoubtOfAnOldMessage(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	type fault struct {
		a, b             func(int64) int64
		reports, relayed bool
	}
	for name, f := range map[string]fault{
		"it began fast":               {a: until(12_000, 300, 0), b: never, reports: true},
		"it began fast, and relayed":  {a: until(12_000, 300, 0), b: never, relayed: true},
		"it stepped":                  {a: between(500, 12_000, 300), b: never, reports: true},
		"the receiver's went back":    {a: never, b: between(500, 12_000, -300)},
		"the same, and it is relayed": {a: never, b: between(500, 12_000, -300), relayed: true},
	} {
		for kind, source := range map[string]string{"pair": clash, "wide": everyone} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, source)
				draft := func(process string, fast func(int64) int64, at int64, parts ...func(*event.Event)) *event.Event {
					if f.reports {
						parts = append(parts, stepped(fast(at)-fast(max(at-100, 0))))
					}
					// The frame just before the step is late.
					return r.draft(process, at+fast(at), append(parts, arrived(at+1+between(11_900, 12_000, 250)(at)))...)
				}
				for at := int64(0); at <= 19_000; at += 100 {
					events, got := []*event.Event{draft("a", f.a, at, ch(1))}, ch(2)
					if at == 1000 && f.relayed {
						events = append(events, draft("c", f.b, at, heard(events[0])))
					}
					if at == 1000 {
						got = heard(events[len(events)-1])
					}
					r.saveAll(append(events, draft("b", f.b, at, ch(2), got)))
					if r.pass(100 * time.Millisecond); at == 11_000 {
						r.expireAll()
					} else if at == 16_000 {
						r.apply(strings.Replace(source, "clash", "new", 1), 16_500)
					}
				}
				r.finish()
				r.expectAt(10_000, verdict.Uncertain)
				r.expectAt(15_000, verdict.Clear)
				r.expectAt(18_000, verdict.Clear)
			})
		}
	}
}

// b is 50 ms slow all along, as a's message at 1 s shows. a is right at that time, and again after its steps.
func TestStepsOfTheGoodClockEndNoDoubt(t *testing.T) {
	t.Parallel()
	for name, fast := range map[string]func(int64) int64{
		"they undo drift":      func(at int64) int64 { return max(at-1000, 0) % 500 / 100 },
		"one undoes a slew":    func(at int64) int64 { return until(4500, min(max(at-1500, 0)/50, 30), 0)(at) },
		"one is undone":        between(2000, 2500, -30),
		"one came before many": func(at int64) int64 { return until(500, 40, 0)(at) - at/100%2*min(at/1200, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forBoth(t, func(r *rig) {
				for at := int64(0); at <= 8000; at += 100 {
					step := fast(at) - fast(max(at-100, 0))
					if step > 0 && step < 5 && name != "one came before many" {
						step = 0
					}
					sent, got := r.draft("a", at+fast(at), ch(1), stepped(step), arrived(at+1)), ch(2)
					if at == 1000 {
						got = heard(sent)
					}
					r.saveAll([]*event.Event{sent, r.draft("b", at-50, ch(2), got, arrived(at+1))})
				}
				r.finish()
				r.expectAt(7500, verdict.Uncertain)
			})
		})
	}
}

func TestANewRuleTakesUpNoDisputeThatAStepHasEnded(t *testing.T) {
	t.Parallel()
	for _, source := range []string{clash, everyone} {
		r := newRig(t, strings.Replace(source, "clash", "old", 1))
		for at := int64(0); at <= 6000; at += 200 {
			sent, got := r.send("a", at+until(2000, 300, 0)(at), ch(1), stepped(map[int64]int64{2000: -300}[at]), arrived(at+1)), ch(2)
			if at == 1000 {
				got = heard(sent)
			}
			if r.send("b", at, ch(2), got, arrived(at+1)); at == 4000 {
				r.apply(source, 4100)
			}
		}
		r.finish()
		r.expectAt(5500, verdict.Clear)
	}
}

// a is 50 ms fast, as its arrivals and a message at 0.5 s show. A rule is added at 7 s.
func TestOnlyStepsThatTakeAwayTheLeadEndADispute(t *testing.T) {
	t.Parallel()
	wobble := func(at int64) int64 { return at / 100 % 2 }
	for name, c := range map[string]struct {
		fast, delay func(int64) int64
		want        verdict.Status
	}{
		"they undo drift, and the path slows later": {
			func(at int64) int64 { return 50 + between(1000, 5000, 1)(at)*(at%400/100) }, from(5500, 48), verdict.Uncertain,
		},
		"one among many sets it right": {func(at int64) int64 { return until(1000, 50, 0)(at) + wobble(at) }, never, verdict.Clear},
	} {
		for _, relayed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, relayed), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, clash)
				for at := int64(0); at <= 10_000; at += 100 {
					step := c.fast(at) - c.fast(max(at-100, 0))
					if c.want == verdict.Uncertain {
						step = min(step, 0)
					}
					events, got := []*event.Event{r.draft("a", at+c.fast(at), ch(1), stepped(step), arrived(at+1+c.delay(at)))}, ch(2)
					if at == 500 && relayed {
						events = append(events, r.draft("c", at, heard(events[0]), arrived(at+1)))
					}
					if at == 500 {
						got = heard(events[len(events)-1])
					}
					if r.saveAll(append(events, r.draft("b", at, ch(2), got, arrived(at+1)))); at == 7000 {
						r.apply(everyone, 8000)
					}
				}
				r.finish()
				r.expectAt(7500, c.want)
				r.expectAt(9500, c.want)
			})
		}
	}
}
