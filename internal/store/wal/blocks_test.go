package wal

import (
	"bytes"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestSmallReadsOfOneBlockReadTheDiskOnce(t *testing.T) {
	disk := vfs.NewMem(1)
	l, list, blocks, reads := open(t, disk), entries(1, 40, 1), 0, 0
	must(t, l.Append(list))
	disk.SetFault(func(op, _ string) error {
		if op == "read" {
			reads++
		}
		return nil
	})
	const frame = 30
	for off := 0; off < 3*blockBytes; off += frame {
		for _, e := range list {
			if off+frame > len(e.Data) {
				continue
			}
			got := make([]byte, frame)
			if must(t, l.ReadAt(got, e.Index, off)); !bytes.Equal(got, e.Data[off:off+frame]) {
				t.Fatalf("entry %d is wrong at byte %d", e.Index, off)
			}
		}
	}
	for _, e := range list {
		blocks += (len(e.Data) + blockBytes - 1) / blockBytes
	}
	if reads == 0 || reads > blocks {
		t.Errorf("%d blocks took %d reads", blocks, reads)
	}
}

func TestAReplacedEntryIsNotReadFromTheCache(t *testing.T) {
	l := open(t, vfs.NewMem(1))
	for term, data := range []string{"old", "new"} {
		must(t, l.Append([]Entry{{Index: 1, Term: uint64(term + 1), Data: []byte(data)}}))
		got := make([]byte, len(data))
		if must(t, l.ReadAt(got, 1, 0)); string(got) != data {
			t.Errorf("it reads %q, not %q", got, data)
		}
	}
}

func TestTheCacheHoldsNoMoreThanItSpans(t *testing.T) {
	const span = cachedLines * lineBytes
	l, data := open(t, vfs.NewMem(1)), make([]byte, 100_000)
	for index := uint64(1); index <= 3*span/uint64(len(data)); index++ {
		must(t, l.Append([]Entry{{Index: index, Term: 1, Data: data}}))
		for off := 0; off < len(data); off += pageBytes {
			must(t, l.ReadAt(make([]byte, 1), index, off))
		}
	}
	held, lines := 0, l.blocks.lines.Load()
	for i := range lines {
		if page := lines[i].Load(); page != nil {
			held += len(page.data)
		}
	}
	if held < span/2 || held > span*9/8 {
		t.Errorf("a cache that spans %d bytes holds %d", span, held)
	}
}
