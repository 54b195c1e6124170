package event

import "time"

// Frame holds consecutive events of one stream. Its body is written once, by
// an Encoder, and reaches the disk unchanged; the wire and log formats, which
// carry the version, each write the other fields in their own way.
type Frame struct {
	Stream
	// Seq is the first event's number, and Count the number of events.
	Seq   uint64
	Count int
	// Key says that the body decodes on its own. Any other frame continues the
	// stream's previous frame. A stream starts with a key frame.
	Key      bool
	Body     []byte
	Measured Measurement
	// Asked, if not 0, is the lower incarnation that the program gave to the run which this frame
	// begins. It is not kept with the events.
	Asked uint64
}

// Stamps guesses how many stamps the frame has. One takes a byte, and an event about
// six more. A frame of large states has fewer than that, so the guess has a limit.
func (f *Frame) Stamps() int {
	const eventBytes, most = 6, 4
	count := min(max(f.Count, 0), MaxFrameEvents)
	return min(max(len(f.Body)-eventBytes*count, 0), most*count)
}

// An encoder starts a key frame once this many events or frames have followed
// the last one, or they span KeyTime. Reading an old event costs decoding from its
// key frame, and a node keeps all that follows the newest one in memory.
const (
	KeyEvents = 512
	KeyFrames = 128
	KeyTime   = int64(8 * time.Second)
)

// An event in a body is a head byte, an optional byte of rare flags, the time,
// the HLC, the optional parts in the order of their flags, and the stamps.
const (
	headState = 1 << 0
	headRare  = 1 << 1
	// Bits 2 to 4 hold the stamp count, and bits 5 to 7 the HLC counter.
	// The value headSpill in either says that a varint follows.
	headStampShift   = 2
	headCounterShift = 5
	headSpill        = 7
)

const (
	rareShape = 1 << iota
	rareGap
	rareLast
	rareOffset
	rareStep
	rareNoHLC
	rareFineHLC
)

// A stamp is one byte: the sender's slot in the top five bits, and how far its
// seq rose in the low three. Slot stampSpill says that both follow as varints,
// and the low bits are then flags.
const (
	stampSpill   = 31
	stampMaxRise = 7
	stampNewPeer = 1 << 0
	stampFull    = 1 << 1
)

// maxPeers bounds the senders named between two key frames.
const maxPeers = 1 << 20
