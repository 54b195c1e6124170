package host

import (
	"context"
	"encoding/binary"

	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// markKey holds the number of the newest backup, whose copy of the log ends at the entry that wrote it.
const markKey = "backup"

// Mark returns the shard's newest, and its entry. Both are 0 before the first backup.
func (g *Group) Mark() (mark, index uint64) {
	value, _, index := g.Machine.Written(markKey)
	mark, _ = binary.Uvarint(value)
	return mark, index
}

// RaiseMark returns once the replica has applied that mark, or a later one.
func (g *Group) RaiseMark(ctx context.Context, mark uint64) error {
	for {
		value, version := g.Machine.Get(markKey)
		if has, _ := binary.Uvarint(value); has >= mark {
			return nil
		}
		put := entry.Put{Key: markKey, Value: binary.AppendUvarint(nil, mark), IfVersion: version}
		if err := g.commit(ctx, g.Build(func(b *entry.Builder) { b.Put(put) }), func(*shard.Outcome) {}); err != nil {
			return err
		}
	}
}
