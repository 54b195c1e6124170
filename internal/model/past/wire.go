package past

import (
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
)

// EncodeChunks writes the answers to some asks. The form has no version, so only the same build may read it.
func EncodeChunks(answers [][]Chunk) []byte {
	size := 0
	for _, chunks := range answers {
		for i := range chunks {
			size += chunks[i].Size()
		}
	}
	b := make([]byte, 0, size)
	for _, chunks := range answers {
		b = varint.AppendUints(b, uint64(len(chunks)))
		for _, c := range chunks {
			b = varint.AppendInts(varint.AppendUints(b, c.Pos, c.End), c.After)
			b = varint.AppendUints(b, uint64(len(c.Frames)))
			for i := range c.Frames {
				b = AppendFrame(b, &c.Frames[i])
			}
		}
	}
	return b
}

// DecodeChunks reads what EncodeChunks wrote. The frames share its memory.
func DecodeChunks(data []byte, asks []Ask) ([][]Chunk, error) {
	r, answers := varint.NewReader(data), make([][]Chunk, len(asks))
	for i, ask := range asks {
		for range r.Count() {
			c := Chunk{r.Uint(), r.Uint(), r.Int(), make([]event.Frame, r.Count())}
			for j := range c.Frames {
				c.Frames[j] = ReadFrame(&r, ask.Process)
			}
			answers[i] = append(answers[i], c)
		}
	}
	return answers, r.Err()
}

// AppendFrame appends all of a frame but its process, in a form that has no version.
func AppendFrame(b []byte, f *event.Frame) []byte {
	b = varint.AppendUints(b, f.Incarnation, f.Seq, uint64(f.Count), uint64(varint.Bit(f.Key, 1)))
	return varint.AppendBytes(f.Measured.Append(b), f.Body)
}

// ReadFrame reads what AppendFrame wrote.
func ReadFrame(r *varint.Reader, process string) event.Frame {
	f := event.Frame{Stream: event.Stream{Process: process, Incarnation: r.Uint()}, Seq: r.Uint(), Count: int(r.Uint()), Key: r.Uint() != 0}
	f.Measured, f.Body = event.ReadMeasurement(r), r.Bytes()
	return f
}
