package vfs_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAPinnedFileOutlivesTheShreddingOfItsOtherName(t *testing.T) {
	disk, dir, content := vfs.OS{}, t.TempDir(), bytes.Repeat([]byte("x"), 9<<20)
	if err := errors.Join(vfs.WriteFile(disk, dir+"/parent", content), vfs.Share(disk, dir+"/parent", dir+"/child", int64(len(content)))); err != nil {
		t.Fatal(err)
	}
	lent, err := disk.Open(dir + "/child")
	if err != nil {
		t.Fatal(err)
	}
	defer lent.Close()
	vfs.Pin(lent)
	var trash vfs.Trash
	if err := errors.Join(disk.Remove(dir+"/child"), trash.Discard(disk, dir+"/parent")); err != nil {
		t.Fatal(err)
	}
	for len(trash) > 0 {
		trash = trash.Shred()
	}
	if got, err := vfs.ReadAll(lent); err != nil || !bytes.Equal(got, content) {
		t.Errorf("%d bytes are left: %v", len(got), err)
	}
}
