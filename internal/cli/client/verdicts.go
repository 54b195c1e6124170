package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	defaultPatience = 90 * time.Millisecond
	longestPatience = 4 * time.Second
	// progressLines is how many signs of life a node is asked for within one patience.
	progressLines = 3
	// A node that was followed for steadyFor patiences shows that the patience was enough.
	steadyFor       = 16
	maxVerdictBytes = 256 << 20
	// A follower that is back at a slow node within slowStay has found none better, and stays.
	slowStay = time.Minute
)

var (
	progressPrefix    = []byte(`{"cursor":"`)
	provisionalSuffix = []byte(`,"provisional":true}`)
	endSuffix         = []byte(`","end":true}`)
	slowSuffix        = []byte(`","slow":true}`)
	shardsKey         = []byte(`","shards":`)
	errorPrefix       = []byte(`{"code":"`)
	// cursorKey first occurs at the top level: in a text its quotes would be
	// escaped, and cited states come after it. A search is quickest for a first letter that is rare.
	cursorKey = []byte(`ursor":"`)
)

// Query selects verdicts. The zero value is all violated and uncertain ones
// decided so far.
type Query struct {
	// After is a cursor, or api.Now.
	After string
	// Period, unless it is empty, selects the verdicts that cover any of it. Noted, if set, is given each note about it.
	Period past.Period
	Noted  func(line []byte)
	// Follow waits for new verdicts until the context ends.
	Follow           bool
	Rules, Processes []string
	// Status and Certainty are comma-separated lists, as in the HTTP parameters.
	Status, Certainty string
	// Likely leaves out the violations that are marked unlikely.
	Likely bool
	// Patience is how long a followed node may say nothing before it is left.
	// It defaults to 90 ms, and grows by itself while no node meets it.
	Patience time.Duration
	// Left, if set, is told each time a node is left, and why.
	Left func(node string, err error)
	// Idle, if set, is called before each wait for the network.
	Idle func()
	// BusyAt, if not 0, is the rate of verdicts from which a follower reads each shard at one of its holders. Busy suits most.
	BusyAt int
}

// lively reports whether a node always has something to say at once.
func (q Query) lively() bool { return q.Follow && (q.Period.Empty() || q.Period == past.Always) }

// Verdicts passes each selected verdict to handle as one line of JSON, without
// its newline and valid only during the call. It resumes on another node when
// one fails, with no gap or repeat. When following, it ends only with an error:
// the context's, handle's, or a final refusal such as an expired cursor.
func (c *Client) Verdicts(ctx context.Context, q Query, handle func(line []byte) error) error {
	if len(c.nodes) == 0 {
		return errNoNodes
	}
	s := subscriber{client: c, query: q, cursor: []byte(q.After), handle: handle}
	if q.BusyAt > 0 && q.lively() {
		return (&spreader{subscriber: &s}).run(ctx)
	}
	return s.readMerged(ctx)
}

func (s *subscriber) readMerged(ctx context.Context) error {
	return s.readFrom(ctx, s.client.known, int(s.client.current.Load()))
}

// readFrom asks the nodes in turn, beginning at an index.
func (s *subscriber) readFrom(ctx context.Context, known func() []string, index int) error {
	q, patience := s.query, cmp.Or(s.query.Patience, defaultPatience)
	if !q.lively() {
		patience = answerTimeout
	}
	failures, setbacks := 0, 0
	var others strangers
	leftAsSlow := map[string]time.Time{}
	for ; ; index++ {
		nodes := known()
		index, others.nodes = index%len(nodes), len(nodes)
		rounds, began := min(failures/len(nodes), 8), time.Now()
		allowed := max(patience, min(patience<<min(max(rounds, setbacks-1), 8), longestPatience))
		s.moves = len(nodes) > 1 && time.Since(leftAsSlow[nodes[index]]) > slowStay
		err := others.count(s.read(ctx, nodes[index], allowed))
		switch {
		case s.stopped != nil:
			return s.stopped
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil || Final(err):
			return err
		case errors.Is(err, errSlow):
			// The node's followers spread over the others.
			leftAsSlow[nodes[index]], failures = time.Now(), 0
			index += rand.IntN(len(nodes) - 1)
			continue
		case s.heard:
			failures = 0
		}
		// Nodes that fail a follower in quick succession may be on a crowded network, which more dials would keep so.
		if time.Since(began) > steadyFor*allowed {
			setbacks = 0
		}
		if s.heard || errors.Is(err, errSilent) {
			setbacks++
		}
		s.firstAsked = cmp.Or(s.firstAsked, began)
		if q.Left != nil {
			q.Left(nodes[index], err)
		}
		if failures++; failures%len(nodes) != 0 {
			continue
		}
		if !q.Follow && !s.heard {
			return err
		}
		ctxtime.Sleep(ctx, min(firstPause<<rounds, longestPause/4))
	}
}

