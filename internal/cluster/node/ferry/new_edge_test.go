package ferry

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A copy begins with a chunk, which may be far older than the edge. Its process was in the topology all along, for an edge of its home's.
func TestANewEdgeLosesOnlyExpiredTimeAfterItsDate(t *testing.T) {
	t.Parallel()
	const edges = `{epsilon: 5ms, topology: [[a1, a2], [b1, b2]%s], rules: [{name: r, over: neighbours, when: a.x == b.x}]}`
	for name, addedLate := range map[string]bool{"the edge is newer": true, "the edge is older": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrossing(t, fmt.Sprintf(edges, ""))
			own, foreign := "a", "b"
			if c.layout.Home("a1") == 0 {
				own, foreign = foreign, own
			}
			across := fmt.Sprintf(edges, ", [a1, b1]")
			if !addedLate {
				c.change(across, 1050e6)
			}
			for i := range uint64(2) {
				c.hold(c.importer.Group, event.Stream{Process: fmt.Sprint(own, i+1), Incarnation: 1}, 1, 40_000, 7+i)
			}
			c.disk.Store(64 << 10)
			await.Until(t, "the partner's time to expire", func() bool {
				first, _ := c.importer.Group.Machine.Extent(own + "1")
				return first > 1000
			})
			c.disk.Store(0)
			if addedLate {
				c.change(across, 41_000e6)
			}
			_, before := c.importer.Group.Machine.Verdicts().Bounds()
			s := event.Stream{Process: foreign + "1", Incarnation: 1}
			c.hold(c.home, s, 1, 100, 7)
			if _, err := c.importer.copyUnder(t.Context(), 0, places{s.Process: {}}); err != nil {
				t.Fatal(err)
			}
			c.awaitCopy(s, 100)
			lost := c.lostAfter(before)
			if addedLate && len(lost) > 0 || !addedLate && !slices.Equal(lost, []int64{1050e6}) {
				t.Errorf("time is lost from %v", lost)
			}
		})
	}
}

// lostAfter lists the starts of the lost times that follow so many verdicts.
func (c *crossing) lostAfter(verdicts uint64) (lost []int64) {
	note := func(v *verdict.Verdict) {
		if verdict.IsLost(v.Rule, v.Processes) {
			lost = append(lost, v.From)
		}
	}
	reader := c.importer.Group.Machine.Verdicts().NewReader(verdicts, nil, nil)
	for more := true; more; {
		var err error
		if more, err = reader.Read(note); err != nil {
			c.t.Fatal(err)
		}
	}
	return lost
}
