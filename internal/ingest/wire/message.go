package wire

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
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
	// Zeros fill a hello to about one whole segment. Linux takes the largest that it
	// has seen for the unit of its ACKs, and would otherwise send one every 536 bytes.
	paddedHello = 1380
	// readAhead is the least room that a read is offered.
	readAhead = 8 << 10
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

// IsRefusal reports whether trying again cannot help without a change of settings.
func IsRefusal(err error) bool {
	_, rejected := errors.AsType[*RejectionError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return rejected || untrusted
}

// Append appends the message.
func (r *RejectionError) Append(b []byte) []byte {
	return finish(varint.AppendBytes(begin(b, kindRejection), r.Reason), len(b))
}

// Hello is a client's first message.
type Hello struct {
	Token string
	// Boot is the client's refclock.Boot.
	Boot uint64
	// Basic says that the client's version cannot read Outcome.Holder or Reply.Nodes. Append ignores it.
	Basic bool
	// Trusts says that its version does not know Expired, and goes on only if such a frame is called Saved. Append ignores it.
	Trusts bool
}

// Append appends all that opens a connection.
func (h Hello) Append(b []byte) []byte {
	b = append(b, Magic...)
	start := len(b)
	b = varint.AppendBytes(varint.AppendUints(begin(b, kindHello), Version, h.Boot), h.Token)
	return finish(append(b, make([]byte, max(start+paddedHello-len(b), 0))...), start)
}

func begin(b []byte, kind byte) []byte { return append(b, 0, 0, 0, 0, kind) }

// finish fills in the length of the message that begins at start.
func finish(b []byte, start int) []byte {
	binary.LittleEndian.PutUint32(b[start:], uint32(len(b)-start-lengthBytes))
	return b
}

// Reader reads messages. What it returns is valid until its next call. A Batch
// or Reply that fails for lack of bytes may be tried again.
type Reader struct {
	in io.Reader
	// buffer holds the unread bytes from offset at on.
	buffer []byte
	at     int
}

// NewReader reads from r.
func NewReader(r io.Reader) *Reader { return &Reader{in: r} }

// peek returns the next n bytes.
func (r *Reader) peek(n int) ([]byte, error) {
	for len(r.buffer)-r.at < n {
		if r.at > 0 {
			r.buffer, r.at = r.buffer[:copy(r.buffer, r.buffer[r.at:])], 0
		}
		r.buffer = slices.Grow(r.buffer, max(n-len(r.buffer), 0)+readAhead)
		got, err := r.in.Read(r.buffer[len(r.buffer):cap(r.buffer)])
		if r.buffer = r.buffer[:len(r.buffer)+got]; got == 0 && err != nil {
			return nil, err
		}
	}
	return r.buffer[r.at : r.at+n], nil
}

func (r *Reader) next(limit uint32) (kind byte, body varint.Reader, err error) {
	b, err := r.peek(lengthBytes)
	if err != nil {
		return 0, body, err
	}
	size := binary.LittleEndian.Uint32(b)
	if size == 0 || size > limit {
		return 0, body, ErrForeign
	}
	if b, err = r.peek(lengthBytes + int(size)); err != nil {
		return 0, body, err
	}
	r.at += len(b)
	return b[lengthBytes], varint.NewReader(b[lengthBytes+1:]), nil
}

// Hello reads what Hello.Append wrote. A client of another
// version gives a *RejectionError to send back.
func (r *Reader) Hello() (Hello, error) {
	magic, err := r.peek(len(Magic))
	if err != nil {
		return Hello{}, err
	}
	if r.at += len(Magic); string(magic) != Magic {
		return Hello{}, ErrForeign
	}
	kind, body, err := r.next(maxHelloBytes)
	if err != nil {
		return Hello{}, err
	}
	if kind != kindHello {
		return Hello{}, ErrForeign
	}
	version := body.Uint()
	if version < oldestVersion || version > Version {
		return Hello{}, &RejectionError{fmt.Sprintf("the SDK speaks protocol version %d and this node speaks %d", version, Version)}
	}
	return Hello{Boot: body.Uint(), Token: body.Text(), Basic: version == oldestVersion, Trusts: version < Version}, body.Err()
}
