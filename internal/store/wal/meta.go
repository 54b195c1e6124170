package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// The meta file has two slots that are overwritten in turn. Saving therefore
// takes one sync and no new space, and a torn write leaves the other slot.
const (
	metaName  = "meta"
	metaMagic = "SKM1"
	slotBytes = 4096
)

// meta is the log's small mutable state.
type meta struct {
	file   vfs.File
	serial uint64
	// keep is where the oldest segment starts. If that segment exists, those
	// before it are left-overs.
	keep  uint64
	state []byte
	// suspect is an entry that has been found bad, or 0.
	suspect uint64
}

// openMeta reads the newest whole slot. found is false if there is none.
func (d folder) openMeta() (m meta, found bool, err error) {
	name := path.Join(d.dir, metaName)
	f, err := d.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		if err = vfs.WriteFile(d.fs, name, make([]byte, 2*slotBytes)); err == nil {
			f, err = d.fs.Open(name)
		}
	}
	if err != nil {
		return m, false, err
	}
	m = meta{file: f, keep: 1}
	for _, at := range []int64{0, slotBytes} {
		b := make([]byte, slotBytes)
		if err := vfs.ReadFull(f, b, at); err != nil && !errors.Is(err, vfs.ErrDamaged) {
			return m, false, err
		}
		slot, ok := vfs.Unseal(b)
		if !ok {
			continue
		}
		if slot, ok = bytes.CutPrefix(slot, []byte(metaMagic)); !ok {
			return m, false, fmt.Errorf("%s: %w", name, ErrVersion)
		}
		r := varint.NewReader(slot)
		if read := (meta{file: f, serial: r.Uint(), keep: r.Uint(), state: r.Bytes(), suspect: r.Uint()}); read.serial > m.serial {
			m, found = read, true
		}
	}
	if !found {
		return m, false, nil
	}
	// What was just read may be only in the page cache.
	at := slotOffset(m.serial)
	return m, true, vfs.Resync(m.file, at, at+slotBytes)
}

func slotOffset(serial uint64) int64 { return int64((serial-1)%2) * slotBytes }

func (m *meta) save(keep uint64, state []byte) error {
	const room = slotBytes - 4
	slot := varint.AppendBytes(varint.AppendUints([]byte(metaMagic), m.serial+1, keep), state)
	slot = varint.AppendUints(slot, m.suspect)
	if len(slot) > room {
		return fmt.Errorf("the log's state has %d bytes; the limit is %d", len(slot), room)
	}
	slot = vfs.Seal(append(slot, make([]byte, room-len(slot))...))
	if _, err := m.file.WriteAt(slot, slotOffset(m.serial+1)); err != nil {
		return err
	}
	if err := m.file.Sync(); err != nil {
		return err
	}
	m.serial, m.keep, m.state = m.serial+1, keep, state
	return nil
}
