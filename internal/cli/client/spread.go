package client

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/dialtime"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// A follower of many verdicts reads each shard at one of its holders, and puts their places together into the
// cursor that one node would have given. Whatever is unusual, such as a split, a refusal or nodes out of
// reach, sends it back to one node's merged stream, from that cursor.

// Busy is the rate of verdicts, a second, from which a stream for each shard costs less than merging them.
const Busy = 1000

const (
	lookEvery = 100 * time.Millisecond
	// surveyEvery is how often the holders are asked for, and how long they have to answer.
	surveyEvery = time.Second
	// staysBusy keeps a follower of bursts from going back and forth.
	staysBusy = 10 * time.Second
)

// sources has the URLs that may be asked for each shard, best first. It is nil for the merged stream.
type sources [][]string

// spreader is a subscriber that may read the shards apart.
type spreader struct {
	*subscriber
	// holders are the URLs that the last survey named.
	holders []string
	// counted is how many verdicts had been handled at countedAt.
	counted              int64
	countedAt, busyUntil time.Time
}

func (s *spreader) run(ctx context.Context) error {
	s.client.spreads.Store(true)
	s.countedAt = time.Now()
	var from sources
	for pause := lookEvery; ; {
		began, next := time.Now(), make(chan sources)
		phase, end := context.WithCancel(ctx)
		go func(from sources, pause time.Duration) {
			better := s.awaitBetter(phase, from, pause)
			end()
			next <- better
		}(from, pause)
		var err error
		if from == nil {
			err = s.readMerged(phase)
		} else {
			s.readApart(phase, from)
		}
		superseded := phase.Err() != nil
		end()
		switch better := <-next; {
		case s.stopped != nil:
			return s.stopped
		case ctx.Err() != nil:
			return ctx.Err()
		case superseded:
			from = better
		case from == nil:
			return err
		case time.Since(began) < surveyEvery:
			from, pause = nil, min(2*pause, staysBusy)
		default:
			from, pause = nil, lookEvery
		}
	}
}

// awaitBetter returns once other sources would be better than those in use, or when ctx ends.
func (s *spreader) awaitBetter(ctx context.Context, using sources, pause time.Duration) sources {
	if using != nil {
		pause = surveyEvery
	}
	for due := time.Now().Add(pause); ctxtime.Sleep(ctx, lookEvery); {
		busy := s.busy()
		if time.Now().Before(due) {
			continue
		}
		var better sources
		if shards := int(s.apart.Load()); busy && shards > 1 {
			better, due = s.survey(ctx), time.Now().Add(surveyEvery)
			if len(better) != shards {
				better = nil
			}
		}
		if !slices.EqualFunc(using, better, func(a, b []string) bool { return a[0] == b[0] }) {
			return better
		}
	}
	return nil
}

func (s *spreader) busy() bool {
	now := time.Now()
	if since := now.Sub(s.countedAt); since >= surveyEvery {
		handled := s.handled.Load()
		if float64(handled-s.counted) >= float64(s.query.BusyAt)*since.Seconds() {
			s.busyUntil = now.Add(staysBusy)
		}
		s.counted, s.countedAt = handled, now
	}
	return now.Before(s.busyUntil)
}

// survey finds the holders that answer, which one of an earlier release does not. It returns nil unless they are several.
func (s *spreader) survey(ctx context.Context) sources {
	answers, newest := map[string]*api.Holders{}, new(api.Holders)
	var shards sources
	// The first round may name holders that are new.
	for range 2 {
		s.client.askHolders(ctx, slices.Concat(s.client.known(), s.holders), answers)
		for _, answer := range answers {
			if answer != nil && answer.Version > newest.Version {
				newest = answer
			}
		}
		shards = s.client.holdersOf(newest)
		s.holders = slices.Compact(slices.Sorted(slices.Values(slices.Concat(shards...))))
	}
	silent := func(node string) bool { return answers[node] == nil }
	answered := slices.DeleteFunc(slices.Clone(s.holders), silent)
	if len(answered) < 2 {
		return nil
	}
	for shard, holders := range shards {
		// Any node can serve a shard, by asking a holder.
		first := shard % len(answered)
		others := slices.DeleteFunc(slices.Concat(answered[first:], answered[:first]), func(node string) bool { return slices.Contains(holders, node) })
		shards[shard] = slices.Concat(slices.DeleteFunc(holders, silent), others)
	}
	return shards
}

