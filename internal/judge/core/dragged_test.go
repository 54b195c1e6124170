package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// dragged is a story in which pa leaves a channel, and pb takes it on word from the relay q. A far faster clock has dragged q.
type dragged struct {
	// tells says that pa tells q, by way of r. Nothing shows that pa is fast, or q slow.
	tells            bool
	fast, slow       int64
	between, members int
	measured         bool
}

func (d dragged) rules() string {
	if d.members == 0 {
		return "epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [pa, pb], when: a.ch == b.ch}]"
	}
	return fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: all, processes: [%s], when: p.ch == 7}]", strings.Join(d.names(), ", "))
}

func (d dragged) names() []string {
	names := []string{"pa", "pb"}
	for i := 2; i < d.members; i++ {
		names = append(names, fmt.Sprint("p", i))
	}
	return names
}

func (d dragged) events(t *testing.T) (sent []*event.Event) {
	t.Helper()
	drafts := coretest.NewStory(t, d.rules())
	send := func(process string, at, channel int64, heard ...*event.Event) *event.Event {
		ev := drafts.Draft(process, at, channel, heard...)
		if d.measured {
			ev.Measured.N, ev.Measured.Bounds[0] = 1, event.Bound{Ref: uint64(process[0]), Range: event.Range{Lo: -2_400_000, Hi: 2_400_000}}
		}
		sent = append(sent, ev)
		return ev
	}
	for _, name := range d.names() {
		send(name, 0, map[bool]int64{true: 2, false: 7}[name == "pb"])
	}
	send("q", 500, 0, send("qz", 3_600_000, 0))
	var told []*event.Event
	if left := send("pa", 1000+d.fast, 1); d.tells {
		told = append(told, left)
	}
	send("q", 1001-d.slow, 0, send("r", 1000+d.fast, 0, told...))
	for range d.between {
		send("q", 1002-d.slow, 0)
	}
	send("pb", 1004, 7, send("q", 1003-d.slow, 0))
	for _, name := range d.names() {
		send(name, 2000, 0)
	}
	return sent
}

// outcome tells the verdicts that cite the members, from a judge that has everything or from one that asks two others.
func (d dragged) outcome(t *testing.T, asks bool) string {
	t.Helper()
	homes := map[byte]*coretest.Rig{}
	for _, letter := range []byte("pqr") {
		if config := ownedBy(letter); asks {
			config.PageEvents = 0
			homes[letter] = coretest.NewRig(t, d.rules(), config)
		} else if homes[letter] = homes['p']; letter == 'p' {
			homes[letter] = coretest.NewRig(t, d.rules(), core.Config{})
		}
	}
	for _, ev := range d.events(t) {
		homes[ev.Process[0]].Put(coretest.FrameOf(ev))
	}
	for _, home := range homes {
		home.Restore()
	}
	asker := homes['p']
	for asker.Settle(); len(asker.Wants().Lists) > 0; asker.Settle() {
		for _, w := range slices.Concat(asker.Wants().Lists...) {
			asker.Answer([]cause.Answer{answer(t, homes, cause.Leg{Question: *w.Question, Stamps: []event.Stamp{w.To}})})
		}
		asker.Restore()
	}
	var told []string
	for _, v := range asker.Finish() {
		if v.Status == verdict.Violated || v.Reason == verdict.Relay {
			told = append(told, strings.TrimRight(coretest.Tell(v), " 0123456789-"))
		}
	}
	return strings.Join(slices.Compact(told), ", ")
}

func TestAWalkUnderADragRefutesOrSaysThatItGaveUp(t *testing.T) {
	const short, long = 3000, 9000
	for d, want := range map[dragged]string{
		{tells: true, between: short, fast: 50}: "",
		{tells: true, between: short, slow: 50}: "",
		{tells: true, between: long, fast: 5}:   "",
		{tells: true, between: long, slow: 5}:   "",
		{tells: true, between: long, fast: 50}:  "uncertain relay",
		{tells: true, between: long, slow: 50}:  "uncertain relay",
		// No stamp of pa has ever been received, so a drag hides none of its violations.
		{between: long, fast: 50}: "possible",
		{between: long, slow: 50}: "possible",
		// Measured dates are right, even on different references.
		{between: long, slow: 50, measured: true, members: 70}: "possible",
		{tells: true, between: short, fast: 50, members: 70}:   "",
		{tells: true, between: long, fast: 50, members: 70}:    "uncertain relay",
	} {
		for _, asks := range []bool{false, true} {
			if got := d.outcome(t, asks); got != want {
				t.Errorf("%+v, asking others %t: %q, want %q", d, asks, got, want)
			}
		}
	}
}
