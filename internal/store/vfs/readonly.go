package vfs

import "io/fs"

// ReadOnly lets code that tidies as it opens files look at them, even while another process uses
// them. Changes to a file's contents and syncs are dropped, and changes to names fail.
func ReadOnly(fsys FS) FS { return readOnly{fsys} }

type readOnly struct{ FS }

func (readOnly) Create(string) (File, error) { return nil, fs.ErrPermission }
func (readOnly) Remove(string) error         { return fs.ErrPermission }
func (readOnly) Rename(_, _ string) error    { return fs.ErrPermission }
func (readOnly) MkdirAll(string) error       { return nil }
func (readOnly) SyncDir(string) error        { return nil }

func (r readOnly) Open(name string) (File, error) {
	f, err := r.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{f}, nil
}

type readOnlyFile struct{ File }

func (readOnlyFile) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }
func (readOnlyFile) Sync() error                            { return nil }
func (readOnlyFile) Truncate(int64) error                   { return nil }
func (readOnlyFile) Allocate(int64) error                   { return nil }
