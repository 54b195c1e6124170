package coretest

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Judge is a judge with a twin, which gets the same calls and is restored from its own checkpoint every few steps, like
// a replica that keeps restarting. The test fails if the two differ in a verdict, an answer or a checkpoint.
// So each test of the judge also checks that a checkpoint holds all that matters.
type Judge struct {
	*core.Judge
	tb     testing.TB
	config core.Config
	twin   *core.Judge
	// said and echoed are what the judge and its twin have emitted in this call, and room is what the judge was told.
	said, echoed []any
	room         timeline.Room
	// The twin is next restored when steps reaches due.
	steps, due int
}

func start(tb testing.TB, c core.Config, begin func(core.Config) (*core.Judge, error)) *Judge {
	tb.Helper()
	j := &Judge{tb: tb, config: c, due: 2}
	j.Judge = j.must(begin(j.ownConfig()))
	if hasTwin(tb) {
		j.twin = j.must(begin(j.twinConfig()))
	}
	return j
}

// twinEvery keeps tests quick, since a twin triples the work. It is a prime, so that it is in step with no choice that is made by the seed.
const twinEvery = 5

// started counts each running test's judges.
var started sync.Map

// hasTwin chooses a test's first two judges and then every fifth, also among subtests that are named by their seeds. SKEWMON_TWINS chooses all.
func hasTwin(tb testing.TB) bool {
	if _, timed := tb.(*testing.B); timed {
		return false
	}
	count, known := started.LoadOrStore(tb, new(atomic.Int64))
	if !known {
		tb.Cleanup(func() { started.Delete(tb) })
	}
	name := tb.Name()
	seed, _ := strconv.ParseInt(name[len(strings.TrimRight(name, "0123456789")):], 10, 64)
	nth := count.(*atomic.Int64).Add(1)
	return seed == 0 && nth <= 2 || (seed+nth)%twinEvery == 2 || os.Getenv("SKEWMON_TWINS") != ""
}

// Alone ends the twin, for a test that measures time or memory, or that watches the reads of History.
func (j *Judge) Alone() { j.twin = nil }

func (j *Judge) must(judge *core.Judge, err error) *core.Judge {
	if err != nil {
		j.tb.Helper()
		j.tb.Fatal(err)
	}
	return judge
}

// recording returns a configuration that notes what it emits in a list, and passes that on to another.
func (j *Judge) recording(list *[]any, to core.Config) core.Config {
	c := j.config
	c.Emit = func(v *verdict.Verdict) {
		if j.twin != nil {
			*list = append(*list, v.Clone())
		}
		to.Emit(v)
	}
	if c.EmitGroup != nil {
		c.EmitGroup = func(g *verdict.GroupClear) {
			if j.twin != nil {
				*list = append(*list, fmt.Sprintf("%+v", *g))
			}
			to.EmitGroup(g)
		}
	}
	c.Ask, c.Foresee = to.Ask, to.Foresee
	return c
}

func (j *Judge) ownConfig() core.Config {
	c := j.recording(&j.said, j.config)
	if room := c.Room; room != nil {
		c.Room = func() timeline.Room {
			j.room = room()
			return j.room
		}
	}
	return c
}

func (j *Judge) twinConfig() core.Config {
	deaf := core.Config{Emit: func(*verdict.Verdict) {}, EmitGroup: func(*verdict.GroupClear) {}}
	if j.config.Ask != nil {
		deaf.Ask = func([]cause.Leg) {}
	}
	c := j.recording(&j.echoed, deaf)
	if c.Room != nil {
		c.Room = func() timeline.Room { return j.room }
	}
	return c
}

// restore replaces both with judges of another configuration.
func (j *Judge) restore(c core.Config) {
	j.tb.Helper()
	if j.config = c; j.twin != nil {
		j.restoreTwin()
	}
	j.Judge = j.must(core.Restore(j.ownConfig(), j.Checkpoint(nil)))
}

func (j *Judge) restoreTwin() {
	j.tb.Helper()
	checkpoint := j.twin.Checkpoint(nil)
	if own := j.Checkpoint(nil); !bytes.Equal(own, checkpoint) {
		j.differ("checkpoint", firstDifference(own, checkpoint), "")
	}
	j.twin = j.must(core.Restore(j.twinConfig(), checkpoint))
	// A shard decides what expires, and whom to give up, by these.
	j.compare("progress", j.Progress(), j.twin.Progress())
	j.compare("needs", needsOf(j.Judge), needsOf(j.twin))
	j.compare("wait for a return", j.AwaitsReturn(), j.twin.AwaitsReturn())
	// The pauses grow, since some caches only drift apart over many steps, and so that long tests stay quick.
	j.due = j.steps + 2 + j.steps%3 + j.steps/8 + len(checkpoint)>>12
}

func needsOf(j *core.Judge) (needs []any) {
	err := j.Needs().Oldest(func(stream event.Stream, seq uint64) { needs = append(needs, stream, seq) })
	return append(needs, err)
}

func firstDifference(a, b []byte) string {
	sections, _ := core.Sections(a)
	others, _ := core.Sections(b)
	for i, s := range sections[:min(len(sections), len(others))] {
		if !bytes.Equal(s.Data, others[i].Data) {
			return "section " + s.Name
		}
	}
	return "the number of sections"
}

