package detect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// a is 7 ms fast until 500 ms, and bounds are 10 ms wide. Its message at 100 ms is prompt, and those at 200 and 600 ms are slow.
func TestASlowMessageEndsNoDoubtWhileCoarseBoundsStayWhereTheyWere(t *testing.T) {
	t.Parallel()
	for name, lopsided := range map[string]int64{"even paths": 0, "a lopsided path": 6} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				for at := int64(0); at <= 800; at += 50 {
					fast := min(max(550-at, 0)/25, 7)
					a, b := []func(*event.Event){around(fast+lopsided, 5000+lopsided*1000)}, []func(*event.Event){around(0, 5000)}
					if at == 0 {
						a, b = append(a, ch(1)), append(b, ch(2))
					}
					sent := r.send("a", at+fast, a...)
					if at == 100 || at == 200 || at == 600 {
						b = append(b, heard(sent))
					}
					r.send("b", at+from(150, 20)(at), b...)
				}
				r.finish()
				for at, want := range map[int64]verdict.Status{300: verdict.Uncertain, 700: verdict.Clear} {
					if got := (duet{handover: at}).outcome(r); got != want.String() {
						r.Errorf("at %d ms it is %s, want %s:\n%s", at, got, want, r.transcript())
					}
				}
			})
		})
	}
}

// a is 11 ms fast. Its bounds show that until 200 ms, and then reach 2 ms lower.
func TestAnEarlyMessageStillCountsOnceBoundsAreTooWideToShowItsSkew(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		for at := int64(0); at <= 500; at += 50 {
			a, b := []func(*event.Event){measured(8300-from(200, 2000)(at), 13_700)}, []func(*event.Event){around(0, 2700)}
			if at == 0 {
				a, b = append(a, ch(1)), append(b, ch(2))
			}
			if sent := r.send("a", at+11, a...); at == 100 {
				b = append(b, heard(sent))
			}
			r.send("b", at, b...)
		}
		if r.finish(); (duet{handover: 400}).outcome(r) != "uncertain" {
			r.Errorf("the skewed time is judged:\n%s", r.transcript())
		}
	})
}

// marginal plays a clock a that is 5.4 ms fast until it is slewed right, between 450 and 550 ms if it mends. Its message at 100 ms is
// prompt, and later ones are slow. None follows the slew. After the first, its bounds are those of a path that has changed a little.
type marginal struct {
	// lopsided moves a's bounds, in microseconds.
	lopsided int64
	mends    bool
}

func (m marginal) play(r *rig, from, to int64) {
	for at := from; at <= to; at += 50 {
		fast, lo, hi, slow := int64(5400), m.lopsided-5000, m.lopsided+5000, int64(0)
		if m.mends {
			fast = min(max(550-at, 0)*54, fast)
		}
		if at >= 150 {
			lo, hi, slow = lo-2000, hi-1000, 20
		}
		a := []func(*event.Event){func(ev *event.Event) { ev.Time += fast * 1000 }, measured(fast+lo, fast+hi), ch(1)}
		b := []func(*event.Event){around(0, 5000), ch(2)}
		sent := r.send("a", at, a...)
		if at == 100 || at == 200 || at == 600 && !m.mends {
			b = append(b, heard(sent))
		}
		r.send("b", at+slow, b...)
	}
}

func (m marginal) check(r *rig) {
	r.Helper()
	r.finish()
	if r.expectAt(400, verdict.Uncertain); m.mends {
		r.expectAt(700, verdict.Clear)
	} else {
		r.expectAt(700, verdict.Uncertain)
	}
}

func forMarginals(t *testing.T, scenario func(*testing.T, marginal)) {
	t.Parallel()
	for _, m := range []marginal{{}, {mends: true}, {lopsided: -4000}, {lopsided: -4000, mends: true}} {
		t.Run(fmt.Sprintf("%+v", m), func(t *testing.T) { scenario(t, m) })
	}
}

func TestSkewJustOverEpsilonStaysInDoubtAfterASlowMessage(t *testing.T) {
	forMarginals(t, func(t *testing.T, m marginal) {
		forBoth(t, func(r *rig) {
			m.play(r, 0, 800)
			m.check(r)
		})
	})
}

func TestARuleThatBeginsAfterASlowMessageInheritsTheDoubt(t *testing.T) {
	skipIfShort(t)
	forMarginals(t, func(t *testing.T, m marginal) {
		for _, kind := range []string{"pairs", "all"} {
			for _, others := range []int{0, 30} {
				t.Run(fmt.Sprint(kind, others), func(t *testing.T) {
					r, group := newRig(t, ruleOver("pairs", "old", []string{"a", "x"})), pairAnd(others)
					beat := func(at int64) {
						for i, process := range group[:others] {
							r.offer(frameOf(r.draft(process, at, around(3, 5000), ch(int64(10+i)))))
						}
					}
					beat(0)
					m.play(r, 0, 300)
					beat(300)
					r.apply(ruleOver(kind, "new", group), 350)
					m.play(r, 350, 800)
					beat(800)
					m.check(r)
				})
			}
		}
	})
}

func TestTheDoubtThatASlowMessageLeftOutlastsItsEvents(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	r := newRig(t, clash)
	marginal{}.play(r, 0, 20_000)
	r.pass(20 * time.Second)
	r.expireAll()
	r.apply(ruleOver("all", "new", pairAnd(0)), 20_100)
	marginal{}.play(r, 20_050, 20_500)
	r.verdicts = nil
	r.finish()
	r.expectAt(20_450, verdict.Uncertain)
}

func TestACopyThatJoinsAfterASlowMessageInheritsTheDoubt(t *testing.T) {
	t.Parallel()
	for fast, want := range map[int64]verdict.Status{7: verdict.Uncertain, 0: verdict.Clear} {
		forBoth(t, func(r *rig) {
			home := newRig(t, clash)
			home.send("b", 0, ch(2), around(0, 5000))
			for at, takes := range []int64{0, 20} {
				sent := home.send("a", int64(at)*100+7, ch(1), around(7, 5000))
				r.save(sent)
				home.send("b", int64(at)*100+takes, heard(sent), around(0, 5000))
			}
			r.save(home.send("a", 150+fast, around(fast, 5000)))
			send := copyLater(home, r, around(0, 5000))
			for at := int64(300); at <= 800; at += 50 {
				r.save(home.send("a", at+fast, around(fast, 5000)))
				send(at, around(0, 5000))
			}
			r.finish()
			r.expectAt(500, want)
		})
	}
}

func TestALopsidedPathEndsNoDoubtOnceTheMessagesBoundsHaveExpired(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, addsRule := range []bool{false, true} {
		r, m := newRig(t, clash), marginal{lopsided: -4000}
		m.play(r, 0, 8000)
		r.pass(8 * time.Second)
		if r.expireAll(); addsRule {
			r.apply(ruleOver("all", "new", pairAnd(0)), 8100)
		}
		m.play(r, 8050, 8500)
		r.verdicts = nil
		r.finish()
		r.expectAt(8450, verdict.Uncertain)
	}
}
