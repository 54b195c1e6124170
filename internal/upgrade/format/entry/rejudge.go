package entry

import (
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// Rejudge tells a child how far its restored parent has judged.
type Rejudge struct {
	// Shared is the last verdict that the two have in common, and Version that of the parent's rules.
	Shared, Version uint64
	// Placement is the one that their split made, and Rules all the versions that the parent has.
	Placement, Rules []byte
	// Judged is as in detect.Judged.
	Judged map[string]int64
}

// rejudgeBytes bounds each part. To leave out Judged repeats verdicts, and to leave out the rules makes a gap.
const rejudgeBytes = 4 << 20

// Rejudge adds that word.
func (b *Builder) Rejudge(r Rejudge) {
	var judged []byte
	for _, key := range slices.Sorted(maps.Keys(r.Judged)) {
		judged = varint.AppendInts(varint.AppendBytes(judged, key), r.Judged[key])
	}
	if len(judged) > rejudgeBytes {
		judged = nil
	}
	if len(r.Rules) > rejudgeBytes {
		r.Rules = nil
	}
	b.b = varint.AppendUints(append(b.b, tagRejudge), r.Shared, r.Version)
	b.b = varint.AppendBytes(varint.AppendBytes(varint.AppendBytes(b.b, r.Placement), r.Rules), judged)
}

func readRejudge(in *varint.Reader) *Rejudge {
	r := &Rejudge{in.Uint(), in.Uint(), in.Bytes(), in.Bytes(), map[string]int64{}}
	for judged := varint.NewReader(in.Bytes()); judged.Len() > 0 && judged.Err() == nil; {
		key := judged.Text()
		r.Judged[key] = judged.Int()
	}
	return r
}
