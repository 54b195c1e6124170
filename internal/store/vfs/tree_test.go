package vfs

import (
	"path"
	"slices"
	"testing"
)

func TestATreeCountsTheFilesOfAllItsFolders(t *testing.T) {
	for _, fsys := range []FS{OS{}, NewMem(1)} {
		root := t.TempDir()
		for name, size := range map[string]int{"beside": 1, "a/one": 10, "a/b/c/two": 100, "a/b/c/three": 1000, "ab/four": 10000} {
			name = path.Join(root, name)
			if err := fsys.MkdirAll(path.Dir(name)); err != nil {
				t.Fatal(err)
			}
			if err := WriteFile(fsys, name, make([]byte, size)); err != nil {
				t.Fatal(err)
			}
		}
		if folders, err := fsys.Folders(root); err != nil || !slices.Equal(folders, []string{"a", "ab"}) {
			t.Errorf("%T lists the folders %v: %v", fsys, folders, err)
		}
		if bytes := TreeBytes(fsys, root+"/a"); bytes != 1110 {
			t.Errorf("%T counts %d bytes", fsys, bytes)
		}
	}
}
