package detect_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Arrivals do not show that a is 3 s fast, since each of its frames takes as long.
func TestAChainCountsFromAnOriginThatIsSecondsAheadUnderAFarDrag(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"pairs", "all"} {
		for _, others := range []int{0, 30} {
			for sent, want := range map[int64]verdict.Status{2100: verdict.Clear, 5100: verdict.Uncertain} {
				t.Run(fmt.Sprint(kind, others, sent), func(t *testing.T) {
					group := pairAnd(others)
					r := newRig(t, ruleOver(kind, "some", group))
					for i, process := range group {
						r.send(process, 0, ch(int64(i+1)), arrived(1))
					}
					r.send("c", 0, heard(r.send("d", day, arrived(1))), arrived(1))
					relayed := r.send("c", 2101, heard(r.send("a", sent, arrived(sent+1))), arrived(2102))
					r.send("b", 2102, heard(relayed), untimed, arrived(2103))
					for _, at := range []int64{7000, 9000} {
						r.beatOn(arrived(at+1), at, group...)
					}
					r.finish()
					r.expectAt(6000, want)
				})
			}
		}
	}
}

// lateFirstReceiver has a, which is 3 s fast, write to c at 100 ms. The frames of both take 3 s, so c's receipt shows no lead.
// The message goes on through e, whose frames are prompt, and reaches b at the given time. Each frame is saved as it arrives.
func lateFirstReceiver(t *testing.T, source string, reaches, firstLate int64) *rig {
	r := newRig(t, source)
	r.send("a", 0, ch(1), arrived(1))
	r.send("b", 0, ch(2), arrived(1))
	r.send("e", 0, heard(r.send("d", day, arrived(1))), arrived(1))
	var events []*event.Event
	if reaches > 1000 {
		events = append(events, r.draft("a", reaches+10, arrived(reaches+11)))
	}
	sent := r.draft("a", 3100, arrived(3101))
	first := r.draft("c", 100, heard(sent), arrived(100+firstLate))
	passed := r.draft("e", 101, heard(first), arrived(102))
	events = append(events, sent, first, passed, r.draft("b", reaches, heard(passed), untimed, arrived(reaches+1)))
	slices.SortStableFunc(events, func(a, b *event.Event) int { return cmp.Compare(a.Measured.Arrived, b.Measured.Arrived) })
	for _, ev := range events {
		r.save(ev)
	}
	r.beatOn(arrived(5001), 5000, "a", "b")
	r.finish()
	return r
}

func TestAChainCountsFromAFarOriginWhoseFirstReceiverIsAsLate(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{"pair": clash, "wide": everyone} {
		t.Run(name+"/at once", func(t *testing.T) { lateFirstReceiver(t, source, 102, 3002).expectAt(4000, verdict.Uncertain) })
		t.Run(name+"/once that is saved", func(t *testing.T) { lateFirstReceiver(t, source, 2700, 2500).expectAt(4000, verdict.Uncertain) })
	}
}

func TestAChainCountsThatLingersWhileItsFirstReceiverIsUnsaved(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		r.hideLead()
		r.beatOn(arrived(5001), 5000, "a", "b")
		r.finish()
		r.expectAt(4000, verdict.Uncertain)
	})
}

// hideLead has a, which is 3 s fast, write to c at 100 ms. The frames of both take 3 s. The message goes on through e, and
// reaches b at 2 s. That chain is searched while nothing shows the lead. c's receipt is saved last, when a has reached 3.5 s.
func (r *rig) hideLead() {
	r.beginOn(arrived(1), "a", "b")
	r.send("e", 0, heard(r.send("d", day, arrived(1))), arrived(1))
	before, sent := r.draft("a", 2010, arrived(2011)), r.draft("a", 3100, arrived(3101))
	first := r.draft("c", 100, heard(sent), arrived(3502))
	r.send("b", 2000, heard(r.send("e", 101, heard(first), arrived(102))), untimed, arrived(2001))
	r.save(before)
	r.save(sent)
	r.send("a", 3500, arrived(3501))
	r.save(first)
}

func TestALeadThatOnlyMessagesShowIsDoubtedUntilEvidenceEndsIt(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		at7s func(r *rig)
		want verdict.Status
	}{
		"nothing":         {func(*rig) {}, verdict.Uncertain},
		"a restart":       {func(r *rig) { r.send("a", 7000, restarted, ch(-2), arrived(7001)) }, verdict.Uncertain},
		"a small step":    {func(r *rig) { r.send("a", 6998, stepped(-2), arrived(7001)) }, verdict.Uncertain},
		"a step back":     {func(r *rig) { r.send("a", 7000, stepped(-3000), arrived(7001)) }, verdict.Clear},
		"a later message": {func(r *rig) { r.send("e", 7001, heard(r.send("a", 7000, arrived(7001))), arrived(7002)) }, verdict.Clear},
		"a measurement":   {func(r *rig) { r.send("a", 7000, around(0, 100)) }, verdict.Clear},
	} {
		for _, kind := range []string{"pairs", "all"} {
			for _, others := range []int{0, 70} {
				t.Run(fmt.Sprint(name, "/", kind, others), func(t *testing.T) {
					t.Parallel()
					group := pairAnd(others)
					r := newRig(t, ruleOver(kind, "some", group))
					r.beginOn(arrived(1), group...)
					// a is 3 s fast, and its frames take as long. c's receipt is copied from afar.
					sent := r.send("a", 3100, arrived(3101))
					r.send("a", 3500, arrived(3501))
					r.send("c", 100, heard(sent), arrived(101))
					for at := int64(4000); at <= 12_000; at += 1000 {
						if at == 7000 {
							c.at7s(r)
						}
						r.beatOn(arrived(at+11), at+10, group...)
						r.pass(time.Second)
					}
					r.finish()
					r.expectAt(3300, verdict.Uncertain)
					r.expectAt(6000, verdict.Uncertain)
					r.expectAt(11_000, c.want)
				})
			}
		}
	}
}

