package wal

import (
	"path"
	"slices"
	"syscall"
	"testing"
)

func TestAnyBadRecordThatLeavesTheRestIsMendedInPlace(t *testing.T) {
	const count = 20
	whole, mended := filled(t, count), 0
	for _, s := range open(t, whole.Crash()).segments {
		for off := s.offsets[0]; off < s.offsets[min(count, s.next())-s.first]; off += 97 {
			disk := whole.Crash()
			disk.FlipBit(folder{disk, "log"}.path(segmentName, s.first), int64(off))
			l := open(t, disk)
			if _, _ = readAll(l); !l.Mendable() {
				continue
			}
			must(t, l.SaveDamage())
			l = open(t, disk)
			at := l.Damage().Index
			if l.Mend(entries(at, 1, 2)) == nil {
				t.Fatalf("entry %d was mended with another term's", at)
			}
			must(t, l.Mend(entries(at, count+1-at, 1)))
			if terms, err := readAll(open(t, disk.Crash())); err != nil || len(terms) != count || l.Damage() != nil {
				t.Fatalf("entry %d: %d entries are left, %v, %v", at, len(terms), err, l.Damage())
			}
			mended++
		}
	}
	if mended < 100 {
		t.Errorf("only %d were mendable", mended)
	}
}

func TestAFileThatCannotBeReadIsDamageAndNoFailureToOpen(t *testing.T) {
	whole := filled(t, 20)
	for _, bad := range whole.Names() {
		disk := whole.Crash()
		disk.SetFault(func(op, name string) error {
			if op == "read" && name == bad {
				return syscall.EIO
			}
			return nil
		})
		if l := open(t, disk); (l.Damage() != nil) != (path.Ext(bad) == ".log") {
			t.Errorf("%s: the damage is %v", bad, l.Damage())
		}
	}
}

func TestASecondTryAtSettingAsideKeepsWhatTheFirstDid(t *testing.T) {
	disk := filled(t, 20)
	l := open(t, disk)
	for range 2 {
		must(t, l.SetAside("aside", 2))
		must(t, l.Append(entries(2, 1, 2)))
	}
	aside, err := Open(disk.Crash(), "aside", small)
	must(t, err)
	if terms, err := readAll(aside); err != nil || len(terms) != 20 || !slices.Equal([]uint64{terms[2], terms[20]}, []uint64{1, 1}) {
		t.Errorf("set aside: %v, %v", terms, err)
	}
}
