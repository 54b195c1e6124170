package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func init() {
	register("rules", "Check and test a rules file, and show or change a cluster's rules.", &struct {
		Check  rulesCheckCommand  `cmd:"" help:"List every mistake in a rules file."`
		Test   rulesTestCommand   `cmd:"" help:"Run rules against written examples, with no server. Exits 1 if any fails."`
		Apply  rulesApplyCommand  `cmd:"" help:"Replace a running cluster's rules and topology, all or nothing."`
		Status rulesStatusCommand `cmd:"" help:"Show for each rule whether all its predicates are clear, and since when."`
		Show   rulesShowCommand   `cmd:"" help:"Print a running cluster's rules, as a rules file."`
	}{})
}

func describeRules(set *rules.Set) string {
	return fmt.Sprintf("%s, %s, epsilon %v", counted(len(set.Rules), "rule"), counted(len(set.AllEdges()), "edge"), set.Epsilon)
}

type rulesCheckCommand struct {
	File  string `arg:"" help:"The rules file."`
	Print bool   `help:"Print the rules as they were understood, with the topology inline."`
}

func (c *rulesCheckCommand) Run() error {
	set, err := rules.Load(c.File)
	switch {
	case err != nil:
	case c.Print:
		_, err = os.Stdout.Write(set.Marshal())
	default:
		fmt.Printf("%s is valid: %s.\n", c.File, describeRules(set))
	}
	return err
}

type rulesTestCommand struct {
	Files []string `arg:"" name:"file" help:"Files of examples."`
	Rules string   `placeholder:"FILE" help:"The rules to test, in place of those that each file names."`
}

func (c *rulesTestCommand) Run() error {
	passed, failed := 0, 0
	for _, file := range c.Files {
		set, examples, err := check.LoadExamples(file, c.Rules)
		if err != nil {
			return err
		}
		for _, e := range examples {
			surprises, err := e.Play(set)
			if err != nil {
				return fmt.Errorf("%s: %w", file, err)
			}
			if len(surprises) == 0 {
				passed++
				fmt.Println("ok   ", printable(e.Name))
				continue
			}
			failed++
			fmt.Printf("FAIL  %s (%s:%d)\n", printable(e.Name), file, e.Line)
			printSurprises(surprises)
		}
	}
	if fmt.Printf("%d passed, %d failed.\n", passed, failed); failed > 0 {
		return exitStatus(1)
	}
	return nil
}

func printSurprises(surprises []check.Surprise) {
	for _, s := range surprises {
		evidence := "None of its predicates has events from all of its processes."
		if s.Evidence != nil {
			evidence = describeVerdict(s.Evidence)
		}
		fmt.Printf("      %s is %s, not %s:\n      %s\n", s.Rule, s.Got, s.Want, evidence)
	}
}

type rulesApplyCommand struct {
	clusterFlags
	File      string   `arg:"" help:"The rules file. Its topology is sent with it."`
	From      api.Time `placeholder:"TIME" help:"Apply from this RFC 3339 time. The default is as soon as possible."`
	IfVersion uint64   `placeholder:"N" help:"Refuse unless this is the newest version, pending or not."`
	Without   []int    `name:"without-shard" placeholder:"N" help:"Go on though this shard is lost. If it runs after all, it judges by the old rules until it hears of the change."`
	JSON      bool     `help:"Print the answer as JSON."`
}

func (c *rulesApplyCommand) Run(ctx context.Context) error {
	set, err := rules.Load(c.File)
	if err != nil {
		return err
	}
	cluster, err := c.connect()
	if err != nil {
		return err
	}
	defer cluster.Close()
	applied, err := cluster.ApplyRules(ctx, set.Marshal(), c.From, c.IfVersion, c.Without...)
	switch {
	case err != nil:
	case c.JSON:
		err = json.NewEncoder(os.Stdout).Encode(applied)
	default:
		fmt.Printf("%s: %s.\n", describeVersion(applied), describeRules(set))
		for _, s := range applied.Shards {
			if s.From != applied.From {
				fmt.Printf("Shard %d had judged further, and applies it from %v.\n", s.Shard, s.From)
			}
		}
		for _, shard := range applied.Unreached {
			fmt.Printf("Shard %d was not reached. It takes this version when it is back.\n", shard)
		}
	}
	return err
}

func describeVersion(v api.RulesVersion) string {
	if v.From == 0 {
		return fmt.Sprintf("Version %d", v.Version)
	}
	return fmt.Sprintf("Version %d applies from %v", v.Version, v.From)
}

type rulesShowCommand struct {
	clusterFlags
	JSON bool `help:"Print the version and the source as JSON."`
}

func (c *rulesShowCommand) Run(ctx context.Context) error {
	cluster, err := c.connect()
	if err != nil {
		return err
	}
	defer cluster.Close()
	current, err := cluster.Rules(ctx)
	switch {
	case err != nil:
	case c.JSON:
		err = json.NewEncoder(os.Stdout).Encode(current)
	default:
		_, err = fmt.Printf("# %s\n%s", describeVersion(current.RulesVersion), current.Source)
	}
	return err
}
