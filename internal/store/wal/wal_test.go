package wal

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

var small = Options{SegmentBytes: 6000}

func open(tb testing.TB, fsys vfs.FS) *Log {
	tb.Helper()
	l, err := Open(fsys, "log", small)
	must(tb, err)
	return l
}

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// entry makes an entry whose size and contents follow from its index and term.
func entry(index, term uint64) Entry {
	source := rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(term)})
	data := make([]byte, []int{0, 1, 700, blockBytes, blockBytes + 1, 2500}[source.Uint64()%6])
	_, _ = source.Read(data)
	return Entry{Index: index, Term: term, Kind: uint8(index % 2), Data: data}
}

func entries(from, count, term uint64) (list []Entry) {
	for i := range count {
		list = append(list, entry(from+i, term))
	}
	return list
}

// filled returns a disk whose log has entries 1 to count, each synced by itself.
func filled(tb testing.TB, count uint64) *vfs.Mem {
	tb.Helper()
	disk := vfs.NewMem(1)
	l := open(tb, disk)
	for _, e := range entries(1, count, 1) {
		must(tb, l.Append([]Entry{e}))
	}
	return disk
}

// readAll checks the contents of each entry, and returns their terms.
func readAll(l *Log) (terms map[uint64]uint64, err error) {
	terms = map[uint64]uint64{}
	for index, last := l.Bounds(); index <= last; {
		list, err := l.Entries(index, last+1, 3000)
		if err != nil {
			return terms, err
		}
		for _, got := range list {
			term, _ := l.Term(index)
			if want := entry(index, term); got.Index != index || got.Term != term || got.Kind != want.Kind || !bytes.Equal(got.Data, want.Data) {
				return terms, fmt.Errorf("entry %d is wrong", index)
			}
			terms[index] = term
			index++
		}
	}
	return terms, nil
}

// step is one change, and the entries that it leaves.
type step struct {
	do          func(*Log) error
	first, last uint64
	// rewrites is the first entry that the change may replace.
	rewrites, term uint64
}

func appending(first, from, count, term uint64) step {
	return step{func(l *Log) error { return l.Append(entries(from, count, term)) }, first, from + count - 1, from, term}
}

var steps = []step{
	appending(1, 1, 8, 1), appending(1, 9, 8, 1), appending(1, 17, 8, 1), appending(1, 25, 2, 1),
	appending(1, 12, 3, 2), // back across segments
	appending(1, 15, 9, 2), appending(1, 24, 9, 3), appending(1, 33, 1, 3),
	{func(l *Log) error { _, err := l.Drop(25); return err }, 25, 33, 34, 0},
	{func(l *Log) error { return l.SaveState([]byte("state")) }, 25, 33, 34, 0},
	{func(l *Log) error { return l.Reset(50, 4) }, 51, 50, 0, 0},
	appending(51, 51, 4, 4),
}

// failAfter makes every change to the disk fail after the first n.
func failAfter(disk *vfs.Mem, n int, with error) {
	disk.SetFault(func(op, _ string) error {
		if op == "read" {
			return nil
		}
		if n--; n < 0 {
			return with
		}
		return nil
	})
}

// runSteps returns the terms of the entries that must survive, and the step that failed or -1.
func runSteps(l *Log) (map[uint64]uint64, int) {
	durable := map[uint64]uint64{}
	failed := slices.IndexFunc(steps, func(s step) bool {
		err := s.do(l)
		for index := range durable {
			if index < s.first || index >= s.rewrites {
				delete(durable, index)
			}
		}
		for index := s.rewrites; err == nil && s.term > 0 && index <= s.last; index++ {
			durable[index] = s.term
		}
		return err != nil
	})
	return durable, failed
}

func TestPowerLossAtEveryOperation(t *testing.T) {
	for budget, finished := 0, false; !finished; budget++ {
		disk := vfs.NewMem(uint64(budget))
		l := open(t, disk)
		failAfter(disk, budget, syscall.EIO)
		durable, failed := runSteps(l)
		finished = failed < 0
		for range 6 {
			after := open(t, disk.Crash())
			terms, err := readAll(after)
			if err != nil || after.Damage() != nil {
				t.Fatalf("after %d operations: %v, %v", budget, err, after.Damage())
			}
			for index, term := range durable {
				if terms[index] != term {
					t.Fatalf("after %d operations, entry %d has term %d, want %d", budget, index, terms[index], term)
				}
			}
			if (finished || failed > 9) && string(after.State()) != "state" {
				t.Fatalf("after %d operations the state is %q", budget, after.State())
			}
		}
	}
}

func TestAnyFailedChangeCanBeTriedAgain(t *testing.T) {
	for budget, failed := 0, true; failed; budget++ {
		disk := vfs.NewMem(uint64(budget))
		l := open(t, disk)
		failAfter(disk, budget, syscall.ENOSPC)
		failed = false
		for i, s := range steps {
			if s.do(l) != nil {
				failed = true
				disk.SetFault(nil)
				must(t, s.do(l))
			}
			after := open(t, disk.Crash())
			_, err := readAll(after)
			if first, last := after.Bounds(); err != nil || after.Damage() != nil || first > s.first || last != s.last {
				t.Fatalf("failure at %d, step %d: has [%d, %d], %v, %v", budget, i, first, last, err, after.Damage())
			}
		}
	}
}

