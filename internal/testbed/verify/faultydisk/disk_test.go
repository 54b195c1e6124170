package faultydisk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestPowerCutKeepsOnlySyncedDataAndATornWrite(t *testing.T) {
	disk, dir := New(vfs.OS{}), t.TempDir()
	f, err := disk.Create(filepath.Join(dir, "draft"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	write := func(text string, at int64) error {
		_, err := f.WriteAt([]byte(text), at)
		return err
	}
	path := filepath.Join(dir, "log")
	if err := errors.Join(write("synced", 0), f.Sync(), write("torn", 6), write("SY", 0), write("gone", 10), disk.Rename(filepath.Join(dir, "draft"), path)); err != nil {
		t.Fatal(err)
	}
	effect := disk.set(Condition{PowerCut: true})
	if got, _ := os.ReadFile(path); string(got) != "syncedto" || effect != (Effect{LostBytes: 8}) {
		t.Errorf("after the cut the file holds %q, and the effect is %+v", got, effect)
	}
}

func TestFullDiskRefusesUntilItIsMended(t *testing.T) {
	disk, path := New(vfs.OS{}), filepath.Join(t.TempDir(), "file")
	disk.set(Condition{Full: true})
	if err := vfs.WriteFile(disk, path, []byte("x")); !vfs.IsFull(err) {
		t.Errorf("a full disk gave %v", err)
	}
	if effect := disk.set(Condition{}); effect.Operations != 1 {
		t.Errorf("the effect is %+v, want one refused operation", effect)
	}
	if err := vfs.WriteFile(disk, path, []byte("x")); err != nil {
		t.Error(err)
	}
}
