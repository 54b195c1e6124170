package ferry

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func (c *crossing) catchUp() {
	c.t.Helper()
	if err := c.importer.CatchUp(c.t.Context()); err != nil {
		c.t.Fatal(err)
	}
}

func (c *crossing) expectMembers(want ...string) {
	c.t.Helper()
	if got := c.importer.Group.Machine.Running(); !slices.Equal(got, want) {
		c.t.Errorf("the importer's members are %v, not %v", got, want)
	}
}

func TestARetiredProcessIsNoMemberOfAShardThatCopiesItLater(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	s := event.Stream{Process: c.member(), Incarnation: 1}
	c.save(c.home, frame(s, 1, 3))
	c.commit(c.home, func(b *entry.Builder) { b.Retire(entry.Retire{Process: s.Process, Incarnation: 1}) })
	c.catchUp()
	c.awaitCopy(s, 3)
	c.expectMembers()

	s.Incarnation++
	c.save(c.home, frame(s, 1, 3))
	c.catchUp()
	c.expectMembers(s.Process)
}

func TestACopyIsAsSilentAsItsHome(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	c.save(c.home, frame(event.Stream{Process: c.member(), Incarnation: 1}, 1, 3))
	c.commit(c.home, func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: 50 * time.Minute}) })
	c.catchUp()
	if got := c.importer.Group.Machine.Silences([]entry.Silence{{Process: c.member()}})[0]; got.For < 50*time.Minute || !got.Awaited {
		t.Errorf("the copy is %+v", got)
	}
}

// A split leaves each half with the other's processes, which nothing copies until a rule needs them.
func TestAProcessThatItsHomeHasForgottenIsNoMember(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	s := event.Stream{Process: c.member(), Incarnation: 1}
	c.save(c.importer.Group, frame(s, 1, 3))
	c.save(c.home, frame(s, 1, 6))
	c.commit(c.home, func(b *entry.Builder) { b.Retire(entry.Retire{Process: s.Process, Incarnation: 1}) })
	for range 10 {
		c.commit(c.home, func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: time.Second, Retain: time.Second}) })
	}
	if _, kept := c.home.Machine.Process(s.Process); kept {
		t.Fatal("the home has not forgotten it")
	}
	c.catchUp()
	c.expectMembers()
}

func TestACopyOfAContestedTimeIsNotClear(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	contested, partner := event.Stream{Process: c.member(), Incarnation: 1}, event.Stream{Process: c.memberOf(1), Incarnation: 1}
	c.save(c.home, frame(contested, 1, 200))
	c.commit(c.home, func(b *entry.Builder) {
		b.Contest(entry.Contest{Process: contested.Process, For: 100 * time.Millisecond})
		b.Tick(entry.Tick{Elapsed: time.Second})
	})
	c.hold(c.home, contested, 201, 1100, 8)
	c.hold(c.importer.Group, partner, 1, 1100, 7)
	c.catchUp()
	var gaps []event.Range
	reader, reached := c.importer.Group.Machine.Verdicts().NewReader(0, nil, nil), int64(0)
	await.Until(t, "the copy to be judged", func() bool {
		_, err := reader.Read(func(v *verdict.Verdict) {
			if reached = v.To; v.Status != verdict.Clear {
				gaps = append(gaps, event.Range{Lo: v.From / 1e6, Hi: v.To / 1e6})
			}
		})
		return err == nil && reached > 15e8
	})
	// A gap is widened by epsilon.
	if want := (event.Range{Lo: 1195, Hi: 1305}); len(gaps) != 1 || gaps[0] != want {
		t.Errorf("the uncertain times are %v, not %v", gaps, want)
	}
}
