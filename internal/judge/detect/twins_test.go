package detect_test

import (
	"bytes"
	"flag"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/testload"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/testbed/cases/twinlog"
)

var twinSeeds = flag.Uint64("twins", testload.Seeds(24), "logs that are given to several judges")

// twins are the judges of one log. The first has one core and never restarts. The second takes each wave's turns
// in the opposite order. The third has three cores, and is the one to restart and to answer readers.
type twins [3]*rig

func newTwins(t *testing.T, source string) twins {
	all := twins{newRig(t, source), newRig(t, source), newRig(t, source)}
	all[1].WorkBackwards()
	all[2].config.Cores = 3
	all[2].restore()
	return all
}

// apply gives each the same entry, and compares them.
func (all twins) apply(entry func(*rig)) {
	first := all[0]
	first.Helper()
	for _, r := range all {
		r.verdicts = nil
		entry(r)
		r.SpendSavings()
		if _, err := r.Step(); err != nil {
			r.Fatal(err)
		}
	}
	state := first.Checkpoint(nil)
	for i, r := range all[1:] {
		which := [...]string{"with its turns in another order", "after restarts, on three cores"}[i]
		for n := range min(len(first.verdicts), len(r.verdicts)) {
			if a, b := first.verdicts[n], r.verdicts[n]; !reflect.DeepEqual(a, b) {
				r.Fatalf("a judge gives\n%+v %+v\nand %s\n%+v %+v", *a.Predicate, *a, which, *b.Predicate, *b)
			}
		}
		if len(first.verdicts) != len(r.verdicts) || !bytes.Equal(state, r.Checkpoint(nil)) {
			r.Fatalf("a judge has another checkpoint %s, and gave %d verdicts for %d", which, len(r.verdicts), len(first.verdicts))
		}
	}
}

func (all twins) save(frames []event.Frame) {
	all[0].Helper()
	all.apply(func(r *rig) {
		offers := make([]track.Offer, len(frames))
		for i := range offers {
			offers[i].Frame = &frames[i]
		}
		r.offerAll(offers)
	})
}

// drawOrder returns one of the entries that hold no frames.
func drawOrder(t *testing.T, l *twinlog.Log) func(*rig) {
	name, now, steps := l.Process(), l.Now, l.IntN(3)
	switch l.IntN(18) {
	case 0, 1, 2:
		l.ChangeRules()
		set, from := parse(t, l.Source()), now+twinlog.OneOf[int64](l.Rand, -5, 0, 5)*l.Tick
		return func(r *rig) {
			r.config.Rules = set
			r.SetRules(set, from)
			r.Release()
		}
	case 3:
		return func(r *rig) { r.Retire(name) }
	case 4:
		return func(r *rig) { r.Contest(name, time.Second) }
	case 5:
		return func(r *rig) { r.PublishLost(0, event.Range{Lo: t0, Hi: now}, "lost") }
	case 6:
		return func(r *rig) { r.Stall(time.Second) }
	case 7:
		return func(r *rig) { r.Hold() }
	case 8:
		return func(r *rig) {
			for process, pos := range r.Needs(nothingIsEnough) {
				if laggards, _ := r.Laggards(process, pos+1); len(laggards) > 0 {
					r.MovePast(laggards[0], process, pos+1, steps == 0)
					return
				}
			}
		}
	case 9, 10, 11:
		return func(r *rig) {
			r.expire()
			r.forget(0)
		}
	default:
		return func(r *rig) {
			r.Release()
			_, _ = r.StepOn(steps) // The next Step repeats any error.
		}
	}
}

// read asks what a node's readers do, of which no other replica knows.
func (r *rig) read(process string, at int64) {
	r.Report(10)
	r.Frontiers()
	r.Lacks()
	r.Overdue()
	r.Owed()
	r.Undecided()
	r.Hearsay()
	r.Describe(process)
	r.StateAt(process, at, 0)
	r.NeedOf(process, true, at)
}

func TestOneLogGivesEveryJudgeTheSameVerdictsAndCheckpoints(t *testing.T) {
	for seed := range *twinSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := twinlog.New(seed)
			all, restless := newTwins(t, l.Source()), twinlog.OneOf(l.Rand, 2, 20)
			defer func() {
				if t.Failed() {
					t.Logf("at tick %d, under\n%s", (l.Now-t0)/l.Tick, l.Source())
				}
			}()
			disturb := func() {
				if l.IntN(restless) == 0 {
					all[2].restore()
				} else if l.IntN(8) == 0 {
					all[2].read(l.Process(), t0+l.Int64N(l.Now-t0))
				}
			}
			// A log in which most pairs match is cut short, or it would take most of the test's time.
			for ticks, bulk := 0, 0; ticks < twinlog.Ticks && bulk < 60_000; ticks++ {
				all.save(l.NextFrames())
				bulk += len(all[0].verdicts) + len(all[0].Checkpoint(nil))/256
				disturb()
				all.apply(func(r *rig) { r.Tick(time.Duration(l.Tick)) })
				if l.IntN(4) == 0 {
					all.apply(drawOrder(t, l))
				}
				disturb()
			}
		})
	}
}
