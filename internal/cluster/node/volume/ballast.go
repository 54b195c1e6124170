package volume

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/node/quota"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// To delete history takes some room, for a tick and a checkpoint. So a node whose volume is filling
// sets some aside in two files. The first goes as soon as the volume is full, so that the node goes on
// answering. Other files or idle ticks may use that up, so the second goes only once history is due to expire.
var ballastFiles = [...]string{"ballast-1", "ballast-2"}

// A volume is filling once it has room for under fillingAt of those.
const fillingAt = 32

const adjustEvery = 100 * time.Millisecond

// KeepBallast runs until ctx ends. due reports whether some history is to expire.
func (v *Volume) KeepBallast(ctx context.Context, due func() bool) {
	for again := true; again; again = ctxtime.Sleep(ctx, adjustEvery) {
		var held int64
		for i, name := range ballastFiles {
			held += v.adjustBallast(path.Join(v.Dir, name), func() bool { return i == 0 || due() })
		}
		v.ballast.Store(held)
	}
}

// adjustBallast returns the file's size. What fails is tried again at the next call.
func (v *Volume) adjustBallast(name string, mayGo func() bool) int64 {
	free, total, err := v.FS.Space(v.Dir)
	if err != nil {
		return 0
	}
	names, _ := v.FS.List(v.Dir)
	size, exists := int64(quota.Ballast(uint64(total))), slices.Contains(names, path.Base(name))
	switch full := free < size; {
	case exists && (free > 2*fillingAt*size || full && mayGo()):
		exists = v.FS.Remove(name) != nil
	case !exists && free < fillingAt*size && free > 4*size:
		exists = allocate(v.FS, name, size) == nil
	}
	if !exists {
		return 0
	}
	return size
}

func allocate(fsys vfs.FS, name string, size int64) error {
	f, err := fsys.Create(name)
	if err != nil {
		return err
	}
	if err := errors.Join(f.Allocate(size), f.Close()); err != nil {
		return errors.Join(err, fsys.Remove(name))
	}
	return nil
}
