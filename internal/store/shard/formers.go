package shard

import (
	"bytes"
	"compress/flate"
	"io"
	"slices"

	"github.com/skewmon/skewmon/internal/base/delta"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// People may want a version of the rules long after any shard needs it. Each is kept as its difference
// from the next, so a change costs what it changed, however large the topology is.

const (
	// formerBytes bounds the differences, which go with every piece of news about the rules. Each counts formerOverhead more.
	formerBytes, formerOverhead = 2 << 20, 32
	// mostRebuilt bounds the bytes that are copied to get back to the oldest.
	mostRebuilt = 8 << 30
	// A difference of mostPacked times formerBytes will not fit, and is not worth the time to try.
	mostPacked = 8
)

// Former is an earlier version of the rules. Delta is compressed, and makes its source of Size bytes from that of the next one kept.
type Former struct {
	Version uint64
	From    int64
	Size    int
	Delta   []byte
}

// formersAfter returns the formers, newest first, of the version that follows r with a source.
func (r *Rules) formersAfter(source []byte) []Former {
	difference := delta.AppendEdits(nil, source, r.Source)
	if len(difference) > mostPacked*formerBytes {
		return nil
	}
	// The level is valid and a buffer takes any write, so nothing here can fail.
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestSpeed)
	_, _ = w.Write(difference)
	_ = w.Close()
	formers := append([]Former{{r.Version, r.From, len(r.Source), slices.Clone(packed.Bytes())}}, r.Formers...)
	var kept, rebuilt int64
	for i, f := range formers {
		if kept, rebuilt = kept+int64(len(f.Delta))+formerOverhead, rebuilt+int64(f.Size); kept > formerBytes || rebuilt > mostRebuilt {
			return slices.Clone(formers[:i])
		}
	}
	return formers
}

// Recall returns the source and date of an earlier version, if that is kept.
func (r *Rules) Recall(version uint64) (entry.Rules, bool) {
	// A version that an earlier release replaced has no Former.
	for _, p := range r.Earlier {
		if p.Version == version && len(p.Source) > 0 {
			return p.Rules, true
		}
	}
	at := slices.IndexFunc(r.Formers, func(f Former) bool { return f.Version == version })
	if at < 0 {
		return entry.Rules{}, false
	}
	source, spare := slices.Clone(r.Source), []byte(nil)
	for _, f := range r.Formers[:at+1] {
		difference, err := io.ReadAll(flate.NewReader(bytes.NewReader(f.Delta)))
		older, ok := delta.Apply(spare[:0], source, difference, f.Size)
		if err != nil || !ok || len(older) != f.Size {
			return entry.Rules{}, false
		}
		source, spare = older, source
	}
	return entry.Rules{Version: version, From: r.Formers[at].From, Source: source}, true
}

func appendFormers(b []byte, formers []Former) []byte {
	for _, f := range formers {
		b = varint.AppendBytes(varint.AppendInts(varint.AppendUints(b, f.Version, uint64(f.Size)), f.From), f.Delta)
	}
	return b
}

// readFormers reads to the end.
func readFormers(r *varint.Reader) (formers []Former) {
	for r.Len() > 0 && r.Err() == nil {
		formers = append(formers, Former{Version: r.Uint(), Size: int(r.Uint()), From: r.Int(), Delta: slices.Clone(r.Bytes())})
	}
	return formers
}
