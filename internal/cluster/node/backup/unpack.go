package backup

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Related reports whether two shards have split from one, and so may have history in common.
func (b *Backup) Related(shard, other int) bool {
	return slices.Min(b.Roster.Lineage(shard)) == slices.Min(b.Roster.Lineage(other))
}

// LeastRoom is Bytes, but for all that related shards might share.
func (b *Backup) LeastRoom(shards ...int) (sum int64) {
	largest := map[int]int64{}
	for _, shard := range shards {
		founder := slices.Min(b.Roster.Lineage(shard))
		more := max(b.Bytes(shard)-largest[founder], 0)
		sum, largest[founder] = sum+more, largest[founder]+more
	}
	return sum
}

// CopyShard copies and checks a shard's files. They share what they can with those in the folders of its relatives.
func (b *Backup) CopyShard(ctx context.Context, shard int, to string, relatives []string, progress func(bytes int)) error {
	if len(relatives) == 0 {
		return b.copyFiles(ctx, shard, to, progress, func(File) error { return nil })
	}
	log, err := replica.RealignCopy(disk, to, relatives)
	if err != nil {
		return err
	}
	defer log.Close()
	var names []string
	for _, f := range b.Shards[shard].Files {
		names = append(names, path.Base(f.Name))
	}
	if err := b.copyFiles(ctx, shard, to, progress, func(f File) error {
		for i := 0; i < len(relatives) && spool.IsFull(path.Base(f.Name), names); i++ {
			mergeFull(path.Join(to, f.Name), path.Join(relatives[i], f.Name), f.Size)
		}
		return log.Take()
	}); err != nil {
		return err
	}
	return log.Finish(b.Shards[shard].Last)
}

// mergeFull gives up a spool's full file for a link to a twin, if that is full too, and equal. A failure costs only room.
func mergeFull(name, twin string, size int64) {
	beside, _ := disk.List(path.Dir(twin))
	f, err := disk.Open(name)
	if err != nil {
		return
	}
	defer f.Close()
	_, _ = vfs.Merge(f, twin, func(theirs vfs.File) bool {
		length, _ := theirs.Size()
		return spool.IsFull(path.Base(twin), beside) && length == size && vfs.SameBytes(f, theirs, size)
	})
}

func (b *Backup) copyFiles(ctx context.Context, shard int, to string, progress func(bytes int), afterEach func(File) error) error {
	buffer := make([]byte, maxPiece)
	for _, f := range b.Shards[shard].Files {
		from, err := os.Open(path.Join(shardDir(b.dir, shard), f.Name))
		if err != nil {
			return err
		}
		sum, err := writeFile(path.Join(to, f.Name), f.Size, buffer, func(piece []byte, offset int64) error {
			progress(len(piece))
			return errors.Join(context.Cause(ctx), vfs.ReadFull(from, piece, offset))
		})
		if err := errors.Join(err, from.Close()); err != nil {
			return err
		}
		if sum != f.Sum {
			return damaged(from.Name(), "fails its checksum")
		}
		if err := afterEach(f); err != nil {
			return err
		}
	}
	return nil
}
