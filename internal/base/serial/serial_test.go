package serial_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/skewmon/skewmon/internal/base/serial"
)

func TestIntegersOfEveryLengthAreVarints(t *testing.T) {
	c, want := serial.Writer(1, nil), []byte{1}
	for shift := range 64 {
		for _, v := range []int64{1 << shift, 1<<shift - 1, -1 << shift, -1<<shift - 1, 0x5a3c96e1d2b4780f >> shift} {
			serial.Ints(c, &v)
			want = binary.AppendVarint(want, v)
		}
	}
	if !bytes.Equal(c.Bytes(), want) {
		t.Errorf("got  %x\nwant %x", c.Bytes(), want)
	}
}
