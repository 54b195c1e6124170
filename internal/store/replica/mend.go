package replica

import (
	"crypto/subtle"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// A file's parity says what is wrong with a bad block, and its checksum says which block that
// is. So a member mends one block of each file by itself, even if it has the only copy.

// blockBytes is the most that a disk loses with one sector.
const blockBytes = 4096

// Parity is the XOR of a file's blocks. It is as long as the first of them.
type Parity []byte

// Add takes in the bytes at an offset of the file. A file that has begun without a parity gets none.
func (p *Parity) Add(offset int64, data []byte) {
	if offset > 0 && len(*p) == 0 {
		return
	}
	if missing := int(min(offset+int64(len(data)), blockBytes)) - len(*p); missing > 0 {
		*p = append(*p, make([]byte, missing)...)
	}
	for at := int(offset % blockBytes); len(data) > 0; at = 0 {
		data = data[subtle.XORBytes((*p)[at:], (*p)[at:], data):]
	}
}

// FileError is a failure to read one of the Machine's files, or a failed check of it.
type FileError struct {
	// Name is as in File.
	Name string
	Err  error
}

func (e *FileError) Error() string { return e.Err.Error() }
func (e *FileError) Unwrap() error { return e.Err }

// readBlock takes a block that the disk has lost for zeros.
func readBlock(f vfs.File, block []byte, offset int64) error {
	err := vfs.ReadFull(f, block, offset)
	if isDamage(err) {
		clear(block)
		return nil
	}
	return err
}

// survey returns the checksum and the parity of a file's first bytes, as they are on the disk.
func survey(f vfs.File, size int64) (sum uint32, parity Parity, _ error) {
	buffer := make([]byte, blockBytes)
	for at := int64(0); at < size; at += blockBytes {
		block := buffer[:min(size-at, blockBytes)]
		if err := readBlock(f, block, at); err != nil {
			return 0, nil, err
		}
		sum = varint.Sum(sum, block)
		parity.Add(at, block)
	}
	return sum, parity, nil
}

// badBlock finds the block of a file in which the flipped bits make the given difference to its checksum.
// A CRC is linear, so that difference depends only on the bits and on how many bytes follow them.
// The last block is counted from the end, so that it covers as much as can be of a file that was cut short.
func badBlock(size int64, flipped []byte, difference uint32) (offset int64, found bool) {
	extend := func(change uint32, b []byte) uint32 { return ^varint.Sum(^change, b) }
	last, zeros := (size-1)/blockBytes*blockBytes, make([]byte, blockBytes)
	rest := size - last
	if extend(extend(0, flipped[rest:]), flipped[:rest]) == difference {
		return size - int64(len(flipped)), true
	}
	change := extend(extend(0, flipped), zeros[:rest])
	for offset = last - blockBytes; offset >= 0; offset -= blockBytes {
		if change == difference {
			return offset, true
		}
		change = extend(change, zeros)
	}
	return 0, false
}

// flipBack puts right the part of a range that lies in its first block.
func flipBack(f vfs.File, size int64, flipped []byte, from, to int64) error {
	start := from / blockBytes * blockBytes
	block := make([]byte, min(size-start, blockBytes))
	if err := readBlock(f, block, start); err != nil {
		return err
	}
	part := block[from-start : min(to-start, int64(len(block)))]
	subtle.XORBytes(part, part, flipped[from-start:])
	_, err := f.WriteAt(block, start)
	return err
}

// mend puts a file right if just one of its blocks is wrong, and reports whether it did.
func (s shelf) mend(want File) (mended bool, err error) {
	err = s.withFile(want.Name, func(f vfs.File) error {
		sum, flipped, err := survey(f, want.Size)
		if err != nil || sum == want.Sum || len(flipped) == 0 || len(flipped) != len(want.Parity) {
			return err
		}
		flipped.Add(0, []byte(want.Parity))
		offset, found := badBlock(want.Size, flipped, sum^want.Sum)
		if !found {
			return nil
		}
		for at, end := offset, offset+int64(len(flipped)); at < end; at += blockBytes - at%blockBytes {
			if err := flipBack(f, want.Size, flipped, at, end); err != nil {
				return err
			}
		}
		mended = true
		return f.Sync()
	})
	return mended && err == nil, err
}

// mendJob tries to mend the file that was last found bad, if the checkpoint lists it.
func (c *Core) mendJob() *Job {
	a, u := &c.applier, &c.upkeep
	if !u.mustMend {
		return nil
	}
	u.mustMend = false
	i := slices.IndexFunc(a.saved.Files, func(f File) bool { return f.Name == a.badFile })
	if i < 0 {
		return nil
	}
	file, mended := a.saved.Files[i], false
	return c.shelfJob(
		func() (err error) {
			mended, err = c.shelf().mend(file)
			return err
		},
		func(err error) {
			if err != nil {
				c.cfg.Logger.Warn("cannot mend a damaged file", "file", file.Name, "error", err)
			} else if mended {
				c.cfg.Logger.Warn("a damaged block was mended from its file's parity; check the disk", "file", file.Name)
				// Another file may be bad too, which the scrub will find.
				a.damaged, a.setbacks, a.openAt, u.files = false, 0, 0, fileScrub{}
			}
		})
}
