package poll

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// maxUnsaved bounds the reports of all targets together.
	maxUnsaved = 1 << 20
	// patience is how long a request is resent before the user hears of it. A node has by then said which part of it is saved.
	patience = api.QuorumTimeout + 2*time.Second
	// A stream that has held up a request for that long is left out of them for rest, so that the others catch up.
	rest = 2 * time.Second
	// A younger holder of a name that was given up on begins again once it hears of that, if it
	// lives. Like the SDKs, a poller watches it for a minute, not counting outages.
	lookEvery, mostLooks = 500 * time.Millisecond, 120
	// gathering lets the answers to one round of polls share a request.
	gathering = 5 * time.Millisecond
)

// stream is one target's unsaved reports. They get their numbers as they are sent, so
// that they can go on in another incarnation.
type stream struct {
	incarnation, saved uint64
	unsaved            []report
	// sent is how many of them were in the newest request.
	sent int
	// reached is the steady clock at the newest report that was sent. The next is no older, but comes only as its poll ends.
	reached int64
	// dropped says that the report before the next was lost, and named that any was ever saved.
	dropped, named bool
	// stuck says that nothing of it is saved since a request failed.
	stuck bool
	// looks counts those at such a holder, and nextLook is when the next is due.
	looks    int
	nextLook time.Time
}

// sender is the part of a client that saves events.
type sender interface {
	Send(ctx context.Context, events []byte) (int, error)
}

// outbox gets reports saved.
type outbox struct {
	cluster sender
	log     *log.Logger
	added   chan struct{}
	began   time.Time
	size    client.RequestSize
	// warned says that the user was last told of states that are not being saved.
	warned bool
	// restUntil is when the stuck streams are tried again, all together.
	restUntil time.Time

	mu      sync.Mutex
	streams map[string]*stream
	// lines has the stream of each line of the newest request.
	lines []*stream
}

func newOutbox(cluster sender, targets []Target, log *log.Logger) *outbox {
	o := &outbox{cluster: cluster, log: log, added: make(chan struct{}, 1), began: time.Now(), streams: map[string]*stream{}}
	o.size.Limit = client.LargestRequest
	for _, t := range targets {
		o.streams[t.Process] = &stream{incarnation: uint64(time.Now().UnixMicro())}
	}
	return o
}

func (o *outbox) add(process string, reports ...report) {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := o.streams[process]
	for _, r := range reports {
		r.held = r.held && !s.dropped
		s.dropped = len(s.unsaved) >= maxUnsaved/len(o.streams) && !r.last
		if !s.dropped {
			s.unsaved = append(s.unsaved, r)
		}
	}
	select {
	case o.added <- struct{}{}:
	default:
	}
}

// deliver sends reports until ctx ends, or the cluster refuses them for good.
func (o *outbox) deliver(ctx context.Context) error {
	// A request with no events gets the ticket by which the next is measured.
	for ticketed := false; ; ticketed = true {
		select {
		case <-ctx.Done():
			return nil
		case <-o.added:
			ctxtime.Sleep(ctx, gathering)
		}
		if err := o.flush(ctx, ticketed); err != nil && ctx.Err() == nil {
			return err
		}
	}
}

// close seals every stream.
func (o *outbox) close(ctx context.Context) error {
	o.restUntil = time.Time{}
	// If they ended in turn, a count over a pattern would be clear for the last of them.
	end := report{at: now(), last: true}
	for process := range o.streams {
		o.add(process, end)
	}
	if err := o.flush(ctx, false); err != nil {
		return fmt.Errorf("the last states are not saved: %w", err)
	}
	for process, s := range o.streams {
		if len(s.unsaved) > 0 {
			return fmt.Errorf("the last states of %q are not saved", process)
		}
	}
	return nil
}

