package wire

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/skewmon/skewmon/internal/event"
	"github.com/skewmon/skewmon/internal/pack"
)

const (
	kindHello = 1 + iota
	kindBatch
	kindReply
	kindRejection
)

const (
	lengthBytes = 4
	// maxHelloBytes bounds what a client may send before it is authorized.
	maxHelloBytes = 4 << 10
	// maxMessageBytes bounds any other message. A batch that is sent once it
	// passes fullBatchBytes stays within it.
	maxMessageBytes = event.MaxFrameBytes + 2*fullBatchBytes
	fullBatchBytes  = 256 << 10
)

// ErrForeign means that the other end speaks some other protocol.
var ErrForeign = errors.New("the other end does not speak the skewmon SDK protocol")

// RejectionError is a node's refusal of a whole connection.
type RejectionError struct{ Reason string }

func (r *RejectionError) Error() string {
	return fmt.Sprintf("the node refused the connection: %q", r.Reason)
}

// Append appends the message.
func (r *RejectionError) Append(b []byte) []byte {
	return finish(pack.AppendBytes(begin(b, kindRejection), r.Reason), len(b))
}

// Hello is a client's first message.
type Hello struct {
	Token string
	// Boot is the client's refclock.Boot.
	Boot uint64
}

// Append appends all that opens a connection.
func (h Hello) Append(b []byte) []byte {
	b = append(b, Magic...)
	return finish(pack.AppendBytes(pack.AppendUints(begin(b, kindHello), Version, h.Boot), h.Token), len(b))
}

func begin(b []byte, kind byte) []byte { return append(b, 0, 0, 0, 0, kind) }

// finish fills in the length of the message that begins at start.
func finish(b []byte, start int) []byte {
	binary.LittleEndian.PutUint32(b[start:], uint32(len(b)-start-lengthBytes))
	return b
}

// Reader reads messages. What it returns is valid until its next call.
type Reader struct {
	in   *bufio.Reader
	head [lengthBytes]byte
	body []byte
}

// NewReader reads from r.
func NewReader(r io.Reader) *Reader { return &Reader{in: bufio.NewReaderSize(r, 8<<10)} }

func (r *Reader) next(limit uint32) (kind byte, body pack.Reader, err error) {
	if _, err := io.ReadFull(r.in, r.head[:]); err != nil {
		return 0, body, err
	}
	size := binary.LittleEndian.Uint32(r.head[:])
	if size == 0 || size > limit {
		return 0, body, ErrForeign
	}
	r.body = slices.Grow(r.body[:0], int(size))[:size]
	if _, err := io.ReadFull(r.in, r.body); err != nil {
		return 0, body, err
	}
	return r.body[0], pack.NewReader(r.body[1:]), nil
}

// Hello reads what Hello.Append wrote. A client of another
// version gives a *RejectionError to send back.
func (r *Reader) Hello() (Hello, error) {
	var magic [len(Magic)]byte
	if _, err := io.ReadFull(r.in, magic[:]); err != nil {
		return Hello{}, err
	}
	if string(magic[:]) != Magic {
		return Hello{}, ErrForeign
	}
	kind, body, err := r.next(maxHelloBytes)
	if err != nil {
		return Hello{}, err
	}
	if kind != kindHello {
		return Hello{}, ErrForeign
	}
	if version := body.Uint(); version != Version {
		return Hello{}, &RejectionError{fmt.Sprintf("the SDK speaks protocol version %d and this node speaks %d", version, Version)}
	}
	return Hello{Boot: body.Uint(), Token: body.Text()}, body.Err()
}
