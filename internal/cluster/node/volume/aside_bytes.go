package volume

import (
	"context"
	"path"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Only an operator deletes what a replica has set aside, so the node shows how much that is. It counts against the volume,
// as checkpoints do. Were it to count against --disk, one node's folder would expire history on all three.

const countAsideEvery = 2 * time.Second

// CountAside runs until ctx ends.
func (v *Volume) CountAside(ctx context.Context) {
	for again := true; again; again = ctxtime.Sleep(ctx, countAsideEvery) {
		var bytes uint64
		folders, _ := v.FS.Folders(v.Dir) // The replicas report a folder that cannot be read.
		for _, name := range folders {
			if strings.HasPrefix(name, "shard-") && strings.Contains(name, ".aside-") {
				bytes += vfs.TreeBytes(v.FS, path.Join(v.Dir, name))
			}
		}
		v.aside.Store(bytes)
	}
}
