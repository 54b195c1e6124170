package api

import (
	"encoding/json"
	"net/http"
	"time"
)

const (
	// maxStreams bounds the answers of events or verdicts in progress.
	maxStreams = 2048
	// writeSize is how much of an answer is gathered before it is written.
	writeSize = 64 << 10
	// stallTimeout is how long a reader may accept nothing before it is dropped.
	stallTimeout = 5 * time.Minute
)

// lineStream writes an answer in JSON Lines. A reader that stops holds one
// buffer and one goroutine.
type lineStream struct {
	w       http.ResponseWriter
	control *http.ResponseController
	stalls  *stalls
	// conn is nil unless the server has a Listener.
	conn *gatherer
	// pending holds whole lines that are not written yet.
	pending []byte
	started bool
	// coding is the answer's Content-Encoding, if it has one, and frame the last write as it was sent.
	coding string
	frame  []byte
}

// stream answers with the lines that produce writes. An error after the first
// write becomes a last line, and the connection is then broken off, so that no
// reader takes a part of the answer for the whole.
func (s *server) stream(w http.ResponseWriter, r *http.Request, produce func(*lineStream) error) error {
	defer s.streams.Add(-1)
	if s.streams.Add(1) > maxStreams {
		return Errorf(CodeOverloaded, "this node is serving %d readers, which is its limit", maxStreams)
	}
	out := &lineStream{w: w, control: http.NewResponseController(w), stalls: &s.stalls}
	out.conn, _ = r.Context().Value(connKey{}).(*gatherer)
	if asked := r.Header.Get("Accept-Encoding"); compressors[asked] != nil {
		out.coding = asked
	}
	whole := resetUntilWhole(r)
	err := produce(out)
	if err == nil {
		if out.flush() == nil {
			whole()
		}
		_ = out.control.SetWriteDeadline(time.Time{})
		return nil
	}
	if !out.started {
		whole()
		return err
	}
	line, _ := json.Marshal(classify(err))
	out.pending = append(append(out.pending, line...), '\n')
	_ = out.flush()
	panic(http.ErrAbortHandler)
}

// full reports whether enough is pending to be worth a write.
func (out *lineStream) full() bool { return len(out.pending) >= writeSize }

// flush sends the pending lines, and all that was written.
func (out *lineStream) flush() error {
	data := out.pending
	if out.coding != "" {
		out.frame = compressors[out.coding](out.frame[:0], data, nil)
		data = out.frame
	}
	out.pending = out.pending[:0]
	return out.stalls.during(out, cap(out.pending)+cap(out.frame), func() error {
		if err := out.write(data); err != nil {
			return err
		}
		return out.control.Flush()
	})
}

// write takes whole lines that are in the answer's coding already.
func (out *lineStream) write(data []byte) error {
	if !out.started {
		out.started = true
		out.w.Header().Set("Content-Type", "application/x-ndjson")
		// nginx would otherwise hold lines back until its buffer is full.
		out.w.Header().Set("X-Accel-Buffering", "no")
		if out.coding != "" {
			out.w.Header().Set("Content-Encoding", out.coding)
		}
	}
	_ = out.control.SetWriteDeadline(time.Now().Add(stallTimeout)) // Not every writer has deadlines.
	_, err := out.w.Write(data)
	return err
}
