package event

// Decoder reads one stream's frames in order, an event at a time. The zero value
// is ready for a key frame.
//
//	for d.Open(&frame); d.Next(); { use(d.Event()) }
//	err := d.Err()
type Decoder struct {
	// Head is the current event without its stamps and measurement. Its state
	// stays valid.
	Head Event

	unpacker Unpacker
	table    Table
	batch    Batch
	measured Measurement
	err      error
	// read and noted count the batch's records and notes that are used up.
	read, noted int
	stamps      []Stamp
	// sequel is that of the current event, or 0 if it has yet to be worked out.
	sequel int64
}

// Open starts on f, which must be a key frame or follow the previous frame.
func (d *Decoder) Open(f *Frame) {
	t := &d.table
	if f.Key {
		t.Reset()
	}
	t.DropEvents()
	t.Values = nil
	d.err = d.unpacker.Unpack(f, t, &d.batch)
	d.Head, d.measured = Event{Stream: f.Stream, Seq: f.Seq - 1}, f.Measured
	d.read, d.noted, d.sequel = 0, 0, 0
}

// Err returns what stopped Next, or nil at the end of a good frame.
func (d *Decoder) Err() error { return d.err }

// Next moves to the frame's next event and reports whether there is one.
func (d *Decoder) Next() bool {
	if d.read == len(d.batch.Records) {
		return false
	}
	rec, ev := &d.batch.Records[d.read], &d.Head
	d.read++
	ev.Seq++
	ev.Time, ev.HLC, ev.State = rec.Time, rec.HLC, State{}
	ev.HasState, ev.Gap, ev.Last = rec.Facts&HasState != 0, rec.Facts&HasGap != 0, rec.Facts&IsLast != 0
	if ev.HasState {
		ev.State = State{d.table.Shapes[rec.Shape], d.table.ValuesOf(d.read - 1)}
	}
	var note Note
	if rec.Facts&HasNote != 0 {
		note = d.batch.Notes[d.noted]
		d.noted++
	}
	ev.Step, ev.HasOffset, ev.Offset = note.Step, note.HasOffset, note.Offset
	if ev.Time >= d.sequel || ev.Step > 0 {
		d.sequel = 0
	}
	return true
}

// Sequel returns the Measurement.Sequel of a frame that would end with the current event. One that
// does not exceed the event's own reading adds nothing, and is given as 0.
func (d *Decoder) Sequel() int64 {
	if d.measured.N > 0 || d.measured.Arrived == 0 {
		return 0
	}
	// It stays the same until the reading that gave it, or a step forward, is passed.
	if d.sequel == 0 {
		d.sequel = SequelBefore(d.batch.Records[d.read:], d.batch.Notes[d.noted:], d.measured.Sequel)
	}
	if d.sequel <= d.Head.Time {
		return 0
	}
	return d.sequel
}

// Event returns the whole current event. Its stamps are valid until the next call.
func (d *Decoder) Event() Event {
	ev := d.Head
	ev.Measured, d.stamps = d.measured, d.stamps[:0]
	for l := range d.table.LinksOf(d.read - 1) {
		d.stamps = append(d.stamps, d.table.Stamp(l))
		ev.Received = d.stamps
	}
	return ev
}
