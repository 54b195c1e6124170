package check

import (
	"fmt"
	"os"
)

// spillBytes is how much is gathered before it goes to the file. A trace smaller
// than this needs no file.
const spillBytes = 4 << 20

// scratch stores runs of bytes in a temporary file. No other run reads that file, so
// nothing in it has a version. The zero value is ready.
type scratch struct {
	file *os.File
	// pending is what follows the written bytes of the file. The last of those are also
	// in writing, since a goroutine may still be at them. It sends its outcome to done.
	pending, writing []byte
	written          int64
	done             chan error
}

// place is where a run of bytes is stored.
type place struct{ offset, size int64 }

func (s *scratch) put(b []byte) (at place, err error) {
	at = place{s.written + int64(len(s.pending)), int64(len(b))}
	if s.pending = append(s.pending, b...); len(s.pending) < spillBytes {
		return at, nil
	}
	if s.file == nil {
		if s.file, err = scratchFile(); err != nil {
			return at, err
		}
	}
	if err := s.wait(); err != nil {
		return at, err
	}
	full, done := s.pending, make(chan error, 1)
	s.written, s.pending, s.writing, s.done = s.written+int64(len(full)), s.writing[:0], full, done
	go func() {
		_, err := s.file.Write(full)
		done <- err
	}()
	return at, nil
}

// wait returns once no write is under way.
func (s *scratch) wait() (err error) {
	if s.done != nil {
		err, s.done = <-s.done, nil
	}
	return err
}

// get returns bytes that are valid until the next put.
func (s *scratch) get(at place) ([]byte, error) {
	if at.offset >= s.written {
		return s.pending[at.offset-s.written:][:at.size], nil
	}
	if from := s.written - int64(len(s.writing)); at.offset >= from {
		return s.writing[at.offset-from:][:at.size], nil
	}
	b := make([]byte, at.size)
	_, err := s.file.ReadAt(b, at.offset)
	return b, err
}

func (s *scratch) close() {
	if s.file != nil {
		_ = s.wait() // Nobody will read it.
		s.file.Close()
	}
}

// scratchFile returns a temporary file with no name, so that even a kill leaves
// nothing behind.
func scratchFile() (*os.File, error) {
	f, err := os.CreateTemp("", "skewmon-check-")
	if err != nil {
		return nil, fmt.Errorf("a long trace needs a temporary file (TMPDIR says where): %w", err)
	}
	return f, os.Remove(f.Name())
}
