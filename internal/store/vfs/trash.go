package vfs

import "errors"

// shredBytes is the most space to free at once. On a disk that is told of freed
// blocks, deleting a large file holds up every sync for tens of milliseconds.
const shredBytes = 4 << 20

// Trash holds files that are removed but still open, and frees their space in
// small steps.
type Trash []File

// Discard removes a file's name, if it exists, and leaves its space to Shred.
func (t *Trash) Discard(fsys FS, name string) error {
	f, err := fsys.Open(name)
	if err != nil {
		return RemoveIfExists(fsys, name)
	}
	if err := fsys.Remove(name); err != nil {
		return errors.Join(err, f.Close())
	}
	*t = append(*t, f)
	return nil
}

// Shred frees a little space, and returns what is left.
func (t Trash) Shred() Trash {
	for budget := int64(shredBytes); len(t) > 0; t = t[1:] {
		size, err := t[0].Size()
		if err == nil && size > budget && t[0].Truncate(size-budget) == nil {
			break
		}
		budget = max(0, budget-size)
		_ = t[0].Close() // nothing in it is wanted
	}
	return t
}

// Close frees all the space at once.
func (t Trash) Close() (err error) {
	for _, f := range t {
		err = errors.Join(err, f.Close())
	}
	return err
}
