//go:build !linux && !darwin

package vfs

import "errors"

// Space implements FS.
func (OS) Space(string) (free, total int64, err error) { return 0, 0, errors.ErrUnsupported }

// Linked returns 0, since no files are shared on this system.
func Linked(string) uint64 { return 0 }
