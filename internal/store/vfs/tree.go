package vfs

import "path"

// TreeBytes returns the size of the files under a folder. It passes over those that cannot be read, or go meanwhile.
func TreeBytes(fsys FS, dir string) (bytes uint64) {
	names, _ := fsys.List(dir)
	for _, name := range names {
		f, err := fsys.Open(path.Join(dir, name))
		if err != nil {
			continue
		}
		size, _ := f.Size()
		bytes += uint64(size)
		_ = f.Close() // Nothing was written.
	}
	folders, _ := fsys.Folders(dir)
	for _, name := range folders {
		bytes += TreeBytes(fsys, path.Join(dir, name))
	}
	return bytes
}
