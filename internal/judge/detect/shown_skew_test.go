package detect_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// weather gives a clock's error, and its trips to a node and back, in microseconds at a true time in milliseconds.
type weather func(at int64) (fast, out, back int64)

// slowing is a clock whose trips take 1 ms longer each second from 1 s on, in the given directions.
func slowing(fast, out, back int64) weather {
	return func(at int64) (int64, int64, int64) {
		return fast, 100 + out*max(at-1000, 0), 100 + back*max(at-1000, 0)
	}
}

// jittering is a clock whose trips take 10 to 35 ms each way from 1 s on.
func jittering(fast int64) weather {
	rng := rand.New(rand.NewPCG(1, 2))
	trip := func(at int64) int64 { return until(1000, 100, 10_000+rng.Int64N(25_000))(at) }
	return func(at int64) (int64, int64, int64) { return fast, trip(at), trip(at) }
}

// recovering is a clock whose trips are quick again from a time on.
func recovering(clock weather, from int64) weather {
	return func(at int64) (int64, int64, int64) {
		fast, out, back := clock(at)
		return fast, until(from, out, 100)(at), until(from, back, 100)(at)
	}
}

// spell is 14 s of a and b, in which the nodes' wall and steady clocks lose drift microseconds each second.
type spell struct {
	a, b  weather
	drift int64
	// at12 happens at 12 s.
	at12 func(r *rig)
}

func (s spell) play(r *rig) {
	var last [2]int64
	for at := int64(0); at <= 14_000; at += 100 {
		var events []*event.Event
		for i, clock := range []weather{s.a, s.b} {
			fast, out, back := clock(at)
			seems := fast + at*s.drift/1000
			events = append(events, r.draft([]string{"a", "b"}[i], at, ch(int64(2+i)), measured(seems-out, seems+back), func(ev *event.Event) {
				if ev.Time += fast * us; at > 0 && max(fast-last[i], last[i]-fast) > 2000 {
					ev.Step = (fast - last[i]) * us
				}
			}))
			last[i] = fast
		}
		if r.saveAll(events); at == 12_000 && s.at12 != nil {
			s.at12(r)
		}
		if at%500 == 0 {
			r.Tick(500 * time.Millisecond)
		}
	}
	r.finish()
}

// expectOnly requires one status of all the time from a label up to 13.9 s.
func (r *rig) expectOnly(want verdict.Status, from int64) {
	r.Helper()
	r.expectAt(from, want)
	r.expectAt(13_900, want)
	if slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status != want && v.To > t0+from*ms && v.From < t0+13_900*ms }) {
		r.Fatalf("not all is %v from %d ms on:\n%s", want, from, r.transcript())
	}
}

func forEachKind(t *testing.T, test func(t *testing.T, source string)) {
	t.Helper()
	for name, source := range map[string]string{"pair": clash, "wide": everyone, "large": largeDuet} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, source)
		})
	}
}

var skewedSpells = map[string]func() spell{
	"both paths slow":                  func() spell { return spell{a: slowing(3500, 1, 1), b: slowing(-3500, 1, 1)} },
	"the bad clock's path slows":       func() spell { return spell{a: slowing(6000, 1, 1), b: slowing(0, 0, 0)} },
	"the good clock's path slows":      func() spell { return spell{a: slowing(5800, 0, 0), b: slowing(0, 1, 1)} },
	"a path slows one way":             func() spell { return spell{a: slowing(5800, 0, 0), b: slowing(0, 0, 1)} },
	"it slows the other way":           func() spell { return spell{a: slowing(-5800, 0, 0), b: slowing(0, 1, 0)} },
	"the nodes drift under jitter":     func() spell { return spell{a: jittering(8000), b: slowing(0, 0, 0), drift: 500} },
	"the nodes drift the other way":    func() spell { return spell{a: jittering(-8000), b: slowing(0, 0, 0), drift: -500} },
	"the nodes drift to the bad clock": func() spell { return spell{a: jittering(0), b: slowing(-8000, 0, 0), drift: 500} },
	"they drift to a fast one":         func() spell { return spell{a: slowing(8000, 0, 0), b: jittering(0), drift: -500} },
	"they drift past it":               func() spell { return spell{a: jittering(0), b: slowing(-6000, 0, 0), drift: 750} },
	"they drift only a little":         func() spell { return spell{a: jittering(0), b: slowing(-5600, 0, 0), drift: 100} },
}

func TestSkewIsEndedOnlyByEvidenceAsStrong(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, makeSpell := range skewedSpells {
		t.Run(name, func(t *testing.T) {
			forEachKind(t, func(t *testing.T, source string) {
				t.Helper()
				r := newRig(t, source)
				makeSpell().play(r)
				r.expectOnly(verdict.Uncertain, 100)
			})
		})
		t.Run(name+", and the rule changes once that has expired", func(t *testing.T) {
			forEachKind(t, func(t *testing.T, source string) {
				t.Helper()
				r, s := newRig(t, source), makeSpell()
				s.at12 = func(r *rig) {
					r.expire()
					r.apply(strings.Replace(source, "5ms", "4900us", 1), 12_250)
				}
				s.play(r)
				r.expectOnly(verdict.Uncertain, 100)
			})
		})
	}
}

// beginLater plays a spell under a rule that begins at 12.25 s.
func (s spell) beginLater(t *testing.T, source string, expired bool) *rig {
	t.Helper()
	r := newRig(t, strings.Replace(clash, "[a, b]", "[x, y]", 1))
	s.at12 = func(r *rig) {
		if expired {
			r.expire()
		}
		r.apply(source, 12_250)
	}
	s.play(r)
	return r
}

