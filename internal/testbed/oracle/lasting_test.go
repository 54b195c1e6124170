package oracle_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// richest keeps the worlds in which most features meet, and any that are named. With any -seed but the first, all are tried.
func richest(worlds []world, names ...string) []world {
	names = append(names, "everything", "bad-ends")
	if !testing.Short() {
		names = append(names, "ends", "change-midway", "offside")
	}
	return slices.DeleteFunc(worlds, func(w world) bool { return *firstSeed == 1 && !slices.Contains(names, w.name) })
}

// withFor makes a property draw a `for`, from nothing to well over epsilon.
func withFor(holds property) property {
	return func(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
		plain := d
		d.lasting = &oracle.Lasting{For: []int64{0, 1, 3, 6, 9, 14, 25}[d.seed%7] * int64(time.Millisecond), Count: d.count}
		d.lasting.Plain = sync.OnceValue(func() []verdict.Verdict {
			// If it fails, the audit is only stricter.
			verdicts, _ := plain.detect(x)
			return verdicts
		})
		return holds(x, d)
	}
}

func TestStretchesAgreeWithTrueTime(t *testing.T) {
	forAll(t, richest(slices.Concat(goodWorlds, badWorlds, unboundedBadWorlds)), withFor(agrees))
}

func TestStretchesOfCountsAgreeWithTrueTime(t *testing.T) {
	forAll(t, richest(countWorlds(goodWorlds, badWorlds, unboundedBadWorlds), "coarse-measured"), func(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
		if d.seed%4 == 0 {
			return withFor(restoresAlike)(x, asCount(x, d))
		}
		return withFor(agrees)(x, asCount(x, d))
	})
}

func TestBatchingChangesNoStretch(t *testing.T) {
	alike := withFor(func(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
		// A live pair looks past the end of a process before it returns, and may then group the near misses there otherwise.
		d.live = false
		return batchesAlike(x, d)
	})
	// Here a message is saved before the event that sent it.
	replayStory(t, "leaps", 1087, alike)
	// Here its receipt opens an interval that runs into the next chunk.
	replayStory(t, "long-wide", 80, alike)
	// In these a receiver's summary has a chain's dispute, and a later answer than its first.
	replayStory(t, "offside", 2297, alike)
	replayStory(t, "offside-dragged", 2769, alike)
	// Here a chain's receiver recovers before its origin is saved.
	replayStory(t, "hedges", 4804, alike)
	// Here a chain from a leap arrives after a message that was sent later.
	replayStory(t, "leaps", 2192, alike)
	forAll(t, richest(slices.Concat(goodWorlds, badWorlds)), alike)
}

func TestRestoreChangesNoStretch(t *testing.T) {
	forAll(t, richest(slices.Concat(goodWorlds, badWorlds, unboundedBadWorlds)), withFor(restoresAlike))
}

func TestLateRelaysClearNoStretch(t *testing.T) {
	forAll(t, []world{{"wide", oracle.Features{Wide: true}}}, withFor(func(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
		d.tick, d.burst = time.Second, 20
		return agrees(x, d)
	}))
}

func TestGivingUpOnAProcessClearsNoStretch(t *testing.T) {
	forAll(t, slices.DeleteFunc(slices.Clone(goodWorlds), func(w world) bool { return !w.Ends }), withFor(survivesImpatience))
}

func TestNoWeatherBringsAWrongStretch(t *testing.T) {
	climates := []string{"fair", "measured", "foul"}
	if testing.Short() {
		climates = climates[:1]
	}
	inAllWeathers(t, func(w oracle.Weather) ([]oracle.Finding, []oracle.Published) {
		how := watch{expires: w.Seed%2 == 0, shards: []int{0, 0, 3}[w.Seed%3], restores: 0.002}
		how.lasting = &oracle.Lasting{For: []int64{0, 20, 50, 120, 400}[w.Seed%5] * int64(time.Millisecond)}
		if w.Seed%4 == 1 {
			w.Bystanders, how.count = 0, oracle.DrawCount(w.Seed, len(w.Manners))
			how.lasting.Count = how.count
		}
		return how.audited(w)
	}, climates...)
}