// askHolders adds the answer, or else nil, of each node that has not been asked.
func (c *Client) askHolders(ctx context.Context, nodes []string, answers map[string]*api.Holders) {
	ctx, cancel := dialtime.WithTimeout(ctx, surveyEvery)
	defer cancel()
	nodes = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(nodes))), func(node string) bool {
		_, asked := answers[node]
		return asked
	})
	given := make([]*api.Holders, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			var answer api.Holders
			if body, err := c.exchange(ctx, node, http.MethodGet, api.ShardsPath, nil); err == nil && decode(body, &answer) == nil {
				given[i] = &answer
			}
		})
	}
	asking.Wait()
	for i, node := range nodes {
		answers[node] = given[i]
	}
}

// holdersOf returns the URLs of each shard's holders. A client that knows no holder by its own address
// may be meant to go through a proxy, and gets none.
func (c *Client) holdersOf(answer *api.Holders) (shards sources) {
	all := slices.Concat(answer.Shards...)
	for _, node := range c.known() {
		scheme, address, _ := strings.Cut(node, "://")
		if !slices.Contains(all, address) {
			continue
		}
		shards = make(sources, len(answer.Shards))
		for shard, holders := range answer.Shards {
			for _, holder := range holders {
				shards[shard] = append(shards[shard], scheme+"://"+holder)
			}
		}
		break
	}
	return shards
}

// readApart follows all shards until ctx ends or one is refused, and leaves the cursor after all that was handled.
func (s *spreader) readApart(ctx context.Context, from sources) {
	m := merger{whole: s.subscriber, places: api.PlacesOf(string(s.cursor))}
	if len(m.places.Shards) != len(from) {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var reading sync.WaitGroup
	for shard, nodes := range from {
		one := m.newStrand(shard)
		reading.Go(func() {
			defer cancel()
			_ = one.readFrom(ctx, func() []string { return nodes }, 0) // If the failure is final, the merged stream will meet it too.
			one.release()
		})
	}
	reading.Wait()
	s.cursor = []byte(m.places.String())
}

// merger lets the shards' readers take turns at one subscriber's callbacks.
type merger struct {
	mu     sync.Mutex
	whole  *subscriber
	places api.Places
	line   []byte
}

// strand reads one shard, and its cursor is that shard's place. It keeps the turn for as long as it has lines at hand.
type strand struct {
	subscriber
	merger *merger
	shard  int
	// head and tail stand around its place in the whole cursor. They are empty unless it has the turn.
	head, tail string
}

func (m *merger) newStrand(shard int) *strand {
	s := &strand{merger: m, shard: shard}
	s.subscriber = subscriber{client: m.whole.client, query: m.whole.query, cursor: []byte(m.places.Shards[shard]), handle: s.pass, strand: s}
	s.query.Idle = s.release
	if left := s.query.Left; left != nil {
		s.query.Left = func(node string, err error) {
			s.hold()
			defer s.release()
			left(node, err)
		}
	}
	return s
}

func (s *strand) hold() {
	if s.head == "" {
		s.merger.mu.Lock()
		s.head, s.tail = s.merger.places.Around(s.shard)
	}
}

// release tells the others of its place, and gives up the turn.
func (s *strand) release() {
	m := s.merger
	if s.head == "" {
		m.mu.Lock()
	}
	defer m.mu.Unlock()
	m.places.Shards[s.shard], s.head = string(s.cursor), ""
	if idle := m.whole.query.Idle; idle != nil {
		idle()
	}
}

// after returns the whole cursor from which it goes on.
func (s *strand) after() string {
	s.hold()
	defer s.release()
	return s.head + string(s.cursor) + s.tail
}

// pass hands on a verdict with the whole cursor.
func (s *strand) pass(line []byte) error {
	s.hold()
	m := s.merger
	if m.whole.stopped == nil {
		at := bytes.Index(line, cursorKey) + len(cursorKey)
		m.line = append(append(m.line[:0], line[:at]...), s.head...)
		m.line = append(append(append(m.line, s.cursor...), s.tail...), line[at+len(s.cursor):]...)
		m.whole.deliver(m.line)
	}
	return m.whole.stopped
}
