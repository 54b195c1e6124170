package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func init() { register("cluster", "List, add, drain or replace a cluster's nodes.", &clusterCommand{}) }

const (
	// movePoll is how often a change is asked whether it has finished.
	movePoll = 200 * time.Millisecond
	// restartPatience is how long no node may answer meanwhile. Bridges all restart as soon as a lost node is replaced.
	restartPatience = 15 * time.Second
)

type clusterCommand struct {
	List    clusterList    `cmd:"" help:"Show the nodes and the shards that each holds."`
	Add     clusterAdd     `cmd:"" help:"Add running nodes, split shards for them, and move a share of the replicas to them."`
	Drain   clusterDrain   `cmd:"" help:"Move every replica off a node, and remove it."`
	Replace clusterReplace `cmd:"" help:"Move a node's replicas to a new node, and remove the old one, which may be dead."`
}

type rosterFlags struct {
	clusterFlags
	JSON bool `help:"Print JSON."`
}

type clusterList struct{ rosterFlags }

func (c *clusterList) Run(ctx context.Context) error { return c.change(ctx, node.Change{}) }

type clusterAdd struct {
	rosterFlags
	Nodes []string `arg:"" help:"The new nodes' addresses."`
}

func (c *clusterAdd) Run(ctx context.Context) error {
	return c.change(ctx, node.Change{Add: strings.Join(c.Nodes, ",")}, c.Nodes...)
}

type clusterDrain struct {
	rosterFlags
	Node string `arg:"" help:"The address of the node to remove."`
}

func (c *clusterDrain) Run(ctx context.Context) error {
	return c.change(ctx, node.Change{Drain: c.Node}, c.Node)
}

type clusterReplace struct {
	rosterFlags
	Old string `arg:"" help:"The address of the node to remove."`
	New string `arg:"" help:"The new node's address."`
}

func (c *clusterReplace) Run(ctx context.Context) error {
	return c.change(ctx, node.Change{Add: c.New, Drain: c.Old}, c.Old, c.New)
}

// change asks for a change, if any, waits until its shards have moved, and prints
// the roster. The cluster goes on with a change if the command is interrupted.
func (f *rosterFlags) change(ctx context.Context, change node.Change, addresses ...string) error {
	// Without one of its addresses, a change would be a different one.
	if slices.ContainsFunc(addresses, func(address string) bool { return strings.Trim(address, ", \t") == "" }) {
		return errors.New("an address is empty: give each node as HOST:PORT")
	}
	cluster, err := f.connect()
	if err != nil {
		return err
	}
	var (
		roster   placement.Roster
		changing = change != node.Change{}
	)
	if body, _ := json.Marshal(change); changing {
		err = cluster.Call(ctx, http.MethodPost, node.ClusterPath, body, &roster)
	} else {
		err = cluster.Call(ctx, http.MethodGet, node.ClusterPath, nil, &roster)
	}
	for told, heard := 0, time.Now(); err == nil && changing && roster.Moving() > 0; {
		if moving := roster.Moving(); moving != told {
			told = moving
			fmt.Fprintf(os.Stderr, "Moving %s...\n", counted(moving, "shard"))
		}
		time.Sleep(movePoll)
		var next placement.Roster
		err = cluster.Call(ctx, http.MethodGet, node.ClusterPath, nil, &next)
		refusal, refused := errors.AsType[*api.Error](err)
		if err == nil || refused {
			heard = time.Now()
		}
		restarting := err != nil && !refused && ctx.Err() == nil && time.Since(heard) < restartPatience
		if restarting || refused && refusal.Code.Temporary() {
			next, err = roster, nil
		}
		roster = next
	}
	if err != nil {
		return f.advise(err)
	}
	if f.JSON {
		return printJSON(roster)
	}
	return printRoster(&roster)
}

func printRoster(roster *placement.Roster) error {
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(out, "NODE\tSHARDS\t")
	for _, member := range roster.Members {
		var held, leaving []int
		for shard, seats := range roster.Shards {
			if slices.Contains(seats.Holders, member.ID) {
				held = append(held, shard)
			} else if slices.Contains(seats.Leaving, member.ID) {
				leaving = append(leaving, shard)
			}
		}
		note := ""
		if len(leaving) > 0 {
			note = fmt.Sprint("handing over ", leaving)
		}
		fmt.Fprintf(out, "%s\t%v\t%s\n", printable(member.Address), held, note)
	}
	return out.Flush()
}
