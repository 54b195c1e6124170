package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// Snapshot keeps a running member's saved checkpoint, and its log from there, readable while
// the member goes on. It copies nothing: what expires meanwhile keeps its space. It is safe for concurrent use.
type Snapshot struct {
	replica *Replica
	// index is the checkpoint's.
	index uint64

	mu sync.Mutex
	// files is nil once the Snapshot is closed.
	files map[string]vfs.File
	// parts are the checkpoint's, and then the log's up to the entry pinned.
	parts  []Part
	pinned uint64
}

// Part is the start of a file, named from the member's folder.
type Part struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// Snapshot pins the checkpoint that is saved now.
func (r *Replica) Snapshot() (_ *Snapshot, err error) {
	// A newer checkpoint may delete a file before it has been opened.
	for range 3 {
		s := &Snapshot{replica: r, files: map[string]vfs.File{}}
		r.do(func(c *Core) { c.upkeep.snapshots++ })
		err = s.pinCheckpoint()
		if err == nil {
			return s, nil
		}
		s.Close()
	}
	return nil, err
}

func (s *Snapshot) pinCheckpoint() error {
	f, err := s.pin(manifestName)
	if err == nil {
		err = s.pinFilesOf(f)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil // The whole log stands in for it.
	}
	if err != nil {
		return err
	}
	return s.pinLog(max(s.index, s.replica.Status().Applied))
}

func (s *Snapshot) pinFilesOf(manifest vfs.File) error {
	sealed, err := vfs.ReadAll(manifest)
	if err != nil {
		return err
	}
	m, err := unsealManifest(sealed)
	if err != nil {
		return err
	}
	s.index, s.pinned, s.parts = m.Index, m.Oldest, []Part{{manifestName, int64(len(sealed))}}
	for _, file := range m.Files {
		name := path.Join(machineDir, file.Name)
		if _, err := s.pin(name); err != nil {
			return err
		}
		s.parts = append(s.parts, Part{name, file.Size})
	}
	return nil
}

func unsealManifest(sealed []byte) (manifest, error) {
	b, ok := vfs.Unseal(sealed)
	if !ok {
		return manifest{}, fmt.Errorf("%s: %w", manifestName, vfs.ErrDamaged)
	}
	r := varint.NewReader(b)
	return readManifest(&r)
}

// pinLog goes on from the last entry pinned, since the log may have dropped the segments before it.
func (s *Snapshot) pinLog(last uint64) error {
	extents, err := s.replica.core.log.Extents(s.pinned, last)
	if err != nil {
		return err
	}
	for _, e := range extents {
		name := path.Join(logDir, e.Name)
		if _, err := s.pin(name); err != nil {
			return err
		}
		s.parts = append(slices.DeleteFunc(s.parts, func(p Part) bool { return p.Name == name }), Part{name, e.Size})
	}
	s.pinned = last
	return nil
}

func (s *Snapshot) pin(name string) (vfs.File, error) {
	if f := s.files[name]; f != nil {
		return f, nil
	}
	cfg := &s.replica.core.cfg
	f, err := cfg.FS.Open(path.Join(cfg.Dir, name))
	if err == nil {
		vfs.Pin(f)
		s.files[name] = f
	}
	return f, err
}

// Through lists the parts of a folder whose log ends at an entry. That must have been committed since the Snapshot began, and be on this disk.
func (s *Snapshot) Through(last uint64) ([]Part, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files == nil {
		return nil, ErrClosed
	}
	if last < s.pinned {
		return nil, fmt.Errorf("the snapshot began at entry %d, which is after %d", s.pinned, last)
	}
	err := s.pinLog(last)
	return slices.Clone(s.parts), err
}

// File returns a part's file, or nil. Reads of it fail once the Snapshot is closed.
func (s *Snapshot) File(name string) io.ReaderAt {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files[name]
}

// Close lets the member free what has expired.
func (s *Snapshot) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files == nil {
		return
	}
	for _, f := range s.files {
		_ = f.Close() // It was only read.
	}
	s.files = nil
	s.replica.do(func(c *Core) {
		c.upkeep.snapshots--
		c.upkeep.withheld = slices.Clone(c.upkeep.trash)
	})
}

// Withheld returns the disk space that would be free by now, but for Snapshots.
func (r *Replica) Withheld() (bytes int64) {
	var files vfs.Trash
	r.do(func(c *Core) {
		files = c.upkeep.withheld
		if c.upkeep.snapshots > 0 {
			files = slices.Clone(c.upkeep.trash)
		}
	})
	for _, f := range files {
		size, _ := f.Size() // One that is closed has been freed.
		bytes += size
	}
	return bytes
}

// CheckCopy reads back a folder of a Snapshot's parts. It goes by the checksums that were
// taken when the member first wrote them, so it also finds damage on that member's disk.
func CheckCopy(fsys vfs.FS, dir string, last uint64) error {
	s := shelf{fsys, dir}
	m, err := s.read()
	if err != nil {
		return err
	}
	for _, f := range m.Files {
		sum, err := s.sum(f.Name, 0, 0, f.Size)
		if err != nil {
			return err
		}
		if err := (&tally{f, f.Size, sum}).check(); err != nil {
			return err
		}
	}
	return wal.CheckCopy(fsys, path.Join(dir, logDir), m.Oldest, last)
}

// RealignCopy is wal.Realign for a folder that is to get a Snapshot's parts. The relatives have been adopted.
func RealignCopy(fsys vfs.FS, dir string, relatives []string) (*wal.Realignment, error) {
	logs := make([]string, len(relatives))
	for i, relative := range relatives {
		logs[i] = path.Join(relative, logDir)
	}
	return wal.Realign(fsys, path.Join(dir, logDir), logs)
}

// AdoptCopy makes a folder of a Snapshot's parts that of a member of a new group, whatever members its log names.
func AdoptCopy(fsys vfs.FS, dir string, last uint64, voters []uint64) error {
	if err := vfs.WriteFile(fsys, path.Join(dir, birthFile), vfs.Seal([]byte(adoptedBirth))); err != nil {
		return err
	}
	state := durableState{commit: last, members: membership{index: last, voters: slices.Sorted(slices.Values(voters))}}
	return wal.AdoptCopy(fsys, path.Join(dir, logDir), state.encode())
}
