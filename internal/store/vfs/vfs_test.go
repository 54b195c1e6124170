package vfs

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The simulation means something only if Mem behaves as OS does.
func TestMemAndOSAgree(t *testing.T) {
	for name, fsys := range map[string]FS{"os": OS{}, "mem": NewMem(1)} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir() + "/a/b"
			must(t, fsys.MkdirAll(dir))
			must(t, WriteFile(fsys, dir+"/z", Seal([]byte("old"))))
			old, err := fsys.Open(dir + "/z")
			must(t, err)
			f, err := fsys.Create(dir + "/z")
			must(t, err)
			_, err = f.WriteAt([]byte("abc"), 2)
			must(t, errors.Join(err, f.Allocate(3), f.Truncate(4), f.Allocate(6), f.Sync(), f.Close()))
			must(t, fsys.Rename(dir+"/z", dir+"/y"))

			if got, err := ReadFile(fsys, dir+"/y"); string(got) != "\x00\x00ab\x00\x00" {
				t.Errorf("read %q, %v", got, err)
			}
			if got, err := ReadAll(old); !strings.HasPrefix(string(got), "old") {
				t.Errorf("a replaced file that is still open reads %q, %v", got, err)
			}
			if names, err := fsys.List(dir); !slices.Equal(names, []string{"y"}) {
				t.Errorf("listed %v, %v", names, err)
			}
			_, unsealed := ReadSealed(fsys, dir+"/y")
			for want, err := range map[error]error{
				ErrDamaged:     unsealed,
				fs.ErrNotExist: fsys.Remove(dir + "/z"),
				fs.ErrClosed:   ReadFull(f, make([]byte, 1), 0),
			} {
				if !errors.Is(err, want) {
					t.Errorf("got %v, want %v", err, want)
				}
			}
			must(t, old.Close())
		})
	}
}

func TestCrashKeepsWhatIsSyncedAndSomeOfTheRest(t *testing.T) {
	m := NewMem(1)
	must(t, WriteFile(m, "d/f", []byte("safe")))
	f, err := m.Open("d/f")
	must(t, err)
	_, err = f.WriteAt([]byte("unsynced"), 4)
	must(t, err)
	_, err = m.Create("d/unnamed")
	must(t, err)
	seen := map[string]bool{}
	for range 200 {
		after := m.Crash()
		got, err := ReadFile(after, "d/f")
		rest, ok := strings.CutPrefix(string(got), "safe")
		if !ok {
			t.Fatalf("synced data became %q, %v", got, err)
		}
		switch {
		case rest == "" || rest == "unsynced":
			seen[rest] = true
		case rest[0] == 0:
			seen["hole"] = true
		default:
			seen["torn"] = true
		}
		seen[strings.Join(after.Names(), " ")] = true
	}
	if len(seen) != 6 {
		t.Errorf("saw only %v", seen)
	}
}

func TestAFullDiskKeepsTheOldFile(t *testing.T) {
	m := NewMem(1)
	m.SetCapacity(5)
	must(t, WriteFile(m, "f", []byte("old")))
	if err := WriteFile(m, "f", []byte("new")); !IsFull(err) {
		t.Errorf("got %v", err)
	}
	if got, _ := ReadFile(m, "f"); string(got) != "old" || m.Used() != 3 {
		t.Errorf("left %q, using %d bytes", got, m.Used())
	}
}

func TestTrashFreesALittleAtATime(t *testing.T) {
	m := NewMem(1)
	var trash Trash
	for _, size := range []int{10, 2 * shredBytes, 0} {
		must(t, WriteFile(m, "f", make([]byte, size)))
		must(t, errors.Join(trash.Discard(m, "f"), trash.Discard(m, "missing")))
	}
	steps := 0
	for ; len(trash) > 0; trash = trash.Shred() {
		steps++
	}
	if steps != 3 || len(m.Names()) > 0 {
		t.Errorf("took %d steps, and left %v", steps, m.Names())
	}
}
