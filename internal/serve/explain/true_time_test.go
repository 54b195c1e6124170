package explain

import (
	"context"
	"strconv"
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

// played is a Source that has judged a play.
type played struct {
	*monitor
	play *truetime.Play
}

func (p played) RulesAt(_ context.Context, _ string, at int64) (*rules.Set, error) {
	return p.play.RulesAt(at), nil
}

func TestAGroupsViolationIsSaidToEndWhenItsConditionTrulyDid(t *testing.T) {
	for play := range truetime.Plays(36) {
		play.Core = new(truetime.Core)
		play.Perform(t, nil)
		m := emptyMonitor(play.RulesAt(0))
		m.verdicts = play.Verdicts
		for _, events := range play.Events {
			for _, ev := range events {
				m.save(t, ev)
			}
		}
		m.saved.End()
		for i, v := range play.Verdicts {
			held := play.ViolationAt(v.From)
			if v.Status != verdict.Violated || held.Empty() {
				continue
			}
			e, err := Explain(t.Context(), played{m, play}, strconv.Itoa(i))
			if err != nil {
				t.Fatal(play.Seed, err)
			}
			switch c := e.Course; {
			case c == nil:
			case c.Ended != nil && int64(*c.Ended) < held.To-1, v.From+int64(c.Lasted) > held.To+1:
				play.Fail("the course is wrong for %d, which held until %d: %s", v.From, held.To, c.Text)
			case c.Ended == nil && !past.Late(v) && play.Steady(past.Between(v.From-int64(v.Epsilon), held.To+truetime.Slot+1)):
				play.Fail("no end is given for %d, which held until %d: %s", v.From, held.To, c.Text)
			}
		}
	}
}
