package detect_test

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// forgottenChain is a message from a to b through c, whose events expire before a new rule begins.
type forgottenChain struct {
	// held is how many events c has before it passes the message on. It ends without saving them if lost.
	held int
	lost bool
	// crowd is how many other processes share the steps of searches, and busy how many long ones b has had before.
	crowd, busy  int
	clock, stamp func(*event.Event)
}

func asItIs(*event.Event) {}

// play has the chain arrive early by some time, under one epsilon and a rule over the judged, and gives the new rule another.
func (c forgottenChain) play(t *testing.T, early int64, before, after, judged string) *rig {
	under := func(name, epsilon string) string {
		return strings.Replace(ruleOver("pairs", name, pairAnd(0)), "5ms", epsilon, 1)
	}
	r := newRig(t, strings.Replace(under("old", before), "a, b", judged, 1))
	r.beginOn(c.clock, pairAnd(c.crowd)...)
	relay := func(name string, sent *event.Event, held int) *event.Event {
		at := (sent.Time - t0) / ms
		last := r.send(name, at, c.clock)
		parts := []func(*event.Event){c.clock, heard(sent), c.stamp}
		for range 1 + held {
			if last, parts = r.draft(name, at, parts...), parts[:1]; !c.lost {
				r.offer(frameOf(last))
			}
		}
		return last
	}
	for i := range int64(c.busy) {
		r.send("b", 100+i, c.clock, heard(relay("d", r.send("e", 101+i, c.clock), 200)), c.stamp)
	}
	last := relay("c", r.send("a", 1000, c.clock), c.held)
	if c.lost {
		r.send("c", 1500, c.clock, restarted)
	}
	r.send("b", 1000-early, c.clock, heard(last), c.stamp)
	for at := int64(2000); at <= 20_000; at += 1000 {
		for range 40 {
			for _, process := range []string{"a", "b", "c"} {
				r.offer(frameOf(r.draft(process, at, c.clock)))
			}
		}
		r.pass(time.Second)
	}
	r.expireAll()
	r.restore()
	r.apply(under("new", after), 20_500)
	r.beatOn(c.clock, 22_000, "a", "b")
	r.finish()
	return r
}

func TestAChainThatHasExpiredCountsUnderEachEpsilonThatItBreaks(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, chain := range map[string]forgottenChain{
		"short":                     {held: 1, clock: asItIs, stamp: asItIs},
		"long":                      {held: 1000, clock: asItIs, stamp: asItIs},
		"after many searches":       {held: 1, crowd: 200, busy: 4, clock: asItIs, stamp: asItIs},
		"through a lost relay":      {held: 1, lost: true, clock: asItIs, stamp: asItIs},
		"without times":             {held: 1, clock: asItIs, stamp: untimed},
		"without times, but bounds": {held: 1, clock: coarseBounds, stamp: untimed},
	} {
		for story, c := range map[string]struct {
			early         int64
			before, after string
			want          verdict.Status
		}{
			"lowered":         {50, "100ms", "5ms", verdict.Uncertain},
			"unchanged":       {50, "5ms", "5ms", verdict.Uncertain},
			"lowered less":    {50, "100ms", "60ms", verdict.Clear},
			"raised":          {50, "5ms", "60ms", verdict.Clear},
			"within even new": {3, "100ms", "5ms", verdict.Clear},
		} {
			t.Run(name+"/"+story, func(t *testing.T) {
				chain.play(t, c.early, c.before, c.after, "x, y").expectAt(21_500, c.want)
				chain.play(t, c.early, c.before, c.after, "a, b").expectAt(21_500, c.want)
			})
		}
	}
}
