package api

import (
	"github.com/klauspost/compress/zstd"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api/snappy"
)

// Snappy is the Accept-Encoding for Snappy's framing format. Verdicts repeat most of their
// text, and in the plain they fill a network before they tire a node. Snappy takes a tenth
// of zstd's time, and leaves over twice as much.
const Snappy = "x-snappy-framed"

// compressors append text in a coding. Each write stands alone, so nothing is kept for any reader.
// A reader must ask for one by itself: those that list several do not all read such a sequence.
var compressors = map[string]func(to, text []byte, marks []jsonl.Mark) []byte{Snappy: snappy.Append, "zstd": appendZstd}

var zstdEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
	zstd.WithWindowSize(2*writeSize), zstd.WithLowerEncoderMem(true))

func appendZstd(to, text []byte, _ []jsonl.Mark) []byte { return zstdEncoder.EncodeAll(text, to) }
