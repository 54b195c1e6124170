package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func init() {
	register("rules", "Check and test a rules file, and show or change a cluster's rules.", &struct {
		Check  rulesCheckCommand  `cmd:"" help:"List every mistake in a rules file."`
		Test   rulesTestCommand   `cmd:"" help:"Run rules against written examples, with no server. Exits 1 if any fails."`
		Apply  rulesApplyCommand  `cmd:"" help:"Replace one set of a running cluster's rules and topologies, all or nothing."`
		Status rulesStatusCommand `cmd:"" help:"Show for each rule whether all its predicates are clear, and since when."`
		Show   rulesShowCommand   `cmd:"" help:"Print a running cluster's rules, as a rules file."`
	}{})
}

func describeRules(set *rules.Set) string {
	text := counted(len(set.Rules), "rule") + ", " + counted(len(set.AllEdges()), "edge")
	if set.Epsilon == 0 {
		return text
	}
	return fmt.Sprintf("%s, epsilon %v", text, set.Epsilon)
}

type rulesCheckCommand struct {
	File  string `arg:"" help:"The rules file."`
	Print bool   `help:"Print the rules as they were understood, with the topology inline."`
	Set   string `placeholder:"NAME" default:"default" help:"Check it as the file of this set, which needs no epsilon."`
}

func (c *rulesCheckCommand) Run() error {
	set, err := rules.LoadPart(c.File, c.Set)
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
	Set       string   `placeholder:"NAME" default:"default" help:"Replace only this set's rules and topologies. Without it, the set ${default}, which also has the cluster's settings."`
	DryRun    bool     `help:"Only list what would be added, changed and removed."`
	From      api.Time `placeholder:"TIME" help:"Apply from this RFC 3339 time. The default is now."`
	IfVersion uint64   `placeholder:"N" help:"Refuse unless this is the newest version, pending or not."`
	Without   []int    `name:"without-shard" placeholder:"N" help:"Go on though this shard is lost. If it runs after all, it judges by the old rules until it hears of the change."`
	JSON      bool     `help:"Print the answer as JSON."`
}

func (c *rulesApplyCommand) Run(ctx context.Context) error {
	if err := rules.CheckPartName(c.Set); err != nil {
		return err
	}
	set, err := rules.LoadPart(c.File, c.Set)
	if err != nil {
		return err
	}
	cluster, err := c.connect()
	if err != nil {
		return err
	}
	defer cluster.Close()
	applied, err := cluster.ApplySet(ctx, set.Marshal(), client.Change{Set: c.Set, From: c.From, IfVersion: c.IfVersion, Without: c.Without, DryRun: c.DryRun})
	switch {
	case err != nil:
	case c.JSON:
		err = json.NewEncoder(os.Stdout).Encode(applied)
	case c.DryRun:
		fmt.Printf("Dry run against version %d: %s. Nothing was changed.\n", applied.Version, describeRules(set))
		printChanges(c.Set, applied.Changes)
	default:
		fmt.Printf("%s: %s.\n", describeVersion(applied.RulesVersion), describeRules(set))
		printChanges(c.Set, applied.Changes)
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

func printChanges(set string, changes []rules.Change) {
	switch {
	case changes == nil:
		fmt.Println("The node could not list the changes.")
	case len(changes) == 0:
		fmt.Printf("No changes in the set %s.\n", set)
	default:
		fmt.Printf("Changes in the set %s:\n", set)
	}
	for _, change := range changes {
		fmt.Println(" ", printable(change.String()))
	}
}

func describeVersion(v api.RulesVersion) string {
	if v.From == 0 {
		return fmt.Sprintf("Version %d", v.Version)
	}
	return fmt.Sprintf("Version %d applies from %v", v.Version, v.From)
}

type rulesShowCommand struct {
	clusterFlags
	Set     *string `placeholder:"NAME" help:"Print only this set, as its own file."`
	Version *uint64 `placeholder:"N" help:"Print this earlier version."`
	JSON    bool    `help:"Print the version and the source as JSON."`
}

func (c *rulesShowCommand) Run(ctx context.Context) error {
	set, version := "", uint64(0)
	if c.Set != nil {
		if set = *c.Set; rules.CheckPartName(set) != nil {
			return rules.CheckPartName(set)
		}
	}
	if c.Version != nil {
		if version = *c.Version; version == 0 {
			return errors.New("versions are numbered from 1")
		}
	}
	cluster, err := c.connect()
	if err != nil {
		return err
	}
	defer cluster.Close()
	current, err := cluster.RulesOf(ctx, version, set)
	switch {
	case err != nil:
	case c.JSON:
		err = json.NewEncoder(os.Stdout).Encode(current)
	default:
		_, err = fmt.Printf("# %s\n%s", describeVersion(current.RulesVersion), current.Source)
	}
	return err
}
