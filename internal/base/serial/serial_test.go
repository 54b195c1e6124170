package serial_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/base/workerpool"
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
	words []uint64
	pairs [][2]int64
}

func (s *sample) visit(c *serial.Codec) {
	serial.Words(c, &s.words)
	serial.Records(c, &s.pairs, 2, func(r serial.Record, pair *[2]int64) {
		serial.Word(r, 0, &pair[0])
		serial.Word(r, 1, &pair[1])
	})
}

func TestWholeWordsAreReadBackUnlessCutShort(t *testing.T) {
	c, want := serial.Writer(1, nil), sample{[]uint64{0, 1<<64 - 1, 7}, [][2]int64{{-1, 2}, {3, -1 << 63}}}
	want.visit(c)
	for n := range len(c.Bytes()) + 1 {
		r, got := serial.Reader(1, 1, c.Bytes()[:n]), sample{}
		got.visit(r)
		whole := n == len(c.Bytes())
		if (r.Close() == nil) != whole || whole && (!slices.Equal(got.words, want.words) || !slices.Equal(got.pairs, want.pairs)) {
			t.Errorf("%d bytes gave %v, %v", n, got, r.Close())
		}
	}
}

func TestPartsAreTheSameBytesOnAnyNumberOfWorkers(t *testing.T) {
	write := func(workers, n int) []byte {
		c, pool := serial.Writer(1, nil), workerpool.New(workers)
		defer pool.Dismiss()
		serial.Parts(c, pool, n, func(c *serial.Codec, from, to int) {
			for i := from; i < to && c.Since(1); i++ {
				serial.Ints(c, &i)
			}
		})
		return c.Bytes()
	}
	for _, n := range []int{0, 1, 64, 65, 3072, 10_000} {
		if !bytes.Equal(write(3, n), write(1, n)) {
			t.Errorf("%d items differ", n)
		}
	}
}
