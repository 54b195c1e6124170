// Package verify checks the monitor's promises on a running cluster.
//
// It drives the cluster with towers and HTTP senders, injects the faults of a
// seeded schedule, and records what was sent, when it truly happened, and what
// came back. A checker compares the two as the run goes on, and forgets what has
// been settled, so a run of any length needs the same memory. The checker uses
// only the public interfaces, and shares no logic with the detector.
//
// A promise is broken if:
//
//   - P1: A node answers without the newest acknowledged events of a stream, or
//     with other content. Streams are read in turn all the time, and all at the
//     end.
//   - P2: A violation cites events that are not saved, states that do not
//     match, intervals over epsilon apart, or ones that a chain of messages
//     orders; or it misquotes them; or it is proven and did not happen.
//   - P3: A true violation among acknowledged events is neither reported nor in
//     an uncertain or folded span. Or a predicate is over 10 s behind, counting
//     from the end of any outage of its own processes or of the whole cluster.
//     An overload is an outage until its backlog is saved. The loss of one node
//     is not one.
//   - P4: A verdict's from goes back, a violation falls in a span that was
//     clear, one is repeated, a span is missing, or two subscribers get
//     different verdicts.
//   - P5: A verdict names another epsilon. Or time is decided while a clock is
//     over twice epsilon out, healthy clocks are called skewed for over 100 ms,
//     or a label is far from true time.
//   - P6: A change is neither saved nor refused, an interval grows past a
//     refused change, time with an unknown state is clear, or something
//     acknowledged under overload is missing.
//   - P8: As P1, for a node that has just returned.
package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// Config describes a run.
type Config struct {
	Seed uint64 `json:"seed"`
	// Dir is the run's folder. It must be new or empty.
	Dir string `json:"-"`
	// Duration is how long new episodes are begun for.
	Duration time.Duration `json:"duration_ns"`
	// Kinds limits the faults that are drawn. Schedule, if set, is run whole in
	// place of a drawn one.
	Kinds    []string  `json:"kinds,omitempty"`
	Schedule []Episode `json:"schedule"`
	// KeepGoing goes on after a broken promise.
	KeepGoing bool `json:"-"`

	// Rate is each tower's mean changes a second. Uneven adds hubs, bursts and
	// rates that follow Zipf's law.
	Towers        int     `json:"towers"`
	Rate          float64 `json:"rate"`
	Uneven        bool    `json:"uneven"`
	PerConnection int     `json:"per_connection"`

	// Binary is the skewmon program, if not the running one. NodeArgs are added
	// to each node's command line.
	Binary   string   `json:"-"`
	Nodes    int      `json:"nodes"`
	NodeArgs []string `json:"node_args,omitempty"`
	// UpgradeTo, if set, is the program that the first episode replaces Binary with.
	UpgradeTo string `json:"-"`
	// Founders is how many of the nodes the cluster starts with. The first episode adds the rest.
	Founders int `json:"founders,omitempty"`
	// Cluster, if set, lists the nodes of a running cluster to check in place of
	// a new one. Its rules are replaced. Faults of its nodes must come from outside.
	Cluster     []string      `json:"cluster,omitempty"`
	Credentials secure.Client `json:"-"`
	// Slack is how far the cluster's time may lie from this machine's.
	Slack time.Duration `json:"slack_ns"`

	// HistoryBytes limits the events and verdicts that the history keeps.
	HistoryBytes int64 `json:"-"`
	// Progress is told what happens, a line at a time.
	Progress io.Writer `json:"-"`
}

// Injected is a fault as it was carried out.
type Injected struct {
	Fault
	Began api.Time `json:"began"`
	// Effect is the proof that it took effect. Unconfirmed says why there is none.
	Effect      string `json:"effect,omitempty"`
	Unconfirmed string `json:"unconfirmed,omitempty"`
}

