package spool

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAFileIsSoundUnlessAnyByteOfItHasChanged(t *testing.T) {
	disk := vfs.NewMem(1)
	s := open(t, disk, nil)
	s.Append(content(0))
	s.Roll()
	s.Append(nil)
	s.Append(content(1))
	// This one seems to end early.
	s.Append(append(binary.LittleEndian.AppendUint32(content(2), varint.Sum(uint32(s.End()), content(2))), "and more"...))
	s.Append(content(3))
	files, _ := s.Files()
	data, _ := vfs.ReadFile(disk, "d/"+files[1].Name)
	for at := -1; at < len(data); at++ {
		changed := bytes.Clone(data)
		if at >= 0 {
			changed[at] ^= 4
		}
		if sound, err := Sound(files[1].Name, bytes.NewReader(changed)); err != nil || sound != (at < 0) {
			t.Errorf("with byte %d changed: %v, %v", at, sound, err)
		}
	}
}
