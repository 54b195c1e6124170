package api

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// Snappy is the Accept-Encoding for Snappy's framing format. Verdicts repeat most of their
// text, and in the plain they fill a network before they tire a node. Snappy takes a third
// of zstd's time, and leaves twice as much.
const Snappy = "x-snappy-framed"

// compressors append text in a coding. Each write stands alone, so nothing is kept for any reader.
// A reader must ask for one by itself: those that list several do not all read such a sequence.
var compressors = map[string]func(text, to []byte) []byte{Snappy: appendSnappy, "zstd": zstdEncoder.EncodeAll}

var zstdEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
	zstd.WithWindowSize(2*writeSize), zstd.WithLowerEncoderMem(true))

var snappyWriters = sync.Pool{New: func() any { return s2.NewWriter(nil, s2.WriterSnappyCompat(), s2.WriterConcurrency(1)) }}

func appendSnappy(text, to []byte) []byte {
	out, w := bytes.NewBuffer(to), snappyWriters.Get().(*s2.Writer)
	defer snappyWriters.Put(w)
	w.Reset(out)
	_ = w.EncodeBuffer(text) // A buffer takes everything.
	return out.Bytes()
}
