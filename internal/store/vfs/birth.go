package vfs

import "slices"

// Birth returns when a folder was made, or 0 if the system does not say. Unlike the folder's other times
// it never changes, and no archive or copy keeps it. A snapshot of the whole disk does.
func Birth(fsys FS, dir string) int64 {
	if dated, able := fsys.(interface{ birth(dir string) int64 }); able {
		return dated.birth(dir)
	}
	return 0
}

// Changed returns when a file's contents, owner or name last changed, or 0. No archive or copy keeps that either.
func Changed(fsys FS, name string) int64 {
	if dated, able := fsys.(interface{ changed(name string) int64 }); able {
		return dated.changed(name)
	}
	return 0
}

// SetBirth gives every folder a time for Birth. Crash keeps it.
func (m *Mem) SetBirth(at int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.born = at
}

func (m *Mem) birth(string) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.born
}

// SetChanged gives every file a time for Changed. Crash keeps it.
func (m *Mem) SetChanged(at int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changedAt = at
}

func (m *Mem) changed(name string) int64 {
	if !slices.Contains(m.Names(), name) {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.changedAt
}
