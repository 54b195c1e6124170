package replica

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// A copy is made beside the checkpoint that it is to replace, under names that end in copySuffix.
// Once every file has passed its check, the manifest takes wholeSuffix. Only then is anything
// replaced, and a member that crashes from there on finishes that when it starts.
const (
	copySuffix  = ".copy"
	wholeSuffix = ".whole"
	// Copied data is synced this often, so that no one sync takes long.
	syncCopyEvery = 16 << 20
)

// stock is what has arrived of a peer's checkpoint.
type stock struct {
	shelf
	offer *copyOffer
	// own lists the files here that need not be copied, if the offer has the same and they are sound.
	own []File
	// at is the chunk that is due.
	at    cursor
	tally tally
}

func (s *stock) complete() bool { return s.at.file > uint64(len(s.offer.manifest.Files)) }

// take stores the chunk that is due, and installs the checkpoint after the last. A failure ends the copy.
func (s *stock) take(data []byte) (err error) {
	if s.at == (cursor{}) {
		err = s.clear()
	}
	if err == nil {
		err = s.store(data)
	}
	if err == nil && s.complete() {
		err = s.adopt()
	}
	if err != nil {
		return errors.Join(err, s.clear())
	}
	return nil
}

func (s *stock) store(data []byte) error {
	name := s.manifestPath()
	if !s.offer.isManifest(s.at.file) {
		file := s.offer.manifest.Files[s.at.file]
		if name = s.path(file.Name); s.at.offset == 0 {
			if s.tally = (tally{File: file}); s.has(file) {
				s.at.file++
				return nil
			}
		}
		if err := s.tally.add(data); err != nil {
			return err
		}
	}
	open := s.fs.Open
	if s.at.offset == 0 {
		open = s.fs.Create
	}
	f, err := open(name + copySuffix)
	if err != nil {
		return err
	}
	from, to := s.at.offset, s.at.offset+uint64(len(data))
	if s.at.offset = to; to >= s.offer.size(s.at.file) {
		s.at = cursor{file: s.at.file + 1}
	}
	_, err = f.WriteAt(data, int64(from))
	if err == nil && (s.at.offset == 0 || from/syncCopyEvery != to/syncCopyEvery) {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

func (s *stock) has(file File) bool {
	if !slices.Contains(s.own, file) {
		return false
	}
	sum, err := s.sum(file.Name, 0, 0, file.Size)
	return err == nil && sum == file.Sum
}

// clear deletes what is left of a copy that failed.
func (s shelf) clear() error {
	if err := s.install(); err != nil {
		return err
	}
	names, err := s.copies()
	for _, name := range names {
		err = errors.Join(err, s.fs.Remove(name))
	}
	return errors.Join(err, vfs.RemoveIfExists(s.fs, s.manifestPath()+copySuffix))
}

func (s shelf) copies() (paths []string, _ error) {
	names, err := s.fs.List(s.path(""))
	for _, name := range names {
		if strings.HasSuffix(name, copySuffix) {
			paths = append(paths, s.path(name))
		}
	}
	return paths, err
}

// amend checks the copied manifest, and gives it the checksums that the files were held to.
func (s *stock) amend(copied string) error {
	m, err := s.readFrom(copied)
	if err != nil || slices.Equal(m.Files, s.offer.manifest.Files) {
		return err
	}
	m.Files = s.offer.manifest.Files
	return vfs.WriteFile(s.fs, copied, vfs.Seal(m.append(nil)))
}

func (s *stock) adopt() error {
	copied := s.manifestPath() + copySuffix
	if err := s.amend(copied); err != nil {
		return err
	}
	if err := s.fs.SyncDir(s.path("")); err != nil {
		return err
	}
	if err := s.fs.Rename(copied, s.manifestPath()+wholeSuffix); err != nil {
		return err
	}
	return s.install()
}

// install puts a whole copy in the checkpoint's place, if there is one.
func (s shelf) install() error {
	whole := s.manifestPath() + wholeSuffix
	f, err := s.fs.Open(whole)
	if errors.Is(err, fs.ErrNotExist) {
		// A failure or a kill may have left the manifest's name unsynced.
		return s.fs.SyncDir(s.dir)
	} else if err != nil {
		return err
	}
	names, err := s.copies()
	if err := errors.Join(err, f.Close(), s.fs.SyncDir(s.dir)); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.fs.Rename(name, strings.TrimSuffix(name, copySuffix)); err != nil {
			return err
		}
	}
	if err := s.fs.SyncDir(s.path("")); err != nil {
		return err
	}
	if err := s.fs.Rename(whole, s.manifestPath()); err != nil {
		return err
	}
	return s.fs.SyncDir(s.dir)
}
