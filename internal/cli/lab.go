package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/lab/experiment"
	"github.com/skewmon/skewmon/internal/lab/live"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/sim"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

func init() {
	register("lab", "Measure what tolerating inconsistency costs, against locking.", &struct {
		Run    labRunCommand    `cmd:"" help:"Run a scenario, and write its schedule, results and report."`
		Replay labReplayCommand `cmd:"" help:"Run a folder's experiment again, or explain one trial of it. Exits 1 if what should repeat does not."`
		Host   labHostCommand   `cmd:"" help:"Run towers on this machine for a live experiment on another."`
		Towers labTowersCommand `cmd:"" hidden:"" help:"Be one process of towers."`
	}{})
}

// labLiveFlags take nothing from the environment, because the lab adds a
// rule and made-up processes to the cluster that it is given.
type labLiveFlags struct {
	Cluster     []string `group:"Live engine" placeholder:"HOST:PORT" help:"Use this cluster, and add the set of rules skewmon-lab to it meanwhile. The default is to start one."`
	Hosts       []string `group:"Live engine" placeholder:"HOST:PORT" help:"Run the towers on these machines, where 'skewmon lab host' listens."`
	Credentials string   `group:"Live engine" placeholder:"DIR" help:"The admin folder from 'skewmon secure', for the cluster and the hosts."`
	Port        uint16   `group:"Live engine" placeholder:"N" help:"Use ports from this one up: three for the nodes, then one for each process of towers and for the locks. The default is any that are free."`
}

func (f labLiveFlags) run(ctx context.Context, e *experiment.Experiment, dir string) error {
	if e.Engine != experiment.Live && len(f.Cluster)+len(f.Hosts)+int(f.Port) > 0 {
		return errors.New("--port, --cluster and --hosts are for --engine live")
	}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		// A closed terminal must end the run by way of its clean-up.
		var stop func()
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	e.Live = live.Config{Cluster: f.Cluster, Hosts: f.Hosts, Credentials: f.Credentials, Port: int(f.Port)}
	e.Live.Warn = func(err error) { fmt.Fprintln(os.Stderr, "Warning:", err) }
	start, shown := time.Now(), time.Now()
	e.Progress = func(done, total int) {
		if elapsed := time.Since(start); time.Since(shown) > min(time.Second+elapsed/5, 30*time.Second) {
			shown = time.Now()
			left := elapsed / time.Duration(done) * time.Duration(total-done)
			fmt.Fprintf(os.Stderr, "%d of %d runs, about %v to go\n", done, total, left.Round(time.Second))
		}
	}
	found, err := e.Run(ctx, dir)
	if ctx.Err() != nil {
		return errors.New("interrupted, so there are no results")
	} else if err != nil {
		return err
	}
	for _, sentence := range found.Answer {
		fmt.Println(sentence)
	}
	fmt.Printf("That took %v. The report is %s\n", time.Since(start).Round(100*time.Millisecond), filepath.Join(dir, experiment.ReportFile))
	return nil
}

type labRunCommand struct {
	Scenario string `arg:"" help:"The scenario file, such as examples/lab/tidewell.yaml."`
	Seed     uint64 `default:"1" help:"Draws the first states, the clocks and the faults."`
	Out      string `required:"" placeholder:"DIR" help:"The folder to write to."`
	Engine   string `default:"sim" enum:"sim,live" help:"sim runs in virtual time; live runs real processes against a real cluster."`
	labLiveFlags
}

func (c *labRunCommand) Run(ctx context.Context) error {
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	return c.run(ctx, &experiment.Experiment{Scenario: s, Seed: c.Seed, Engine: c.Engine}, c.Out)
}

type labReplayCommand struct {
	Dir string `arg:"" help:"A folder that 'skewmon lab run' wrote."`
	Out string `placeholder:"DIR" help:"The folder to write to. The default is replay, inside the first."`

	Trial *int     `group:"One run" placeholder:"N" help:"Run only this trial again, and say what held up its convergence."`
	Mode  string   `group:"One run" placeholder:"MODE" help:"lock-free or locking."`
	Rate  *float64 `group:"One run" placeholder:"N" help:"Its rate in results.csv. The default is the scenario's own."`
	Row   *float64 `group:"One run" placeholder:"N" help:"Its towers or second_rate in results.csv, if two things are swept."`
	Trace string   `group:"One run" placeholder:"OUT" help:"Write its rules and events to this folder, for 'skewmon check'."`
	labLiveFlags
}

