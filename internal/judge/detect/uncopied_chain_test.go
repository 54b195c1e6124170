package detect_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// passOnFromAfar has c take a message at its own shard, and pass it on many events later.
// This shard gets the events before that if head, and otherwise none until the next chunk.
func (r *rig) passOnFromAfar(home *rig, sent *event.Event, head bool) (last *event.Event) {
	home.endChunkAfter(20, "c")
	for i, copied := 0, head; i < 40; i++ {
		parts := []func(*event.Event){coarseBounds}
		if i == 5 {
			parts, copied = append(parts, heard(sent)), false
		}
		last = home.draft("c", 1950, parts...)
		f := frameOf(last)
		memo := home.offer(f).Memo
		if copied = copied || i > 5 && memo != nil; copied {
			r.offerAll([]track.Offer{{Frame: &f, Foreign: memo}})
		}
	}
	return last
}

func TestAChainIsNotAgreedWhereItsRelayWasNotCopied(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, c := range []struct {
		kind   string
		others int
	}{{"pairs", 0}, {"pairs", 100}, {"all", 0}, {"all", 100}} {
		for received, want := range map[int64]verdict.Status{1950: verdict.Uncertain, 2001: verdict.Clear} {
			for _, head := range []bool{false, true} {
				t.Run(fmt.Sprint(c, received, head), func(t *testing.T) {
					group := pairAnd(c.others)
					home, r := newRig(t, clash), newRig(t, ruleOver(c.kind, "old", group))
					r.beginOn(coarseBounds, group...)
					r.beatsOn(coarseBounds, 1000, 1000, group...)
					r.send("b", received, coarseBounds, heard(r.passOnFromAfar(home, r.send("a", 2000, coarseBounds), head)), untimed)
					r.beatsOn(coarseBounds, 3000, 12_000, group...)
					r.expectAt(4000, want)

					// A rule that takes over relies on what the old one found.
					for at := int64(13_000); at <= 20_000; at += 1000 {
						for range 40 {
							r.beatOn(coarseBounds, at, "a", "b")
						}
						r.beatsOn(coarseBounds, at, at, group...)
					}
					r.expireAll()
					r.restore()
					r.apply(ruleOver(c.kind, "new", group), 20_500)
					r.beatsOn(coarseBounds, 21_000, 23_000, group...)
					r.finish()
					r.expectAt(21_500, want)
				})
			}
		}
	}
}

// The shard that asks may have no predicate that has begun, and so no time that it has yet to decide.
func TestARelayIsCopiedFromBeforeAnyChainThroughTheEventThatIsWanted(t *testing.T) {
	t.Parallel()
	home := newRig(t, clash)
	for at := int64(0); at < 8000; at += 10 {
		home.send("c", at, sharpBounds)
	}
	if start := home.RelayStart("c", 700, math.MaxInt64, 0); start >= 600 || start < 400 {
		t.Errorf("the copy starts at %d, and should a second before 700", start)
	}
}

// The relay is copied only once a narrower rule asks for it, and by then the receipts have expired.
func TestAnExpiredChainCountsThoughItsRelayIsCopiedOnlyLater(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, whole := range []bool{false, true} {
		for early, want := range map[int64]verdict.Status{50: verdict.Uncertain, 3: verdict.Clear} {
			t.Run(fmt.Sprint(whole, early), func(t *testing.T) {
				home, r := newRig(t, clash), newRig(t, strings.Replace(clash, "5ms", "100ms", 1))
				var copies []track.Offer
				relay := func(at int64, parts ...func(*event.Event)) *event.Event {
					ev := home.draft("c", at, parts...)
					f := frameOf(ev)
					if memo := home.offer(f).Memo; whole || memo != nil && ev.Seq > 1 || len(copies) > 0 {
						copies = append(copies, track.Offer{Frame: &f, Foreign: memo})
					}
					return ev
				}
				home.endChunkAfter(31, "c")
				r.beginOn(asItIs, "a", "b")
				r.send("b", 499, heard(relay(500)))
				r.send("b", 1000-early, heard(relay(1000-early, heard(r.send("a", 1000)))))
				for at := int64(2000); at <= 20_000; at += 1000 {
					for range 40 {
						r.beatOn(asItIs, at, "a", "b")
						relay(at)
					}
					r.pass(time.Second)
				}
				r.expireAll()
				r.apply(clash, 20_500)
				r.offerAll(copies)
				r.beatsOn(asItIs, 21_000, 30_000, "a", "b")
				r.expectAt(25_000, want)
			})
		}
	}
}

// A fast clock has dragged the relay's HLC, so only arrivals show that what was not copied is too old to matter.
func TestAnOldMessageFromBeforeARelaysCopyHidesNoViolation(t *testing.T) {
	t.Parallel()
	home, r := newRig(t, clash), started(t, clash)
	old, joined := home.send("c", 0, heard(home.send("d", day)), arrived(1)), false
	home.endChunkAfter(31, "c")
	for at := int64(10); at <= 350; at += 10 {
		f := frameOf(home.draft("c", at, arrived(at+1)))
		memo := home.offer(f).Memo
		if joined = joined || memo != nil; joined {
			r.offerAll([]track.Offer{{Frame: &f, Foreign: memo}})
		}
	}
	r.send("b", 4000, heard(old), arrived(4001))
	r.send("a", 9000, ch(7), arrived(9001))
	r.send("b", 9050, ch(7), arrived(9051))
	r.send("a", 9200, ch(1), arrived(9201))
	r.send("b", 9250, ch(2), arrived(9251))
	r.beatsOn(asItIs, 10_000, 16_000, "a", "b")
	if got := r.transcript(); !strings.Contains(got, "clash possible 9050") {
		t.Errorf("the overlap is not reported:\n%s", got)
	}
}

