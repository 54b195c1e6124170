package wal

import (
	"errors"
	"math/rand/v2"
	"os"
	"path"
	"sync"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

func openRelatives(t *testing.T, dir string, segmentBytes ...int64) (logs []*Log) {
	t.Helper()
	kin := new(Kin)
	for i, size := range segmentBytes {
		l, err := Open(vfs.OS{}, path.Join(dir, string(rune('a'+i))), Options{SegmentBytes: size, Kin: kin})
		must(t, err)
		t.Cleanup(func() { _ = l.Close() })
		logs = append(logs, l)
	}
	return logs
}

func TestRelativesStoreTheirCommonEntriesOnceAndPartSafely(t *testing.T) {
	const common, parting = 200, 90
	for seed := range uint64(6) {
		r, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		logs := openRelatives(t, dir, 12_000, 12_000>>(seed%2))
		for next := [2]uint64{1, 1}; min(next[0], next[1]) <= common; {
			i := r.IntN(2)
			count := min(1+r.Uint64N(20), common+1-next[i])
			must(t, logs[i].Append(entries(next[i], count, 1)))
			next[i] += count
		}
		if linked, all := int64(vfs.Linked(dir)), logs[0].BytesFrom(0); linked < all/4*3 {
			t.Errorf("seed %d: %d of %d bytes are stored once", seed, linked, all)
		}
		cut := r.IntN(2)
		must(t, logs[cut].Append(entries(parting, common+1-parting, 2)))
		must(t, errors.Join(logs[0].Close(), logs[1].Close()))
		for i, l := range openRelatives(t, dir, 12_000, 12_000) {
			terms, err := readAll(l)
			if err != nil || len(terms) != common || terms[parting-1] != 1 || (terms[parting] == 2) != (i == cut) {
				t.Errorf("seed %d: log %d has %v: %v", seed, i, terms, err)
			}
		}
	}
}

func TestEntriesThatOnlyLookAlikeAreKeptApart(t *testing.T) {
	dir := t.TempDir()
	for i, l := range openRelatives(t, dir, 100, 100) {
		for index := range uint64(10) {
			must(t, l.Append([]Entry{{Index: index + 1, Term: 1, Data: append(make([]byte, 100), byte(i))}}))
		}
	}
	if linked := vfs.Linked(dir); linked > 0 {
		t.Errorf("%d bytes are shared", linked)
	}
}

func TestReadsGoOnWhileRelativesAreRefilledSideBySide(t *testing.T) {
	const common = 200
	var tasks sync.WaitGroup
	for _, l := range openRelatives(t, t.TempDir(), 6000, 6000, 6000) {
		tasks.Go(func() {
			for index := uint64(1); index <= common; index += 5 {
				if err := l.Append(entries(index, 5, 1)); err != nil {
					t.Error(err)
				}
			}
		})
		tasks.Go(func() {
			for read := 0; read < common && !t.Failed(); {
				terms, err := readAll(l)
				if read = len(terms); err != nil {
					t.Error(err)
				}
			}
		})
	}
	tasks.Wait()
}

func TestRelativesThatWereCopiedWithoutTheirLinksShareAgain(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	for _, l := range openRelatives(t, dir, 6000, 6000) {
		must(t, l.Append(entries(1, 50, 1)))
	}
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	if openRelatives(t, copied, 6000, 6000); vfs.Linked(copied) != vfs.Linked(dir) || vfs.Linked(dir) == 0 {
		t.Errorf("%d bytes are shared, and in the copy %d", vfs.Linked(dir), vfs.Linked(copied))
	}
}
