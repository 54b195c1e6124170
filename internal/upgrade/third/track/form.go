package track

import "github.com/skewmon/skewmon/internal/model/event"

// Form checks the bodies of one stream's consecutive frames as Add does, and keeps no
// events. The zero value is ready for a key frame.
type Form struct {
	w     writer
	begun bool
}

// Scratch is memory that many Forms may share, one at a time.
type Scratch struct {
	table event.Table
	batch event.Batch
}

// Check reports whether a store that saved the earlier frames would find this one well
// formed, and whether it ends the stream. Of the first frame only a store can be sure,
// since it must also follow what came before. Nothing may follow a frame that is not ok.
func (k *Form) Check(f *event.Frame, s *Scratch) (ok, last bool) {
	// An HLC must rise above the one before, which may be older than the first frame.
	blind := k.begun && k.w.hlc.IsZero()
	k.begun = true
	s.table.Reset()
	if checkMeasurement(&f.Measured) != nil || k.w.unpack(f, &s.table, &s.batch) != nil {
		return false, false
	}
	return !blind || k.w.hlc.IsZero(), s.batch.Records[f.Count-1].Facts&event.IsLast != 0
}
