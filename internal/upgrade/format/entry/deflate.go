package entry

import (
	"bytes"
	"compress/flate"
	"io"

	"github.com/skewmon/skewmon/internal/base/varint"
)

const (
	// deflateFrom is the size from which rules are compressed.
	deflateFrom = 64 << 10
	// maxRulesBytes bounds what they may inflate to: the largest rules file, and as
	// much again for its placement.
	maxRulesBytes = 128 << 20
)

func deflate(b []byte) []byte {
	// The level is valid and a buffer takes any write, so nothing here can fail.
	var out bytes.Buffer
	w, _ := flate.NewWriter(&out, flate.BestSpeed)
	_, _ = w.Write(b)
	_ = w.Close()
	return out.Bytes()
}

func readDeflated(r *varint.Reader) []byte {
	b, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(r.Bytes())), maxRulesBytes))
	if err != nil {
		r.Fail()
	}
	return b
}

func readSplit(r *varint.Reader) *Split {
	s := &Split{Child: int(r.Uint())}
	for range r.Count() {
		s.Voters = append(s.Voters, r.Uint())
	}
	s.Placement = readDeflated(r)
	return s
}

func readDeflatedRules(r *varint.Reader) *Rules {
	inflated := varint.NewReader(readDeflated(r))
	rules := ReadWholeRules(&inflated)
	if inflated.Err() != nil {
		r.Fail()
	}
	return &rules
}
