// Package check runs the detector over a trace file, or over the written
// examples of a rules test, with no server.
package check

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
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

// checker is one run of the detector.
type checker struct {
	Summary
	detector *detect.Detector
	history  history
	recalled decoded
	covered  covered
	emit     func(*verdict.Verdict)
	quiet    func(*verdict.Verdict) bool
	// next holds where each process goes on.
	next      map[string]*position
	offers    []track.Offer
	rotations rotations
	leadIn    leadIn
	contests  []detect.Tidings
	// counted says that some stream began with its time as a number, whose unit may be mistaken.
	counted bool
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
	c := newChecker(set, usefulCores(), emit)
	c.quiet = quiet
	defer c.history.store.close()
	overPairs := slices.ContainsFunc(set.Rules, func(r rules.Rule) bool { return r.Over == rules.Pairs })
	reading, stop := context.WithCancel(ctx)
	defer stop()
	for b, parseErr := range ahead(screened(inTimeOrder(rejoined(blocks(reading, trace)), overPairs), int64(set.Epsilon)), stop) {
		c.detector.Expect(b.toCome)
		if err := cmp.Or(ctx.Err(), c.save(b.frames), parseErr); err != nil {
			return c.Summary, err
		}
		// A clock that goes back casts doubt on the lines above, so judging waits for the end of the trace. A large
		// group waits only if there is such a clock, since each pair that matched once is then swept through all the rest.
		if b.fall <= int64(set.Epsilon) && c.detector.HasLargeGroup() {
			if err := c.decide(ctx); err != nil {
				return c.Summary, err
			}
		}
		c.detector.Trim()
	}
	if err := c.decide(ctx); err != nil {
		return c.Summary, err
	}
	err := c.finish(set)
	return c.Summary, err
}

// finish decides all that is left, and accounts for the time that could not be judged.
func (c *checker) finish(set *rules.Set) error {
	lives, err := c.lives()
	if err != nil {
		return err
	}
	idle := idleRules(set, lives)
	if err := usable(set, lives, idle, c.counted); err != nil {
		return err
	}
	c.Processes = len(lives)
	tails, err := c.tails(lives)
	if err := cmp.Or(err, c.dateRotations(set), c.detector.Finish()); err != nil {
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
	lined, lines := make([]frame, len(frames)), make([]int, event.MaxFrameEvents)
	for i, f := range frames {
		lined[i] = frame{Frame: jsonl.Frame{Frame: f, Lines: lines}, offsets: true}
	}
	c := newChecker(set, 1, emit)
	defer c.history.store.close()
	s := screen{order: newCausalOrder(int64(set.Epsilon))}
	s.hold(batch{frames: lined})
	s.order.ended = true
	if err := c.save(s.release().frames); err != nil {
		return err
	}
	if err := c.decide(context.Background()); err != nil {
		return err
	}
	return c.detector.Finish()
}

func newChecker(set *rules.Set, cores int, emit func(*verdict.Verdict)) *checker {
	c, unfolded := &checker{emit: emit, quiet: anySpan, next: map[string]*position{}, leadIn: newLeadIn(set)}, *set
	unfolded.Fold = false
	c.detector = detect.New(detect.Config{Rules: &unfolded, History: &c.history, Cores: cores, Trace: true, Emit: c.publish, EmitGroup: c.publishGroup})
	return c
}

func (c *checker) publish(v *verdict.Verdict) {
	if v.Extends() {
		return
	}
	if v.Proven && c.rotations.leaveOut(v, c.leadIn.until) {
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

// decide judges all that the saved frames allow. Time never passes in
// a check: whatever a predicate waits for may stand further down the file.
func (c *checker) decide(ctx context.Context) error {
	c.renewContests()
	for ctx.Err() == nil {
		if more, err := c.detector.Step(); !more || err != nil {
			return err
		}
	}
	return ctx.Err()
}
