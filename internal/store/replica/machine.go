package replica

import "github.com/skewmon/skewmon/internal/store/vfs"

// Machine is the deterministic state that a group replicates. Its methods are
// called one at a time, off the consensus path, so they may be slow.
//
// After Close, Open may be called again, at an earlier or a later index: that
// is how a member repairs itself. An error or a panic in any method closes the machine.
// An error that matches vfs.ErrDamaged also has its files replaced, once there are better ones,
// unless it is a FileError and that file can be mended.
type Machine interface {
	// Open loads the state after entry from.Index. The folder holds exactly
	// from.Files, cut to their sizes. A new machine gets the zero Checkpoint.
	Open(store Store, from Checkpoint) error
	// Apply takes the next committed entry. Indexes rise, with holes where
	// Raft has entries of its own. data may be kept, but not changed.
	Apply(index uint64, data []byte) error
	// Flush ends a run of Apply calls: the time to publish their results, and
	// to report damage that other readers of the files have met.
	Flush() error
	// Checkpoint captures the state after the last Apply, and should be quick.
	// The replica fills in Index, and syncs and saves it all in the background.
	Checkpoint() (Checkpoint, error)
	// Close releases the files. Nothing needs saving.
	Close()
}

// Urger is a Machine that can ask for an early checkpoint, as when one would free space.
type Urger interface {
	// CheckpointDue is called after Flush.
	CheckpointDue() bool
}

// Recycler is a Machine that can write a checkpoint's State over an earlier one. To fill
// fresh memory takes several times as long, and nothing is applied meanwhile.
type Recycler interface {
	// Recycle hands back a State that the replica is done with.
	Recycle(state []byte)
}

// Store is where a Machine keeps its files and finds old entries.
type Store struct {
	FS  vfs.FS
	Dir string // the machine's own folder, which has no subfolders
	Log Log
}

// Log reads applied entries back. It is safe for concurrent use.
type Log interface {
	// ReadAt fills p from byte off of the entry's data, and checks it.
	// The replica sees to any damage found.
	ReadAt(p []byte, index uint64, off int) error
}

// Checkpoint is a machine's state at one index.
type Checkpoint struct {
	// Index is the last entry that the state includes.
	Index uint64
	// Oldest is the oldest entry that the machine may still read; it must not
	// fall. Older ones are dropped once the checkpoint is saved. Zero keeps all.
	Oldest uint64
	// State is saved with a checksum, and handed back to Open.
	State []byte
	// Files are the rest of the state. Each has been written up to Size, and
	// those bytes never change. The replica syncs them. The machine must not
	// delete a file that it has ever listed: the replica does so, once a
	// checkpoint without it is saved.
	Files []File
}

// File is the first Size bytes of a file in the machine's folder.
type File struct {
	Name string
	Size int64
	// Sum is varint.Sum of those bytes, taken as they were written and not read back.
	// It shows damage, but not which records a file has: one that ends in its own sum adds only its length.
	Sum uint32
	// Parity is their Parity, taken in the same way. Without it, only a peer or the log can repair the file,
	// and a peer's file of the same name and size is taken to be the same, whatever its Sum.
	Parity string
}
