package oracle_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// endingWorlds have processes that close and return.
var endingWorlds = slices.DeleteFunc(slices.Concat(coretest.GoodWorlds, rareWorlds), func(w coretest.World) bool {
	return !w.Ends || !w.Wide || w.BadClock
})

func endingWorld(name string) oracle.Features {
	return endingWorlds[slices.IndexFunc(endingWorlds, func(w coretest.World) bool { return w.Name == name })].Features
}

// returningLate lets the wait for a closed process run out, half of the time. What it did just after may then be a gap.
func returningLate(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
	r, random, ends := coretest.NewRig(t, d.RulesOf(x, x.Eras[0]), d.Config), rand.New(rand.NewPCG(d.Seed, 5)), map[event.Stream]uint64{}
	for _, e := range x.Events {
		if e.Last {
			ends[e.Stream] = e.Seq + 1
		}
	}
	for _, f := range d.Frames(x) {
		if r.Save(f); ends[f.Stream] == f.Seq+uint64(f.Count) && random.IntN(2) == 0 {
			for range 12 {
				r.Tick(time.Second / 2)
				r.Settle()
			}
			r.Restore()
		}
	}
	verdicts := r.Finish()
	x.Sealed, x.Doubting = true, true
	return slices.DeleteFunc(d.Audit(x, verdicts, true), func(f oracle.Finding) bool { return f.Kind == "needless uncertainty" }), verdicts
}

func TestGivingUpOnAProcessClearsNoViolation(t *testing.T) {
	coretest.ForAll(t, endingWorlds, returningLate)
}

func TestGivingUpOnAProcessClearsNoCount(t *testing.T) {
	coretest.ForAll(t, endingWorlds, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		d.Count = oracle.DrawCount(d.Seed, x.Processes)
		return returningLate(t, x, d)
	})
}

func TestGivingUpOnAProcessClearsNoStretch(t *testing.T) {
	coretest.ForAll(t, endingWorlds, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		d.Lasting = &oracle.Lasting{For: int64(d.Seed%4) * 3 * coretest.Ms}
		return returningLate(t, x, d)
	})
}

func TestARestartThatIsSavedLateKeepsTheDatesOfItsViolations(t *testing.T) {
	t.Parallel()
	script, d := coretest.Draw(2, endingWorld("ends-measured"))
	if findings, _ := returningLate(t, script.Run(), d); len(findings) > 0 {
		t.Error(findings)
	}
}

// A return is dated before the close that it has heard of.
func TestASizedCountIsNotClearWhileItsMembersAreAway(t *testing.T) {
	t.Parallel()
	script, d := coretest.Draw(7000011, endingWorld("ends-churn"))
	x := script.Run()
	d.Count = oracle.DrawCount(d.Seed, x.Processes)
	if findings, _ := coretest.Agrees(t, x, d); len(findings) > 0 {
		t.Error(findings)
	}
}