func TestDamageIsNeverTakenForATornTail(t *testing.T) {
	const count = 20
	whole := filled(t, count)
	lastRecord := open(t, whole.Crash()).tail().offsets
	segments := slices.DeleteFunc(whole.Names(), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	for i, name := range segments {
		end := open(t, whole.Crash()).segments[i].end()
		if i == len(segments)-1 {
			end = lastRecord[len(lastRecord)-2] // nothing vouches for the very last write
		}
		for off := int64(0); off < int64(end); off += 1 + off/50 {
			disk := whole.Crash()
			disk.FlipBit(name, off)
			l := open(t, disk)
			if _, err := readAll(l); l.Damage() == nil {
				t.Fatalf("%s, byte %d: damage went unnoticed (%v)", name, off, err)
			}
			must(t, l.Repair())
			_, last := l.Bounds()
			must(t, l.Append(entries(last+1, count-last, 1)))
			if terms, err := readAll(open(t, disk.Crash())); err != nil || len(terms) != count {
				t.Fatalf("%s, byte %d: the repair left %d entries, %v", name, off, len(terms), err)
			}
		}
	}
}

func TestMissingFiles(t *testing.T) {
	whole := filled(t, 30)
	names := whole.Names()
	for _, name := range names[:len(names)-2] { // all but the newest segment and the meta file
		disk := whole.Crash()
		must(t, disk.Remove(name))
		l := open(t, disk)
		_, last := l.Bounds()
		if isIndex := path.Ext(name) == ".idx"; isIndex != (l.Damage() == nil) || isIndex != (last == 30) {
			t.Errorf("without %s: last entry %d, damage %v", name, last, l.Damage())
		}
	}
}

func TestOpeningScansOnlyTheNewestSegment(t *testing.T) {
	disk := filled(t, 200).Crash()
	reads := map[string]int{}
	disk.SetFault(func(op, name string) error {
		if op == "read" && path.Ext(name) == ".log" {
			reads[name]++
		}
		return nil
	})
	l := open(t, disk)
	for _, s := range l.segments[:len(l.segments)-1] {
		if n := reads[l.path(segmentName, s.first)]; n != 1 {
			t.Errorf("segment %d was read %d times; only its header should be", s.first, n)
		}
	}
}

func TestReadAt(t *testing.T) {
	for _, cache := range []int{0, 1 << 20} {
		l, err := Open(vfs.OS{}, t.TempDir(), Options{SegmentBytes: 6000, CacheBytes: cache})
		must(t, err)
		var readers sync.WaitGroup
		for _, e := range entries(1, 40, 1) {
			must(t, l.Append([]Entry{e}))
			readers.Go(func() { checkRanges(t, l, e) })
		}
		readers.Wait()
		trash, err := l.Drop(30)
		must(t, errors.Join(err, trash.Close()))
		if err := l.ReadAt(make([]byte, 1), 2, 0); !errors.Is(err, ErrDropped) || l.Damage() != nil {
			t.Errorf("reading a dropped entry: %v, damage %v", err, l.Damage())
		}
		must(t, l.Close())
	}
}

func checkRanges(t *testing.T, l *Log, e Entry) {
	t.Helper()
	edges := []int{0, 1, blockBytes - 1, blockBytes, blockBytes + 1, 2 * blockBytes, len(e.Data), len(e.Data) + 1, 9000}
	for _, from := range edges {
		for _, to := range edges {
			if to <= from {
				continue
			}
			got := make([]byte, to-from)
			err := l.ReadAt(got, e.Index, from)
			if fits := to <= len(e.Data); fits != (err == nil) || fits && !bytes.Equal(got, e.Data[from:to]) {
				t.Errorf("entry %d of %d bytes, [%d, %d): %v", e.Index, len(e.Data), from, to, err)
			}
		}
	}
}

func TestGoldenSegment(t *testing.T) {
	disk := vfs.NewMem(1)
	must(t, open(t, disk).Append([]Entry{{Index: 1, Term: 2, Kind: 1, Data: []byte("hi")}}))
	b, err := vfs.ReadFile(disk, "log/0000000000000001.log")
	must(t, err)
	const want = "534b4c3101000000000000000000000000000000644214a90200000018000000020000000000000001c347d7756869ddcbff03"
	if got := hex.EncodeToString(b[:segmentHeaderBytes+recordBytes(2)]); got != want {
		t.Errorf("the format has changed, so its version must:\n%s", got)
	}
}

// FuzzOpen overwrites part of any file. What then reads back must be what was written.
func FuzzOpen(f *testing.F) {
	whole := filled(f, 20)
	for i := range whole.Names() {
		f.Add(uint8(i), uint16(5), []byte{0xff, 0xff, 0xff, 0xff}, i%2 == 0)
	}
	f.Fuzz(func(t *testing.T, file uint8, off uint16, junk []byte, cut bool) {
		disk := whole.Crash()
		names := disk.Names()
		victim, err := disk.Open(names[int(file)%len(names)])
		must(t, err)
		_, err = victim.WriteAt(junk, int64(off))
		if must(t, err); cut {
			must(t, victim.Truncate(int64(off)))
		}
		l := open(t, disk)
		if _, err := readAll(l); err != nil && l.Damage() == nil {
			t.Fatal(err)
		}
		must(t, l.Repair())
		_, last := l.Bounds()
		must(t, l.Append(entries(last+1, 1, 1)))
	})
}

func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{8 << 10, 100 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			l, err := Open(vfs.OS{}, b.TempDir(), Options{SegmentBytes: 64 << 20})
			must(b, err)
			defer l.Close()
			b.SetBytes(int64(size))
			for e := (Entry{Index: 1, Term: 1, Data: make([]byte, size)}); b.Loop(); e.Index++ {
				must(b, l.Append([]Entry{e}))
			}
		})
	}
}

