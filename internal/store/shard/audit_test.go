package shard

import (
	"archive/zip"
	"path"
	"path/filepath"
	"testing"
)

func TestTheFilesOfEarlierReleasesAreFoundSound(t *testing.T) {
	t.Parallel()
	names, _ := filepath.Glob("testdata/*/*.zip")
	checked := 0
	for _, name := range names {
		archive, err := zip.OpenReader(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, f := range archive.File {
			if f.FileInfo().IsDir() || path.Base(path.Dir(f.Name)) != "machine" {
				continue
			}
			contents, err := f.Open()
			if err != nil {
				t.Fatal(err)
			}
			if sound, err := new(Machine).Sound(path.Base(f.Name), contents); !sound || err != nil {
				t.Errorf("%s in %s is not sound: %v", f.Name, name, err)
			}
			checked++
		}
		_ = archive.Close()
	}
	if checked == 0 {
		t.Error("no archive has a file")
	}
}
