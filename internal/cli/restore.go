package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
)

func init() { register("restore", "Make a node's folder from a backup.", &restoreCommand{}) }

type restoreCommand struct {
	Dir       string   `arg:"" type:"existingdir" help:"The folder that 'skewmon backup' made."`
	Data      string   `required:"" placeholder:"DIR" help:"The node's folder, which must be new or empty."`
	Advertise string   `default:"127.0.0.1:7411" placeholder:"HOST:PORT" help:"The address at which others will reach the node."`
	Peers     []string `placeholder:"HOST:PORT" help:"All nodes of the restored cluster, the same on each. Without it the node runs alone, with every shard."`
	Replace   bool     `help:"The old cluster is gone for good, so let its running clients go on with this one. Give it on every node or on none."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	from, err := backup.Open(c.Dir)
	if err != nil {
		return err
	}
	r := node.Restore{From: from, Address: c.Advertise, Dir: c.Data, Peers: c.Peers, Replaces: c.Replace}
	start := fmt.Sprintf("skewmon node --data %s --listen %s", c.Data, c.Advertise)
	if len(c.Peers) == 0 {
		r.Peers = []string{c.Advertise}
	} else {
		start += " --peers " + strings.Join(c.Peers, ",")
	}
	began, bytes := time.Now(), from.Bytes(r.Shards()...)
	if err := r.Run(ctx, showBytes("restored", bytes)); err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	fmt.Printf("Restored %d of %s as of %s: %s, copied and checked in %v.\n",
		len(r.Shards()), counted(len(from.Shards), "shard"), from.Time.Format(time.RFC3339), humanize.IBytes(uint64(bytes)), time.Since(began).Round(10*time.Millisecond))
	fmt.Printf("History beyond the node's --disk and --retain expires once it starts. To keep it all:\n  %s --disk 0 --retain 0\n", start)
	if !c.Replace {
		fmt.Println("The old cluster's running clients will refuse this one until they restart; see --replace.")
	}
	return nil
}
