//go:build unix

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/sdk"
)

const noState = -1

// stamp names an event in JSON.
type stamp struct {
	Process string   `json:"process"`
	Seq     int      `json:"seq"`
	Time    int64    `json:"time"`
	HLC     [2]int64 `json:"hlc"`
}

// record is one event as its sender made it.
type record struct {
	reading, truth int64
	channel        int64
	received       []stamp
	last           bool
	// past holds each other tower's highest seq that happened before this event.
	past *[allTowers]int32
	// carried says that its export has only a measurement that was carried back over an outage.
	carried bool
	// refs names the references of its bounds.
	refs []json.Number
}

// ahead reports whether the event was read on a bad clock.
func (r *record) ahead() bool { return r.reading-r.truth > 4*epsilon }

// tower is a monitored process. Its events are numbered from 1, through all its incarnations.
type tower struct {
	index    int
	name     string
	rate     float64
	channels int64
	// A late tower starts while no node is up. A quiet one sends few heartbeats.
	http, late, quiet bool
	// A tower that returns ends now and then, and exchanges no messages.
	returns bool
	// A modern tower starts once the nodes run this release. One with lists has keys in its state.
	modern, lists bool
	peers         []*tower
	mail          chan any

	offset int64
	// skewed, if set, says when the clock runs 40 ms ahead.
	skewed func(at int64) bool
	began  int64

	events []*record
	// ends holds the number of each incarnation's last event.
	ends  []int
	acked atomic.Int64
	saves []save
	// wanted is the channel being given to the SDK.
	wanted int64
}

// number returns the place of an event among all the tower's.
func (t *tower) number(incarnation, seq int) int {
	if incarnation > 1 {
		return t.ends[incarnation-2] + seq
	}
	return seq
}

// returnings lists the index of each later incarnation's first event.
func (t *tower) returnings() []int { return t.ends[:max(len(t.ends)-1, 0)] }

// unbounded reports whether the tower gives no bounds on its clock.
func (t *tower) unbounded() bool { return t.http && t.index%2 == 1 }

// exact reports whether the tower gives offsets, so that the record has all that is known of its clock.
func (t *tower) exact() bool { return t.http && !t.unbounded() }

// sent reports whether an event had a state, or had none if that is nil.
func (t *tower) sent(seq int, s *state) bool {
	channel := t.events[seq-1].channel
	if s == nil {
		return channel == noState
	}
	return s.Channel == channel && slices.Equal(s.Keys, t.keys(channel))
}

// gave reports whether an exported event is the tower's of that number.
func (t *tower) gave(seq int, ev *event) bool {
	return seq <= len(t.events) && t.number(ev.Incarnation, ev.Seq) == seq && ev.Time.UnixNano() == t.events[seq-1].reading && t.sent(seq, ev.State)
}

// skewedDuring reports whether the clock runs ahead at either end of a short span.
func (t *tower) skewedDuring(s span) bool {
	return t.skewed != nil && (t.skewed(s.from) || t.skewed(s.to))
}

// save is an acknowledgement of all events up to seq.
type save struct{ seq, at int64 }

func (t *tower) acknowledge(seq int64) {
	t.saves = append(t.saves, save{seq, now()})
	t.acked.Store(seq)
}

// savedAt returns when an event was acknowledged.
func (t *tower) savedAt(seq int) time.Time {
	i := sort.Search(len(t.saves)-1, func(i int) bool { return t.saves[i].seq >= int64(seq) })
	return time.Unix(0, t.saves[i].at)
}

// sender is the SDK or HTTP.
type sender interface {
	set(channel int64)
	stamp() any
	receive(stamp any)
	close() error
}

// run changes channel in bursts, and sends messages to its peers.
func (t *tower) run(ctx context.Context, c *cluster) {
	if t.late && !await(ctx, c.dark) || t.modern && !await(ctx, c.modern) {
		return
	}
	t.began = now()
	rng := random(10 + t.index)
	connect := t.overSDK
	if t.http {
		connect = t.overHTTP
	}
	s, err := connect(c)
	if err != nil {
		fail("a tower cannot connect", err)
		return
	}
	for ctx.Err() == nil {
		burst := 1
		if rng.IntN(200) == 0 {
			burst += rng.IntN(200)
		}
		for range burst {
			for len(t.mail) > 0 {
				s.receive(<-t.mail)
			}
			s.set(rng.Int64N(t.channels))
		}
		if t.returns {
			s.(*httpSender).mayLeave(rng)
		} else if to := t.peers[rng.IntN(len(t.peers))]; to != t {
			select {
			case to.mail <- s.stamp():
			default:
			}
		}
		time.Sleep(time.Duration(rng.ExpFloat64() / t.rate * 1e9))
	}
	if err := s.close(); err != nil {
		fail("a healthy cluster did not save a tower's last events", t.name, err)
	}
}

type sdkSender struct {
	t *tower
	p *sdk.Process
}

func (t *tower) overSDK(c *cluster) (sender, error) {
	var truth atomic.Int64
	clock := func() (wall, monotonic int64) {
		at := now()
		truth.Store(at)
		if t.skewed != nil && t.skewed(at) {
			return at + t.offset + 8*epsilon, at
		}
		return at + t.offset, at
	}
	observe := func(ev *sdk.Event) {
		r := &record{reading: ev.Time, truth: truth.Load(), channel: noState}
		for _, s := range ev.Received {
			r.received = append(r.received, stamp{Process: s.Process, Seq: int(s.Seq)})
		}
		if ev.HasState {
			r.channel = t.wanted
		}
		t.events = append(t.events, r)
	}
	options := []sdk.Option{
		sdk.WithIncarnation(1), sdk.WithClock(clock), sdk.WithObserver(observe),
		sdk.WithOnSaved(func(_, seq uint64) { t.acknowledge(int64(seq)) }),
	}
	if t.quiet {
		options = append(options, sdk.WithHeartbeat(50*time.Millisecond))
	}
	first := t.index % 3
	p, err := sdk.Connect([]string{c.addrs[first], c.addrs[(first+1)%3], c.addrs[(first+2)%3]}, t.name, options...)
	return sdkSender{t, p}, err
}

