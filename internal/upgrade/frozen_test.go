package upgrade

import (
	"crypto/sha256"
	"encoding/hex"
	"io/fs"
	"os"
	"path"
	"testing"
)

func TestTheFrozenJudgesAreUnchanged(t *testing.T) {
	for folder, want := range map[string]string{"first": "985e102163e7ca98", "second": "a168d965b4e7a608", "third": "16aecf87b00113e3", "format": "39fdcf8b557a99b6"} {
		sum := sha256.New()
		err := fs.WalkDir(os.DirFS(folder), ".", func(name string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(name) != ".go" {
				return err
			}
			source, err := os.ReadFile(path.Join(folder, name))
			sum.Write(source)
			return err
		})
		if got := hex.EncodeToString(sum.Sum(nil)[:8]); err != nil || got != want {
			t.Errorf("%s has the checksum %s, want %s (%v): it must judge as its release did, faults included", folder, got, want, err)
		}
	}
}
