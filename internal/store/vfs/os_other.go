//go:build !linux

package vfs

func (f osFile) Allocate(size int64) error { return f.grow(size) }

func (f osFile) unlinked() bool { return f.unlinkedByStat() }
