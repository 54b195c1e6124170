package sdk

import (
	"errors"
	"fmt"

	"github.com/skewmon/skewmon/internal/model/event"
)

// String returns the stamp's text form, which is safe in a header and which every client reads.
// That of the zero Stamp is empty.
func (s Stamp) String() string {
	text, _ := s.MarshalText()
	return string(text)
}

// MarshalText implements encoding.TextMarshaler. It fails only for the zero Stamp.
func (s Stamp) MarshalText() ([]byte, error) {
	if s.seq == 0 {
		return nil, errors.New("skewmon: the zero stamp has no text form")
	}
	return event.AppendStampText(make([]byte, 0, 96), event.Stamp{Stream: s.stream(), Seq: s.seq, Full: true, Time: s.time, HLC: s.hlc}), nil
}

// UnmarshalText implements encoding.TextUnmarshaler. It refuses what UnmarshalBinary does,
// and empty text, so that a header that went missing is not taken for a stamp.
func (s *Stamp) UnmarshalText(text []byte) error {
	read, err := event.ParseStampText(string(text))
	if err != nil {
		return fmt.Errorf("skewmon: malformed stamp: %w", err)
	}
	return s.accept(read.Stream, Stamp{seq: read.Seq, time: read.Time, hlc: read.HLC, outlook: unconfirmed})
}
