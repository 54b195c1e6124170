package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// a is 12 ms fast, which only its message shows. It is measured right at 300 ms, between two events of b.
func TestAMessagesDoubtEndsAtItsSendersNarrowMeasurement(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stamp func(*event.Event)
		// b's bounds reach so many microseconds each way, and a's clock is then so many milliseconds fast.
		reach, fast int64
		want        verdict.Status
	}{
		"a timed stamp":        {plainly, 100, 0, verdict.Clear},
		"an untimed stamp":     {untimed, 100, 0, verdict.Clear},
		"a coarse receiver":    {plainly, 15_000, 0, verdict.Uncertain},
		"a sender still ahead": {plainly, 100, 6, verdict.Uncertain},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("a", 12, ch(1), around(12, 15_000))
				r.send("b", 0, ch(2), around(0, c.reach))
				r.send("b", 101, around(0, c.reach), heard(r.send("a", 112, around(12, 15_000))), c.stamp)
				r.send("a", 212, around(12, 15_000))
				r.send("a", 300+c.fast, around(c.fast, 100))
				for at := int64(600); at <= 700; at += 100 {
					r.send("a", at+c.fast, around(c.fast, 100))
					r.send("b", at, around(0, c.reach))
				}
				r.finish()
				r.expectAt(250, verdict.Uncertain)
				r.expectAt(350, c.want)
			})
		})
	}
}

// a has drifted 6 ms ahead. It steps right at an event whose stamp has no time, just after one that would be early.
func TestAnEventThatStoodInForAMessagesOwnLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{"pair": clash, "wide": everyone} {
		for way, relayed := range map[string]bool{"direct": false, "relayed": true} {
			t.Run(name+"/"+way, func(t *testing.T) {
				r, coarse := newRig(t, source), around(0, 4000)
				for at := int64(0); at < 100; at += 5 {
					r.saveAll([]*event.Event{r.draft("a", at, ch(1), coarse), r.draft("b", at, ch(2), coarse)})
				}
				r.send("a", 106, measured(-2000, 6000))
				sent := r.draft("a", 102, coarse, stepped(-5))
				if relayed {
					r.send("b", 100, coarse, heard(r.send("c", 100, heard(sent), untimed)))
				} else {
					r.send("b", 100, coarse, heard(sent), untimed)
				}
				r.send("b", 130, coarse)
				r.save(sent)
				for at := int64(200); at <= 900; at += 100 {
					r.send("a", at, coarse)
					if r.send("b", at, coarse); at == 400 {
						r.apply(strings.Replace(source, "name: ", "name: new-", 1), 500)
					}
				}
				r.finish()
				r.expectAt(350, verdict.Clear)
				r.expectAt(750, verdict.Clear)
			})
		}
	}
}

// b is 500 ms slow. c has a timed stamp of a, and an untimed one whose event is saved after the receipt has expired.
func TestAChainOutlastsItsReceiptWhileALaterEventOfItsOriginIsMissing(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{"pair": clash, "wide": everyone} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, strings.Replace(source, "a, b", "y, z", 1))
			r.send("b", 400, ch(2))
			r.send("c", 1000, heard(r.send("a", 1000, ch(1))))
			late := r.draft("a", 1001)
			r.send("b", 501, heard(r.send("c", 1001, heard(late), untimed)))
			for at := int64(2000); at <= 20_000; at += 1000 {
				for range 40 {
					r.offer(frameOf(r.draft("b", at-500)))
				}
				r.offer(frameOf(r.draft("c", at)))
				r.pass(time.Second)
			}
			r.expireAll()
			r.apply(source, 20_500)
			r.save(late)
			r.beat(22_000, "a", "b")
			r.finish()
			r.expectAt(21_500, verdict.Uncertain)
		})
	}
}

// b is 500 ms slow, which only an untimed stamp of a shows. Nothing is decided, so a new rule may apply from before that receipt.
func TestARuleThatIsDatedBeforeAnExpiredReceiptDoubtsIt(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{"pair": clash, "wide": everyone} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, strings.Replace(source, "a, b", "y, z", 1))
			r.send("b", 400, ch(2))
			r.send("b", 501, heard(r.send("a", 1001, ch(1))), untimed)
			for at := int64(2000); at <= 20_000; at += 1000 {
				for range 40 {
					r.offer(frameOf(r.draft("b", at-500)))
					r.offer(frameOf(r.draft("a", at)))
				}
				r.pass(time.Second)
			}
			r.expireAll()
			r.apply(source, 0)
			r.beat(22_000, "a", "b")
			r.finish()
			r.expectAt(21_500, verdict.Uncertain)
		})
	}
}

// b is 500 ms slow, which only an untimed stamp of a shows. a restarts, and never saves that stamp's event.
func TestAnUntimedMessageLeavesDoubtIfItsOwnEventIsLost(t *testing.T) {
	t.Parallel()
	// Only the later of these is early enough to show the skew in that event's place.
	for _, lastSaved := range []int64{400, 900} {
		forBoth(t, func(r *rig) {
			r.send("b", 400, ch(2))
			r.send("a", lastSaved, ch(1))
			r.send("b", 501, heard(r.draft("a", 1001)), untimed)
			r.send("a", 1100, restarted, ch(1))
			for at := int64(2000); at <= 9000; at += 1000 {
				r.send("b", at-500)
				r.send("a", at)
				r.pass(time.Second)
			}
			r.send("b", 9500, heard(r.send("a", 9500)))
			r.beat(9900, "a", "b")
			r.finish()
			r.expectAt(8000, verdict.Uncertain)
			r.expectAt(9700, verdict.Clear)
		})
	}
}

// b is 500 ms slow, which only an untimed stamp of a shows. Its receipt has expired at b's home when a rule makes this shard copy b.
func TestAnUntimedMessageCountsWhoseReceiptWasNotCopied(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		// dated is the rule's date. late says that the event which the stamp names is saved after the copy has begun.
		dated        int64
		late, second bool
	}{
		"nothing is decided":          {},
		"and the event is late":       {late: true},
		"and it is not a's first":     {late: true, second: true},
		"a later rule":                {dated: 20_500},
		"a later rule and event":      {dated: 20_500, late: true},
		"a later rule and next event": {dated: 20_500, late: true, second: true},
	} {
		for kind, source := range map[string]string{"pair": clash, "wide": everyone} {
			for slow, want := range map[int64]verdict.Status{500: verdict.Uncertain, 0: verdict.Clear} {
				t.Run(fmt.Sprint(name, "/", kind, "/", slow), func(t *testing.T) {
					idle := strings.Replace(source, "a, b", "y, z", 1)
					home, r := newRig(t, idle), newRig(t, idle)
					home.send("b", 900-slow, ch(2))
					if c.second {
						r.send("a", 900, ch(1))
					}
					sent := r.draft("a", 1000, ch(1))
					if !c.late {
						r.save(sent)
					}
					home.send("b", 1001-slow, heard(sent), untimed)
					for at := int64(2000); at <= 20_000; at += 1000 {
						home.send("b", at-slow)
						r.pass(time.Second)
					}
					r.apply(source, c.dated)
					send := copyLater(home, r, func(ev *event.Event) { ev.Time += (20_000 - slow) * ms; ev.HLC.L = max(ev.HLC.L, ev.Time) })
					if send(21_000); c.late {
						r.pass(time.Second)
						r.save(sent)
					}
					r.send("a", 22_000)
					send(22_000)
					r.finish()
					r.expectAt(21_500, want)
				})
			}
		}
	}
}
