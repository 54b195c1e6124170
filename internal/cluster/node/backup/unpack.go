package backup

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Related reports whether two shards have split from one, and so may have history in common.
func (b *Backup) Related(shard, other int) bool {
	return slices.Min(b.Roster.Lineage(shard)) == slices.Min(b.Roster.Lineage(other))
}

// LeastRoom is Bytes, but for all that the logs of related shards might share.
func (b *Backup) LeastRoom(shards ...int) (sum int64) {
	longest := map[int]int64{}
	for _, shard := range shards {
		founder, log := slices.Min(b.Roster.Lineage(shard)), int64(0)
		for _, f := range b.Shards[shard].Files {
			if f.InLog() {
				log += f.Size
			}
		}
		sum += b.Bytes(shard) - min(log, longest[founder])
		longest[founder] = max(log, longest[founder])
	}
	return sum
}

// CopyShard copies and checks a shard's files. Its log shares what it can with those in the folders of its relatives.
func (b *Backup) CopyShard(ctx context.Context, shard int, to string, relatives []string, progress func(bytes int)) error {
	if len(relatives) == 0 {
		return b.copyFiles(ctx, shard, to, progress, func() error { return nil })
	}
	log, err := replica.RealignCopy(disk, to, relatives)
	if err != nil {
		return err
	}
	defer log.Close()
	if err := b.copyFiles(ctx, shard, to, progress, log.Take); err != nil {
		return err
	}
	return log.Finish(b.Shards[shard].Last)
}

func (b *Backup) copyFiles(ctx context.Context, shard int, to string, progress func(bytes int), afterEach func() error) error {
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
		if err := afterEach(); err != nil {
			return err
		}
	}
	return nil
}
