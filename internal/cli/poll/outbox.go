package poll

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// maxUnsaved bounds the reports of all targets together.
	maxUnsaved = 1 << 20
	// requestBytes keeps a request under the 1 MiB that nginx allows by default.
	requestBytes = 512 << 10
	// patience is how long a request is resent before the user hears of it.
	patience = 5 * time.Second
	// gathering lets the answers to one round of polls share a request.
	gathering = 5 * time.Millisecond
)

// stream is one target's unsaved reports. They get their numbers as they are sent, so
// that they can go on in another incarnation.
type stream struct {
	incarnation, saved uint64
	unsaved            []report
	// sent is how many of them the newest request had.
	sent int
	// dropped says that the report before the next was lost, and named that any was ever saved.
	dropped, named bool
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

	mu      sync.Mutex
	streams map[string]*stream
}

func newOutbox(cluster sender, targets []Target, log *log.Logger) *outbox {
	o := &outbox{cluster: cluster, log: log, added: make(chan struct{}, 1), streams: map[string]*stream{}}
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
	for process := range o.streams {
		o.add(process, report{at: now(), last: true})
	}
	if err := o.flush(ctx, false); err != nil {
		return fmt.Errorf("the last states are not saved: %w", err)
	}
	return nil
}

// flush sends until nothing is unsaved.
func (o *outbox) flush(ctx context.Context, ticketed bool) error {
	for warned := false; ; {
		events, err := o.request(ticketed)
		if err != nil || ticketed && len(events) == 0 {
			return err
		}
		attempt, cancel := context.WithTimeout(ctx, patience)
		_, err = o.cluster.Send(attempt, events)
		cancel()
		ticketed = err == nil
		switch {
		case err == nil:
			o.acknowledge()
			if warned {
				warned = false
				o.log.Print("The cluster is saving again.")
			}
		case ctx.Err() != nil:
			return err
		case client.Final(err):
			if err := o.resume(err); err != nil {
				return err
			}
		case !warned:
			warned = true
			o.log.Printf("Keeping the states until the cluster saves them: %v", err)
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
	for process, s := range o.streams {
		for s.sent = 0; ticketed && s.sent < len(s.unsaved) && events.Len() < requestBytes; s.sent++ {
			r, seq := &s.unsaved[s.sent], s.saved+uint64(s.sent)+1
			l := line{Process: process, Incarnation: s.incarnation, Seq: seq, Time: r.at.wall, Steady: r.at.steady, Last: r.last}
			if !r.held || seq == 1 {
				l.Gap, l.State = seq > 1, json.RawMessage(r.state)
			}
			if err := encoder.Encode(l); err != nil {
				return nil, err
			}
		}
	}
	return events.Bytes(), nil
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
}

// resume moves the streams that the cluster has sealed or lost to new incarnations. It returns any other refusal.
func (o *outbox) resume(err error) error {
	refusal, _ := errors.AsType[*api.Error](err)
	if refusal.Code == api.CodeDelayed {
		return nil
	}
	if refusal.Code != api.CodeSealed && refusal.Code != api.CodeSkipped {
		return err
	}
	if refusal.Outcome == api.Unknown {
		// Its positions may be old. Those of the next refusal will do.
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, at := range refusal.Processes {
		s := o.streams[at.Process]
		if s == nil {
			continue
		}
		if at.Incarnation > s.incarnation && s.named {
			return fmt.Errorf("another process now reports as %q", at.Process)
		}
		kept := uint64(0)
		if at.Incarnation == s.incarnation {
			kept = at.NextSeq - 1
		}
		if kept > s.saved {
			s.release(min(int(kept-s.saved), len(s.unsaved)))
		}
		ended := at.Incarnation > s.incarnation || at.Incarnation == s.incarnation && at.Sealed
		if ended || kept < s.saved {
			s.incarnation, s.saved, err = max(s.incarnation, at.Incarnation)+1, 0, nil
		}
	}
	return err
}
