package oracle_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// countWorlds leaves out those that are too large to try every part of a group, and false offsets, which have their way until they are found out.
func countWorlds(lists ...[]world) []world {
	return slices.DeleteFunc(slices.Concat(lists...), func(w world) bool { return w.Actions > 300 || w.Hub || w.Fault == oracle.Boasts })
}

// asCount gives a delivery a rule that counts, and a way to go wrong.
func asCount(x *oracle.Execution, d delivery) delivery {
	d.count = oracle.DrawCount(d.seed, x.Processes)
	switch d.seed % 5 {
	case 0:
		// Members fall silent for long enough to be passed, and relays are late.
		d.tick, d.burst, d.live = time.Second, 20, !x.BadClock
	case 1:
		d.live = !x.BadClock
	}
	return d
}

func TestCountsAgreeWithOracle(t *testing.T) {
	forSeeds(t, (*seeds+3)/4, countWorlds(goodWorlds, badWorlds, unboundedBadWorlds), countAgrees)
}

func countAgrees(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
	d = asCount(x, d)
	verdicts, err := d.detect(x)
	if err != nil {
		return failed(err), verdicts
	}
	if d.restore = 0.1; d.seed%3 == 0 {
		if again, _ := d.detect(x); !reflect.DeepEqual(verdicts, again) {
			return []oracle.Finding{{Kind: "restore matters"}}, slices.Concat(verdicts, again)
		}
	}
	x.Sealed = d.live
	return d.count.Audit(x, verdicts, d.late()), verdicts
}

func TestNoWeatherBringsAWrongCount(t *testing.T) {
	inAllWeathers(t, func(weather oracle.Weather) ([]oracle.Finding, []oracle.Published) {
		weather.Bystanders = 0
		day := weather.Run()
		w := watch{count: oracle.DrawCount(weather.Seed, len(day.Actors())), shards: int(weather.Seed % 2 * 2), expires: weather.Seed%3 == 0, restores: 0.01}
		published, err := w.follow(day)
		if err != nil {
			return failed(err), nil
		}
		return w.count.AuditDay(day, published, 2*tick), published
	}, "fair", "nodes", "clocks", "measured", "cued", "foul")
}
