package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// Upload says how to send a trace.
type Upload struct {
	// Live sends what has been read before each wait for more, as suits a pipe. Otherwise the trace is sent as a history.
	Live bool
	// Seal lists the lines whose events are marked as last. See FinalLines.
	Seal map[int]bool
	// Sequels, if set, tell each request what follows it in the trace. See ReadSequels.
	Sequels Sequels
	// Timeout is how long one request is resent before the upload fails. Time over the token's rate does not count.
	Timeout time.Duration
	// Expired, if set, counts the events that were passed over because those saved under their numbers have expired.
	Expired *int
}

// FinalLines finds the lines of each process's final event in a trace. Any line may be repeated.
func FinalLines(trace io.Reader) (map[int]bool, error) {
	type end struct {
		incarnation, seq uint64
		lines            []int
	}
	final, ends := map[int]bool{}, map[string]end{}
	var ev event.Event
	for lines := jsonl.NewReader(trace); ; {
		if err := lines.Next(&ev); errors.Is(err, io.EOF) {
			return final, nil
		} else if err != nil {
			return nil, err
		}
		e := ends[ev.Process]
		order := cmp.Or(cmp.Compare(ev.Incarnation, e.incarnation), cmp.Compare(ev.Seq, e.seq))
		if order > 0 {
			for _, line := range e.lines {
				delete(final, line)
			}
			e.lines = e.lines[:0]
		}
		if order >= 0 {
			final[lines.Line()], ends[ev.Process] = true, end{ev.Incarnation, ev.Seq, append(e.lines, lines.Line())}
		}
	}
}

// Upload sends a trace of any length in batches, and returns how many events are
// known to be saved. The line in an error is the trace's.
func (c *Client) Upload(ctx context.Context, trace io.Reader, options Upload) (int, error) {
	if c.joined != nil {
		defer c.keepHearing(ctx)()
	}
	var batch []byte
	var numbers []int
	var failure error
	saved, up := 0, uploader{client: c, timeout: options.Timeout, sequels: options.Sequels, size: RequestSize{Limit: firstRequest}, path: eventsPath}
	if !options.Live {
		up.path += "?" + api.HistoryParameter + "=true"
	}
	send := func() {
		for rest := batch; failure == nil && len(numbers) > 0; {
			var sent []byte
			var n int
			if sent, n, failure = up.sendSome(ctx, rest, numbers); up.size.Halve(sent, failure) {
				failure = nil
				continue
			}
			if refusal, ok := errors.AsType[*api.Error](failure); ok && refusal.Expired > 0 {
				n, failure = bytes.Count(sent, newline)-refusal.Expired, nil
				*cmp.Or(options.Expired, new(int)) += refusal.Expired
			}
			saved, rest, numbers = saved+n, rest[len(sent):], numbers[bytes.Count(sent, newline):]
		}
		batch = batch[:0]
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
		if numbers = append(numbers, lines.Line()); len(batch) >= LargestRequest {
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

var newline = []byte("\n")

// uploader fits its requests to the link.
type uploader struct {
	client  *Client
	path    string
	timeout time.Duration
	sequels Sequels
	size    RequestSize
}

// sendSome sends the first of some lines, which have the given numbers in their trace.
func (u *uploader) sendSome(ctx context.Context, lines []byte, numbers []int) (sent []byte, saved int, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	alarm := time.AfterFunc(u.timeout, func() { cancel(context.DeadlineExceeded) })
	defer alarm.Stop()
	saved, err = u.client.save(ctx, func(node string) (io.ReadCloser, error) {
		last := min(u.size.Limit, len(lines)) - 1
		sent = lines[:last+bytes.IndexByte(lines[last:], '\n')+1]
		body := u.sequels.mark(sent, numbers)
		began := time.Now()
		answer, err := u.client.post(ctx, node, u.path, body)
		u.size.Adapt(len(sent), time.Since(began), err)
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.OverRate {
			// The cluster is well, and the debt is being paid.
			alarm.Reset(u.timeout + longestPause)
		}
		return answer, err
	})
	count := max(bytes.Count(sent, newline), 1)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Line > 0 && refusal.Line <= count {
		refusal.Line = numbers[refusal.Line-1]
	} else if err != nil {
		err = fmt.Errorf("lines %d to %d: %w", numbers[0], numbers[count-1], err)
	}
	return sent, saved, err
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
