package verify

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// history writes what clients sent and got back, as JSON Lines. Events,
// acknowledgements and verdicts are written until the limit is reached, and
// notes and read-backs to the end. The check itself sees everything.
type history struct {
	room     atomic.Int64
	progress io.Writer

	mu   sync.Mutex
	file *os.File
	out  *bufio.Writer
}

func newHistory(path string, limit int64, progress io.Writer) (*history, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	h := &history{file: file, out: bufio.NewWriterSize(file, 1<<20), progress: progress}
	h.room.Store(limit)
	return h, nil
}

func (h *history) writef(format string, args ...any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	n, _ := fmt.Fprintf(h.out, format+"\n", args...) // The writer keeps its error for close.
	h.room.Add(-int64(n))
}

func (h *history) sent(processes []*process, process int, f *fact, heard []towers.Heard) {
	if h.room.Load() <= 0 {
		return
	}
	var more []byte
	if f.state {
		more = fmt.Appendf(more, `,"channel":%d`, f.channel)
	}
	if f.gap || f.last {
		more = fmt.Appendf(more, `,"gap":%t,"last":%t`, f.gap, f.last)
	}
	if len(heard) > 0 {
		var names []string
		for _, m := range heard {
			names = append(names, fmt.Sprintf("%s/%d/%d", processes[m.From].name, m.Incarnation, m.Seq))
		}
		list, _ := json.Marshal(names) // Strings always encode.
		more = fmt.Appendf(more, `,"heard":%s`, list)
	}
	h.writef(`{"sent":"%s/%d/%d","at":"%d","time":"%d"%s}`, processes[process].name, f.incarnation, f.seq, f.at, f.reading, more)
}

func (h *history) acknowledged(p *process, a ack) {
	if h.room.Load() > 0 {
		h.writef(`{"acknowledged":"%s/%d/%d"}`, p.name, a.incarnation, a.seq)
	}
}

func (h *history) verdicts(arrivals []arrival) {
	for i := 0; i < len(arrivals) && h.room.Load() > 0; i++ {
		h.writef(`{"verdict":%s,"at":"%d"}`, arrivals[i].line, arrivals[i].at)
	}
}

func (h *history) readBack(node string, want *expectation, failure error) {
	h.writef(`{"read":"%s/%d/%d","node":%s,"at":"%d","found":%t}`,
		want.Process, want.Incarnation, want.last, jsonl.AppendString(nil, node), towers.Now(), failure == nil)
}

// notef records something that the person who runs the check is told as well.
func (h *history) notef(format string, args ...any) {
	now, text := towers.Now(), fmt.Sprintf(format, args...)
	h.writef(`{"note":%s,"at":"%d"}`, jsonl.AppendString(nil, text), now)
	h.mu.Lock()
	defer h.mu.Unlock()
	fmt.Fprintf(h.progress, "%s %s\n", clock(now)[:12], text)
}

func (h *history) close() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return errors.Join(h.out.Flush(), h.file.Close())
}
