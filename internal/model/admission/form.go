package admission

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Form checks one stream's consecutive frames at least as strictly as a shard does, and keeps no events.
// The zero value is ready for a key frame.
type Form struct {
	unpacker event.Unpacker
	// hlc is the newest that an event has had, and keyEvents and keyFrames count those since the newest key frame.
	hlc                  event.HLC
	keyEvents, keyFrames int
	begun                bool
}

// Scratch is memory that many Forms may share, one at a time.
type Scratch struct {
	table event.Table
	batch event.Batch
}

// Check reports whether a shard that saved the earlier frames would find this one well
// formed, and whether it ends the stream. Of the first frame only a shard can be sure,
// since it must also follow what came before. Nothing may follow a frame that is not ok.
func (k *Form) Check(f *event.Frame, s *Scratch) (ok, last bool) {
	// An HLC must rise above the one before, which may be older than the first frame.
	blind := k.begun && k.hlc.IsZero()
	if k.begun = true; f.Key {
		k.keyEvents, k.keyFrames = 0, 0
	}
	s.table.Reset()
	if k.keyEvents >= event.KeyEvents || k.keyFrames >= event.KeyFrames || !f.Measured.Valid() || k.unpacker.Unpack(f, &s.table, &s.batch) != nil {
		return false, false
	}
	k.keyEvents, k.keyFrames = k.keyEvents+f.Count, k.keyFrames+1
	records := s.batch.Records
	return k.rises(records) && (!blind || k.hlc.IsZero()), records[f.Count-1].Facts&event.IsLast != 0
}

// rises reports whether the HLC does from frame to frame, which an unpacker does not see across a key frame.
func (k *Form) rises(records []event.Record) bool {
	first := slices.IndexFunc(records, func(r event.Record) bool { return !r.HLC.IsZero() })
	if first < 0 {
		return true
	}
	before, last := k.hlc, len(records)-1
	for records[last].HLC.IsZero() {
		last--
	}
	k.hlc = records[last].HLC
	return before.Less(records[first].HLC)
}
