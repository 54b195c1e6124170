package vfs

// Birth returns when a folder was made, or 0 if the system does not say. Unlike the folder's other times
// it never changes, and no archive or copy keeps it. A snapshot of the whole disk does.
func Birth(fsys FS, dir string) int64 {
	if dated, able := fsys.(interface{ birth(dir string) int64 }); able {
		return dated.birth(dir)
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