// subscriber is one call of Verdicts.
type subscriber struct {
	client *Client
	query  Query
	handle func([]byte) error
	cursor []byte
	buffer []byte
	// firstAsked is when the first try began, once it has failed.
	firstAsked time.Time
	// heard says that the last node sent something good; stopped is handle's error.
	heard   bool
	stopped error
	// ended says that the node has marked the end of its answer, as a proxy would not.
	ended bool
	// moves says that it leaves the node if that says that it is slow.
	moves bool
	// strand is nil unless it reads one shard.
	strand *strand
	// apart is how many shards can be read apart from the cursor on, as far as the node has said.
	apart, handled atomic.Int64
}

func (s *subscriber) path(patience time.Duration) string {
	q := url.Values{
		"rule": s.query.Rules, "process": s.query.Processes, "after": {string(s.cursor)},
		"status": {s.query.Status}, "certainty": {s.query.Certainty},
		"progress": {(patience / progressLines).String()},
	}
	if string(s.cursor) == api.Now && !s.firstAsked.IsZero() {
		q.Set("waited", time.Since(s.firstAsked).String())
	}
	if s.strand != nil {
		q.Set("shard", strconv.Itoa(s.strand.shard))
		q.Set("after", s.strand.after())
	}
	SetPeriod(q, s.query.Period)
	if s.query.Likely {
		q.Set("likely", "true")
	}
	if s.query.Follow {
		q.Set("follow", "true")
	}
	return verdictsPath + "?" + q.Encode()
}

// read takes what one node has to give.
func (s *subscriber) read(ctx context.Context, node string, patience time.Duration) error {
	s.heard = false
	s.apart.Store(0)
	from, path := string(s.cursor), s.path(patience)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	body, err := s.client.ask(ctx, node, http.MethodGet, path, nil, patience)
	if err != nil {
		return err
	}
	defer body.Close()
	alarm := time.AfterFunc(patience, func() { cancel(errSilent) })
	defer alarm.Stop()
	if s.strand != nil {
		// The other shards must not wait while this one looks for a node.
		defer s.strand.release()
	}
	if s.buffer == nil {
		s.buffer = make([]byte, 128<<10)
	}
	lines := bufio.NewScanner(&watchedReader{body, alarm, patience, s.query.Idle})
	lines.Buffer(s.buffer, maxVerdictBytes)
	lines.Split(wholeLines)
	for lines.Scan() {
		if err := s.take(lines.Bytes()); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), errCutOff) || lines.Err() == nil && !s.ended {
		// An answer that always stops at the same place must not be asked for without end.
		s.heard = s.heard && (s.query.Follow || string(s.cursor) != from)
		return errCutOff
	}
	return lines.Err()
}

func (s *subscriber) take(line []byte) error {
	if bytes.HasPrefix(line, errorPrefix) {
		refusal := new(api.Error)
		return cmp.Or(json.Unmarshal(line, refusal), error(refusal))
	}
	if jsonl.IsNote(line) {
		if s.query.Noted != nil {
			s.query.Noted(line)
		}
		return nil
	}
	_, rest, _ := bytes.Cut(line, cursorKey)
	cursor, _, found := bytes.Cut(rest, []byte(`"`))
	if !found {
		return fmt.Errorf("the node sent a line with no cursor: %.80q", line)
	}
	// Another node may know better what now was.
	if s.heard = true; string(s.cursor) != api.Now || !bytes.HasSuffix(line, provisionalSuffix) {
		s.cursor = append(s.cursor[:0], cursor...)
	}
	if !bytes.HasPrefix(line, progressPrefix) {
		s.deliver(line)
	} else if _, shards, found := bytes.Cut(line, shardsKey); found {
		count, _ := strconv.Atoi(string(bytes.TrimSuffix(shards, []byte("}")))) // 0 keeps it to this stream.
		s.apart.Store(int64(count))
	} else if s.moves && bytes.HasSuffix(line, slowSuffix) {
		return errSlow
	} else {
		s.ended = bytes.HasSuffix(line, endSuffix)
	}
	return s.stopped
}

func (s *subscriber) deliver(line []byte) {
	s.handled.Add(1)
	s.stopped = s.handle(line)
}

var (
	errCutOff = errors.New("the answer was cut off")
	errSlow   = errors.New("the node is slower than the others")
)

// wholeLines splits at newlines, and fails at the half line that a dying node leaves.
func wholeLines(data []byte, atEnd bool) (int, []byte, error) {
	if i := bytes.IndexByte(data, '\n'); i >= 0 {
		return i + 1, data[:i], nil
	}
	if atEnd && len(bytes.TrimSpace(data)) > 0 {
		return 0, nil, errCutOff
	}
	return 0, nil, nil
}

// watchedReader runs the alarm only while it waits, so that a slow handler is
// not taken for a silent node.
type watchedReader struct {
	io.Reader
	alarm    *time.Timer
	patience time.Duration
	idle     func()
}

func (r *watchedReader) Read(p []byte) (int, error) {
	if r.idle != nil {
		r.idle()
	}
	r.alarm.Reset(r.patience)
	defer r.alarm.Stop()
	return r.Reader.Read(p)
}
