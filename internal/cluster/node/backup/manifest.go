package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

const (
	// manifestName is written last, and unfinishedName is there until then.
	manifestName, unfinishedName = "backup.json", "unfinished"
	format                       = 1
)

// Backup is a folder that Take has filled.
type Backup struct {
	Moment
	Shards []Shard `json:"shards"`

	dir string
}

// Shard is one replica's checkpoint, and its log up to the Last entry.
type Shard struct {
	Last  uint64 `json:"last"`
	Files []File `json:"files"`
}

// File is one of a Shard's.
type File struct {
	replica.Part
	Sum uint32 `json:"crc32c"`
}

// manifest is the stored form of a Backup.
type manifest struct {
	Format int             `json:"format"`
	Sum    uint32          `json:"crc32c"`
	Backup json.RawMessage `json:"backup"`
}

func shardDir(dir string, shard int) string { return path.Join(dir, fmt.Sprint("shard-", shard)) }

func (b *Backup) save() error {
	body, err := json.Marshal(b)
	if err != nil {
		return err
	}
	text, err := json.Marshal(manifest{format, varint.Sum(0, body), body})
	if err != nil {
		return err
	}
	return vfs.WriteFile(disk, path.Join(b.dir, manifestName), append(text, '\n'))
}

// Open reads a backup's manifest, and checks that each file is there at its size. It writes nothing.
func Open(dir string) (*Backup, error) {
	b := &Backup{dir: dir}
	if _, err := os.Stat(path.Join(dir, unfinishedName)); err == nil {
		return nil, fmt.Errorf("the backup in %s was cut off, or is still being taken", dir)
	}
	text, err := os.ReadFile(path.Join(dir, manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not the whole of a folder that `skewmon backup` made: it has no %s", dir, manifestName)
	} else if err != nil {
		return nil, err
	}
	if err := b.parse(text); err != nil {
		return nil, err
	}
	for shard := range b.Shards {
		for _, f := range b.Shards[shard].Files {
			if err := b.checkSize(shard, f); err != nil {
				return nil, err
			}
		}
	}
	return b, nil
}

func (b *Backup) parse(text []byte) error {
	var m manifest
	if err := json.Unmarshal(text, &m); err != nil {
		return damaged(manifestName, "cannot be read: %v", err)
	}
	if m.Format != format {
		return fmt.Errorf("the backup has format %d, and this release reads only %d", m.Format, format)
	}
	if varint.Sum(0, m.Backup) != m.Sum {
		return damaged(manifestName, "fails its checksum")
	}
	switch err := json.Unmarshal(m.Backup, b); {
	case b.Protocol > transport.Version:
		return fmt.Errorf("a later release, %s, made the backup; restore it with that one or a newer", b.Release)
	case err != nil:
		return damaged(manifestName, "cannot be read: %v", err)
	case b.Roster == nil || len(b.Shards) == 0 || len(b.Shards) != len(b.Roster.Shards):
		return damaged(manifestName, "does not list every shard")
	}
	return nil
}

func damaged(name, how string, args ...any) error {
	return fmt.Errorf("the backup is damaged: %s %s", name, fmt.Sprintf(how, args...))
}

func (b *Backup) checkSize(shard int, f File) error {
	if !filepath.IsLocal(f.Name) {
		return damaged(manifestName, "names %q, which is outside it", f.Name)
	}
	name := path.Join(shardDir(b.dir, shard), f.Name)
	switch info, err := os.Stat(name); {
	case errors.Is(err, fs.ErrNotExist):
		return damaged(name, "is missing")
	case err != nil:
		return err
	case info.Size() != f.Size:
		return damaged(name, "has %d bytes, not %d", info.Size(), f.Size)
	}
	return nil
}

// Bytes returns the size of the given shards.
func (b *Backup) Bytes(shards ...int) (sum int64) {
	for _, shard := range shards {
		for _, f := range b.Shards[shard].Files {
			sum += f.Size
		}
	}
	return sum
}
