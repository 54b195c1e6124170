package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// batchBytes keeps a request under the 1 MiB that nginx allows by default.
const batchBytes = 512 << 10

// Upload says how to send a trace.
type Upload struct {
	// Live sends what has been read before each wait for more, as suits a pipe.
	Live bool
	// Seal lists the lines whose events are marked as last. See FinalLines.
	Seal map[int]bool
	// Timeout is how long one batch is resent before the upload fails.
	Timeout time.Duration
}

// FinalLines finds the line of each process's final event in a trace.
func FinalLines(trace io.Reader) (map[int]bool, error) {
	final, byProcess := map[int]bool{}, map[string]int{}
	var ev event.Event
	for lines := jsonl.NewReader(trace); ; {
		if err := lines.Next(&ev); errors.Is(err, io.EOF) {
			return final, nil
		} else if err != nil {
			return nil, err
		}
		delete(final, byProcess[ev.Process])
		final[lines.Line()], byProcess[ev.Process] = true, lines.Line()
	}
}

// Upload sends a trace of any length in batches, and returns how many events are
// known to be saved. The line in an error is the trace's.
func (c *Client) Upload(ctx context.Context, trace io.Reader, options Upload) (int, error) {
	var batch []byte
	var numbers []int
	var failure error
	saved := 0
	send := func() {
		if failure == nil && len(numbers) > 0 {
			var n int
			n, failure = c.sendLines(ctx, batch, numbers, options.Timeout)
			saved, batch, numbers = saved+n, batch[:0], numbers[:0]
		}
	}
	lines := jsonl.NewReader(readerFunc(func(p []byte) (int, error) {
		if options.Live {
			send()
		}
		if failure != nil {
			return 0, failure
		}
		return trace.Read(p)
	}))
	for failure == nil {
		line, err := lines.Bytes()
		if err == nil {
			batch, err = appendLine(batch, line, options.Seal[lines.Line()])
		}
		if errors.Is(err, io.EOF) {
			send()
			break
		} else if err != nil {
			return saved, err
		}
		if numbers = append(numbers, lines.Line()); len(batch) >= batchBytes {
			send()
		}
	}
	return saved, failure
}

func appendLine(batch, line []byte, seal bool) ([]byte, error) {
	if !seal {
		return append(append(batch, line...), '\n'), nil
	}
	var ev event.Event
	err := jsonl.ParseEvent(line, &ev)
	ev.Last = true
	return jsonl.AppendEvent(batch, &ev), err
}

// sendLines sends a batch whose lines have the given numbers in their trace.
func (c *Client) sendLines(ctx context.Context, batch []byte, numbers []int, timeout time.Duration) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	saved, err := c.Send(ctx, batch)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Line > 0 && refusal.Line <= len(numbers) {
		refusal.Line = numbers[refusal.Line-1]
	} else if err != nil {
		err = fmt.Errorf("lines %d to %d: %w", numbers[0], numbers[len(numbers)-1], err)
	}
	return saved, err
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
