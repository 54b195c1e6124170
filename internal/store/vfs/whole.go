package vfs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path"
	"syscall"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// Seal appends b's checksum to b.
func Seal(b []byte) []byte { return binary.LittleEndian.AppendUint32(b, varint.Sum(0, b)) }

// SealParts is Seal for the concatenation of parts, which it does not copy.
func SealParts(parts ...[]byte) [][]byte {
	var sum uint32
	for _, part := range parts {
		sum = varint.Sum(sum, part)
	}
	return append(parts, binary.LittleEndian.AppendUint32(nil, sum))
}

// Unseal checks and strips what Seal added.
func Unseal(b []byte) (data []byte, ok bool) {
	n := len(b) - crc32.Size
	if n < 0 || varint.Sum(0, b[:n]) != binary.LittleEndian.Uint32(b[n:]) {
		return nil, false
	}
	return b[:n], true
}

// ReadFull fills p from offset off. A file that ends too soon, or that the disk cannot read, is ErrDamaged.
func ReadFull(f io.ReaderAt, p []byte, off int64) error {
	n, err := f.ReadAt(p, off)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: the file ends before byte %d", ErrDamaged, off+int64(len(p)))
	case errors.Is(err, syscall.EIO):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// ReadAll returns the whole of an open file.
func ReadAll(f File) ([]byte, error) {
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	b := make([]byte, size)
	return b, ReadFull(f, b, 0)
}

// ReadFile returns the whole of the named file.
func ReadFile(fsys FS, name string) ([]byte, error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	b, err := ReadAll(f)
	return b, errors.Join(err, f.Close())
}

// ReadSealed returns the data of a file whose contents came from Seal.
func ReadSealed(fsys FS, name string) ([]byte, error) {
	b, err := ReadFile(fsys, name)
	if err != nil {
		return nil, err
	}
	data, ok := Unseal(b)
	if !ok {
		return nil, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	return data, nil
}

// WriteFile durably replaces the named file. A crash leaves the old contents
// or the new.
func WriteFile(fsys FS, name string, parts ...[]byte) error {
	temp := name + ".tmp"
	f, err := fsys.Create(temp)
	if err != nil {
		return err
	}
	for at := 0; len(parts) > 0 && err == nil; at, parts = at+len(parts[0]), parts[1:] {
		_, err = f.WriteAt(parts[0], int64(at))
	}
	if err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, fsys.Remove(temp))
	}
	if err := fsys.Rename(temp, name); err != nil {
		return err
	}
	return fsys.SyncDir(path.Dir(name))
}

// Resync makes durable the bytes from one offset to another, as they read now. Unlike
// Sync it also holds for those that an earlier process wrote, and failed to sync.
func Resync(f File, from, to int64) error {
	if _, err := io.Copy(io.NewOffsetWriter(f, from), io.NewSectionReader(f, from, to-from)); err != nil {
		return err
	}
	return f.Sync()
}

// RemoveIfExists deletes a file that may be missing.
func RemoveIfExists(fsys FS, name string) error {
	if err := fsys.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
