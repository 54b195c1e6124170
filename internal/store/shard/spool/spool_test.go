package spool

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func open(t *testing.T, disk vfs.FS, files []replica.File) *Spool {
	t.Helper()
	s, err := Open(replica.Store{FS: disk, Dir: "d"}, "s", files)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func content(key uint64) []byte { return fmt.Appendf(nil, "record %d", key) }

func TestIndexFindsEveryKeptRecordAfterReopening(t *testing.T) {
	const count, step, dropped = 40_000, 3, 10_001
	disk := vfs.NewMem(1)
	s, x, cut := open(t, disk, nil), Index{}, uint64(0)
	for i := range uint64(count) {
		if i == dropped {
			cut = s.Roll()
		}
		x.Add(s, i*step, s.Append(content(i*step)))
	}
	s.Drop(cut)
	files, err := s.Files()
	saved := x.Append(nil)
	if err != nil || len(files) != 1 || len(saved) > 4*fanOut*12 {
		t.Fatalf("%d files, %d bytes in memory, %v", len(files), len(saved), err)
	}
	s.Close()
	if _, _, err := x.Locate(s, count).Read(); !errors.Is(err, ErrClosed) {
		t.Fatalf("a closed spool gave %v", err)
	}
	s, x = open(t, disk, files), ReadIndex(new(varint.NewReader(saved)))
	for wanted := uint64(0); wanted < count*step; wanted += 7 {
		key, record, err := x.Locate(s, wanted).Read()
		if wanted < dropped*step {
			if !errors.Is(err, ErrExpired) {
				t.Fatalf("dropped key %d gave %v", wanted, err)
			}
		} else if err != nil || key != wanted-wanted%step || !bytes.Equal(record, content(key)) {
			t.Fatalf("key %d gave %d, %q, %v", wanted, key, record, err)
		}
	}
	if s.Err() != nil {
		t.Errorf("expiry counted as a failure: %v", s.Err())
	}
}

func TestABlobKeepsItsBulkOutOfTheCheckpoint(t *testing.T) {
	disk := vfs.NewMem(1)
	s := open(t, disk, nil)
	b, _, _ := OpenBlob(s, &varint.Reader{})
	b.Add(make([]byte, 1<<20))
	b.Reset()
	want := bytes.Repeat([]byte("0123456789"), 100_000)
	b.Add(want[:7])
	b.Add(want[7:])
	state := b.Checkpoint(nil)
	files, _ := s.Files()
	_, got, err := OpenBlob(open(t, disk, files), new(varint.NewReader(state)))
	if err != nil || !bytes.Equal(got, want) || len(state) > writeBytes || len(files) != 1 || files[0].Size > int64(len(want)) {
		t.Errorf("read %d bytes from a state of %d and files %v: %v", len(got), len(state), files, err)
	}
}

func TestDamageFoundByAReaderReachesTheWriter(t *testing.T) {
	disk := vfs.NewMem(1)
	s := open(t, disk, nil)
	ref := s.Append(content(1))
	if _, err := s.Files(); err != nil {
		t.Fatal(err)
	}
	disk.FlipBit(disk.Names()[0], 3)
	if _, err := s.Read(ref); !errors.Is(err, vfs.ErrDamaged) || !errors.Is(s.Err(), vfs.ErrDamaged) {
		t.Errorf("the reader got %v, and the writer %v", err, s.Err())
	}
}

func TestFullDiskFailsTheCheckpointAndLosesNoRecord(t *testing.T) {
	disk := vfs.NewMem(1)
	disk.SetCapacity(100)
	s := open(t, disk, nil)
	big := bytes.Repeat([]byte("x"), writeBytes)
	ref := s.Append(big)
	if _, err := s.Files(); !vfs.IsFull(err) {
		t.Errorf("Files gave %v", err)
	}
	if got, err := s.Read(ref); err != nil || !bytes.Equal(got, big) {
		t.Errorf("read %d bytes, %v", len(got), err)
	}
}

func TestOnlyFilesThatACheckpointListedAreLeftToTheReplica(t *testing.T) {
	disk := vfs.NewMem(1)
	s := open(t, disk, nil)
	s.Append(content(0))
	listed, _ := s.Files()
	for key := range uint64(5) {
		s.Drop(s.Roll())
		s.Append(content(key))
	}
	newest, err := s.Files()
	if names, _ := disk.List("d"); err != nil || !slices.Equal(names, []string{listed[0].Name, newest[0].Name}) {
		t.Errorf("the folder has %q, %v", names, err)
	}
}
