package entry

import "github.com/skewmon/skewmon/internal/base/varint"

// Verdicts saves the verdicts after one ordinal and up to another, which two replicas have reached.
// It applies only if it continues the saved ones, and then outranks whatever a replica's judge finds.
type Verdicts struct {
	After, Last uint64
	// Input is the entry up to which every verdict is then saved.
	Input uint64
	// Era is the one that their cursors name.
	Era uint32
	// Since is the entry of the newest Handover that its proposer had applied, or 0.
	Since uint64
	// Data is that of a verdictlog.Stretch.
	Data []byte
}

// Verdicts adds a batch, which must be the entry's only item.
func (b *Builder) Verdicts(v Verdicts) {
	b.b = varint.AppendBytes(varint.AppendUints(append(b.b, tagVerdicts), v.After, v.Last-v.After, v.Input, uint64(v.Era), v.Since), v.Data)
}

func readVerdicts(r *varint.Reader) *Verdicts {
	after := r.Uint()
	return &Verdicts{after, after + r.Uint(), r.Uint(), uint32(r.Uint()), r.Uint(), r.Bytes()}
}
