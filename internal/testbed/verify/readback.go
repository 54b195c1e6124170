package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

const (
	readBackEvery   = 50 * time.Millisecond
	readBackTimeout = 3 * time.Second
	// readBackEvents is how many events are compared. A stream has no holes, so
	// whatever a failure loses, the newest acknowledged event is among it.
	readBackEvents = 64
	readersAtOnce  = 8
	// episodeReads is how many streams are read after an episode, and allReads
	// stands for every one.
	episodeReads = 64
	allReads     = math.MaxInt
)

// expectation is the end of one stream, as a node must show it.
type expectation struct {
	event.Stream
	// The events from first to last must be there. Those past acked are
	// expected only because a verdict cited them.
	first, acked, last uint32
	// intervals are those that the events open, as far as the record has them.
	intervals []interval
	// at is about when the events happened, and since is no later than the first.
	at, since int64
}

// missingError says that a node answered, and did not show an event as it was sent.
type missingError struct {
	seq uint32
	how string
}

func (e *missingError) Error() string { return fmt.Sprintf("event %d %s", e.seq, e.how) }

func (c *checker) expect(id eventID) expectation {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.processes[id.process]
	s := p.streams[id.stream]
	want := expectation{Stream: event.Stream{Process: p.name, Incarnation: s.incarnation}, acked: s.acked, last: max(s.acked, s.cited), at: s.lastAt}
	want.first = max(want.last, readBackEvents) - readBackEvents + 1
	from, to := p.search(eventID{id.process, id.stream, want.first - 1}), p.search(eventID{id.process, id.stream, want.last})
	want.intervals = slices.Clone(p.intervals[from+1 : to+1])
	if len(p.intervals) > 0 {
		want.since = p.intervals[max(from, 0)].from
	}
	return want
}

// fetch asks for the expected events, and returns nil if the answer has them, or they have rightly expired.
func (r *run) fetch(ctx context.Context, node int, want *expectation) error {
	ctx, cancel := context.WithTimeout(ctx, readBackTimeout)
	defer cancel()
	query := url.Values{"process": {want.Process}, "incarnation": {fmt.Sprint(want.Incarnation)}, "seq": {fmt.Sprint(want.first)}}
	body, err := r.nodeClients[node].Open(ctx, http.MethodGet, "/v1/events?"+query.Encode(), nil)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeExpired && r.mayHaveExpired(ctx, want.since) {
		return nil
	} else if client.Final(err) {
		return &missingError{want.first, "is refused: " + err.Error()}
	} else if err != nil {
		return err
	}
	defer body.Close()
	return want.compare(jsonl.NewReader(body))
}

func (want *expectation) compare(lines *jsonl.Reader) error {
	intervals := want.intervals
	var ev event.Event
	for seq := want.first; seq <= want.last; seq++ {
		line, err := lines.Bytes()
		if errors.Is(err, io.EOF) {
			return &missingError{seq, "is missing"}
		} else if err != nil {
			return err
		}
		if err := jsonl.ParseEvent(line, &ev); err != nil {
			return fmt.Errorf("the node broke off with %.200s", line)
		}
		same := ev.Stream == want.Stream && ev.Seq == uint64(seq)
		if len(intervals) > 0 && intervals[0].seq == seq {
			same = same && ev.HasState && ev.Time == intervals[0].start && channelOf(ev.State) == intervals[0].channel
			intervals = intervals[1:]
		}
		if !same {
			return &missingError{seq, fmt.Sprintf("is not as it was sent; in its place is %.300s", bytes.TrimSpace(line))}
		}
	}
	return nil
}

// readBack asks one node for the end of a stream, and reports whether it answered.
func (r *run) readBack(ctx context.Context, node int, id eventID) bool {
	want := r.checker.expect(id)
	if want.last == 0 {
		return true
	}
	err := r.fetch(ctx, node, &want)
	missing, lost := errors.AsType[*missingError](err)
	if err != nil && !lost {
		return false
	}
	periods := r.timeline.since(want.at - aftermath)
	promises := []Promise{P1}
	if periods.near(returning, towers.Now(), node) {
		promises = append(promises, P8)
	}
	for _, p := range promises {
		r.findings.checked(p, 1)
	}
	r.history.readBack(r.addresses[node], &want, err)
	if lost && missing.seq > want.acked {
		promises = []Promise{P2}
	} else if lost && periods.near(overloaded, want.at, anyone) {
		promises = append(promises, P6)
	}
	for _, p := range promises {
		if lost {
			r.findings.broken(p, "%s/%d is acknowledged up to %d and cited up to %d, but on %s %v", want.Process, want.Incarnation, want.acked, want.last, r.addresses[node], err)
		}
	}
	r.checker.mu.Lock()
	defer r.checker.mu.Unlock()
	s := &r.checker.processes[id.process].streams[id.stream]
	s.readBack, s.readAt = max(s.readBack, want.last), towers.Now()
	return true
}

// unread lists the streams with acknowledged or cited events that no node has shown yet.
// Those that have ended come first, as that is how a sender reacts to a loss, and
// then those that have gone unread longest.
func (c *checker) unread() []eventID {
	c.mu.Lock()
	defer c.mu.Unlock()
	var list []eventID
	for _, p := range c.processes {
		for i, s := range p.streams {
			if s.readBack < max(s.acked, s.cited) {
				list = append(list, eventID{process: p.id, stream: uint16(i)})
			}
		}
	}
	readAt := func(e eventID) int64 {
		if p := c.processes[e.process]; !p.ended(e) {
			return p.streams[e.stream].readAt
		}
		return -1
	}
	slices.SortStableFunc(list, func(a, b eventID) int { return cmp.Compare(readAt(a), readAt(b)) })
	return list
}

// keepReading asks one node for one stream after another, whatever state it is in.
func (r *run) keepReading(ctx context.Context, node int) {
	every(ctx, readBackEvery, func() {
		if list := r.checker.unread(); len(list) > 0 {
			r.readBack(ctx, node, list[node%len(list)])
		}
	})
}

// readStreams reads the end of at most so many streams, from whichever node answers.
func (r *run) readStreams(ctx context.Context, limit int) {
	var readers errgroup.Group
	readers.SetLimit(readersAtOnce)
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	unread := r.checker.unread()
	for node, id := range unread[:min(len(unread), limit)] {
		readers.Go(func() error {
			if !waitFor(ctx, recoveryLimit, func() bool { node++; return r.readBack(ctx, node%len(r.addresses), id) }) {
				return fmt.Errorf("no node shows the events of %s", r.workload.names[id.process])
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		r.findings.broken(P1, "%v", err)
	}
}
