package vfs

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
)

// inode is a file of a Mem: what reads see, what is on the platter, and the
// edits between the two.
type inode struct {
	data, durable []byte
	unsynced      []edit
}

// edit writes data at off or, if data is nil, sets the file's size to off.
type edit struct {
	off  int64
	data []byte
	// abandoned says that no sync will write the data.
	abandoned bool
}

func (e edit) end() int64 { return e.off + int64(len(e.data)) }

func (e edit) apply(b []byte) []byte {
	if short := e.end() - int64(len(b)); short > 0 {
		b = append(b, make([]byte, short)...)
	}
	if e.data == nil {
		return b[:e.off]
	}
	copy(b[e.off:], e.data)
	return b
}

// crash keeps each unsynced edit with the given chance, and tears some.
func (n *inode) crash(r *rand.Rand, share float64) *inode {
	b := slices.Clone(n.durable)
	for _, e := range n.unsynced {
		if r.Float64() >= share {
			continue
		}
		if len(e.data) > 0 {
			switch cut := r.IntN(len(e.data)); r.IntN(3) {
			case 0:
				e.data = e.data[:cut]
			case 1: // disks may write later sectors first
				e.off, e.data = e.off+int64(cut), e.data[cut:]
			}
		}
		b = e.apply(b)
	}
	return &inode{data: b, durable: slices.Clone(b)}
}

type memFile struct {
	fs     *Mem
	name   string
	node   *inode
	closed bool
}

func (f *memFile) do(op string, run func(n *inode) error) error {
	return f.fs.do(op, f.name, func() error {
		if f.closed {
			return fs.ErrClosed
		}
		return run(f.node)
	})
}

func (f *memFile) edit(e edit) error {
	if err := f.fs.checkRoom(f.node, e.end()); err != nil {
		return err
	}
	f.node.data = e.apply(f.node.data)
	f.node.unsynced = append(f.node.unsynced, e)
	return nil
}

func (f *memFile) ReadAt(p []byte, off int64) (read int, err error) {
	err = f.do("read", func(n *inode) error {
		read = copy(p, n.data[min(off, int64(len(n.data))):])
		return nil
	})
	if err == nil && read < len(p) {
		err = io.EOF
	}
	return read, err
}

func (f *memFile) WriteAt(p []byte, off int64) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	if err := f.do("write", func(*inode) error { return f.edit(edit{off: off, data: slices.Clone(p)}) }); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *memFile) Sync() error {
	err := f.do("sync", func(n *inode) error {
		for _, e := range n.unsynced {
			if e.abandoned {
				e = edit{off: e.end(), data: []byte{}}
			}
			n.durable = e.apply(n.durable)
		}
		n.unsynced = nil
		return nil
	})
	if err != nil {
		f.abandonWrites()
	}
	return err
}

// abandonWrites does what Linux does when a sync fails. The writes stay readable,
// and the next sync succeeds without them.
func (f *memFile) abandonWrites() {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	for i, e := range f.node.unsynced {
		f.node.unsynced[i].abandoned = e.data != nil
	}
}

func (f *memFile) Truncate(size int64) error {
	return f.do("truncate", func(*inode) error { return f.edit(edit{off: size}) })
}

func (f *memFile) Allocate(size int64) error {
	return f.do("allocate", func(n *inode) error {
		if size <= int64(len(n.data)) {
			return nil
		}
		// An empty write grows a file but, unlike a resize, never shrinks it.
		return f.edit(edit{off: size, data: []byte{}})
	})
}

func (f *memFile) Size() (int64, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return int64(len(f.node.data)), nil
}

func (f *memFile) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.closed = true
	return nil
}
