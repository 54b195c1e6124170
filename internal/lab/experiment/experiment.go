// Package experiment runs a whole scenario into a folder, and runs a folder again.
package experiment

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/lab/live"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/report"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/sim"
	"github.com/skewmon/skewmon/internal/lab/skew"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// The files of a run's folder.
const (
	ManifestFile = "run.json"
	ScheduleFile = "schedule.jsonl"
	ResultsFile  = "results.csv"
	ReportFile   = "report.html"
)

// The engines.
const (
	Sim  = "sim"
	Live = "live"
)

// Experiment is a scenario with all that it takes to run it.
type Experiment struct {
	Scenario *scenario.Scenario
	Seed     uint64
	Engine   string
	Live     live.Config
	// Progress, if set, is told of each run that ends. Its calls take turns.
	Progress func(done, total int)
}

// Run fills dir, and returns what it found.
func (e *Experiment) Run(ctx context.Context, dir string) (_ *report.Report, err error) {
	defer scenario.CatchProgram(&err)
	if e.Scenario.Skew != nil && e.Engine == Live {
		return nil, errors.New("a skew study needs the true time of every event, and so runs only on the sim engine")
	}
	if err := e.prepare(ctx, dir); err != nil {
		return nil, err
	}
	var found *report.Report
	if e.Engine == Live {
		found, err = e.find(ctx) // it must end its processes before it returns
	} else {
		found, err = interruptibly(ctx, func() (*report.Report, error) { return e.find(ctx) })
	}
	if err != nil {
		return nil, err
	}
	return found, errors.Join(write(dir, ResultsFile, found.WriteCSV), write(dir, ReportFile, found.WriteHTML))
}

// interruptibly returns what a computation gives, or leaves it behind once ctx ends. Nothing
// else would get away from a user's program that loops.
func interruptibly[T any](ctx context.Context, compute func() (T, error)) (none T, _ error) {
	if ctx.Err() != nil {
		return none, ctx.Err()
	}
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		func() {
			defer scenario.CatchProgram(&err)
			result, err = compute()
		}()
		close(done) // not deferred, or a panic of the lab's own would race with a success
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// prepare writes what is known before anything runs. It removes an earlier run's
// findings, which would pass for this one's if it failed.
func (e *Experiment) prepare(ctx context.Context, dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return errors.Join(
		os.RemoveAll(filepath.Join(dir, ResultsFile)), os.RemoveAll(filepath.Join(dir, ReportFile)),
		write(dir, ManifestFile, func(w io.Writer) error {
			return json.NewEncoder(w).Encode(manifest{manifestVersion, e.Seed, e.Engine, e.Scenario.Source})
		}),
		write(dir, ScheduleFile, func(w io.Writer) error { return e.writeSchedule(ctx, w) }))
}

func (e *Experiment) writeSchedule(ctx context.Context, w io.Writer) error {
	for _, row := range e.Scenario.Rows() {
		if err := e.writeTrials(ctx, w, row); err != nil {
			return err
		}
	}
	return nil
}

func (e *Experiment) writeTrials(ctx context.Context, w io.Writer, s *scenario.Scenario) error {
	trials := s.Trials
	if s.Skew != nil {
		trials = 1 // the towers run once for each setting, all from this start
	}
	for trial := 1; trial <= trials; trial++ {
		lines, err := interruptibly(ctx, func() ([]byte, error) { return schedule.New(s, e.Seed, trial).AppendLines(nil), nil })
		if err != nil {
			return fmt.Errorf("trial %d: %w", trial, err)
		}
		if _, err := w.Write(lines); err != nil {
			return err
		}
	}
	return nil
}

// write leaves no file if it fails, as a part would pass for the whole.
func write(dir, name string, content func(io.Writer) error) error {
	f, err := os.Create(filepath.Join(dir, name))
	if err != nil {
		return err
	}
	defer f.Close() // in case content panics
	w := bufio.NewWriter(f)
	if err := errors.Join(content(w), w.Flush(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return nil
}

func (e *Experiment) find(ctx context.Context) (*report.Report, error) {
	var mu sync.Mutex
	done := 0
	progress := func(total int) {
		mu.Lock()
		defer mu.Unlock()
		if done++; e.Progress != nil {
			e.Progress(done, total)
		}
	}
	if e.Scenario.Skew != nil {
		study, err := skew.Run(ctx, e.Scenario, e.Seed, progress)
		if err != nil {
			return nil, err
		}
		return report.Skew(e.Scenario, e.Seed, study), nil
	}
	rows := e.Scenario.Rows()
	var results [][]measure.Result
	for _, row := range rows {
		found, err := e.compare(ctx, row, func(runs int) { progress(runs * len(rows)) })
		if err != nil {
			return nil, err
		}
		results = append(results, found)
	}
	return report.Sweep(e.Scenario, e.Seed, e.Engine, results), nil
}

// compare plays every trial at every rate in both modes.
func (e *Experiment) compare(ctx context.Context, s *scenario.Scenario, progress func(total int)) ([]measure.Result, error) {
	play := func(run *schedule.Trial, _ float64, mode world.Mode) (_ measure.Result, err error) {
		defer scenario.CatchProgram(&err)
		return sim.Run(run, mode)
	}
	runs, running := errgroup.WithContext(ctx)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	if e.Engine == Live {
		engine, err := live.Open(ctx, s, e.Seed, e.Live)
		if err != nil {
			return nil, err
		}
		defer engine.Close()
		runs.SetLimit(1)
		play = func(run *schedule.Trial, rate float64, mode world.Mode) (measure.Result, error) {
			return engine.Run(ctx, run.Number, rate, mode)
		}
	}
	defer func() { _ = runs.Wait() }() // drawing a schedule calls the program, which may panic
	results := make([]measure.Result, s.Trials*len(s.Rates)*len(world.Modes))
	failures, first := make([]error, len(results)), 0
	worst := worstTrial{halfDone: map[int]bool{}}
	for number := 1; number <= s.Trials && running.Err() == nil; number++ {
		trial := schedule.New(s, e.Seed, number)
		for _, rate := range s.Rates {
			pair := results[first : first+len(world.Modes)]
			for i := range world.Modes {
				// The modes take turns to go first, so that neither always meets a warmer machine.
				mode := world.Modes[(i+number)%2]
				r, failure := &pair[mode], &failures[first+int(mode)]
				runs.Go(func() (err error) {
					if running.Err() != nil {
						return nil // the cause is returned below
					}
					defer progress(len(results))
					run := trial.At(rate)
					*r, err = play(run, rate, mode)
					if err != nil {
						*failure = fmt.Errorf("trial %d, %v: %w", number, mode, err)
						return err
					}
					r.Trial, r.Rate, r.Mode, r.Planned = number, rate, mode, run.Planned()
					if rate == s.OwnRate() {
						worst.ended(number, pair)
					} else {
						r.DropTimelines()
					}
					return nil
				})
			}
			first += len(world.Modes)
		}
	}
	_ = runs.Wait() // the earliest trial's failure is shown, not the quickest
	return results, cmp.Or(ctx.Err(), cmp.Or(failures...))
}