func (c *labReplayCommand) runOne(ctx context.Context) error {
	switch {
	case c.Trial == nil || c.Mode == "":
		return errors.New("to run one trial again, give both --trial and --mode")
	case c.Out != "" || c.Credentials != "" || len(c.Cluster)+len(c.Hosts)+int(c.Port) > 0:
		return errors.New("--out and the live engine's flags are for a whole experiment; one trial takes --trace")
	}
	again, err := experiment.Rerun(ctx, c.Dir, experiment.Choice{Trial: *c.Trial, Mode: c.Mode, Rate: c.Rate, Row: c.Row}, c.Trace)
	if ctx.Err() != nil {
		return errors.New("interrupted, so there are no results")
	} else if err != nil {
		return err
	}
	fmt.Println(again.Story)
	if c.Trace != "" {
		fmt.Printf("Its events start at %s: skewmon check --rules %s %s\n",
			jsonl.FormatTime(sim.Origin), filepath.Join(c.Trace, experiment.RulesFile), filepath.Join(c.Trace, experiment.TraceFile))
	}
	if !again.Same {
		fmt.Println("Its row of", experiment.ResultsFile, "DIFFERS from the original, so this is not the same run.")
		return exitStatus(1)
	}
	fmt.Println("Its row of", experiment.ResultsFile, "is identical.")
	return nil
}

func (c *labReplayCommand) Run(ctx context.Context) error {
	if c.Trial != nil || c.Mode != "" || c.Rate != nil || c.Row != nil || c.Trace != "" {
		return c.runOne(ctx)
	}
	e, err := experiment.Load(c.Dir)
	if err != nil {
		return err
	}
	files, out := experiment.Repeatable(e.Engine), cmp.Or(c.Out, filepath.Join(c.Dir, "replay"))
	before := experiment.Digests(c.Dir, files)
	if err := c.run(ctx, e, out); err != nil {
		return err
	}
	after := experiment.Digests(out, files)
	var missing []string
	for _, name := range files {
		switch before[name] {
		case "":
			missing = append(missing, name)
		case after[name]:
			fmt.Println(name, "is identical.")
		default:
			fmt.Println(name, "DIFFERS from the original.")
			err = exitStatus(1)
		}
	}
	if missing != nil {
		return fmt.Errorf("%s has no %s, so the replay cannot be compared with it", c.Dir, strings.Join(missing, " or "))
	}
	return err
}

type labHostCommand struct {
	Listen          string `default:"127.0.0.1:7420" placeholder:"HOST:PORT" help:"Where to wait for 'skewmon lab run --hosts'."`
	Credentials     string `placeholder:"DIR" help:"The node folder from 'skewmon secure'. Callers then need TLS and the admin token."`
	SendCredentials string `placeholder:"DIR" help:"The send folder, with which the towers reach a secured cluster."`
	TowerPort       uint16 `placeholder:"N" help:"Give the processes of towers UDP ports from this one up. The default is any that are free."`
	Insecure        bool   `help:"Listen beyond loopback without credentials."`
}

func (c *labHostCommand) Run(ctx context.Context) (err error) {
	host := live.HostConfig{Credentials: c.SendCredentials, Port: int(c.TowerPort)}
	if host.Binary, err = os.Executable(); err != nil {
		return err
	}
	if host.Guard, err = secure.LoadNode(c.Credentials); err != nil {
		return err
	}
	if err := secure.CheckListen(c.Listen, host.Guard, c.Insecure); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	fmt.Println("Waiting for experiments on", listener.Addr())
	return host.Serve(ctx, listener)
}

type labTowersCommand struct{}

func (*labTowersCommand) Run() error { return live.Work() }
