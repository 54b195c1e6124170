package backup

import (
	"errors"
	"fmt"
	"os"
	"path"

	"github.com/dustin/go-humanize"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

var disk vfs.OS

// FillFolder runs fill if a folder is new or empty, and empties it again if that fails. A file named marker is in it meanwhile.
func FillFolder(dir, marker string, fill func() error) error {
	if err := disk.MkdirAll(dir); err != nil {
		return err
	}
	names, err := contents(dir)
	if err != nil {
		return err
	}
	if len(names) > 0 {
		return fmt.Errorf("%s already holds %s, and nothing is ever overwritten; name a new or empty folder", dir, names[0])
	}
	// Of two commands that have both found it empty, one fails here.
	f, err := os.OpenFile(path.Join(dir, marker), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	err = errors.Join(f.Close(), disk.SyncDir(dir))
	if err == nil {
		err = fill()
	}
	if err != nil {
		if left := removeAllBut(dir, marker); left != nil {
			return errors.Join(err, left)
		}
	}
	return errors.Join(err, disk.Remove(f.Name()), disk.SyncDir(dir))
}

// contents leaves out what a fresh volume has.
func contents(dir string) (names []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if e.Name() != "lost+found" {
			names = append(names, e.Name())
		}
	}
	return names, err
}

func removeAllBut(dir, marker string) error {
	names, err := contents(dir)
	for _, name := range names {
		if name != marker {
			err = errors.Join(err, os.RemoveAll(path.Join(dir, name)))
		}
	}
	return err
}

// CheckRoom fails if a folder's volume is known to be too small.
func CheckRoom(dir string, bytes int64) error {
	if free, _, err := disk.Space(dir); err == nil && free < bytes {
		return fmt.Errorf("%s has room for %s, and needs %s", dir, humanize.IBytes(uint64(free)), humanize.IBytes(uint64(bytes)))
	}
	return nil
}

// writeFile makes a durable file of the pieces that read puts in the buffer, and returns its checksum.
func writeFile(name string, size int64, buffer []byte, read func(piece []byte, offset int64) error) (sum uint32, err error) {
	if err := disk.MkdirAll(path.Dir(name)); err != nil {
		return 0, err
	}
	f, err := disk.Create(name)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	for offset := int64(0); offset < size; offset += int64(len(buffer)) {
		piece := buffer[:min(size-offset, int64(len(buffer)))]
		if err := read(piece, offset); err != nil {
			return 0, err
		}
		if _, err := f.WriteAt(piece, offset); err != nil {
			return 0, err
		}
		sum = varint.Sum(sum, piece)
	}
	return sum, errors.Join(f.Sync(), disk.SyncDir(path.Dir(name)))
}
