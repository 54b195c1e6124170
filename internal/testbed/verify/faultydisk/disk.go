// Package faultydisk wraps a node's real filesystem, so that a fault check can
// make it slow or full, or cut its power. Only `skewmon verify` starts nodes on it.
package faultydisk

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Disk is a vfs.FS that remembers how to undo what has not been synced.
type Disk struct {
	vfs.FS
	syncDelay atomic.Int64
	full      atomic.Bool
	// affected counts the operations that were delayed or refused.
	affected atomic.Int64
	// power is held shared by every change, and for good once it is cut.
	power sync.RWMutex

	mu    sync.Mutex
	files map[string]*unsynced
}

// unsynced lists a file's writes since its last sync, oldest first.
type unsynced struct {
	mu     sync.Mutex
	writes []write
	// synced counts the writes that have left the list.
	synced int
}

// write holds what a write replaced.
type write struct {
	at, oldSize int64
	old         []byte
	length      int
}

// New wraps a filesystem.
func New(inner vfs.FS) *Disk { return &Disk{FS: inner, files: map[string]*unsynced{}} }

func (d *Disk) refuse(op, name string) error {
	if !d.full.Load() {
		return nil
	}
	d.affected.Add(1)
	return &fs.PathError{Op: op, Path: name, Err: syscall.ENOSPC}
}

// changeNames runs an operation on names together with its effect on the table.
func (d *Disk) changeNames(change func() error) error {
	d.power.RLock()
	defer d.power.RUnlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	return change()
}

func (d *Disk) open(name string, open func(string) (vfs.File, error), fresh bool) (opened vfs.File, err error) {
	err = d.changeNames(func() error {
		inner, err := open(name)
		if err != nil {
			return err
		}
		if fresh || d.files[name] == nil {
			d.files[name] = &unsynced{}
		}
		opened = &file{inner, d, name, d.files[name]}
		return nil
	})
	return opened, err
}

// Create implements vfs.FS.
func (d *Disk) Create(name string) (vfs.File, error) {
	if err := d.refuse("create", name); err != nil {
		return nil, err
	}
	return d.open(name, d.FS.Create, true)
}

// Open implements vfs.FS.
func (d *Disk) Open(name string) (vfs.File, error) { return d.open(name, d.FS.Open, false) }

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	return d.changeNames(func() error {
		delete(d.files, name)
		return d.FS.Remove(name)
	})
}

// Rename implements vfs.FS.
func (d *Disk) Rename(from, to string) error {
	return d.changeNames(func() error {
		if err := d.FS.Rename(from, to); err != nil {
			return err
		}
		d.files[to] = d.files[from]
		delete(d.files, from)
		return nil
	})
}

// Link gives a file a second name, if the filesystem can.
func (d *Disk) Link(from, to string) error {
	links, able := d.FS.(interface{ Link(from, to string) error })
	if !able {
		return errors.ErrUnsupported
	}
	return d.changeNames(func() error {
		d.files[to] = d.files[from]
		return links.Link(from, to)
	})
}

type file struct {
	vfs.File
	disk     *Disk
	name     string
	unsynced *unsynced
}

// ReadAt waits for power too, or the node would see its writes being undone.
func (f *file) ReadAt(b []byte, at int64) (int, error) {
	f.disk.power.RLock()
	defer f.disk.power.RUnlock()
	return f.File.ReadAt(b, at)
}

func (f *file) WriteAt(b []byte, at int64) (int, error) {
	if err := f.disk.refuse("write", f.name); err != nil {
		return 0, err
	}
	f.disk.power.RLock()
	defer f.disk.power.RUnlock()
	f.unsynced.mu.Lock()
	defer f.unsynced.mu.Unlock()
	size, err := f.Size()
	if err != nil {
		return 0, err
	}
	old := make([]byte, max(min(size-at, int64(len(b))), 0))
	if _, err := f.File.ReadAt(old, at); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	f.unsynced.writes = append(f.unsynced.writes, write{at, size, old, len(b)})
	return f.File.WriteAt(b, at)
}

func (f *file) Allocate(size int64) error {
	if err := f.disk.refuse("allocate", f.name); err != nil {
		return err
	}
	return f.File.Allocate(size)
}

func (f *file) Sync() error {
	u := f.unsynced
	u.mu.Lock()
	covered := u.synced + len(u.writes)
	u.mu.Unlock()
	if delay := f.disk.syncDelay.Load(); delay > 0 {
		f.disk.affected.Add(1)
		time.Sleep(time.Duration(delay))
	}
	if err := f.File.Sync(); err != nil {
		return err
	}
	// If the power went first, the caller must never learn that the sync ended.
	f.disk.power.RLock()
	defer f.disk.power.RUnlock()
	u.mu.Lock()
	defer u.mu.Unlock()
	if covered > u.synced {
		u.writes, u.synced = slices.Delete(u.writes, 0, covered-u.synced), covered
	}
	return nil
}

// cutPower blocks every further change, and undoes the writes that were not
// synced. The oldest of each file is torn: its first half stays. It returns the
// number of bytes lost. Names are left as they are.
func (d *Disk) cutPower() (lost int64, err error) {
	d.power.Lock()
	for name, u := range d.files {
		if u == nil || len(u.writes) == 0 {
			continue
		}
		f, err := d.FS.Open(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return lost, err
		}
		for i, w := range slices.Backward(u.writes) {
			kept := 0
			if i == 0 {
				kept = w.length / 2
			}
			err = errors.Join(err, w.undo(f, kept))
			lost += int64(w.length - kept)
		}
		if err = errors.Join(err, f.Close()); err != nil {
			return lost, err
		}
	}
	return lost, nil
}

// undo takes back all but the first kept bytes of the write.
func (w write) undo(f vfs.File, kept int) error {
	if kept < len(w.old) {
		if _, err := f.WriteAt(w.old[kept:], w.at+int64(kept)); err != nil {
			return err
		}
	}
	if w.at+int64(w.length) > w.oldSize {
		return f.Truncate(max(w.oldSize, w.at+int64(kept)))
	}
	return nil
}
