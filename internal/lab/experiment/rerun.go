package experiment

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/report"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/sim"
	"github.com/skewmon/skewmon/internal/lab/story"
	"github.com/skewmon/skewmon/internal/lab/world"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// The files of a trace's folder.
const (
	RulesFile = "rules.yaml"
	TraceFile = "trace.jsonl"
)

// Choice picks one run of an experiment, by its columns in the results.
type Choice struct {
	Trial int
	Mode  string
	// Rate and Row, the value of a grid, default to the scenario's own.
	Rate, Row *float64
}

// Again is what came of playing one run again.
type Again struct {
	// Story says what held up its convergence.
	Story string
	// Same says that the folder's results have the very row that it gave.
	Same   bool
	frames []event.Frame
}

// Rerun plays one run of the experiment in dir again. It writes the rules and events to the folder trace, unless that is "".
func Rerun(ctx context.Context, dir string, choice Choice, trace string) (*Again, error) {
	e, err := Load(dir)
	if err != nil {
		return nil, err
	}
	s, rate, mode, err := e.choose(choice)
	if err != nil {
		return nil, err
	}
	rows, err := readResults(dir)
	if err != nil {
		return nil, fmt.Errorf("%s has no results to compare the run with: %w", dir, err)
	}
	for _, name := range []string{RulesFile, TraceFile} {
		if _, err := os.Lstat(filepath.Join(trace, name)); trace != "" && err == nil {
			return nil, fmt.Errorf("%s already has a %s: remove it, or give --trace another folder", trace, name)
		}
	}
	again, err := interruptibly(ctx, func() (*Again, error) {
		run, log := schedule.New(s, e.Seed, choice.Trial).At(rate), world.NewLog(len(s.Graph.Names))
		recording := sim.RecordWith(run, mode, log)
		r, err := recording.Judge(s)
		if err != nil {
			return nil, err
		}
		r.Trial, r.Rate, r.Mode, r.Planned = choice.Trial, rate, mode, run.Planned()
		conflicts, err := measure.Conflicts(s, recording.Changes)
		row := report.Row(s, e.Seed, e.Engine, r)
		same := slices.ContainsFunc(rows, func(original []string) bool { return slices.Equal(original, row) })
		return &Again{story.Tell(s, &r, conflicts, log), same, recording.Frames}, err
	})
	if err != nil || trace == "" {
		return again, err
	}
	return again, writeTrace(trace, s, again.frames)
}

func (e *Experiment) choose(c Choice) (s *scenario.Scenario, rate float64, mode world.Mode, err error) {
	s = e.Scenario
	grid, named := s.Grid, slices.IndexFunc(world.Modes[:], func(m world.Mode) bool { return m.String() == c.Mode })
	rate = s.OwnRate()
	if c.Rate != nil {
		rate = *c.Rate
	}
	switch {
	case s.Skew != nil:
		err = errors.New("a skew study has no trials or modes to choose from")
	case e.Engine != Sim:
		err = fmt.Errorf("a live run cannot be repeated exactly: run its scenario with --engine sim --seed %d, which has the same first states and faults, and replay that", e.Seed)
	case c.Trial < 1 || c.Trial > s.Trials:
		err = fmt.Errorf("there is no trial %d: they run from 1 to %d", c.Trial, s.Trials)
	case named < 0:
		err = fmt.Errorf("there is no mode %q: use %v or %v", c.Mode, world.LockFree, world.Locking)
	case !slices.Contains(s.Rates, rate):
		err = fmt.Errorf("no run had the rate %g: the rates are %v", rate, s.Rates)
	case grid == nil && c.Row != nil:
		err = errors.New("--row is for a scenario that sweeps the towers or a second fault")
	case grid == nil:
	case c.Row == nil:
		s = grid.Rows[slices.Index(grid.Values, grid.Own)]
	case !slices.Contains(grid.Values, *c.Row):
		err = fmt.Errorf("no run had %s at %g: the values are %v", grid.Key(), *c.Row, grid.Values)
	default:
		s = grid.Rows[slices.Index(grid.Values, *c.Row)]
	}
	return s, rate, world.Mode(named), err
}

func readResults(dir string) ([][]string, error) {
	f, err := os.Open(filepath.Join(dir, ResultsFile))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return csv.NewReader(f).ReadAll()
}

func writeTrace(dir string, s *scenario.Scenario, frames []event.Frame) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := write(dir, TraceFile, func(w io.Writer) error { return writeEvents(w, frames) }); err != nil {
		return err
	}
	return write(dir, RulesFile, func(w io.Writer) error {
		_, err := w.Write(s.Rules.Marshal())
		return err
	})
}

// writeEvents takes key frames, which are all that the simulator cuts.
func writeEvents(w io.Writer, frames []event.Frame) error {
	var lines []byte
	for i := range frames {
		var d event.Decoder
		lines = lines[:0]
		for d.Open(&frames[i]); d.Next(); {
			lines = jsonl.AppendEvent(lines, new(d.Event()))
		}
		if _, err := w.Write(lines); err != nil || d.Err() != nil {
			return errors.Join(err, d.Err())
		}
	}
	return nil
}
