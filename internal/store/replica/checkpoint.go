package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

const (
	manifestVersion = 1
	manifestName    = "checkpoint"
	machineDir      = "machine"
	logDir          = "log"
)

// errUnsynced means that what the Machine wrote may never reach the disk, even if a later sync succeeds.
var errUnsynced = errors.New("cannot sync the checkpoint's files")

// manifest is a Checkpoint as it is saved. The term shows whether a log leads up to it.
type manifest struct {
	Checkpoint
	term uint64
	// lineage is as of Index, unless an earlier release made the checkpoint.
	lineage Lineage
	// untraced says that an earlier release saved it, without a lineage.
	untraced bool
}

// suits reports whether a log that starts at first has, or will have, all that m needs.
func (m manifest) suits(first uint64) bool { return max(m.Oldest, 1) >= first }

func (m manifest) withoutState() manifest {
	m.State = nil
	return m
}

func (m manifest) append(b []byte) []byte { return m.appendTail(append(m.appendHead(b), m.State...)) }

// appendHead appends what comes before the bytes of the State.
func (m manifest) appendHead(b []byte) []byte {
	b = varint.AppendUints(b, manifestVersion, m.Index, m.term, m.Oldest, uint64(len(m.Files)))
	for _, f := range m.Files {
		b = varint.AppendInts(varint.AppendBytes(b, f.Name), f.Size)
	}
	return varint.AppendUints(b, uint64(len(m.State)))
}

// appendTail appends the sums, parities and lineage. An earlier release passes over them if it is put back.
func (m manifest) appendTail(b []byte) []byte {
	for _, f := range m.Files {
		b = varint.AppendUints(b, uint64(f.Sum))
	}
	for _, f := range m.Files {
		b = varint.AppendBytes(b, f.Parity)
	}
	return m.lineage.append(b)
}

func readManifest(r *varint.Reader) (m manifest, err error) {
	if r.Uint() != manifestVersion {
		r.Fail()
		return m, wal.ErrVersion
	}
	m.Index, m.term, m.Oldest = r.Uint(), r.Uint(), r.Uint()
	for range r.Count() {
		f := File{Name: r.Text(), Size: r.Int()}
		if f.Size < 0 || !fs.ValidPath(f.Name) || f.Name == "." || strings.ContainsAny(f.Name, `/\`) {
			r.Fail()
			break
		}
		m.Files = append(m.Files, f)
	}
	m.State = r.Bytes()
	// The first two releases saved no sums.
	if r.Len() > 0 {
		for i := range m.Files {
			m.Files[i].Sum = uint32(r.Uint())
		}
		for i := range m.Files {
			m.Files[i].Parity = r.Text()
		}
	}
	m.untraced = r.Len() == 0
	if !m.untraced {
		m.lineage = readLineage(r)
	}
	return m, r.Err()
}

// shelf is the saved checkpoint and the Machine's files.
type shelf struct {
	fs  vfs.FS
	dir string
}

func (c *Core) shelf() shelf            { return shelf{c.cfg.FS, c.cfg.Dir} }
func (s shelf) manifestPath() string    { return path.Join(s.dir, manifestName) }
func (s shelf) path(name string) string { return path.Join(s.dir, machineDir, name) }

// read returns the saved manifest, which is zero if there is none.
func (s shelf) read() (manifest, error) {
	m, err := s.readFrom(s.manifestPath())
	if errors.Is(err, fs.ErrNotExist) {
		return manifest{}, nil
	}
	return m, err
}

func (s shelf) readFrom(name string) (manifest, error) {
	b, err := vfs.ReadSealed(s.fs, name)
	if err != nil {
		return manifest{}, err
	}
	r := varint.NewReader(b)
	return readManifest(&r)
}

// load is read, for a member that is starting.
func (s shelf) load() (manifest, error) {
	if err := errors.Join(s.fs.MkdirAll(s.path("")), s.install()); err != nil {
		return manifest{}, err
	}
	m, err := s.read()
	if err != nil {
		return manifest{}, fmt.Errorf("read %s: %w", s.manifestPath(), err)
	}
	return m, nil
}

// prepare leaves the folder as the saved checkpoint describes it, and returns that.
func (s shelf) prepare() (manifest, error) {
	if err := s.install(); err != nil {
		return manifest{}, err
	}
	m, err := s.read()
	if err != nil {
		return m, err
	}
	return m, s.rewind(m.Files)
}

// withFile runs use on one of the Machine's files, which must exist.
func (s shelf) withFile(name string, use func(vfs.File) error) error {
	f, err := s.open(name)
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}

func (s shelf) open(name string) (vfs.File, error) {
	f, err := s.fs.Open(s.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", vfs.ErrDamaged, err)
	}
	return f, err
}

// save makes m durable.
func (s shelf) save(m manifest, synced []File) error {
	done := make(map[File]bool, len(synced))
	for _, f := range synced {
		done[f] = true
	}
	for _, f := range m.Files {
		if done[f] {
			continue
		}
		if err := s.withFile(f.Name, vfs.File.Sync); err != nil {
			return fmt.Errorf("%w: %w", errUnsynced, err)
		}
	}
	if err := s.fs.SyncDir(s.path("")); err != nil {
		return err
	}
	return vfs.WriteFile(s.fs, s.manifestPath(), vfs.SealParts(m.appendHead(nil), m.State, m.appendTail(nil))...)
}

func (s shelf) remove(names []string) (trash vfs.Trash, err error) {
	for _, name := range names {
		err = errors.Join(err, trash.Discard(s.fs, s.path(name)))
	}
	return trash, err
}

// rewind leaves the Machine's folder with exactly the given files. What is missing of them is filled with
// zeros, and reported this once. From then on it is damage like any other, which need not keep the Machine closed.
func (s shelf) rewind(files []File) error {
	names, err := s.fs.List(s.path(""))
	if err != nil {
		return err
	}
	var damage error
	for _, want := range files {
		had, err := s.resize(want)
		if err != nil {
			return err
		}
		if had < want.Size {
			damage = &FileError{want.Name, fmt.Errorf("%s has only %d of its %d bytes: %w", s.path(want.Name), had, want.Size, vfs.ErrDamaged)}
		}
	}
	trash, err := s.remove(unlisted(names, files))
	return errors.Join(damage, err, trash.Close())
}

// resize returns the size that the file had.
func (s shelf) resize(want File) (had int64, _ error) {
	f, err := s.fs.Open(s.path(want.Name))
	if errors.Is(err, fs.ErrNotExist) {
		f, err = s.fs.Create(s.path(want.Name))
	}
	if err != nil {
		return 0, err
	}
	if had, err = f.Size(); err == nil && had != want.Size {
		err = f.Truncate(want.Size)
	}
	return had, errors.Join(err, f.Close())
}

// discard deletes the checkpoint and then its files.
func (s shelf) discard() error {
	if err := errors.Join(vfs.RemoveIfExists(s.fs, s.manifestPath()+wholeSuffix), vfs.RemoveIfExists(s.fs, s.manifestPath())); err != nil {
		return err
	}
	if err := s.fs.SyncDir(s.dir); err != nil {
		return err
	}
	return s.rewind(nil)
}

func fileNames(files []File) []string {
	names := make([]string, len(files))
	for i, f := range files {
		names[i] = f.Name
	}
	return names
}

// unlisted returns those of names that are not among files.
func unlisted(names []string, files []File) []string {
	listed := slices.Sorted(slices.Values(fileNames(files)))
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, found := slices.BinarySearch(listed, name)
		return found
	})
}