// b's home lacks the relay, and this shard copies b only from after the receipt.
func TestACopyThatJoinsLateInheritsAChainThatItsHomeCouldNotFollow(t *testing.T) {
	t.Parallel()
	for received, want := range map[int64]verdict.Status{100: verdict.Uncertain, 149: verdict.Clear} {
		home, afar, r := newRig(t, clash), newRig(t, clash), newRig(t, clash)
		home.send("b", 0, ch(2))
		r.send("a", 0, ch(1))
		home.send("b", received, heard(afar.send("c", received, heard(r.send("a", 150)))))
		r.send("a", 200)
		send := copyLater(home, r)
		r.apply(ruleOver("pairs", "new", pairAnd(0)), 300)
		for at := int64(1000); at <= 8000; at += 1000 {
			r.send("a", at)
			send(at)
			r.pass(time.Second)
		}
		r.expectAt(4000, want)
	}
}

func TestAChainIsNotAgreedWhereOnlyALaterRunOfItsRelayWasCopied(t *testing.T) {
	t.Parallel()
	home, r := newRig(t, clash), newRig(t, clash)
	r.beginOn(coarseBounds, "a", "b")
	passed := home.send("c", 1950, coarseBounds, heard(r.send("a", 2000, coarseBounds)))
	r.save(home.send("c", 1960, coarseBounds, restarted))
	r.send("b", 1950, coarseBounds, heard(passed), untimed)
	r.beatsOn(coarseBounds, 3000, 12_000, "a", "b")
	r.expectAt(4000, verdict.Uncertain)
}

func TestAnOldMessageWhoseEventsHaveExpiredHidesNoViolation(t *testing.T) {
	t.Parallel()
	for _, expired := range []string{"b", "c"} {
		r := started(t, clash)
		r.send("b", 100, heard(r.send("c", 50, heard(r.send("d", day)), arrived(51))), arrived(101))
		for at := int64(200); at <= 8000; at += 50 {
			for _, process := range []string{"a", "b", "c"} {
				// Only whole chunks expire.
				if process == expired || at%1000 == 0 {
					r.send(process, at, arrived(at+1))
				}
			}
			r.pass(50 * time.Millisecond)
		}
		r.expireAll()
		r.send("a", 9000, ch(7), arrived(9001))
		r.send("b", 9050, ch(7), arrived(9051))
		r.send("a", 9200, ch(1), arrived(9201))
		r.send("b", 9250, ch(2), arrived(9251))
		r.beatsOn(asItIs, 10_000, 16_000, "a", "b")
		if got := r.transcript(); !strings.Contains(got, "clash possible 9050") {
			t.Errorf("once %s's events have expired, the overlap is not reported:\n%s", expired, got)
		}
	}
}

// The receipt is still kept, but the relay's home has lost that part before anyone asks for it.
func TestADoubtOverARelayLastsIfItsCopyBeginsTooLate(t *testing.T) {
	t.Parallel()
	for name, addsRule := range map[string]bool{"a new rule": true, "an old one": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home, r := newRig(t, clash), newRig(t, clash)
			if addsRule {
				r = newRig(t, strings.Replace(clash, "5ms", "100ms", 1))
			}
			home.endChunkAfter(31, "c")
			r.beginOn(asItIs, "a", "b")
			r.send("b", 950, heard(home.send("c", 950, heard(r.send("a", 1000)))))
			r.beatsOn(asItIs, 2000, 8000, "a", "b")
			if addsRule {
				r.apply(clash, 8500)
			}
			r.beatsOn(asItIs, 9000, 16_000, "a", "b")
			r.expectAt(10_000, verdict.Uncertain)
			for joined := false; !joined; {
				f := frameOf(home.draft("c", 16_000))
				if memo := home.offer(f).Memo; memo != nil {
					r.offerAll([]track.Offer{{Frame: &f, Foreign: memo}})
					joined = true
				}
			}
			r.expireAll()
			r.beatsOn(asItIs, 17_000, 30_000, "a", "b")
			r.expectAt(25_000, verdict.Uncertain)
		})
	}
}

// b is copied whole for a new rule, after a's events of the chain's time have expired. The relay never comes.
func TestAChainCountsThoughItsOriginsEventsExpiredBeforeItsEndWasCopied(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for kind, source := range map[string]string{"pair": clash, "wide": everyone, "large": largeDuet} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			home, r := newRig(t, clash), newRig(t, strings.Replace(clash, "[a, b]", "[a, z]", 1))
			r.beginOn(asItIs, "a", "z")
			copies := []*event.Event{home.send("b", 0, ch(9)), home.send("b", 100), home.send("b", 200), home.send("b", 300)}
			copies = append(copies, home.send("b", 950, heard(home.send("c", 950, heard(r.send("a", 1000))))))
			for at := int64(1100); at <= 12_000; at += 100 {
				r.beatOn(asItIs, at, "a", "z")
				copies = append(copies, home.send("b", at))
				r.pass(100 * time.Millisecond)
			}
			r.expireAll()
			r.apply(source, 12_000)
			r.send("a", 12_500)
			for _, ev := range copies {
				r.save(ev)
			}
			for at := int64(13_000); at <= 30_000; at += 1000 {
				r.send("a", at)
				r.save(home.send("b", at))
				r.pass(time.Second)
			}
			r.expectAt(25_000, verdict.Uncertain)
		})
	}
}
