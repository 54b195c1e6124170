package entry

import "github.com/skewmon/skewmon/internal/base/varint"

// Rejudge tells a child that neither it nor its restored parent has the verdicts after the last that they share.
type Rejudge struct{ Shared uint64 }

// Rejudge adds that word. The empty fields are where the fifth release said how to judge that time again.
func (b *Builder) Rejudge(r Rejudge) {
	b.b = varint.AppendUints(append(b.b, tagRejudge), r.Shared, 0, 0, 0, 0)
}

func readRejudge(in *varint.Reader) *Rejudge {
	r := &Rejudge{in.Uint()}
	_, _, _, _ = in.Uint(), in.Bytes(), in.Bytes(), in.Bytes()
	return r
}
