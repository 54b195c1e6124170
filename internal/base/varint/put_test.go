package varint

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestPutWritesWhatTheStandardLibraryDoes(t *testing.T) {
	for shift := range 65 {
		for _, x := range []uint64{1<<shift - 1, 1 << shift, 0x9e3779b97f4a7c15 >> shift} {
			want := binary.AppendVarint(binary.AppendVarint(binary.AppendUvarint(nil, x), int64(x)), -int64(x))
			if got := PutInt(PutInt(Put(nil, x), int64(x)), -int64(x)); !bytes.Equal(got, want) {
				t.Errorf("%d gave %x; want %x", x, got, want)
			}
		}
	}
}