func (s sdkSender) set(channel int64) {
	s.t.wanted = channel
	if err := s.p.Set(s.t.fields(channel)...); err != nil {
		fail("Set failed at a light load", err)
	}
}
func (s sdkSender) stamp() any        { return s.p.Stamp() }
func (s sdkSender) receive(stamp any) { s.p.Receive(stamp.(sdk.Stamp)) }
func (s sdkSender) close() error      { return s.p.Close() }

// httpSender keeps its own HLC, and posts to a node drawn at random.
type httpSender struct {
	t        *tower
	newest   stamp
	received []stamp
	lines    chan []byte
	posting  sync.WaitGroup
	err      error
}

func (t *tower) overHTTP(c *cluster) (sender, error) {
	s := &httpSender{t: t, newest: stamp{Process: t.name}, lines: make(chan []byte, 1<<20)}
	s.posting.Go(func() { s.err = s.post(c) })
	return s, nil
}

func (s *httpSender) set(channel int64) {
	fields := map[string]any{"channel": channel}
	if s.t.lists {
		fields["keys"] = s.t.keys(channel)
	}
	s.emit(channel, "state", fields)
}
func (s *httpSender) stamp() any    { return s.newest }
func (s *httpSender) receive(m any) { s.received = append(s.received, m.(stamp)) }

// mayLeave sometimes ends the incarnation, and begins another at once, about epsilon later, or much later.
func (s *httpSender) mayLeave(rng *rand.Rand) {
	if rng.IntN(20) != 0 {
		return
	}
	time.Sleep(time.Duration(rng.Int64N(2 * epsilon)))
	s.end()
	away := []int64{1, epsilon, 2 * epsilon, 10 * epsilon, 200 * epsilon}
	time.Sleep(time.Duration(rng.Int64N(away[rng.IntN(len(away))])))
	if impatient() && rng.IntN(30) == 0 {
		count("absences of about max_silence or more", 1)
		time.Sleep(*silence + time.Duration(rng.Int64N(2e9)) - 300*time.Millisecond)
	}
	s.set(rng.Int64N(s.t.channels))
}

func (s *httpSender) end() {
	s.emit(noState, "last", true)
	s.t.ends, s.newest.Seq = append(s.t.ends, len(s.t.events)), 0
}

func (s *httpSender) close() error {
	s.end()
	close(s.lines)
	s.posting.Wait()
	return s.err
}

func (s *httpSender) emit(channel int64, key string, value any) {
	r := &record{truth: now(), channel: channel, received: s.received, last: key == "last"}
	r.reading, s.received = r.truth+s.t.offset, nil
	s.t.events = append(s.t.events, r)
	l, c := s.newest.HLC[0], s.newest.HLC[1]
	for _, m := range r.received {
		l, c = max(l, m.HLC[0]), max(c, m.HLC[1])
	}
	if c++; r.reading > l {
		l, c = r.reading, 0
	}
	s.newest = stamp{s.t.name, s.newest.Seq + 1, r.reading, [2]int64{l, c}}
	event := map[string]any{"process": s.t.name, "seq": s.newest.Seq, "time": r.reading, "hlc": s.newest.HLC, "received": r.received, key: value}
	event["incarnation"] = len(s.t.ends) + 1
	if !s.t.unbounded() {
		event["offset"] = []int64{s.t.offset - 2e5, s.t.offset - 2e5 + offsetWidth}
	}
	line, _ := json.Marshal(event)
	s.lines <- append(line, '\n')
}

// post sends each batch until it is saved, and one in ten again after that.
func (s *httpSender) post(c *cluster) error {
	rng := random(500 + s.t.index)
	client := &http.Client{Timeout: time.Second}
	// A node that is catching up holds a request. Going straight back to it would
	// leave events unsaved for so long that the sender itself broke P3.
	slow, slowUntil := 0, int64(0)
	for batch := range s.lines {
		n := int64(1)
		for ; len(s.lines) > 0 && n < 2000; n++ {
			batch = append(batch, <-s.lines...)
		}
		saved := s.t.acked.Load() + n
		for deadline := time.Now().Add(time.Minute); s.t.acked.Load() < saved || rng.IntN(10) == 0; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				return context.DeadlineExceeded
			}
			node := rng.IntN(3)
			if node == slow && now() < slowUntil {
				node = (node + 1) % 3
			}
			resp, err := client.Post("http://"+c.addrs[node]+"/v1/events", "", bytes.NewReader(batch))
			if os.IsTimeout(err) {
				slow, slowUntil = node, now()+3e9
			}
			if err != nil {
				continue
			}
			body, err := read(resp)
			count("POST answered "+resp.Status, 1)
			switch {
			case err == nil:
				s.t.acknowledge(saved)
			case resp.StatusCode != http.StatusOK && resp.Header.Get("Retry-After") == "":
				fail("P6: a good POST was refused for good", resp.Status, string(body))
			}
		}
	}
	return nil
}