func BenchmarkReadAt(b *testing.B) {
	l, err := Open(vfs.OS{}, b.TempDir(), Options{SegmentBytes: 64 << 20})
	must(b, err)
	defer l.Close()
	must(b, l.Append([]Entry{{Index: 1, Term: 1, Data: make([]byte, 1<<20)}}))
	p := make([]byte, 150)
	for i := 0; b.Loop(); i++ {
		must(b, l.ReadAt(p, 1, i*7919%1000000))
	}
}

// BenchmarkOpen opens an hour of log: 900 segments of 6,000 entries, of which
// only the newest has its real size, since no other is scanned.
func BenchmarkOpen(b *testing.B) {
	dir := b.TempDir()
	l, err := Open(vfs.OS{}, dir, Options{SegmentBytes: 1})
	must(b, err)
	batch, index := make([]Entry, 6000), uint64(0)
	for _, size := range append(make([]int, 899), 11<<10) {
		data := make([]byte, size)
		for i := range batch {
			index++
			batch[i] = Entry{Index: index, Term: 1, Data: data}
		}
		must(b, l.Append(batch))
	}
	for must(b, l.Close()); b.Loop(); must(b, l.Close()) {
		l, err = Open(vfs.OS{}, dir, small)
		must(b, err)
	}
}

func TestRepeatingAResetDoesNotEndangerTheNewLog(t *testing.T) {
	disk := filled(t, 20)
	l := open(t, disk)
	must(t, l.Reset(100, 2))
	disk.SetFault(func(op, _ string) error {
		if op == "create" {
			return syscall.EIO
		}
		return nil
	})
	_ = l.Reset(100, 2) // It may fail, if it does no harm.
	l = open(t, disk.Crash())
	if first, last := l.Bounds(); first != 101 || last != 100 || l.Damage() != nil {
		t.Errorf("the log holds %d to %d, and its damage is %v", first, last, l.Damage())
	}
}

// The process dies before it can try again, and the next one finds the write in the page cache.
func TestWhatAFailedSyncLeftIsDurableOnceItIsRead(t *testing.T) {
	for failing, failed := 0, true; failed; failing++ {
		disk := vfs.NewMem(uint64(failing))
		l, syncs := open(t, disk), 0
		disk.SetFault(func(op, _ string) error {
			if op != "sync" {
				return nil
			}
			syncs++
			if syncs > failing {
				return syscall.EIO
			}
			return nil
		})
		_, step := runSteps(l)
		failed = step >= 0
		disk.SetFault(nil)

		restarted := open(t, disk)
		read, err := readAll(restarted)
		must(t, err)
		after := open(t, disk.Crash())
		kept, err := readAll(after)
		if err != nil || !maps.Equal(kept, read) || !bytes.Equal(after.State(), restarted.State()) {
			t.Errorf("sync %d failed: a power cut left %d of %d entries, and %q of %q: %v", failing, len(kept), len(read), after.State(), restarted.State(), err)
		}
	}
}

func TestTheCacheKeepsWhatIsYetToBeReadWithinALimit(t *testing.T) {
	const size, room = 1000, 10
	l, err := Open(vfs.OS{}, t.TempDir(), Options{SegmentBytes: 1 << 20, CacheBytes: room * cachedBytes(Entry{Data: make([]byte, size)})})
	must(t, err)
	defer l.Close()
	last := uint64(0)
	for _, c := range []struct{ awaited, upTo, oldest uint64 }{{0, 20, 11}, {15, 40, 15}, {15, 100, 61}, {100, 101, 92}} {
		for l.WillRead(c.awaited); last < c.upTo; last++ {
			must(t, l.Append([]Entry{{Index: last + 1, Term: 1, Data: make([]byte, size)}}))
		}
		if oldest := l.cache[0].Index; oldest != c.oldest {
			t.Errorf("with %d awaited and %d entries, the cache begins at %d", c.awaited, last, oldest)
		}
	}
}
