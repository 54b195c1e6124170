// Package check judges a trace file, a period of a cluster's history, or the written examples of a rules test, with no server.
//
// It saves every event before it judges any. So the verdicts do not depend on how the processes' lines
// are mixed, nothing waits for a member or a relay, and a mistake on any line leaves no verdict printed.
package check

import (
	"cmp"
	"context"
	"io"
	"math"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Summary counts what a trace held and what was found in it.
type Summary struct {
	// Events leaves out resends.
	Events, Processes int
	// Proven and Possible count violations, and Uncertain and Clear spans.
	Proven, Possible, Uncertain, Clear int
}

func (s *Summary) count(v *verdict.Verdict) {
	switch {
	case v.Status == verdict.Clear:
		s.Clear++
	case v.Status == verdict.Uncertain:
		s.Uncertain++
	case v.Proven:
		s.Proven++
	default:
		s.Possible++
	}
}

// sparePages is how many decoded pages stay in memory besides a few for each process. Rules go at their own paces, so several get more.
const sparePages = 256

// checker is one run of the judge.
type checker struct {
	Summary
	judge   *core.Judge
	history history
	// newest has each process's newest incarnation.
	newest   map[string]*chunks
	admitted admitted
	recalled decoded
	// counted says that some stream began with its time as a number, whose unit may be mistaken.
	counted bool

	// lives is set once all is saved.
	lives     map[string]*life
	covered   covered
	rotations rotations
	breaches  breaches
	leadIn    leadIn
	emit      func(*verdict.Verdict)
	quiet     func(*verdict.Verdict) bool
}

// Run checks a trace in JSON Lines, whose end seals every stream. It passes each
// verdict to emit, which must not keep it. Nothing is folded. Bad input gives a
// *jsonl.LineError.
func Run(ctx context.Context, set *rules.Set, trace io.Reader, emit func(*verdict.Verdict)) (Summary, error) {
	return RunShowing(ctx, set, trace, anySpan, emit)
}

func anySpan(*verdict.Verdict) bool { return true }

// RunShowing is Run, except that the spans of a large group's quiet pairs are worked
// out only for those that a filter accepts. See verdict.GroupClear.Select.
func RunShowing(ctx context.Context, set *rules.Set, trace io.Reader, quiet func(*verdict.Verdict) bool, emit func(*verdict.Verdict)) (Summary, error) {
	c, err := newChecker(set, usefulCores(), quiet, emit)
	if err != nil {
		return Summary{}, err
	}
	defer c.history.store.close()
	for frames, parseErr := range blocks(ctx, trace) {
		if err := cmp.Or(c.save(frames), parseErr); err != nil {
			return c.Summary, err
		}
	}
	err = c.finish(set)
	return c.Summary, err
}

// finish judges what is saved, and accounts for the time that could not be judged.
func (c *checker) finish(set *rules.Set) error {
	c.leaveForGood()
	lives := c.findLives()
	c.lives = lives
	idle := idleRules(set, lives)
	if err := usable(set, lives, idle, c.counted); err != nil {
		return err
	}
	c.Processes = len(lives)
	tails, err := c.tails(lives)
	if err := cmp.Or(err, c.dateRotations(set)); err != nil {
		return err
	}
	if err := c.judge.Finish(); err != nil {
		return err
	}
	c.reportUnjudged(set, lives, tails)
	c.leadIn.finish(c.show)
	if len(idle) > 0 {
		return idle
	}
	return nil
}

// Frames checks key frames that are already in memory, as Run does a file, except
// that a process may have no events. It uses one core.
func Frames(set *rules.Set, frames []event.Frame, emit func(*verdict.Verdict)) error {
	c, err := newChecker(set, 1, anySpan, emit)
	if err != nil {
		return err
	}
	defer c.history.store.close()
	list := unlined(nil, frames)
	for i := range list {
		if IsHistory(&list[i].Measured) {
			// Only decoding tells whether its stamps breach epsilon.
			list[i].lead = event.MaxTime
		}
	}
	if err := c.save(list); err != nil {
		return err
	}
	return c.judge.Finish()
}

// noLines are those of any frame that is not from a file.
var noLines = make([]int, event.MaxFrameEvents)

// unlined appends frames that are not from a file.
func unlined(list []frame, frames []event.Frame) []frame {
	for i := range frames {
		list = append(list, frame{Frame: jsonl.Frame{Frame: frames[i], Lines: noLines}, start: start{dated: true}})
	}
	return list
}

func newChecker(set *rules.Set, cores int, quiet func(*verdict.Verdict) bool, emit func(*verdict.Verdict)) (c *checker, err error) {
	c = &checker{
		history: history{streams: map[event.Stream]*chunks{}}, newest: map[string]*chunks{},
		breaches: newBreaches(int64(set.Epsilon)), leadIn: newLeadIn(set), emit: emit, quiet: quiet,
	}
	unfolded := *set
	unfolded.Fold = false
	c.judge, err = core.New(core.Config{
		Rules: &unfolded, History: &c.history, Emit: c.publish, EmitGroup: c.publishGroup,
		PageEvents: pageEvents, Midway: true, Cores: cores, Keep: math.MaxInt64 / 2, MostPages: sparePages * min(len(set.Rules), 4),
	})
	return c, err
}

func (c *checker) publish(v *verdict.Verdict) {
	if v.Proven && (c.rotations.leaveOut(v, c.leadIn.until) || c.breaches.undermine(v, c.history.streams)) {
		possible := *v
		v, possible.Proven = &possible, false
	}
	c.covered.note(v)
	c.leadIn.pass(v, c.show)
}

func (c *checker) show(v *verdict.Verdict) {
	c.count(v)
	c.emit(v)
}

// publishGroup need not note how far its spans reach, which is never past the end of a stream.
func (c *checker) publishGroup(g *verdict.GroupClear) {
	selected := g.Select(c.quiet)
	for _, v := range g.Spans(0, selected.Wanted) {
		if selected.Shows(v) {
			c.show(v)
		}
	}
}
