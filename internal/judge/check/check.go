// Package check runs the detector over a trace file, or over the written
// examples of a rules test, with no server.
package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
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
}

// Run checks a trace in JSON Lines, whose end seals every stream. It passes each
// verdict to emit, which must not keep it. Nothing is folded. Bad input gives a
// *jsonl.LineError.
func Run(ctx context.Context, set *rules.Set, trace io.Reader, emit func(*verdict.Verdict)) (Summary, error) {
	if slices.ContainsFunc(set.Rules, needsNames) {
		names, again, err := readNames(ctx, trace)
		if err != nil {
			return Summary{}, err
		}
		defer again.Close()
		set, trace = withNames(set, names), again
	}
	c := newChecker(set, usefulCores(), emit)
	defer c.history.close()
	for frames, parseErr := range blocks(ctx, trace) {
		if err := c.take(frames); err != nil {
			return c.Summary, err
		}
		if parseErr != nil {
			return c.Summary, parseErr
		}
	}
	if err := c.missing(set); err != nil {
		return c.Summary, err
	}
	c.Processes = len(c.history.processes)
	err := c.detector.Finish()
	return c.Summary, err
}

// Frames checks key frames that are already in memory, as Run does a file, except
// that a process may have no events. It uses one core.
func Frames(set *rules.Set, frames []event.Frame, emit func(*verdict.Verdict)) error {
	lined, lines, names := make([]jsonl.Frame, len(frames)), make([]int, event.MaxFrameEvents), map[string]bool{}
	for i, f := range frames {
		lined[i], names[f.Process] = jsonl.Frame{Frame: f, Lines: lines}, true
	}
	c := newChecker(withNames(set, names), 1, emit)
	defer c.history.close()
	if err := c.take(lined); err != nil {
		return err
	}
	return c.detector.Finish()
}

func newChecker(set *rules.Set, cores int, emit func(*verdict.Verdict)) *checker {
	c, unfolded := &checker{}, *set
	unfolded.Fold = false
	c.detector = detect.New(detect.Config{Rules: &unfolded, History: &c.history, Cores: cores, Trace: true, Emit: func(v *verdict.Verdict) {
		c.count(v)
		emit(v)
	}})
	return c
}

// take saves the frames, and decides all that they allow. Time never passes in
// a check: whatever a predicate waits for may stand further down the file.
func (c *checker) take(frames []jsonl.Frame) error {
	for i := range frames {
		if err := c.add(&frames[i]); err != nil {
			return err
		}
	}
	for {
		if more, err := c.detector.Step(); !more || err != nil {
			c.detector.Trim()
			return err
		}
	}
}

func (c *checker) add(f *jsonl.Frame) error {
	r := c.detector.Add(&f.Frame)
	var cause error
	switch r.Status {
	case track.Saved:
		c.Events += f.Count
		return c.history.record(&f.Frame, r)
	case track.Duplicate:
		return c.resend(f, r)
	case track.Failed:
		return r.Err
	case track.Skipped:
		next := r.NextSeq
		if f.Incarnation != r.Incarnation {
			next = 1
		}
		cause = fmt.Errorf("seq is %d, but %d comes next: a process's events must be in order, with none missing", f.Seq, max(next, 1))
	case track.Sealed:
		cause = fmt.Errorf(`incarnation %d has ended, by "last" or by a later incarnation, so seq %d cannot follow`, f.Incarnation, f.Seq)
	default:
		cause = r.Err
	}
	return &jsonl.LineError{Line: f.Lines[0], Err: fmt.Errorf("process %q: %w", f.Process, cause)}
}

// missing refuses a trace about which some predicate could say nothing, since
// silence must not pass for clear.
func (c *checker) missing(set *rules.Set) error {
	var absent []string
	for i := range set.Rules {
		r := &set.Rules[i]
		named := r.Processes
		if r.Over == rules.Neighbours {
			named = topology.FromEdges(set.Edges).Names
		}
		for _, name := range named {
			if _, saved := c.detector.Process(name); !saved {
				absent = append(absent, name)
			}
		}
		if len(r.Patterns) > 0 && !slices.ContainsFunc(c.history.processes, func(p *chunks) bool { return r.Includes(p.name) }) {
			return fmt.Errorf("no process in the trace matches %q, the group of rule %q", r.Patterns, r.Name)
		}
	}
	slices.Sort(absent)
	const shown = 5
	switch absent = slices.Compact(absent); {
	case len(absent) > shown:
		return fmt.Errorf("the rules name %q and %d more processes that have no events in the trace", absent[:shown], len(absent)-shown)
	case len(absent) > 0:
		return fmt.Errorf("the rules name processes that have no events in the trace: %q", absent)
	case c.Events == 0:
		return errors.New("the trace has no events")
	}
	return nil
}
