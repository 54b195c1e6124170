package vfs_test

import (
	"path/filepath"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestChangingASharedFileLeavesItsTwinAlone(t *testing.T) {
	large := string(make([]byte, 9<<20))
	for name, change := range map[string]func(name string) (want string, _ error){
		"cut and rewritten": func(name string) (string, error) {
			f, err := vfs.OS{}.Open(name)
			if err != nil {
				return "", err
			}
			defer f.Close()
			if err = f.Truncate(2); err == nil {
				_, err = f.WriteAt([]byte("new"), 2)
			}
			return "\x00\x00new", err
		},
		"shredded": func(name string) (string, error) {
			var trash vfs.Trash
			err := trash.Discard(vfs.OS{}, name)
			for len(trash) > 0 {
				trash = trash.Shred()
			}
			return "", err
		},
	} {
		t.Run(name, func(t *testing.T) {
			first, twin := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "twin")
			if err := vfs.WriteFile(vfs.OS{}, first, []byte(large)); err != nil {
				t.Fatal(err)
			}
			if err := vfs.Share(vfs.OS{}, first, twin, int64(len(large))); err != nil {
				t.Fatal(err)
			}
			want, err := change(first)
			if got, _ := vfs.ReadFile(vfs.OS{}, first); err != nil || string(got) != want {
				t.Errorf("the changed file has %d bytes: %v", len(got), err)
			}
			if got, err := vfs.ReadFile(vfs.OS{}, twin); string(got) != large {
				t.Errorf("its twin has %d bytes: %v", len(got), err)
			}
		})
	}
}
