package ferry

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// The shard's own processes would be refused even when it waits for them, and so be sealed.
func TestOverdueCopiesDoNotOverdrawTheDiskBudget(t *testing.T) {
	t.Parallel()
	const budget = 256 << 10
	c := newCrossing(t, webPairs)
	s, machine := event.Stream{Process: c.member(), Incarnation: 1}, c.importer.Group.Machine
	c.hold(c.importer.Group, event.Stream{Process: c.memberOf(1), Incarnation: 1}, 1, 1, 7)
	c.hold(c.home, s, 1, 10, 8)
	c.catchUp()
	c.hold(c.home, s, 11, 150_000, 8)
	c.disk.Store(budget)
	await.Until(t, "the budget", func() bool { return machine.Usage().Budget == budget })
	if err := c.importer.settle(t.Context(), 0, Inquiry{Overdue: []entry.Silence{{Process: s.Process, Incarnation: 1, NextSeq: 11}}}); err != nil {
		t.Fatal(err)
	}
	if usage := machine.Usage(); usage.Events < 1000 || usage.Bytes > budget*17/16 {
		t.Errorf("the shard holds %+v", usage)
	}
}

// The rule's history could not expire until the roll was committed, for which the sessions needed room.
func TestAFullShardStillTakesTheRoll(t *testing.T) {
	t.Parallel()
	const budget = 256 << 10
	c := newCrossing(t, `{epsilon: 5ms, rules: [{name: r, over: all, size: 2, processes: ['web-*'], when: p.x == 7}]}`)
	machine := c.importer.Group.Machine
	c.hold(c.importer.Group, event.Stream{Process: c.memberOf(1), Incarnation: 1}, 1, 150_000, 7)
	c.hold(c.home, event.Stream{Process: c.member(), Incarnation: 1}, 1, 150_000, 8)
	c.disk.Store(budget)
	await.Until(t, "the budget to fill", func() bool { return machine.Usage().Full })
	c.run()
	if got := c.verdictsTo(1001); slices.ContainsFunc(got, unclear) {
		t.Errorf("the rule was judged without the other shard's member: %v", got)
	}
}

// The home stays full, as it would if it waited for a process that the importer refuses: here it never takes its roll.
func TestAFullHomeAdmitsAndThenSealsAProcessThatAFullShardWaitsFor(t *testing.T) {
	t.Parallel()
	const budget = 256 << 10
	c := newCrossing(t, `{epsilon: 5ms, rules: [{name: r, over: all, size: 2, processes: ['web-*'], when: p.x == 7},
		{name: at-home, over: all, processes: ['db-*'], when: p.x == 7}]}`)
	s, home, filler := event.Stream{Process: c.member(), Incarnation: 1}, c.home.Machine, "db-"
	for c.layout.Home(filler) != 0 {
		filler += "x"
	}
	c.hold(c.home, event.Stream{Process: filler, Incarnation: 1}, 1, 150_000, 8)
	c.hold(c.importer.Group, event.Stream{Process: c.memberOf(1), Incarnation: 1}, 1, 150_000, 7)
	c.homeDisk.Store(home.Usage().Bytes)
	await.Until(t, "the home to fill", func() bool { return home.Usage().Full })
	c.hold(c.home, s, 1, 10, 8)
	c.disk.Store(budget)
	c.run()
	await.Until(t, "the home to admit the process", func() bool { return home.Takes(frame(s, 11, 11)) })
	await.Until(t, "the importer to have room", func() bool { return !c.importer.Group.Machine.Usage().Full })
	if !home.Describe([]string{s.Process})[0].Sealed {
		t.Error("the importer went on without the home's seal")
	}
}

