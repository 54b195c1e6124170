package jsonl

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/text/transform"

	"github.com/skewmon/skewmon/internal/model/event"
)

// MaxLineBytes is room for the largest state and the most stamps.
const MaxLineBytes = 2 << 20

// ErrTooLong is the cause of a LineError for a line past MaxLineBytes.
var ErrTooLong = fmt.Errorf("the line is longer than %d bytes; each event needs a line of its own", MaxLineBytes)

// LineError is bad input, with the line that it is on.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// Reader reads JSON Lines. It honours a byte order mark, takes LF and CRLF, and
// passes over blank lines and comments that start with # or //.
type Reader struct {
	source io.Reader
	// text is what has been read into buffer and is not yet used. err is what follows it.
	buffer, text []byte
	err          error
	line         int
	dated        bool
}

// NewReader starts at line 1 of r.
func NewReader(r io.Reader) *Reader {
	return &Reader{source: &utf8Reader{source: bufio.NewReaderSize(r, 16)}}
}

// utf8Reader converts UTF-16 that starts with a byte order mark, and passes other text on uncopied.
type utf8Reader struct {
	source    *bufio.Reader
	converted io.Reader
}

func (r *utf8Reader) Read(p []byte) (int, error) {
	if r.converted == nil {
		start, err := r.source.Peek(2)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		switch string(start) {
		case "\xff\xfe":
			r.converted = transform.NewReader(r.source, fromUTF16{order: binary.LittleEndian})
		case "\xfe\xff":
			r.converted = transform.NewReader(r.source, fromUTF16{order: binary.BigEndian})
		default:
			r.converted = r.source
		}
	}
	return r.converted.Read(p)
}

// Line is the number of the line that was read last.
func (r *Reader) Line() int { return r.line }

// Dated reports whether the event that Next read had its time written as a date, and not as a number.
func (r *Reader) Dated() bool { return r.dated }

// Bytes returns the next line, valid until the next call, or io.EOF.
func (r *Reader) Bytes() ([]byte, error) {
	for {
		line, rest, whole := bytes.Cut(r.text, newline)
		switch {
		case len(line) >= MaxLineBytes:
			return nil, &LineError{r.line + 1, ErrTooLong}
		case !whole && r.err == nil:
			r.fill()
			continue
		case !whole && (len(line) == 0 || !errors.Is(r.err, io.EOF)):
			return nil, r.err
		}
		r.text, r.line = rest, r.line+1
		// Joining Windows files leaves a byte order mark in the middle.
		line = bytes.TrimSuffix(bytes.TrimPrefix(line, []byte("\ufeff")), []byte("\r"))
		if start := bytes.TrimSpace(line); len(start) > 0 && start[0] != '#' && !bytes.HasPrefix(start, []byte("//")) {
			return line, nil
		}
	}
}

var newline = []byte("\n")

// fill reads more text, as much as has arrived.
func (r *Reader) fill() {
	const least = 32 << 10
	r.buffer = slices.Grow(append(r.buffer[:0], r.text...), least)
	n, err := r.source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	r.text, r.err = r.buffer[:len(r.buffer)+n], err
}

// Split moves the next lines into room, as many as fit, and returns a reader of just those, which
// another goroutine may use. It reports whether more may follow. Room must exceed MaxLineBytes.
func (r *Reader) Split(room []byte) (part *Reader, more bool) {
	n := copy(room, r.text)
	for n < len(room) && r.err == nil {
		var read int
		read, r.err = r.source.Read(room[n:])
		n += read
	}
	part = &Reader{text: room[:n], err: cmp.Or(r.err, io.EOF), line: r.line}
	end := bytes.LastIndexByte(part.text, '\n') + 1
	if r.err != nil || end == 0 {
		return part, false
	}
	part.text, r.text = room[:end], append(r.text[:0], room[end:n]...)
	r.line += bytes.Count(part.text, newline)
	return part, true
}

// Next reads the next event as ParseEvent does, and passes over the notes of an export. It returns io.EOF at the end, a
// *LineError for bad input, and any error of the underlying reader as it is.
func (r *Reader) Next(ev *event.Event) error {
	line, err := r.Bytes()
	for err == nil && IsNote(line) {
		line, err = r.Bytes()
	}
	if err != nil {
		return err
	}
	if r.dated, err = parseEvent(line, ev); err != nil {
		return &LineError{r.line, err}
	}
	return nil
}