// flush sends until nothing is unsaved.
func (o *outbox) flush(ctx context.Context, ticketed bool) error {
	// A request for a ticket needs no quorum, and so soon shows a frozen node. A slow link gets longer each time.
	for ticketWait := time.Second / 2; ; {
		events, err := o.request(ticketed)
		if err != nil || ticketed && len(events) == 0 {
			return err
		}
		wait := patience
		if !ticketed {
			wait, ticketWait = ticketWait, min(2*ticketWait, patience)
		}
		attempt, cancel := context.WithTimeout(ctx, wait)
		began := time.Now()
		_, err = o.cluster.Send(attempt, events)
		if cancel(); len(events) > 0 {
			o.size.Adapt(len(events), time.Since(began), err)
		} else {
			o.restUntil = o.restUntil.Add(time.Since(began))
		}
		ticketed = err == nil
		switch {
		case err == nil:
			o.acknowledge()
			if o.warned && len(events) > 0 && o.caughtUp() {
				o.warned = false
				o.log.Print("The cluster is saving again.")
			}
		case ctx.Err() != nil:
			return err
		case o.size.Halve(events, err):
		case client.Final(err):
			if err := o.resume(err); err != nil {
				return err
			}
		default:
			// The shards that work have saved their part.
			if refusal, ok := errors.AsType[*api.Error](err); ok {
				o.advance(refusal.Processes)
				o.restUnsaved()
			}
			if !o.warned {
				o.warned = true
				o.log.Printf("Keeping the states until the cluster saves them: %v", err)
			}
		}
	}
}

// line is an event in JSON.
type line struct {
	Process     string          `json:"process"`
	Incarnation uint64          `json:"incarnation"`
	Seq         uint64          `json:"seq"`
	Time        int64           `json:"time"`
	Steady      [2]int64        `json:"steady"`
	Gap         bool            `json:"gap,omitempty"`
	State       json.RawMessage `json:"state,omitempty"`
	Last        bool            `json:"last,omitempty"`
}

// request returns the next request's events, which are none if they could not be measured.
func (o *outbox) request(ticketed bool) ([]byte, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var events bytes.Buffer
	encoder := json.NewEncoder(&events)
	o.lines = o.lines[:0]
	for _, s := range o.streams {
		s.sent = 0
	}
	// The streams take turns, so that the backlog of one whose shard is down crowds out no other.
	for turns := slices.Collect(maps.Keys(o.streams)); ticketed && len(turns) > 0 && events.Len() < o.size.Limit; turns = turns[1:] {
		process, s := turns[0], o.streams[turns[0]]
		if s.sent == len(s.unsaved) || s.stuck && time.Now().Before(o.restUntil) || s.looks > 0 && time.Now().Before(s.nextLook) {
			continue
		}
		r, seq := &s.unsaved[s.sent], s.saved+uint64(s.sent)+1
		l := line{Process: process, Incarnation: s.incarnation, Seq: seq, Time: r.at.wall, Steady: r.at.steady, Last: r.last}
		if !r.held || seq == 1 {
			// On a first or last event, the gap says that the target outlives its stream.
			l.Gap, l.State = true, json.RawMessage(r.state)
		}
		if err := encoder.Encode(l); err != nil {
			return nil, err
		}
		s.reached = r.at.steady[0]
		s.sent, o.lines, turns = s.sent+1, append(o.lines, s), append(turns, process)
	}
	return events.Bytes(), nil
}

// oldest is the earliest instant of any report that is yet to be sent.
func (o *outbox) oldest() int64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	at := int64(math.MaxInt64)
	for _, s := range o.streams {
		at = min(at, s.reached)
	}
	return at
}

func (o *outbox) acknowledge() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.streams {
		s.release(s.sent)
	}
}

func (s *stream) release(n int) {
	s.unsaved, s.saved, s.named = s.unsaved[n:], s.saved+uint64(n), s.named || n > 0
	s.sent, s.stuck = max(s.sent-n, 0), s.stuck && n == 0
}

// tooOld counts the reports within some time of the first, or those that were sent if the cluster gave no time.
func (s *stream) tooOld(by int64) (n int) {
	if by == 0 {
		return s.sent
	}
	for n < len(s.unsaved) && s.unsaved[n].at.wall-s.unsaved[0].at.wall < by {
		n++
	}
	return n
}

