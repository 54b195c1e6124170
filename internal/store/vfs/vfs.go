// Package vfs is the small filesystem that everything durable is written
// through. OS is the real one; Mem simulates power loss, damage and a full disk.
//
// Nothing is durable until it is synced: a file's bytes by File.Sync, and its
// name (creation, renaming or removal) by FS.SyncDir.
package vfs

import (
	"errors"
	"io"
	"syscall"
)

// FS is a tree of files with slash-separated names. It is safe for concurrent
// use. A missing file gives an error that matches fs.ErrNotExist.
type FS interface {
	// Create makes an empty file, in place of any that has the name.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// Remove deletes a file. Those who have it open can still read it.
	Remove(name string) error
	Rename(from, to string) error
	// List returns the sorted names of the files in dir, without subfolders.
	List(dir string) ([]string, error)
	// Folders returns the sorted names of dir's subfolders. It may leave out those with no files.
	Folders(dir string) ([]string, error)
	// MkdirAll makes dir and its parents, durably.
	MkdirAll(dir string) error
	SyncDir(dir string) error
	// Space returns how many bytes may still be written to the volume of dir, and its size.
	Space(dir string) (free, total int64, err error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the contents and the size durable. If it fails, what was written
	// since the last stays readable, but becomes durable only by being written again.
	Sync() error
	Size() (int64, error)
	Truncate(size int64) error
	// Allocate reserves space, growing the file with zeros to at least size.
	Allocate(size int64) error
}

// ErrDamaged marks data that fails its checksum, is cut short or cannot be read.
var ErrDamaged = errors.New("damaged data")

// IsFull reports whether err means that the disk has no room.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