// Result is what a run found.
type Result struct {
	Seed     uint64     `json:"seed"`
	Seconds  float64    `json:"seconds"`
	Promises []Outcome  `json:"promises"`
	Faults   []Injected `json:"faults"`
	// NodeOutages counts the times that a node of an existing cluster was seen
	// to stop serving, and ClusterOutages the times that all were.
	NodeOutages    int `json:"node_outages,omitempty"`
	ClusterOutages int `json:"cluster_outages,omitempty"`
	// Changes counts the towers' changes of state, those Refused included.
	Changes    int64 `json:"changes"`
	Refused    int64 `json:"refused"`
	Violations Tally `json:"violations"`
	// NodeMB is the most memory that any node held in each minute, and CheckerMB
	// the most that this process did. Only nodes that the run started are seen.
	NodeMB    []int64 `json:"node_mb_by_minute,omitempty"`
	CheckerMB int64   `json:"checker_mb"`
}

// Broken lists the promises that did not hold.
func (r *Result) Broken() []Outcome {
	return slices.DeleteFunc(slices.Clone(r.Promises), func(o Outcome) bool { return o.Broken == 0 })
}

// Unconfirmed lists the faults that were not seen to take effect.
func (r *Result) Unconfirmed() []Injected {
	return slices.DeleteFunc(slices.Clone(r.Faults), func(f Injected) bool { return f.Unconfirmed == "" })
}

const (
	fewestTowers = 9
	mostTowers   = math.MaxUint16 - httpSenders
	defaultSlack = 2 * epsilon
)

// complete fills in defaults, and says what is wrong with the rest.
func (c *Config) complete() error {
	c.Nodes, c.PerConnection, c.Slack = cmp.Or(len(c.Cluster), c.Nodes, 3), cmp.Or(c.PerConnection, 1), cmp.Or(c.Slack, defaultSlack)
	c.Progress, c.Founders = cmp.Or(c.Progress, io.Discard), cmp.Or(len(c.Cluster), c.Founders, c.Nodes)
	switch {
	case c.Towers < fewestTowers || c.Towers > mostTowers:
		return fmt.Errorf("the number of towers must be from %d to %d", fewestTowers, mostTowers)
	case !(c.Rate >= 10 && c.Rate <= 1e6):
		return errors.New("the rate must be from 10 to 1,000,000 changes a second at each tower")
	case c.Founders > c.Nodes:
		return errors.New("a run cannot have more founders than nodes")
	case c.UpgradeTo != "" && (c.grows() || len(c.Cluster) > 0):
		return errors.New("a run can upgrade only a cluster that it starts whole")
	case c.UpgradeTo != "" && c.Schedule != nil && !slices.ContainsFunc(c.Schedule, Episode.upgrades):
		return errors.New("there is a program to upgrade to, but the schedule has no upgrade")
	case c.Founders < 3 || c.PerConnection < 1 || c.Slack < 0 || c.Duration < 0:
		return errors.New("a run needs at least three nodes, and no count or time may be negative")
	}
	names := slices.Clone(c.Kinds)
	for _, e := range c.Schedule {
		for _, f := range e.Faults {
			processes := c.Towers
			if f.Kind == "sender-crash" {
				processes += httpSenders
			}
			if f.Node < 0 || f.Node >= c.Nodes || f.Process < 0 || f.Process >= processes {
				return fmt.Errorf("the fault %q names a node or a process that the run does not have", f.Kind)
			}
			names = append(names, f.Kind)
		}
	}
	for _, name := range names {
		if err := c.usable(name); err != nil {
			return err
		}
	}
	return nil
}

// Run carries out a check, and leaves its schedule, history and result in the
// run's folder. An error means that it could not be done, not that it failed.
func Run(ctx context.Context, config Config) (*Result, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(config.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty; each run needs a folder of its own", config.Dir)
	}
	if err := os.MkdirAll(config.Dir, 0o750); err != nil {
		return nil, err
	}
	r := &run{config: config, timed: config.Schedule == nil}
	if r.timed {
		r.config.Schedule = config.plan()
	}
	if err := r.save("schedule.json", r.config); err != nil {
		return nil, err
	}
	result, err := r.carryOut(ctx)
	if err != nil {
		return nil, err
	}
	return result, r.save("result.json", result)
}

func (r *run) save(name string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.config.Dir, name), append(text, '\n'), 0o600)
}