// caughtUp reports whether each stream that had to rest has been saved since.
func (o *outbox) caughtUp() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(o.streams)), func(s *stream) bool { return s.stuck })
}

func (o *outbox) restUnsaved() {
	o.restUntil = time.Now().Add(rest)
	for _, s := range o.streams {
		s.stuck = s.stuck || s.sent > 0
	}
}

// advance releases the reports that the cluster says it has.
func (o *outbox) advance(positions []api.Position) (released bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, at := range positions {
		if s := o.streams[at.Process]; s != nil && at.Incarnation == s.incarnation && at.NextSeq > s.saved+1 && len(s.unsaved) > 0 {
			s.release(min(int(at.NextSeq-1-s.saved), len(s.unsaved)))
			released = true
		}
	}
	return released
}

// overtaken names a stream of which the cluster has more events than were made, so that they cannot be this poller's.
func (o *outbox) overtaken(positions []api.Position) (process string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, at := range positions {
		if s := o.streams[at.Process]; s != nil && at.Incarnation == s.incarnation && !at.Sealed && at.NextSeq > s.saved+uint64(len(s.unsaved))+1 {
			return at.Process
		}
	}
	return ""
}

func errTaken(process string) error { return fmt.Errorf("another process now reports as %q", process) }

// resume goes on from where the cluster has each stream, in a new incarnation if that is sealed or lost. It returns any other refusal.
func (o *outbox) resume(err error) error {
	refusal, _ := errors.AsType[*api.Error](err)
	if !slices.Contains([]api.Code{api.CodeDelayed, api.CodeSealed, api.CodeSkipped, api.CodeExpired, api.CodeTooOld}, refusal.Code) {
		return err
	}
	if refusal.Code == api.CodeDelayed || refusal.Outcome == api.Unknown {
		// Its positions may be old. Those of the next refusal will do.
		return nil
	}
	if process := o.overtaken(refusal.Processes); process != "" {
		return errTaken(process)
	}
	if o.advance(refusal.Processes) {
		err = nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	var atFault *stream
	if refusal.Line > 0 && refusal.Line <= len(o.lines) {
		atFault = o.lines[refusal.Line-1]
	}
	if s := atFault; s != nil && refusal.Code == api.CodeTooOld {
		s.incarnation, s.saved, s.unsaved = s.incarnation+1, 0, s.unsaved[s.tooOld(refusal.TooOldBy):]
		o.log.Printf("Some states are too old to be saved, and leave a gap: %v", refusal)
		return nil
	}
	for _, at := range refusal.Processes {
		s := o.streams[at.Process]
		switch {
		case s == nil:
			continue
		case at.Incarnation > s.incarnation && !s.named && s != atFault:
			// A refusal gives the age of only one holder.
			continue
		case at.Incarnation > s.incarnation:
			// The holder may be an earlier run whose clock was ahead, or the replacement of a poller that was cut off.
			younger := time.Duration(refusal.HeldFor) <= time.Since(o.began)
			if s.named || !at.Sealed && younger {
				return errTaken(at.Process)
			}
			if younger && refusal.GivenUp && s.looks < mostLooks {
				if s.looks == 0 {
					o.log.Printf("A newer run of %s has fallen silent. Keeping the states for a minute, in case it returns.", at.Process)
				}
				s.looks, s.nextLook, err = s.looks+1, time.Now().Add(lookEvery), nil
				continue
			}
		case at.Incarnation == s.incarnation && !at.Sealed && at.NextSeq > s.saved, at.Incarnation < s.incarnation && s.saved == 0:
			continue
		case at.Incarnation < s.incarnation || at.NextSeq <= s.saved:
			o.log.Printf("The cluster lacks states of %s that it had saved, as after a restore. They leave a gap.", at.Process)
		}
		s.incarnation, s.saved, err = max(s.incarnation, at.Incarnation)+1, 0, nil
	}
	return err
}