func TestAFalseStampAccusesNoClock(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		r.beginOn(arrived(1), "a", "b")
		forged := *r.send("a", 100, arrived(101))
		forged.Time, forged.HLC.L = forged.Time+3000*ms, forged.HLC.L+3000*ms
		r.send("c", 101, heard(&forged), arrived(102))
		r.beatOn(arrived(501), 500, "a", "b")
		r.finish()
		r.expectAt(300, verdict.Clear)
	})
}

func TestACopyThatJoinsLateInheritsTheDoubtOfAHiddenLead(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		home := newRig(t, clash)
		home.send("b", 0, ch(2), arrived(1))
		home.send("c", -2900, heard(home.send("b", 100, arrived(101))), arrived(-2899))
		r.send("a", 0, ch(1), arrived(1))
		send := copyLater(home, r, arrived(201))
		send(700, arrived(701))
		r.send("a", 700, arrived(701))
		r.finish()
		r.expectAt(500, verdict.Uncertain)
	})
}

func TestALongChainFromAnOriginThatIsSecondsAheadOrdersAPair(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	r := newRig(t, clash)
	r.send("a", 3000, ch(1), arrived(3001))
	r.send("b", 0, ch(2), arrived(1))
	last := r.send("c", 101, heard(r.send("a", 3100, ch(3), arrived(3101))), arrived(102))
	for at := int64(102); at < 500; at++ {
		last = r.send("c", at, arrived(at+1))
	}
	r.send("b", 3102, ch(1), heard(last), arrived(3103))
	r.send("a", 5000, arrived(5001))
	r.send("b", 5000, arrived(5001))
	if r.finish(); slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated }) {
		t.Errorf("states that a chain orders are a violation:\n%s", r.transcript())
	}
}

func TestALeadThatArrivalsShowLengthensNoGroupsSearch(t *testing.T) {
	t.Parallel()
	for name, leaps := range map[string]bool{"from its start": false, "after a leap": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, ruleOver("all", "two", pairAnd(0)))
			if r.send("b", 0, ch(2), arrived(1)); leaps {
				r.send("a", 0, ch(1), arrived(1))
			}
			r.send("b", 11, heard(r.send("a", day, ch(1), arrived(10))), arrived(12))
			if lead := r.HiddenLead(t0); lead > 5*ms {
				t.Errorf("it goes back by %d ms more", lead/ms)
			}
		})
	}
}

// A trace has no arrivals, so nothing says which end of a message that is seconds early is wrong.
func TestAChainInATraceCountsWhicheverOfItsClocksIsSecondsOut(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		a, c, e, b int64
		// held is how many events c makes before it passes the message on. No search on saving reads 10,000.
		held int
	}{
		"the origin is fast": {3100, 100, 101, 2000, 0},
		"a relay is slow":    {3100, 3101, 102, 3050, 10_000},
	} {
		for _, kind := range []string{"pairs", "all"} {
			for _, others := range []int{0, 70} {
				t.Run(fmt.Sprint(name, "/", kind, others), func(t *testing.T) {
					group := pairAnd(others)
					r := newRig(t, ruleOver(kind, "some", group))
					r.beginOn(plainly, group...)
					r.send("c", 0, heard(r.send("d", day)))
					r.send("c", 50, heard(r.send("d", 49)))
					last := r.send("c", c.c, heard(r.send("a", c.a)))
					for range c.held {
						last = r.draft("c", c.c)
						r.offer(frameOf(last))
					}
					r.send("e", c.e, heard(last))
					r.send("b", c.b, heard(r.send("e", c.e+1)), untimed)
					r.beatOn(plainly, 5000, group...)
					r.finish()
					r.expectAt(4000, verdict.Uncertain)
				})
			}
		}
	}
}

// a is 3 s fast, and its frames take as long. Its receiver c is saved only in another shard.
func TestALeadThatAnotherShardHasSeenIsDoubtedUntilATimelyMessage(t *testing.T) {
	t.Parallel()
	for _, answered := range []string{"c", "b"} {
		forBoth(t, func(r *rig) {
			other := newRig(t, strings.Replace(clash, "a, b", "y, z", 1))
			confer := func() {
				for _, s := range r.News(other.Hearsay().Sightings) {
					r.Heed(s)
				}
			}
			r.beginOn(arrived(1), "a", "b")
			other.send("c", 100, heard(r.send("a", 3100, arrived(3101))), arrived(101))
			for at := int64(4000); at <= 12_000; at += 1000 {
				if confer(); at == 7000 {
					map[string]*rig{"b": r, "c": other}[answered].send(answered, 7001, heard(r.send("a", 7000, arrived(7001))), arrived(7002))
					confer()
				}
				r.beatOn(arrived(at+11), at+10, "a", "b")
				r.pass(time.Second)
			}
			if news := r.News(other.Hearsay().Sightings); len(news) > 0 {
				t.Errorf("%+v is still news", news)
			}
			r.finish()
			r.expectAt(3300, verdict.Uncertain)
			r.expectAt(6000, verdict.Uncertain)
			r.expectAt(11_000, verdict.Clear)
		})
	}
}