func (j *Judge) differ(what string, own, twins any) {
	j.tb.Helper()
	j.tb.Fatalf("after %d steps, a judge that was restored from its checkpoints differs in its %s:\n%+v\n%+v", j.steps, what, own, twins)
}

func (j *Judge) compare(what string, own, twins any) {
	if !reflect.DeepEqual(own, twins) {
		j.tb.Helper()
		j.differ(what, own, twins)
	}
}

// compareEmitted ends a call. A nil list and an empty one are alike, so it spells out what does not seem equal.
func (j *Judge) compareEmitted() {
	if !reflect.DeepEqual(j.said, j.echoed) {
		j.tb.Helper()
		j.compare("verdicts", spellEach(j.said), spellEach(j.echoed))
	}
	j.said, j.echoed = nil, nil
}

func spellEach(emitted []any) string {
	var text strings.Builder
	for _, each := range emitted {
		if v, ok := each.(*verdict.Verdict); ok {
			each = Spell(*v)
		}
		fmt.Fprintln(&text, each)
	}
	return text.String()
}

// both makes a call of each, and returns the result that they agree on.
func both[Result any](j *Judge, what string, call func(*core.Judge) (Result, error)) (Result, error) {
	result, err := call(j.Judge)
	if err != nil {
		// The judge is spoiled.
		j.Alone()
	}
	if j.twin != nil {
		twins, err := call(j.twin)
		j.compareEmitted()
		j.compare(what, []any{result, nil}, []any{twins, err})
	}
	return result, err
}

func (j *Judge) tell(call func(*core.Judge)) {
	if call(j.Judge); j.twin != nil {
		call(j.twin)
		j.compareEmitted()
	}
}

// Step is where the twin is restored, since History then has all that was taken.
func (j *Judge) Step() (more bool, err error) {
	if j.steps++; j.twin != nil && j.steps >= j.due {
		j.restoreTwin()
	}
	return both(j, "step", (*core.Judge).Step)
}

// Take is the judge's.
func (j *Judge) Take(offers []core.Offer) {
	copies := slices.Clone(offers)
	if j.Judge.Take(offers); j.twin == nil {
		return
	}
	j.twin.Take(copies)
	outcome := func(o *core.Offer) []any {
		if o.Head == nil {
			return []any{o.Err, o.Watermark, o.Last}
		}
		return []any{o.Err, o.Watermark, o.Last, o.Head.Memo()}
	}
	for i := range offers {
		j.compare("admission", outcome(&offers[i]), outcome(&copies[i]))
	}
}

// Add is the judge's.
func (j *Judge) Add(frames []event.Frame, refusals []error) {
	j.tell(func(c *core.Judge) { c.Add(frames, refusals) })
}

// Contest is the judge's.
func (j *Judge) Contest(name string, from, to int64) {
	j.tell(func(c *core.Judge) { c.Contest(name, from, to) })
}

// Seal is the judge's.
func (j *Judge) Seal(name string, until int64) { j.tell(func(c *core.Judge) { c.Seal(name, until) }) }

// Leave is the judge's.
func (j *Judge) Leave(name string, until int64) { j.tell(func(c *core.Judge) { c.Leave(name, until) }) }

// Suspect is the judge's.
func (j *Judge) Suspect(stream event.Stream, doubt *event.Doubt) {
	j.tell(func(c *core.Judge) { c.Suspect(stream, doubt) })
}

// Tick is the judge's.
func (j *Judge) Tick(d time.Duration) { j.tell(func(c *core.Judge) { c.Tick(d) }) }

// Close is the judge's.
func (j *Judge) Close(label int64) { j.tell(func(c *core.Judge) { c.Close(label) }) }

// Heard is the judge's.
func (j *Judge) Heard(terms []core.Term) { j.tell(func(c *core.Judge) { c.Heard(terms) }) }

// Answer is the judge's.
func (j *Judge) Answer(answers []cause.Answer) { j.tell(func(c *core.Judge) { c.Answer(answers) }) }

// Divide is the judge's.
func (j *Judge) Divide(o core.Ownership) {
	j.config.Ownership = o
	j.tell(func(c *core.Judge) { c.Divide(o) })
}

// SetRules is the judge's. It keeps the version for restores.
func (j *Judge) SetRules(number uint64, set *rules.Set, from int64) (applies int64) {
	j.config.Versions[number] = set
	applies, _ = both(j, "date of a change", func(c *core.Judge) (int64, error) { return c.SetRules(number, set, from), nil })
	return applies
}

// Expire is the judge's.
func (j *Judge) Expire(e core.Expiry) (forgotten []string, err error) {
	return both(j, "expiry", func(c *core.Judge) ([]string, error) { return c.Expire(e) })
}

// Forget is the judge's.
func (j *Judge) Forget(name string) bool {
	forgot, _ := both(j, "forgetting", func(c *core.Judge) (bool, error) { return c.Forget(name), nil })
	return forgot
}

// Finish is the judge's. It has no checkpoint after that.
func (j *Judge) Finish() error {
	_, err := both(j, "end", func(c *core.Judge) (any, error) { return nil, c.Finish() })
	j.Alone()
	return err
}
