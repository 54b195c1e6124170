package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cli/demo"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

func init() {
	register("demo", "Run three nodes and some radio towers, and show the verdicts.", &demoCommand{})
	register("demo-host", "Run some of the demo's towers.", &demoHostCommand{}, `hidden:""`)
}

const (
	fewestDemoTowers = 2 * demo.Hosts
	mostDemoTowers   = 1000
)

type demoCommand struct {
	Towers int           `default:"48" help:"How many towers to run."`
	For    time.Duration `placeholder:"DURATION" help:"Stop after this long. The default is to run until Ctrl-C."`
	Port   int           `default:"7411" help:"The first node's port. Ports that are taken are replaced by free ones, as are all with 0."`
	JSON   bool          `help:"Print verdicts as JSON Lines, and all else on standard error."`
}

func (c *demoCommand) Run(ctx context.Context) error {
	if c.Towers < fewestDemoTowers || c.Towers > mostDemoTowers {
		return fmt.Errorf("--towers must be from %d to %d; 'skewmon bench' runs more", fewestDemoTowers, mostDemoTowers)
	}
	// A closed pipe or terminal must end the demo by way of its clean-up.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
	defer stop()
	dir, err := os.MkdirTemp("", "skewmon-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	rules, err := demo.WriteRules(dir, c.Towers)
	if err != nil {
		return err
	}
	cluster, err := startCluster(ctx, local.Config{Dir: dir, Rules: rules, Port: c.Port})
	if cluster == nil {
		return err
	}
	defer cluster.Close()
	if err := c.show(ctx, cluster); !errors.Is(err, syscall.EPIPE) {
		return err
	}
	return nil
}

func (c *demoCommand) show(ctx context.Context, cluster *local.Cluster) error {
	narration := os.Stdout
	if c.JSON {
		narration = os.Stderr
	}
	fmt.Fprintf(narration, "Three nodes are watching %d radio towers, which keep changing channel. Neighbours must not share one.\n"+
		"A violation is proven if the two states certainly coexisted, and possible if the clocks cannot tell.\n\n"+
		"The live page is at %s/\nIn another terminal, try:\n", c.Towers, cluster.URL())
	announceAddresses(narration, cluster)
	fmt.Fprint(narration, "  skewmon status\n  skewmon explain CURSOR    (a verdict's cursor is in brackets)\nCtrl-C stops everything.\n\n")

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if c.For > 0 {
		defer time.AfterFunc(c.For, func() { fail(nil) }).Stop()
	}
	hosts, err := c.startHosts(cluster, narration)
	var stopping sync.WaitGroup
	defer stopping.Wait()
	for _, host := range hosts {
		go func() { fail(&hostEndedError{host.Wait()}) }()
		defer stopping.Go(host.Stop)
	}
	if err == nil {
		err = printVerdicts(ctx, cluster.Client(), c.JSON, client.Query{Follow: true})
	}
	if ended, ok := errors.AsType[*hostEndedError](context.Cause(ctx)); ok {
		return ended
	}
	return err
}

type hostEndedError struct{ how error }

func (e *hostEndedError) Error() string { return fmt.Sprint("a process of towers has ended: ", e.how) }

// startHosts returns the processes that it started, even with an error.
func (c *demoCommand) startHosts(cluster *local.Cluster, narration *os.File) (hosts []*local.Process, err error) {
	addresses, err := local.FreeAddresses(demo.Hosts)
	if err != nil {
		return nil, err
	}
	for index := range addresses {
		cmd := exec.Command(cluster.Binary(), "demo-host", "--towers", strconv.Itoa(c.Towers), "--index", strconv.Itoa(index),
			"--hosts", strings.Join(addresses, ","), "--nodes", strings.Join(cluster.Addresses(), ","))
		cmd.Stdout, cmd.Stderr = narration, os.Stderr
		host, err := local.Spawn(cmd, nil)
		if err != nil {
			return hosts, err
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

type demoHostCommand struct {
	Nodes, Hosts  []string
	Towers, Index int
}

func (c *demoHostCommand) Run(ctx context.Context) error {
	signal.Ignore(syscall.SIGPIPE, syscall.SIGTTOU)
	err := demo.RunHost(ctx, c.Nodes, c.Towers, towers.Split{Hosts: c.Hosts, Index: c.Index}, os.Stdout)
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The demo is over, and its data is about to be deleted.
	}
	return err
}
