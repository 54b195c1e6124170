package shard

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

var handoverSeeds = flag.Uint64("handover-seeds", 12, "how many executions have their judge changed")

func TestTheOracleAcceptsVerdictsWhoseJudgeKeepsChanging(t *testing.T) {
	t.Parallel()
	late := 0
	for seed := range *handoverSeeds {
		x := oracle.Generate(seed, oracle.Features{
			Processes: 4 + int(seed%4)*5, Actions: 300, Bounds: oracle.Bounds(seed / 4 % 4),
			Hub: seed%5 == 4, Wide: seed%2 == 0, Restarts: seed%3 == 1, Unsteady: seed%7 == 3, Ends: seed%6 == 1, Errors: seed%11 == 5, BadClock: seed%7 == 2,
		}).Run()
		x.Sealed, x.Doubting = true, true
		m := newBatchedMember(t)
		newOffice(string(x.Rules()), seed, m).play(x, (*office).passToNextJudge)
		var all []verdict.Verdict
		m.read(func(v *verdict.Verdict) {
			all = append(all, *v)
			all[len(all)-1].Intervals = slices.Clone(v.Intervals)
			late += strings.Count(v.Rule, "/via/")
		})
		if findings := x.Audit(all, true); len(findings) > 0 {
			t.Errorf("seed %d has %d findings, first: %v", seed, len(findings), findings[0])
		}
	}
	if late == 0 {
		t.Error("no violation waited for a relay")
	}
}

func (o *office) passToNextJudge(every uint64) {
	o.members[0].upgradeJudge(every)
	o.take(o.members[0].handover())
}

// play saves an execution's events, slowly enough for waits to run out, and now and then kills the judge for another.
func (o *office) play(x *oracle.Execution, upgrade func(o *office, every uint64)) {
	m, final := o.members[0], map[string]*oracle.Event{}
	saved := slices.DeleteFunc(slices.Clone(x.Events), func(ev *oracle.Event) bool { return !ev.Saved })
	for _, ev := range saved {
		final[ev.Process] = ev
	}
	// One process sends in bursts.
	for burst := range slices.Chunk(saved, 90) {
		slices.SortStableFunc(burst, func(a, b *oracle.Event) int { return strings.Count(a.Process, "p2") - strings.Count(b.Process, "p2") })
	}
	for _, ev := range saved {
		sent := ev.Event
		sent.Last = sent.Last || final[ev.Process] == ev
		var encoder event.Encoder
		encoder.Add(&sent)
		frame := encoder.Cut(nil)
		frame.Measured = ev.Measured
		o.write(func(b *entry.Builder) { b.Frame(&frame, m.Handle(ev.Stream), nil) })
		switch n := o.random.IntN(40); {
		case n == 0:
			upgrade(o, 1+o.random.Uint64N(30))
		case n == 1:
			m.checkpoint()
		case n < 8:
			o.save()
		default:
			o.tick()
		}
	}
	m.config.Judge.Rests = nil
	for range 200 {
		o.tick()
	}
}
