package event

// Table holds the parts of decoded events that vary in size.
type Table struct {
	Links  []Link
	Values []byte
	Shapes []string
	// Fulls are the readings of full stamps, and Peers the senders.
	Fulls []Reading
	Peers []Stream
}

// Reset empties the table and keeps its memory.
func (t *Table) Reset() {
	*t = Table{t.Links[:0], t.Values[:0], t.Shapes[:0], t.Fulls[:0], t.Peers[:0]}
}

// Link is a received stamp in compact form.
type Link struct {
	Seq uint64
	// Peer indexes Table.Peers.
	Peer uint32
	// Full is 0, or one more than the stamp's index in Table.Fulls.
	Full uint32
}

// Reading is the time and HLC that a full stamp carries.
type Reading struct {
	Time int64
	HLC  HLC
}

// Stamp returns the stamp that a link stands for.
func (t *Table) Stamp(l Link) Stamp {
	s := Stamp{Stream: t.Peers[l.Peer], Seq: l.Seq, Full: l.Full > 0}
	if s.Full {
		s.Time, s.HLC = t.Fulls[l.Full-1].Time, t.Fulls[l.Full-1].HLC
	}
	return s
}

// Record is the part of a decoded event that has a fixed size.
type Record struct {
	Time int64
	HLC  HLC
	// Links and Values are where the event's share of the table's slices ends.
	Links, Values uint32
	// Shape indexes Table.Shapes, if the event has a state.
	Shape uint16
	Facts Facts
}

// Facts say what a record has.
type Facts uint8

// The facts. An event with HasNote has the next of the batch's Notes.
const (
	HasState Facts = 1 << iota
	HasGap
	HasNote
	HasFull
	IsLast
)

// Note holds an event's rare fields.
type Note struct {
	Step      int64
	HasOffset bool
	Offset    Range
}

// Batch receives one frame's records. Its memory serves frame after frame.
type Batch struct {
	Records []Record
	Notes   []Note
	padded  []byte
}
