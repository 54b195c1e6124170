package vfs_test

import (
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
