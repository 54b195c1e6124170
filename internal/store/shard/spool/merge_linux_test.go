package spool

import (
	"bytes"
	"os"
	"path"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// withFullFile returns a spool whose first file has only the record.
func withFullFile(t *testing.T, dir string, record []byte) (*Spool, Ref) {
	t.Helper()
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	s, err := Open(replica.Store{FS: vfs.OS{}, Dir: dir}, "s", nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	ref := s.Append(record)
	s.Roll()
	if _, err := s.Files(); err != nil {
		t.Fatal(err)
	}
	return s, ref
}

func TestOnlyFilesWithTheSameBytesAreMerged(t *testing.T) {
	a, b := bytes.Repeat([]byte{'a'}, 1<<20), bytes.Repeat([]byte{'b'}, 1<<20)
	for name, c := range map[string]struct {
		ours, theirs    []byte
		damaged, merged bool
	}{
		"equal":          {ours: slices.Concat(a, b), theirs: slices.Concat(a, b), merged: true},
		"of one length":  {ours: content(11), theirs: content(22)},
		"of one parity":  {ours: slices.Concat(a, a, b), theirs: slices.Concat(a, b, a)},
		"a damaged twin": {ours: content(11), theirs: content(11), damaged: true},
	} {
		dir := t.TempDir()
		ours, ref := withFullFile(t, path.Join(dir, "ours"), c.ours)
		theirs, _ := withFullFile(t, path.Join(dir, "theirs"), c.theirs)
		if c.damaged {
			if _, err := theirs.segments[0].file.WriteAt([]byte{0}, 1); err != nil {
				t.Fatal(err)
			}
		}
		ours.Merge(theirs)
		if got, err := ours.Read(ref); err != nil || !bytes.Equal(got, c.ours) {
			t.Errorf("%s: the record has become %.20q: %v", name, got, err)
		}
		if merged := vfs.Linked(dir) > 0; merged != c.merged {
			t.Errorf("%s: merged is %t", name, merged)
		}
	}
}
