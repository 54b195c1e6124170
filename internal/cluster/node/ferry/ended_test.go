package ferry

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// unrelated gives the importer no reason to copy.
const unrelated = `{epsilon: 5ms, rules: [{name: at-home, over: all, processes: [y, z], when: p.x == 1}]}`

func (c *crossing) expectCopied(s event.Stream) {
	c.t.Helper()
	if info, _ := c.importer.Group.Machine.Process(s.Process); info.Incarnation != s.Incarnation || info.Events == 0 {
		c.t.Errorf("of %v, the importer has %+v", s, info)
	}
}

func TestAProcessThatLeftBeforeAnEndedRuleIsCopiedWhenItReturnsWithinIt(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, unrelated)
	s := event.Stream{Process: c.member(), Incarnation: 1}
	only := eventAt(s, 1, 1000, 1)
	only.Last = true
	c.save(c.home, frameOf(only))
	c.change(webPairs, 100e9)
	c.change(unrelated, 200e9)
	c.catchUp()
	s.Incarnation = 150
	c.save(c.home, frame(s, 1, 10))
	c.catchUp()
	c.expectCopied(s)
}

func TestACountThatIsDueToEndGetsAListedMemberThatStartsLate(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, unrelated)
	own, spare := event.Stream{Process: c.memberOf(1), Incarnation: 1}, event.Stream{Process: c.member(), Incarnation: 1}
	c.change(`{epsilon: 5ms, rules: [{name: r, over: all, at_least: 2, processes: [`+own.Process+`, `+spare.Process+`, third], when: p.x > 0}]}`, 1)
	c.save(c.importer.Group, frame(own, 1, 10))
	c.change(unrelated, 200e9)
	c.save(c.home, frame(spare, 1, 10))
	c.catchUp()
	c.expectCopied(spare)
}

func TestAShardThatWasAwayHasAGapForTheForgottenNamesOfAnEndedRule(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	c.away.Store(int64(time.Hour))
	c.change(unrelated, 2000e9)
	c.churn()
	c.catchUp()
	c.catchUp()
	if gaps := c.namelessGaps(); len(gaps) != 1 {
		t.Errorf("the gaps are %v", gaps)
	}
}

// The home does not have the rule, so only the importer knows when it stops waiting for members.
func TestAHomeRefusesAMemberOfARuleThatAnotherShardHasDropped(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, `{epsilon: 5ms, rules: [{name: r, over: all, at_least: 2, processes: ['web-*'], when: p.x == 7}]}`)
	c.change(unrelated, 2e9)
	own := event.Stream{Process: c.memberOf(1), Incarnation: 1}
	c.hold(c.importer.Group, own, 1, 3000, 7)
	c.run()
	await.Until(t, "the rule to be dropped", func() bool {
		c.commit(c.importer.Group, func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: 10 * time.Second}) })
		return len(c.importer.Group.Machine.Owed().All) == 0
	})
	late := event.Stream{Process: c.member(), Incarnation: 1}
	c.hold(c.home, late, 1, 100, 7)
	if _, saved := c.home.Machine.Process(late.Process); saved {
		t.Error("its events are saved, and nobody will judge them")
	}
	late.Incarnation = 3
	c.hold(c.home, late, 1, 100, 7)
	if _, saved := c.home.Machine.Process(late.Process); !saved {
		t.Error("events from after the rule's end are refused")
	}
}
