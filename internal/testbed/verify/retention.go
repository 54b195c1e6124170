package verify

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// expiresFrom is the share of --disk, or of its volume, below which a node has no reason to expire anything.
// It begins at about 0.7, and the rest allows for what grows between two looks.
const expiresFrom = 0.6

// retention knows when the nodes' flags justify a 410.
type retention struct {
	retain time.Duration
	disk   uint64
	// began is before anything of this run was saved.
	began int64
	// filled says that some node has been seen to hold enough.
	filled atomic.Bool
}

// retentionOf reads the nodes' arguments, and assumes the documented defaults for the rest.
func retentionOf(args []string) (*retention, error) {
	flags := map[string]string{"--retain": "24h", "--disk": "10GiB", "--disk-limit": "0"}
	for i, arg := range args {
		name, value, joined := strings.Cut(arg, "=")
		if !joined && i+1 < len(args) {
			value = args[i+1]
		}
		flags[name] = value
	}
	retain, badRetain := time.ParseDuration(flags["--retain"])
	disk, badDisk := humanize.ParseBytes(flags["--disk"])
	limit, badLimit := humanize.ParseBytes(flags["--disk-limit"])
	if err := errors.Join(badRetain, badDisk, badLimit); err != nil {
		return nil, fmt.Errorf("the nodes' arguments: %w", err)
	}
	return &retention{began: towers.Now(), retain: cmp.Or(retain, math.MaxInt64), disk: min(cmp.Or(disk, math.MaxUint64), cmp.Or(limit, math.MaxUint64))}, nil
}

// mayHaveExpired reports whether the flags let the nodes drop what was saved since a time.
func (r *run) mayHaveExpired(ctx context.Context, since int64) bool {
	r.measureHistory(ctx)
	return r.retention.filled.Load() || time.Duration(towers.Now()-max(since, r.retention.began)) >= r.retention.retain
}

func (r *run) measureHistory(ctx context.Context) {
	for node := 0; node < len(r.addresses) && !r.retention.filled.Load(); node++ {
		var held float64
		most := r.retention.disk
		if r.cluster == nil {
			held = reportedHistory(ctx, r.nodeClients[node])
		} else {
			dir := r.cluster.Nodes[node].Dir
			_, volume, _ := vfs.OS{}.Space(dir) // A folder that is being wiped has none.
			held, most = float64(folderBytes(dir))-float64(vfs.Linked(dir)), min(most, cmp.Or(uint64(volume), most))
		}
		if held >= expiresFrom*float64(most) {
			r.retention.filled.Store(true)
		}
	}
}

func folderBytes(dir string) (bytes int64) {
	// Files expire while they are counted.
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// reportedHistory returns the bytes that a node says it keeps, or 0 if it does not answer.
func reportedHistory(ctx context.Context, c *client.Client) (bytes float64) {
	ctx, cancel := context.WithTimeout(ctx, readBackTimeout)
	defer cancel()
	body, err := c.Open(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return 0
	}
	defer body.Close()
	for lines := bufio.NewScanner(body); lines.Scan(); {
		if name, value, _ := strings.Cut(lines.Text(), " "); strings.HasPrefix(name, "skewmon_shard_history_bytes") {
			kept, _ := strconv.ParseFloat(value, 64)
			bytes += kept
		}
	}
	return bytes
}
