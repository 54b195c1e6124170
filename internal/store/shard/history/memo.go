package history

import (
	"fmt"
	"math"

	"github.com/skewmon/skewmon/internal/base/delta"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// A memo holds the state in force, so an idle process would write a long one again for every chunk. A memo
// of over longMemo bytes is therefore kept as a delta from an earlier one, which has a spool record of its
// own. Only chunks of the epoch in which that was written refer to it, so it expires with them.
const longMemo = 1 << 10

// deltaMark stands in the place of such a memo. No memo begins with version 0.
const deltaMark = "\x00delta"

// storedMemo is how a chunk's record begins: with its memo, or with deltaMark, the place of a base, and a delta.
type storedMemo struct {
	bytes []byte
	// base has no size unless the bytes are a delta.
	base spool.Ref
}

func readStoredMemo(r *varint.Reader) storedMemo {
	memo := r.Bytes()
	if string(memo) != deltaMark {
		return storedMemo{bytes: memo}
	}
	base := spool.Ref{Address: r.Uint(), Size: r.Uint()}
	return storedMemo{r.Bytes(), base}
}

func (m storedMemo) load(from *spool.Spool) ([]byte, error) {
	if m.base.Size == 0 {
		return m.bytes, nil
	}
	base, err := from.Read(m.base)
	if err != nil {
		return nil, err
	}
	memo, ok := delta.Apply(nil, base, m.bytes, math.MaxInt)
	if !ok {
		return nil, fmt.Errorf("a memo does not fit its base at %d: %w", m.base.Address, vfs.ErrDamaged)
	}
	return memo, nil
}

// beginRecord returns the start of the record of a process's next chunk, in the memory of its open one.
func (x *Index) beginRecord(p *process, memo []byte) []byte {
	if len(memo) <= longMemo {
		return varint.AppendBytes(p.open[:0], memo)
	}
	m, ok := x.fromLastBase(p, memo)
	if !ok {
		m = storedMemo{delta.Append(nil, memo, memo), x.source.Spool.Append(memo)}
	}
	return varint.AppendBytes(varint.AppendUints(varint.AppendBytes(p.open[:0], deltaMark), m.base.Address, m.base.Size), m.bytes)
}

// fromLastBase writes a memo as a delta from the base of the process's open chunk, if that may serve and saves much.
func (x *Index) fromLastBase(p *process, memo []byte) (m storedMemo, ok bool) {
	m = readStoredMemo(new(varint.NewReader(p.open)))
	if m.base.Size == 0 || p.births[len(p.births)-1].epoch != x.epoch {
		return m, false
	}
	base, err := x.source.Spool.Read(m.base)
	if err != nil {
		// The spool keeps the failure for its writer.
		return m, false
	}
	m.bytes = delta.Append(nil, base, memo)
	return m, len(m.bytes) <= len(memo)/2
}