// A home with much to send spends a round on asking from when it is needed, and a full shard takes only one.
func TestAFullShardIsBroughtAnOverdueCopyThatIsFarBehind(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	s, machine := event.Stream{Process: c.member(), Incarnation: 1}, c.importer.Group.Machine
	c.hold(c.importer.Group, event.Stream{Process: c.memberOf(1), Incarnation: 1}, 1, 150_000, 7)
	c.hold(c.home, s, 1, 10, 8)
	c.catchUp()
	c.hold(c.home, s, 11, 150_000, 8)
	c.disk.Store(256 << 10)
	await.Until(t, "the budget to fill", func() bool { return machine.Usage().Full })
	if err := c.importer.settle(t.Context(), 0, Inquiry{Overdue: []entry.Silence{{Process: s.Process, Incarnation: 1, NextSeq: 11}}}); err != nil {
		t.Fatal(err)
	}
	if next := machine.Describe([]string{s.Process})[0].NextSeq; next <= 11 {
		t.Errorf("the copy still ends before %d", next)
	}
}

// fullHome returns a crossing whose home has the first 10 events of a process and of any others, and stays full since it never takes its roll.
func fullHome(t *testing.T, others ...string) (*crossing, event.Stream) {
	c := newCrossing(t, `{epsilon: 5ms, rules: [{name: at-home, over: all, processes: ['web-*'], when: p.x == 7}]}`)
	s := c.atHome("db")
	c.hold(c.home, event.Stream{Process: c.member(), Incarnation: 1}, 1, 30_000, 8)
	c.hold(c.home, s, 1, 10, 8)
	for _, name := range others {
		c.hold(c.home, c.atHome(name), 1, 10, 8)
	}
	c.homeTick(10 * time.Second)
	c.homeDisk.Store(c.home.Machine.Usage().Bytes / 2)
	await.Until(t, "the home to fill", func() bool { return c.home.Machine.Usage().Full })
	return c, s
}

// atHome lengthens a name until it belongs to the home.
func (c *crossing) atHome(name string) event.Stream {
	for c.layout.Home(name) != 0 {
		name += "x"
	}
	return event.Stream{Process: name, Incarnation: 1}
}

// Two full shards would otherwise both stand still, for long enough that the backlogs fill them again.
func TestAFullHomeAdmitsAProcessFromTheFirstPlea(t *testing.T) {
	t.Parallel()
	c, s := fullHome(t, "other")
	plea := Inquiry{Overdue: []entry.Silence{{Process: s.Process, Incarnation: 1, NextSeq: 11, For: time.Minute}}, Obstructing: map[string]bool{s.Process: true}}
	if _, err := Answer(t.Context(), c.home, plea); err != nil {
		t.Fatal(err)
	}
	home := c.home.Machine
	if next, later, other := home.Takes(frame(s, 11, 20)), home.Takes(frame(s, 21, 30)), home.Takes(frame(c.atHome("other"), 11, 20)); !next || !later || other {
		t.Errorf("its next frame is taken: %t, the one after: %t, and another's: %t", next, later, other)
	}
}

func TestARefusalEndsTheSendersSilence(t *testing.T) {
	t.Parallel()
	c, s := fullHome(t)
	for end, want := range map[uint64]int{21: 1, 11: 1, 10: 0} {
		await.Until(t, "a silence", func() bool {
			return c.home.Machine.Silences([]entry.Silence{{Process: s.Process}})[0].For > time.Second
		})
		if knocks := c.home.Machine.Knocks(map[string]shard.Next{s.Process: {Incarnation: 1, Seq: end}}); len(knocks) != want {
			t.Errorf("a request that ends before %d knocks for %q", end, knocks)
		}
	}
	c.commit(c.home, func(b *entry.Builder) { b.Knock(entry.Knock(s.Process)) })
	if silence := c.home.Machine.Silences([]entry.Silence{{Process: s.Process}})[0].For; silence > time.Second {
		t.Errorf("it has been silent for %v", silence)
	}
}

func (c *crossing) homeTick(elapsed time.Duration) {
	c.commit(c.home, func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: elapsed, Disk: c.homeDisk.Load()}) })
}
