package vfs

import (
	"bytes"
	"errors"
	"io"
)

// linker is an FS that can give a file a second name. Truncating it under one name
// leaves the other's contents alone.
type linker interface {
	Link(from, to string) error
}

// Share gives a second name to the first size bytes of a file that is complete. Where the
// system allows, they take no more space. The new name is durable after SyncDir.
func Share(fsys FS, from, to string, size int64) error {
	if links, able := fsys.(linker); able && links.Link(from, to) == nil {
		return nil
	}
	return Copy(fsys, from, to, size)
}

// MergingName is a link that a crash during Merge may leave in the file's folder.
const MergingName = "merging"

// Merge frees a complete file's room, by making its name and its descriptor those of a twin. Reads may go on meanwhile.
// It does so only where the system allows, and if same accepts the twin, which by then has its second name.
func Merge(f File, twin string, same func(twin File) bool) (merged bool, _ error) {
	if shared, able := f.(interface {
		merge(string, func(File) bool) (bool, error)
	}); able {
		return shared.merge(twin, same)
	}
	return false, nil
}

// SameBytes reports whether the first size bytes of two files can be read, and are equal.
func SameBytes(a, b File, size int64) bool {
	const piece = 64 << 10
	x, y := make([]byte, piece), make([]byte, piece)
	for at := int64(0); at < size; at += piece {
		n := min(size-at, piece)
		if ReadFull(a, x[:n], at) != nil || ReadFull(b, y[:n], at) != nil || !bytes.Equal(x[:n], y[:n]) {
			return false
		}
	}
	return true
}

// Pin keeps an open file from being shredded under any other name that it was shared by, until it is closed.
func Pin(f File) {
	if shared, able := f.(interface{ pin() }); able {
		shared.pin()
	}
}

// Copy makes a synced file of another's first size bytes. Its name is durable after SyncDir.
func Copy(fsys FS, from, to string, size int64) error {
	source, err := fsys.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	f, err := fsys.Create(to)
	if err != nil {
		return err
	}
	copied, err := io.CopyBuffer(io.NewOffsetWriter(f, 0), io.NewSectionReader(source, 0, size), make([]byte, 1<<20))
	if err == nil && copied < size {
		err = ErrDamaged
	}
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// Empty deletes the files in a folder, which it creates if need be.
func Empty(fsys FS, dir string) error {
	if err := fsys.MkdirAll(dir); err != nil {
		return err
	}
	names, err := fsys.List(dir)
	for _, name := range names {
		err = errors.Join(err, fsys.Remove(dir+"/"+name))
	}
	return errors.Join(err, fsys.SyncDir(dir))
}
