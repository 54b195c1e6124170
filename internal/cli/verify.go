package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"

	"github.com/skewmon/skewmon/internal/base/hugepage"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/testbed/verify"
	"github.com/skewmon/skewmon/internal/testbed/verify/faultydisk"
)

func init() {
	register("verify", "Put a cluster under load and faults, and check each promise.", &verifyCommand{})
	register(verify.NodeCommand, "Run a node on a disk that 'skewmon verify' can give faults.", &verifyNodeCommand{}, "hidden")
}

// The statuses of a run that broke a promise, and of one that broke none but
// could not confirm that every fault took effect.
const (
	exitBroken      = 1
	exitUnconfirmed = 3
)

type verifyCommand struct {
	Seed      uint64        `help:"Draws the faults and the traffic. The default is a new one."`
	Duration  time.Duration `default:"1m" help:"How long new faults are begun for."`
	Faults    []string      `placeholder:"KIND" help:"Draw only these kinds of fault. An unknown one lists them all."`
	Schedule  string        `type:"existingfile" placeholder:"FILE" help:"Run the episodes of this schedule.json, in place of drawing them."`
	KeepGoing bool          `help:"Go on after a broken promise."`
	Dir       string        `placeholder:"DIR" help:"The run's folder. The default is runs/verify-TIME."`
	HistoryMB int64         `name:"history-mb" default:"256" help:"How much of the events and verdicts the history keeps."`
	JSON      bool          `help:"Print the result as one line of JSON."`

	Towers        int     `group:"Load" default:"30" help:"Processes that use the SDK."`
	Rate          float64 `group:"Load" default:"200" help:"Mean changes a second at each tower."`
	Uneven        bool    `group:"Load" default:"true" negatable:"" help:"Add hubs, bursts and rates that follow Zipf's law."`
	PerConnection int     `group:"Load" default:"1" help:"Towers that share a connection."`

	Nodes       int      `group:"A new cluster" default:"3" help:"Nodes to start."`
	Founders    int      `group:"A new cluster" help:"Start with only this many, and add the rest under load while nodes fail."`
	UpgradeTo   string   `group:"A new cluster" type:"existingfile" xor:"upgrade" placeholder:"PROGRAM" help:"First replace the nodes with this build of skewmon, one at a time and under load."`
	UpgradeFrom string   `group:"A new cluster" type:"existingfile" xor:"upgrade" placeholder:"PROGRAM" help:"Start the nodes with this earlier release, and upgrade them to this program."`
	NodeArg     []string `group:"A new cluster" sep:"none" placeholder:"ARG" help:"Add this to each node's command line, as in --node-arg=--shards=4."`

	Cluster      []string      `group:"An existing cluster" placeholder:"HOST:PORT" and:"existing" help:"Check these nodes, all of the cluster's. Their faults must come from outside."`
	ReplaceRules bool          `group:"An existing cluster" and:"existing" help:"Agree that the cluster's rules are replaced, and are not put back."`
	Keys         string        `group:"An existing cluster" name:"credentials" placeholder:"DIR" help:"The admin folder from 'skewmon secure'."`
	Slack        time.Duration `group:"An existing cluster" default:"10ms" help:"How far the nodes' clocks may lie from this machine's."`

	auditFlags `group:"An audit"`
}

func (c *verifyCommand) config() (config verify.Config, err error) {
	config = verify.Config{
		Seed: c.Seed, Dir: c.Dir, Duration: c.Duration, Kinds: c.Faults, KeepGoing: c.KeepGoing,
		Towers: c.Towers, Rate: c.Rate, Uneven: c.Uneven, PerConnection: c.PerConnection,
		Nodes: c.Nodes, Founders: c.Founders, UpgradeTo: c.UpgradeTo, NodeArgs: c.NodeArg, Cluster: c.Cluster, Slack: c.Slack,
		HistoryBytes: c.HistoryMB << 20, Progress: os.Stderr,
	}
	if config.Seed == 0 {
		config.Seed = uint64(rand.Uint32())
	}
	if config.Dir == "" {
		config.Dir = filepath.Join("runs", time.Now().Format("verify-20060102-150405"))
	}
	if c.Schedule != "" {
		if config.Schedule, err = verify.ReadSchedule(c.Schedule); err != nil {
			return config, err
		}
	}
	if c.UpgradeFrom != "" {
		config.Binary = c.UpgradeFrom
		if config.UpgradeTo, err = os.Executable(); err != nil {
			return config, err
		}
	}
	if len(c.Cluster) > 0 {
		config.Credentials, err = secure.LoadClient(c.Keys)
	}
	return config, err
}

func (c *verifyCommand) Run(ctx context.Context) error {
	if c.Audit != "" {
		return c.audit(ctx)
	}
	config, err := c.config()
	if err != nil {
		return err
	}
	hugepage.Prefer(hugeHeap)
	result, err := verify.Run(ctx, config)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		err = showVerify(result, config.Dir)
	}
	switch {
	case err != nil:
		return err
	case len(result.Broken()) > 0:
		return exitStatus(exitBroken)
	case len(result.Unconfirmed()) > 0:
		return exitStatus(exitUnconfirmed)
	}
	return nil
}

func showVerify(r *verify.Result, dir string) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table)
	for _, p := range r.Promises {
		state := "held"
		if p.Broken > 0 {
			state = fmt.Sprintf("BROKEN %d times", p.Broken)
		} else if p.Checked == 0 {
			state = "not tested"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d %s\n", p.Name, p.Claim, state, p.Checked, p.Unit)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	v := r.Violations
	fmt.Printf("\n%.0f s, %.0f changes a second, %d refused; %d proven and %d possible violations, the slowest after %.2f s\n",
		r.Seconds, float64(r.Changes)/r.Seconds, r.Refused, v.Proven, v.Possible, v.Slowest)
	fmt.Printf("%d faults, of which %d were not confirmed\n", len(r.Faults), len(r.Unconfirmed()))
	if r.NodeOutages > 0 {
		fmt.Printf("a node stopped serving %d times, and the whole cluster %d times\n", r.NodeOutages, r.ClusterOutages)
	}
	for _, p := range r.Broken() {
		fmt.Printf("%s: %s\n", p.Name, printable(p.Evidence[0]))
	}
	fmt.Printf("seed %d; the schedule, history and result are in %s\n", r.Seed, dir)
	return nil
}

type verifyNodeCommand struct {
	nodeCommand
	DiskPort string `required:"" help:"The loopback port on which the disk takes its faults."`
}

func (c *verifyNodeCommand) Run(ctx context.Context, line *kong.Context) error {
	disk := faultydisk.New(vfs.OS{})
	// The port is the bridge's until then.
	listen := sync.OnceValue(func() error { return disk.Listen(c.DiskPort) })
	return c.run(ctx, line, func(ctx context.Context, config node.Config) error {
		if err := listen(); err != nil {
			return err
		}
		config.FS = disk
		return c.serve(ctx, config)
	})
}
