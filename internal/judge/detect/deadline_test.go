package detect_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

var dueSeeds = flag.Uint64("due-seeds", 840, "the number of stories in TestASavedViolationIsReportedInTime")

// Times are in milliseconds. A second of the promised ten is left for saving and sending the verdict.
const dueStep, dueWithin, dueFor = 100, 9000, 1000

var dueForms = []string{
	"over: pairs, when: a.ch == 1 && b.ch == 1",
	"over: pairs, when: a.ch == b.ch && a.ch == 1",
	"over: all, when: p.ch == 1",
	"over: all, at_least: 2, when: p.ch == 1",
	"over: all, sum: p.ch, above: 1",
}

// dueSenders give an event what a node would know of its clock, if it arrives at a time. All the clocks are right.
var dueSenders = []struct {
	name    string
	measure func(ev *event.Event, now int64)
}{
	{"plain", func(ev *event.Event, now int64) { arrived(now + 1)(ev) }},
	{"30 s late", func(ev *event.Event, now int64) { arrived(now + 30_000)(ev) }},
	{"10 min late", func(ev *event.Event, now int64) { arrived(now + 600_000)(ev) }},
	{"near", func(ev *event.Event, _ int64) { measured(-50, 50)(ev) }},
	{"far", func(ev *event.Event, _ int64) { measured(-2000, 2000)(ev) }},
	{"offset", func(ev *event.Event, _ int64) { ev.HasOffset, ev.Offset = true, event.Range{Lo: -ms, Hi: ms} }},
	{"carried", func(ev *event.Event, _ int64) {
		measured(-50, 50)(ev)
		ev.Measured.Bounds[0].Ref = event.CarriedRef
	}},
}

// dueSender holds channel 1 for a time, if that is not empty. It posts every so often, and its last request is at quiet.
type dueSender struct {
	name                   string
	from, to, every, quiet int64
	unsent                 []*event.Event
}

// savedBy returns when it posts what it did at a time.
func (s *dueSender) savedBy(at int64) int64 { return min((at+s.every-1)/s.every*s.every, s.quiet) }

type dueStory struct {
	form    string
	kind    int
	senders []*dueSender
	// saved is when the events that show the violation are.
	saved int64
}

func drawDueStory(seed uint64) dueStory {
	rng := rand.New(rand.NewPCG(seed, 48))
	form := int(seed) % len(dueForms)
	s := dueStory{form: dueForms[form], kind: int(seed) % len(dueSenders)}
	size, lasts := []int{2, 2, 3, 3, 3, 4, 4, 70}[rng.IntN(8)], rng.Int64N(2)*dueFor
	began, every := (10+rng.Int64N(150))*dueStep, []int64{200, 1000, 4000, 20_000}[rng.IntN(4)]
	shown := began + lasts + 2*dueStep
	listed := ""
	for i := range size {
		each := &dueSender{name: fmt.Sprint("w", i), from: -1, to: -1, every: every, quiet: 90_000}
		if rng.IntN(3) == 0 {
			each.every = (1 + rng.Int64N(200)) * dueStep
		}
		if i < 2 || form == 2 {
			each.from, each.to = began-rng.Int64N(5)*dueStep, shown+upTo(rng, 300)*dueStep
			if rng.IntN(2) == 0 {
				each.quiet = shown + upTo(rng, 80)*dueStep
			}
			s.saved = max(s.saved, each.savedBy(shown))
		} else if rng.IntN(2) == 0 {
			each.quiet = rng.Int64N(300) * dueStep
		}
		s.senders, listed = append(s.senders, each), listed+each.name+","
	}
	s.form += []string{", processes: [" + listed + "]", ", processes: ['w*']"}[rng.IntN(2)]
	if lasts > 0 {
		s.form += fmt.Sprintf(", for: %dms", lasts)
	}
	return s
}

// reported returns when the violation is, or else when the story was given up.
func (s *dueStory) reported(r *rig) (now int64) {
	for ; now < s.saved+2*dueWithin; now += dueStep {
		for _, each := range s.senders {
			s.act(r, each, now)
		}
		r.settle()
		if slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated }) {
			break
		}
		if r.Tick(dueStep * time.Millisecond); now == s.saved+2000 {
			r.restore()
		}
	}
	return now
}

func (s *dueStory) act(r *rig, each *dueSender, now int64) {
	posts := each.savedBy(now) == now
	switch {
	case now == each.from:
		each.unsent = append(each.unsent, r.draft(each.name, now, ch(1)))
	case now == 0 || now == each.to:
		each.unsent = append(each.unsent, r.draft(each.name, now, ch(0)))
	case posts:
		each.unsent = append(each.unsent, r.draft(each.name, now))
	}
	if !posts {
		return
	}
	for _, ev := range each.unsent {
		dueSenders[s.kind].measure(ev, now)
		ev.Measured.Acked = min(ev.Measured.Acked, each.unsent[0].Seq-1)
		if result := r.offer(frameOf(ev)); result.Status != track.Saved {
			r.Fatal(each.name, result)
		}
	}
	each.unsent = nil
}

func TestASavedViolationIsReportedInTime(t *testing.T) {
	t.Parallel()
	for seed := range fewerIfShort(*dueSeeds) {
		s := drawDueStory(seed)
		r := newRig(t, "epsilon: 5ms\nrules: [{name: r, "+s.form+"}]")
		if took := s.reported(r) - s.saved; took > dueWithin {
			t.Errorf("seed %d: %d ms, with %d %s senders that post every %d ms, under %.90s",
				seed, took, len(s.senders), dueSenders[s.kind].name, s.senders[0].every, s.form)
		}
	}
}
