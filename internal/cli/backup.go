package cli

import (
	"context"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/skewmon/skewmon/internal/cluster/node/backup"
)

func init() {
	register("backup", "Copy one moment of a running cluster into a folder.", &backupCommand{})
}

type backupCommand struct {
	clusterFlags
	Dir  string `arg:"" help:"A new or empty folder."`
	Rate string `default:"32MiB" help:"The most to read from each node in a second; 0 for no limit, which delays verdicts."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	rate, err := parseSize("--rate", c.Rate)
	if err != nil {
		return err
	}
	if rate > 0 && rate < 1<<10 || rate > math.MaxInt64 {
		return fmt.Errorf("--rate is %q; give a size such as 20MB or 1GiB, or 0", c.Rate)
	}
	cluster, err := c.connect()
	if err != nil {
		return err
	}
	var progress func(int)
	began := time.Now()
	b, err := backup.Take(ctx, cluster, c.Dir, backup.Options{
		Rate:     int64(rate),
		Began:    func(bytes int64) { progress = showBytes("copied", bytes) },
		Progress: func(bytes int) { progress(bytes) },
		Warn:     func(err error) { fmt.Fprintf(os.Stderr, "%v; trying another replica\n", err) },
	})
	if err != nil {
		return fmt.Errorf("no backup was made: %w", c.advise(err))
	}
	var bytes int64
	for shard := range b.Shards {
		bytes += b.Bytes(shard)
	}
	fmt.Printf("Backed up the cluster as of %s to %s: %s, %s, copied and checked in %v.\n",
		b.Time.Format(time.RFC3339), c.Dir, counted(len(b.Shards), "shard"), humanize.IBytes(uint64(bytes)), time.Since(began).Round(10*time.Millisecond))
	return nil
}
