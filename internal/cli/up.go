package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/rules"
)

func init() { register("up", "Run a cluster on this machine until Ctrl-C.", &upCommand{}) }

const (
	maxLocalNodes = 64
	startTimeout  = 5 * time.Minute
)

type upCommand struct {
	Rules       string   `required:"" placeholder:"FILE" help:"The rules of a new cluster."`
	Data        string   `default:"skewmon-data" placeholder:"DIR" help:"Where the nodes keep their data and logs. A folder used before brings that cluster back. The default is ${default}."`
	Nodes       int      `placeholder:"N" help:"The size of a new cluster. The default is 3."`
	Port        int      `default:"7411" help:"The first node's port in a new cluster. Ports that are taken are replaced by free ones, as are all with 0."`
	Credentials string   `placeholder:"DIR" help:"The folder that 'skewmon secure' wrote, to turn on TLS and tokens."`
	Retain      string   `placeholder:"DURATION" help:"As for 'skewmon node'."`
	Disk        string   `placeholder:"SIZE" help:"As for 'skewmon node'."`
	JSON        bool     `help:"Print the nodes as one line of JSON once they are ready."`
	NodeFlags   []string `arg:"" optional:"" help:"Further flags for every node, after --."`
}

func (c *upCommand) Run(ctx context.Context) error {
	if c.Nodes < 0 || c.Nodes > maxLocalNodes {
		return fmt.Errorf("--nodes must be from 1 to %d", maxLocalNodes)
	}
	set, err := rules.Load(c.Rules)
	if err != nil {
		return err
	}
	config := local.Config{Dir: c.Data, Rules: c.Rules, Nodes: c.Nodes, Port: c.Port, Credentials: c.Credentials, Args: c.NodeFlags, Env: local.Settings()}
	for flag, value := range map[string]string{"--retain=": c.Retain, "--disk=": c.Disk} {
		if value != "" {
			config.Args = append(config.Args, flag+value)
		}
	}
	cluster, err := startCluster(ctx, config)
	if cluster == nil {
		return err
	}
	defer cluster.Close()
	if inForce, err := cluster.Client().RulesOf(ctx, 0, rules.DefaultPart); err == nil && inForce.Source != string(set.Part(rules.DefaultPart).Marshal()) {
		fmt.Fprintf(os.Stderr, "warning: the cluster in %s keeps its own rules, version %d, which differ from %s. Change them with 'skewmon rules apply'.\n",
			c.Data, inForce.Version, c.Rules)
	}
	if err := c.announce(cluster); err != nil {
		return err
	}
	return superviseNodes(ctx, cluster)
}

// startCluster returns neither a cluster nor an error after Ctrl-C.
func startCluster(ctx context.Context, config local.Config) (*local.Cluster, error) {
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	config.DividesVolume = true
	cluster, err := local.Start(starting, config)
	if ctx.Err() != nil {
		err = nil
	}
	return cluster, err
}

func (c *upCommand) announce(cluster *local.Cluster) error {
	type node struct {
		Address string `json:"address"`
		PID     int    `json:"pid"`
		Log     string `json:"log"`
	}
	var nodes []node
	for _, n := range cluster.Nodes {
		if slices.Contains(cluster.Members(), n) {
			nodes = append(nodes, node{n.Address, n.Process().PID(), n.Log})
		} else {
			fmt.Fprintf(os.Stderr, "Node %s was drained. It runs, so that 'skewmon cluster add' can take it back.\n", n.Address)
		}
	}
	url, curl := cluster.URL(), "curl"
	if c.JSON {
		return printJSON(map[string]any{"url": url, "nodes": nodes})
	}
	fmt.Printf("A cluster of %s is ready. Ctrl-C stops it, and keeps its data.\n\n", counted(len(nodes), "node"))
	for _, n := range nodes {
		fmt.Printf("  %s  pid %d  log %s\n", n.Address, n.PID, n.Log)
	}
	fmt.Printf("\nThe live page is at %s/\n\n", url)
	announceAddresses(os.Stdout, cluster)
	if c.Credentials != "" {
		read, _ := filepath.Abs(filepath.Join(c.Credentials, string(secure.Read)))
		curl += " --cacert " + shellWord(filepath.Join(read, secure.AuthorityFile)) + " -H @" + shellWord(filepath.Join(read, secure.HeaderFile))
		fmt.Printf("  export %s=%s\n", secure.Variable, shellWord(filepath.Join(filepath.Dir(read), string(secure.Admin))))
	}
	fmt.Printf("  %[1]s %[2]s/v1/status\n  %[1]s %[2]s/v1/verdicts\n  skewmon send EVENTS.jsonl\n  skewmon watch\n", curl, url)
	return nil
}

// announceAddresses tells how to point commands at a cluster that is not where they look.
func announceAddresses(out io.Writer, cluster *local.Cluster) {
	usual := []string{local.Loopback(defaultPort), local.Loopback(defaultPort + 1), local.Loopback(defaultPort + 2)}
	var addresses []string
	for _, n := range cluster.Members() {
		addresses = append(addresses, n.Address)
	}
	if !slices.Equal(addresses[:min(len(addresses), len(usual))], usual) {
		fmt.Fprintf(out, "  export SKEWMON_CLUSTER=%s\n", strings.Join(addresses, ","))
	}
}

// shellWord quotes s for a POSIX shell, if it needs that.
func shellWord(s string) string {
	if !strings.ContainsAny(s, " \t\n'\"\\$`!*?[]{}()<>|&;#~") {
		return s
	}
	return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'"
}

// superviseNodes reports nodes that end. It does not restart them, since ending
// one is how a user tries out a failure.
func superviseNodes(ctx context.Context, cluster *local.Cluster) error {
	ended := make(chan *local.Node, len(cluster.Nodes))
	for _, n := range cluster.Nodes {
		go func() {
			<-n.Process().Done()
			ended <- n
		}()
	}
	for range cluster.Nodes {
		select {
		case <-ctx.Done():
			return nil
		case n := <-ended:
			words := n.CommandLine()
			for i := range words {
				words[i] = shellWord(words[i])
			}
			fmt.Fprintf(os.Stderr, "Node %s has ended (%v); its log is %s. To bring it back:\n  %s\n",
				n.Address, cmp.Or(n.Process().Wait(), errors.New("stopped")), n.Log, strings.Join(words, " "))
		}
	}
	return errors.New("every node has ended")
}
