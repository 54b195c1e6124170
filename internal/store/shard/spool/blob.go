package spool

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// Blob is a byte string that grows or is replaced, and that has a spool to itself.
// It keeps large tables that rarely change out of every checkpoint. It is not safe
// for concurrent use.
type Blob struct {
	spool *Spool
	// The bytes are those of the records, and then rest.
	records []Ref
	rest    []byte
}

// OpenBlob reads what Checkpoint wrote, or starts empty if r is, and returns the
// blob with its bytes.
func OpenBlob(s *Spool, r *varint.Reader) (b *Blob, content []byte, err error) {
	b = &Blob{spool: s, records: make([]Ref, r.Count())}
	for i := range b.records {
		b.records[i] = Ref{r.Uint(), r.Uint()}
		record, err := s.Read(b.records[i])
		if err != nil {
			return nil, nil, err
		}
		content = append(content, record...)
	}
	b.rest = slices.Clone(r.Bytes())
	return b, append(content, b.rest...), nil
}

// Add appends p to the bytes.
func (b *Blob) Add(p []byte) {
	for part := range slices.Chunk(p, writeBytes) {
		if b.rest = append(b.rest, part...); len(b.rest) >= writeBytes {
			b.records, b.rest = append(b.records, b.spool.Append(b.rest)), b.rest[:0]
		}
	}
}

// Reset empties the blob.
func (b *Blob) Reset() {
	b.spool.Drop(b.spool.Roll())
	b.records, b.rest = nil, b.rest[:0]
}

// Checkpoint appends the state that is not in the spool.
func (b *Blob) Checkpoint(out []byte) []byte {
	out = varint.AppendUints(out, uint64(len(b.records)))
	for _, ref := range b.records {
		out = varint.AppendUints(out, ref.Address, ref.Size)
	}
	return varint.AppendBytes(out, b.rest)
}
