package ferry

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A process's silence in a shard that copies it may be only the copies' lag. So that
// shard asks the home, and gives up only once the home has: no event is then saved
// in one and refused in the other.

const (
	inquireEvery = 250 * time.Millisecond
	// Gaps grow with one inquiry in gapsEvery, since that takes an entry in both shards.
	gapsEvery = 4
	// inquiryWait bounds one inquiry, with the copying that follows from it.
	inquiryWait = 10 * time.Second
	// fullRounds is the most rounds that follow from one inquiry of a full shard.
	fullRounds = 8
)

// Inquiry asks a home shard about processes that are overdue in another.
type Inquiry struct {
	Overdue []entry.Silence
	// Obstructing holds those of them that keep the asker's budget full.
	Obstructing map[string]bool
	// Gaps says how far the asker would make a gap of the silence of those that it has given up on.
	Gaps []entry.Standing
	// Closes is as in a copying.Call.
	Closes int64
}

// Processes lists those that it is about.
func (q *Inquiry) Processes() (names []string) {
	for _, s := range q.silences() {
		names = append(names, s.Process)
	}
	return names
}

// silences lists the overdue processes, and then those of the gaps.
func (q *Inquiry) silences() []entry.Silence {
	all := slices.Clone(q.Overdue)
	for _, gap := range q.Gaps {
		all = append(all, entry.Silence{Process: gap.Process, Incarnation: gap.Incarnation, NextSeq: gap.NextSeq, For: math.MaxInt64})
	}
	return all
}

// Standing is a home shard's answer about processes that are overdue in another.
type Standing struct {
	// Newer lists those of which it has more, and Sealed those that will have no more
	// until they restart.
	Newer  []string
	Sealed []entry.Silence
	// Told says when those left, and has the gaps in which the home will take no event.
	Told []entry.Standing
}

// Answer is the home shard's side. It first seals the processes that have been silent
// there for as long as the importer will wait. The replica must be up to date.
func Answer(ctx context.Context, home *host.Group, q Inquiry) (Standing, error) {
	standing, due := compare(home.Machine, q)
	told := slices.Clone(q.Gaps)
	if closing := home.Machine.CloseTo(q.Closes); closing != nil {
		told = append(told, *closing)
	}
	if len(due)+len(told) == 0 {
		return standing, nil
	}
	err := seal(ctx, home, told, due)
	standing, _ = compare(home.Machine, q)
	return standing, err
}

func compare(home *shard.Machine, q Inquiry) (standing Standing, due []entry.Silence) {
	asked := q.silences()
	var left []copying.Copy
	for i, here := range home.Silences(asked) {
		switch there := asked[i]; {
		case here.Kept && (Mark{there.Incarnation, there.NextSeq}).before(Mark{here.Incarnation, here.NextSeq}):
			standing.Newer = append(standing.Newer, there.Process)
		case i >= len(q.Overdue):
			if !here.Awaited {
				standing.Told = append(standing.Told, q.Gaps[i-len(q.Overdue)])
			}
		case !here.Awaited:
			there.For = 0
			standing.Sealed = append(standing.Sealed, there)
			info, _ := home.Process(there.Process)
			left = append(left, copying.Copy{Process: there.Process, Incarnation: there.Incarnation, NextSeq: there.NextSeq, From: info.Events, To: info.Events, Whole: true})
		case here.For >= there.For:
			// After a restore the copy may be ahead.
			here.For = there.For
			due = append(due, entry.Silence(here.Silence))
		case q.Obstructing[there.Process] && home.Usage().Full:
			// This is only a plea, until the process has had its turn.
			if here.For = there.For; home.Forsaken(entry.Silence(here.Silence)) {
				here.For = 0
			}
			due = append(due, entry.Silence(here.Silence))
		}
	}
	standing.Told = append(standing.Told, home.Standings(left)...)
	return standing, due
}

func seal(ctx context.Context, g *host.Group, told []entry.Standing, silences []entry.Silence) error {
	return g.Commit(ctx, g.Build(func(b *entry.Builder) {
		for i := range told {
			b.Standing(&told[i])
		}
		for _, s := range silences {
			b.Silence(s)
		}
	}), func(*shard.Outcome) {})
}

// inquire settles the overdue processes, until ctx ends.
func (im *Importer) inquire(ctx context.Context) {
	for n := 0; ctxtime.Sleep(ctx, inquireEvery); n++ {
		layout, _ := im.Layout()
		byHome := map[int]Inquiry{}
		for _, s := range im.Group.Machine.Overdue() {
			q := byHome[layout.Home(s.Process)]
			q.Overdue = append(q.Overdue, s)
			byHome[layout.Home(s.Process)] = q
		}
		if n%gapsEvery == 0 {
			for _, gap := range im.Group.Machine.Gaps() {
				q := byHome[layout.Home(gap.Process)]
				q.Gaps = append(q.Gaps, gap)
				byHome[layout.Home(gap.Process)] = q
			}
		}
		sideBySide(slices.Collect(maps.Keys(byHome)), func(home int) {
			if err := im.settle(ctx, home, byHome[home]); err != nil {
				im.Log.Debug("no answer about silent processes", "from", home, "error", err)
			}
		})
	}
}

func (im *Importer) settle(ctx context.Context, home int, inquiry Inquiry) error {
	ctx, cancel := context.WithTimeout(ctx, inquiryWait)
	defer cancel()
	inquiry.Obstructing = map[string]bool{}
	for _, s := range inquiry.Overdue {
		if im.Group.Machine.Obstructs(s.Process) {
			inquiry.Obstructing[s.Process] = true
		}
	}
	standing, err := im.Ask(ctx, home, inquiry)
	if err == nil && len(standing.Sealed)+len(standing.Told) > 0 {
		err = seal(ctx, im.Group, standing.Told, standing.Sealed)
	}
	if err != nil {
		return err
	}
	layout, _ := im.Layout()
	behind := places{}
	for _, process := range standing.Newer {
		behind[process] = Place{Relay: !layout.Copies(im.Shard, process)}
	}
	// Undated, a process that is far behind would get nothing in the one round that a full shard takes.
	im.date(behind)
	// A first round would add every other process that the home owes.
	q := Request{For: im.Shard, Session: rand.Uint64(), Round: 1, Once: true, Behind: behind}
	for left := fullRounds; len(q.Behind) > 0 && left > 0; {
		if err := im.round(ctx, home, &q); err != nil {
			return err
		}
		if im.Group.Machine.Usage().Full {
			// Each has one turn, or no room would be left for those of its own that the shard then waits for.
			maps.DeleteFunc(q.Behind, func(process string, p Place) bool { return p.follows || !inquiry.Obstructing[process] })
			left--
		}
	}
	return nil
}
