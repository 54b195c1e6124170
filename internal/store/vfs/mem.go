package vfs

import (
	"cmp"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Mem is a filesystem in memory that keeps track of what has been synced.
// Folders are implicit. Its behaviour depends only on its seed and its calls.
type Mem struct {
	mu      sync.Mutex
	rand    *rand.Rand
	names   map[string]*inode
	durable map[string]*inode
	// unsynced holds the changes of names that SyncDir has not yet covered.
	unsynced        []nameChange
	capacity        int64
	born, changedAt int64
	fault           func(op, name string) error
}

// nameChange atomically removes one name and binds another. Either may be empty.
type nameChange struct {
	dir, remove, bind string
	node              *inode
}

func (c nameChange) apply(names map[string]*inode) {
	delete(names, c.remove)
	if c.bind != "" {
		names[c.bind] = c.node
	}
}

// NewMem returns an empty filesystem of unlimited size.
func NewMem(seed uint64) *Mem {
	return &Mem{rand: rand.New(rand.NewPCG(seed, 0)), names: map[string]*inode{}, durable: map[string]*inode{}}
}

// SetCapacity limits the total size of the files. Zero lifts the limit.
func (m *Mem) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// SetFault has every operation ask fault first, and fail with its error. The
// operations are create, open, remove, rename, syncdir, read, write, sync,
// truncate and allocate. fault must not use the filesystem.
func (m *Mem) SetFault(fault func(op, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

// Used returns the total size of the files.
func (m *Mem) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used()
}

// Space implements FS.
func (m *Mem) Space(string) (free, total int64, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	total = cmp.Or(m.capacity, math.MaxInt64)
	return max(total-m.used(), 0), total, nil
}

// Names returns the sorted names of all files.
func (m *Mem) Names() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.names))
}

// Crash returns the disk as it might be after a power cut now: all that was
// synced, and a random share of the rest, with some writes torn. m is unchanged,
// so the result also serves as a backup.
func (m *Mem) Crash() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	after := NewMem(m.rand.Uint64())
	after.capacity, after.born, after.changedAt = m.capacity, m.born, m.changedAt
	share := []float64{0, 0.5, 0.9}[m.rand.IntN(3)]
	names := maps.Clone(m.durable)
	for _, c := range m.unsynced {
		if m.rand.Float64() < share {
			c.apply(names)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		after.names[name] = names[name].crash(m.rand, share)
	}
	after.durable = maps.Clone(after.names)
	return after
}

// FlipBit damages the byte at off in place, if the file has one.
func (m *Mem) FlipBit(name string, off int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := m.names[name]; n != nil {
		bit := byte(1) << m.rand.IntN(8)
		for _, b := range [][]byte{n.data, n.durable} {
			if off < int64(len(b)) {
				b[off] ^= bit
			}
		}
	}
}

// Create implements FS.
func (m *Mem) Create(name string) (File, error) {
	name = path.Clean(name)
	f := &memFile{fs: m, name: name, node: &inode{}}
	err := m.do("create", name, func() error {
		m.change(nameChange{dir: path.Dir(name), bind: name, node: f.node})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Open implements FS.
func (m *Mem) Open(name string) (f File, err error) {
	err = m.withFile("open", name, func(name string, n *inode) { f = &memFile{fs: m, name: name, node: n} })
	return f, err
}

// Remove implements FS.
func (m *Mem) Remove(name string) error {
	return m.withFile("remove", name, func(name string, _ *inode) {
		m.change(nameChange{dir: path.Dir(name), remove: name})
	})
}

// Rename implements FS.
func (m *Mem) Rename(from, to string) error {
	return m.withFile("rename", from, func(from string, n *inode) {
		m.change(nameChange{dir: path.Dir(to), remove: from, bind: path.Clean(to), node: n})
	})
}

// List implements FS.
func (m *Mem) List(dir string) ([]string, error) {
	var names []string
	for _, name := range m.Names() {
		if path.Dir(name) == path.Clean(dir) {
			names = append(names, path.Base(name))
		}
	}
	return names, nil
}

// Folders implements FS.
func (m *Mem) Folders(dir string) ([]string, error) {
	var names []string
	for _, name := range m.Names() {
		below, inside := strings.CutPrefix(name, path.Clean(dir)+"/")
		folder, _, deep := strings.Cut(below, "/")
		if inside && deep {
			names = append(names, folder)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// MkdirAll implements FS.
func (*Mem) MkdirAll(string) error { return nil }

// SyncDir implements FS.
func (m *Mem) SyncDir(dir string) error {
	dir = path.Clean(dir)
	return m.do("syncdir", dir, func() error {
		m.unsynced = slices.DeleteFunc(m.unsynced, func(c nameChange) bool {
			if c.dir == dir {
				c.apply(m.durable)
			}
			return c.dir == dir
		})
		return nil
	})
}

// do runs one operation under the lock, unless a fault forbids it.
func (m *Mem) do(op, name string, run func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	var err error
	if m.fault != nil {
		err = m.fault(op, name)
	}
	if err == nil {
		err = run()
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: name, Err: err}
	}
	return nil
}

func (m *Mem) withFile(op, name string, run func(name string, n *inode)) error {
	name = path.Clean(name)
	return m.do(op, name, func() error {
		if m.names[name] == nil {
			return fs.ErrNotExist
		}
		run(name, m.names[name])
		return nil
	})
}

func (m *Mem) change(c nameChange) {
	c.apply(m.names)
	m.unsynced = append(m.unsynced, c)
}

func (m *Mem) used() (bytes int64) {
	for _, n := range m.names {
		bytes += int64(len(n.data))
	}
	return bytes
}

// checkRoom fails if n cannot grow to size.
func (m *Mem) checkRoom(n *inode, size int64) error {
	if growth := size - int64(len(n.data)); m.capacity > 0 && growth > 0 && m.used()+growth > m.capacity {
		return syscall.ENOSPC
	}
	return nil
}
