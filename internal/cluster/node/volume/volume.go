// Package volume looks after what a node's folder holds beside its replicas: its lock, its roster, an order to trust it, its ballast, and what was set aside.
package volume

import (
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Volume is the disk under a node's folder.
type Volume struct {
	FS  vfs.FS
	Dir string

	ballast atomic.Int64
	aside   atomic.Uint64
}

// Ballast returns the size of the files that will go once the volume is full.
func (v *Volume) Ballast() int64 { return v.ballast.Load() }

// Aside returns the size of the folders that replicas have set aside.
func (v *Volume) Aside() uint64 { return v.aside.Load() }
