package jsonl

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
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
	lines *bufio.Scanner
	line  int
}

// NewReader starts at line 1 of r.
func NewReader(r io.Reader) *Reader {
	const buffer = 32 << 10
	lines := bufio.NewScanner(transform.NewReader(bufio.NewReaderSize(r, buffer), unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, buffer), MaxLineBytes)
	return &Reader{lines: lines}
}

// Line is the number of the line that was read last.
func (r *Reader) Line() int { return r.line }

// Bytes returns the next line, valid until the next call, or io.EOF.
func (r *Reader) Bytes() ([]byte, error) {
	for r.lines.Scan() {
		r.line++
		// Joining Windows files leaves a byte order mark in the middle.
		line := bytes.TrimPrefix(r.lines.Bytes(), []byte("\ufeff"))
		if start := bytes.TrimSpace(line); len(start) > 0 && start[0] != '#' && !bytes.HasPrefix(start, []byte("//")) {
			return line, nil
		}
	}
	switch err := r.lines.Err(); {
	case err == nil:
		return nil, io.EOF
	case errors.Is(err, bufio.ErrTooLong):
		return nil, &LineError{r.line + 1, ErrTooLong}
	default:
		return nil, err
	}
}

// Next reads the next event as ParseEvent does. It returns io.EOF at the end, a
// *LineError for bad input, and any error of the underlying reader as it is.
func (r *Reader) Next(ev *event.Event) error {
	line, err := r.Bytes()
	if err != nil {
		return err
	}
	if err := ParseEvent(line, ev); err != nil {
		if cut := r.lines.Err(); cut != nil {
			return cut // the line is only the part that arrived
		}
		return &LineError{r.line, err}
	}
	return nil
}
