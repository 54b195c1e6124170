package serial_test

import (
	"bytes"
	"encoding/binary"
	"slices"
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

type sample struct {
	pairs [][2]int64
}

func (s *sample) visit(c *serial.Codec) {
	serial.Records(c, &s.pairs, 2, func(r serial.Record, pair *[2]int64) {
		serial.Word(r, 0, &pair[0])
		serial.Word(r, 1, &pair[1])
	})
}

func TestWholeWordsAreReadBackUnlessCutShort(t *testing.T) {
	c, want := serial.Writer(1, nil), sample{[][2]int64{{-1, 2}, {3, -1 << 63}}}
	want.visit(c)
	for n := range len(c.Bytes()) + 1 {
		r, got := serial.Reader(1, 1, c.Bytes()[:n]), sample{}
		got.visit(r)
		whole := n == len(c.Bytes())
		if (r.Close() == nil) != whole || whole && !slices.Equal(got.pairs, want.pairs) {
			t.Errorf("%d bytes gave %v, %v", n, got, r.Close())
		}
	}
}

func TestBytesThatAreWrittenInPlaceReadAsABlob(t *testing.T) {
	for _, size := range []int{0, 63, 64, 1 << 20} {
		want, after := bytes.Repeat([]byte{0xff}, size), int64(-7)
		w := serial.Writer(1, nil)
		w.AppendBlob(func(b []byte) []byte { return append(b, want...) })
		serial.Ints(w, &after)
		var got []byte
		r := serial.Reader(1, 1, w.Bytes())
		r.Blob(&got)
		if serial.Ints(r, &after); r.Close() != nil || !bytes.Equal(got, want) || after != -7 {
			t.Errorf("%d bytes read as %d and then %d: %v", size, len(got), after, r.Close())
		}
	}
}
