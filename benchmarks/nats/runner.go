package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/testbed/bench"
)

// runner has what the runs of a comparison share.
type runner struct {
	skewmon, nats program
	duration      time.Duration
	repeats       int
	// step is the factor between two loads that are tried.
	step float64
	dir  string
}

// newRunner returns a runner to close even when it fails.
func (c *comparison) newRunner(ctx context.Context) (r *runner, err error) {
	r = &runner{duration: 20 * time.Second, repeats: 3, step: 1.1}
	if c.Quick {
		r = &runner{duration: 8 * time.Second, repeats: 1, step: 1.25}
	}
	if r.duration, r.repeats = cmp.Or(c.Duration, r.duration), cmp.Or(c.Repeats, r.repeats); r.duration < 0 || r.repeats < 0 {
		return r, errors.New("--duration and --repeats must be positive")
	}
	self, err := os.Executable()
	if err != nil {
		return r, err
	}
	binary := c.Binary
	if binary == "" {
		if binary, err = r.build(ctx); err != nil {
			return r, err
		}
	}
	r.skewmon, r.nats = program{binary, "bench", "--json"}, program{self, "measure"}
	return r, nil
}

func (r *runner) build(ctx context.Context) (binary string, err error) {
	if r.dir, err = os.MkdirTemp("", "nats-compare-"); err != nil {
		return "", err
	}
	binary = filepath.Join(r.dir, "skewmon")
	if output, err := exec.CommandContext(ctx, "go", "build", "-C", "../..", "-o", binary, "./cmd/skewmon").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building skewmon, two folders up: %w\n%s", err, output)
	}
	return binary, nil
}

func (r *runner) close() {
	if r.dir != "" {
		_ = os.RemoveAll(r.dir) // It is in the temporary folder.
	}
}

// program is the start of a command that makes one run. Each run is a process of
// its own, and divides this one's cores in the same way.
type program []string

// outcome is what either program prints.
type outcome struct {
	bench.Result
	Stall float64 `json:"stall_ms"`
}

func (p program) run(ctx context.Context, flags string) (*outcome, error) {
	var progress bytes.Buffer
	command := exec.CommandContext(ctx, p[0], slices.Concat(p[1:], strings.Fields(flags))...)
	// Either program deletes its data when it is interrupted.
	command.Stderr, command.Cancel = &progress, func() error { return command.Process.Signal(os.Interrupt) }
	// skewmon exits with 1 when its figures do not count, and prints them all the same.
	output, failure := command.Output()
	o := new(outcome)
	if err := json.Unmarshal(output, o); err != nil {
		return nil, fmt.Errorf("%w\n%s", cmp.Or(failure, err), &progress)
	}
	fmt.Fprintf(os.Stderr, "%s %s\n\tp50 %.1f ms, p99 %.1f ms, worst %.1f ms, %.0f MB, cores busy %v %s\n",
		p[1], flags, o.P50, o.P99, max(o.Max, o.Stall), o.PeakRSS, o.NodeCores, strings.Join(o.Failures, "; "))
	if o.Wrong > 0 {
		return nil, fmt.Errorf("skewmon gave wrong verdicts with seed %d: %s", o.Seed, strings.Join(o.Faults, "\n"))
	}
	return o, nil
}