func TestARuleThatBeginsLaterFindsSkewThatWasShownBefore(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, makeSpell := range skewedSpells {
		for suffix, expired := range map[string]bool{"": false, ", and that has expired": true} {
			t.Run(name+suffix, func(t *testing.T) {
				forEachKind(t, func(t *testing.T, source string) {
					t.Helper()
					makeSpell().beginLater(t, source, expired).expectOnly(verdict.Uncertain, 12_300)
				})
			})
		}
	}
}

func TestARuleThatBeginsLaterTrustsClocksThatWereShownToAgree(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	forEachKind(t, func(t *testing.T, source string) {
		t.Helper()
		// Both were always 8 ms from the cluster's time.
		spell{a: jittering(8000), b: slowing(8000, 0, 0)}.beginLater(t, source, true).expectOnly(verdict.Clear, 12_300)
		// They were 4.5 ms apart, and a path that slows one way moves neither.
		spell{a: slowing(4500, 0, 0), b: slowing(0, 0, 1)}.beginLater(t, source, true).expectOnly(verdict.Clear, 12_300)
		// The nodes had drifted as far before a's path slowed.
		late := func(at int64) (int64, int64, int64) { return 0, until(11_500, 100, 20_000)(at), 100 }
		spell{a: late, b: slowing(0, 0, 0), drift: 700}.beginLater(t, source, false).expectOnly(verdict.Clear, 12_300)
	})
}

func TestShownSkewEndsAtOnceWhenAClockIsPutRight(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	// putRight is a clock whose error of 8 ms falls to nothing between two times.
	putRight := func(path weather, from, to int64) weather {
		return func(at int64) (int64, int64, int64) {
			_, out, back := path(at)
			return 8000 * min(max(to-at, 0), to-from) / (to - from), out, back
		}
	}
	calm := slowing(0, 0, 0)
	for name, makeSpell := range map[string]func() spell{
		"it is stepped beside a slow path":    func() spell { return spell{a: jittering(0), b: putRight(calm, 4900, 5000)} },
		"it is slewed beside a slow path":     func() spell { return spell{a: jittering(0), b: putRight(calm, 4000, 5000)} },
		"it is stepped on a slow path":        func() spell { return spell{a: putRight(jittering(0), 4900, 5000), b: calm} },
		"it is slewed, and its path recovers": func() spell { return spell{a: putRight(recovering(jittering(0), 5000), 1000, 5000), b: calm} },
	} {
		t.Run(name, func(t *testing.T) {
			forEachKind(t, func(t *testing.T, source string) {
				t.Helper()
				r := newRig(t, source)
				makeSpell().play(r)
				r.expectAt(2000, verdict.Uncertain)
				r.expectOnly(verdict.Clear, 5020)
				for _, expired := range []bool{false, true} {
					makeSpell().beginLater(t, source, expired).expectOnly(verdict.Clear, 12_300)
				}
			})
		})
	}
}

// Both clocks are good. Right nodes, a b that drifts, and a path of a's whose directions trade delay leave the same events.
func TestDriftThatASlowPathHidesIsDoubtedUntilThePathRecovers(t *testing.T) {
	t.Parallel()
	forEachKind(t, func(t *testing.T, source string) {
		t.Helper()
		r := newRig(t, source)
		spell{a: recovering(jittering(0), 13_000), b: slowing(0, 0, 0), drift: 500}.play(r)
		r.expectAt(9000, verdict.Clear)
		r.expectAt(12_500, verdict.Uncertain)
		r.expectOnly(verdict.Clear, 13_020)
	})
}

// a is 4 ms fast and c as slow, so that no pair but theirs is skewed. The path of a hides the nodes' drift.
func TestAGroupKeepsShownSkewUntilThatMemberLeaves(t *testing.T) {
	t.Parallel()
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: ['*'], size: 2, when: p.ch == 7}\n")
	clocks := map[string]weather{"a": jittering(4000), "b": slowing(0, 0, 0), "c": slowing(-4000, 0, 0)}
	for at := int64(0); at <= 14_000; at += 100 {
		var events []*event.Event
		for _, name := range []string{"a", "b", "c"} {
			fast, out, back := clocks[name](at)
			if name != "c" || at <= 10_000 {
				events = append(events, r.draft(name, at+fast/1000, ch(1), measured(fast+at/2-out, fast+at/2+back), func(ev *event.Event) { ev.Last = name == "c" && at == 10_000 }))
			}
		}
		r.saveAll(events)
	}
	r.finish()
	r.expectAt(9900, verdict.Uncertain)
	r.expectOnly(verdict.Clear, 10_100)
}

// The nodes drift towards b. By 12 s c and d lie to either side of it, and all three are within epsilon of where a was.
func TestAGroupThatBeginsLaterFindsAClockThatIsNoLongerTheFurthest(t *testing.T) {
	t.Parallel()
	r := newRig(t, strings.Replace(clash, "[a, b]", "[x, y]", 1))
	a := jittering(0)
	for at := int64(0); at <= 14_000; at += 100 {
		_, out, back := a(at)
		events := []*event.Event{
			r.draft("a", at, ch(2), measured(at/2-out, at/2+back)),
			r.draft("b", at-8, ch(2), measured(at/2-8100, at/2-7900)),
		}
		if at >= 11_000 {
			events = append(events,
				r.draft("c", at-9, ch(2), measured(at/2-9100, at/2-8900)),
				r.draft("d", at-7, ch(2), measured(at/2-7100, at/2-6900)))
		}
		if r.saveAll(events); at == 12_000 {
			r.apply("epsilon: 5ms\nrules:\n  - {name: all, over: all, processes: [a, b, c, d], when: p.ch == 7}\n", 12_250)
		}
	}
	r.finish()
	r.expectOnly(verdict.Uncertain, 12_300)
}
