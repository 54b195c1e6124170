package vfs_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAFoldersBirthOutlastsChangesButNotACopy(t *testing.T) {
	dir := t.TempDir()
	born := vfs.Birth(vfs.OS{}, dir)
	if born == 0 {
		t.Skip("this filesystem keeps no times of birth")
	}
	await.Until(t, "a copy with a later birth", func() bool { return vfs.Birth(vfs.OS{}, t.TempDir()) > born })
	moved := filepath.Join(t.TempDir(), "moved")
	for _, err := range []error{
		vfs.WriteFile(vfs.OS{}, dir+"/file", nil), os.Chmod(dir, 0o750), os.Chtimes(dir, time.Now(), time.Now()), os.Rename(dir, moved),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if now := vfs.Birth(vfs.OS{}, moved); now != born {
		t.Errorf("it was born at %d, and then at %d", born, now)
	}
}

func TestACopyOfAFileHasChangedLater(t *testing.T) {
	write := func() string {
		name := filepath.Join(t.TempDir(), "file")
		if err := errors.Join(os.WriteFile(name, nil, 0o600), os.Chtimes(name, time.Unix(1, 0), time.Unix(1, 0))); err != nil {
			t.Fatal(err)
		}
		return name
	}
	first := write()
	changed := vfs.Changed(vfs.OS{}, first)
	await.Until(t, "a later copy", func() bool { return vfs.Changed(vfs.OS{}, write()) > changed })
	if now := vfs.Changed(vfs.OS{}, first); changed == 0 || now != changed {
		t.Errorf("it changed at %d, and then at %d", changed, now)
	}
}
