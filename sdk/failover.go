package sdk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/dialtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
)

const (
	// Each node gets this long to answer before the next is dialled as well.
	firstStagger  = 250 * time.Millisecond
	rescueStagger = 30 * time.Millisecond
	// fallbackAfter is how long a shard's own nodes are tried alone.
	fallbackAfter = 2 * time.Second
	firstRedial   = 20 * time.Millisecond
	// maxRedial keeps processes level after an outage: a predicate advances with its last one back.
	maxRedial = 200 * time.Millisecond
	// crowdedRedial is its like on a crowded network, where the dials would swamp a node that returns.
	crowdedRedial = 2 * time.Second
	// electionGrace lets a node that answers hear of a new leader a little later than the others.
	electionGrace = 40 * time.Millisecond
	recheckEvery  = 20 * time.Millisecond
	// A link goes back to its home node after about this long, so that load
	// evens out after a restart. It waits longer if the node keeps failing it at once.
	firstHoming = time.Second
	maxHoming   = time.Minute
)

var errNotReady = errors.New("the node is not ready: it has no quorum, or is catching up")

func unreachable(failures map[string]error) error {
	errs := []error{errors.New("not connected")}
	for _, addr := range slices.Sorted(maps.Keys(failures)) {
		errs = append(errs, fmt.Errorf("%s: %w", addr, failures[addr]))
	}
	return errors.Join(errs...)
}

// run keeps the link on a working node until ctx ends.
//
// A doubtful node is left only once another has answered that it is ready, and
// only if the doubt remains by then. So doubt is cheap and can be raised early:
// an election, a slow network or a pause of this program moves nothing.
func (l *link) run(ctx context.Context) {
	all := append([]string{l.home}, l.others...)
	homing, grace := firstHoming, time.Duration(0)
	for s := l.find(ctx, search{addrs: all, stagger: firstStagger}); s != nil; {
		began := time.Now()
		s.start(grace)
		next := l.watch(ctx, s, homing)
		if grace = s.nextGrace(); next != nil {
			s.discard()
		}
		s.stop()
		s.noteSilence(socktime.Now())
		l.use(nil)
		if s.addr == l.home {
			if homing = min(2*homing, maxHoming); time.Since(began) > 2*stalledAfter {
				homing = firstHoming
			}
		}
		if next == nil {
			l.failed(s.addr, s.cause())
			// A node that accepts connections and drops them must not be hammered.
			sleep(ctx, firstRedial-time.Since(began))
			// All its clients have lost it at once, and must not fill a crowded network with dials.
			sleep(ctx, rand.N(l.contact.Load().caution()/2+1))
			next = l.find(ctx, l.rescue(s))
		}
		s = next
	}
}

// search describes a look for a node.
type search struct {
	addrs   []string
	stagger time.Duration
	// picky passes over nodes that are behind.
	picky bool
	// wanted, if not nil, says whether to go on.
	wanted func() bool
}

// rescue looks for a successor to s. Its own node comes last, in case only the connection broke.
func (l *link) rescue(s *session) search {
	others := slices.DeleteFunc(append([]string{l.home}, l.others...), func(addr string) bool { return addr == s.addr })
	return search{addrs: append(others, s.addr), stagger: rescueStagger + l.contact.Load().caution()}
}

// watch returns a better session than s, or nil once s or ctx has ended.
func (l *link) watch(ctx context.Context, s *session, homing time.Duration) *session {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()
	ailing := func() bool { return s.untilAiling() <= 0 }
	// glance looks for a while, unless s comes to need a successor first.
	glance := func(look search) *session {
		ctx, cancel := dialtime.WithTimeout(ctx, time.Second)
		defer cancel()
		look.wanted = func() bool { return !ailing() }
		return l.find(ctx, look)
	}
	for homeAt := time.Now().Add(homing + rand.N(homing)); sleep(ctx, max(s.untilAiling(), time.Millisecond)); {
		switch {
		case ailing():
			// When the whole cluster is slow, moving would only add resends to its load.
			look := l.rescue(s)
			look.picky = s.untilLost() > 0
			look.wanted = func() bool { return ailing() && look.picky == (s.untilLost() > 0) }
			next := l.find(ctx, look)
			if next == nil {
				continue
			}
			if !s.silent() {
				sleep(ctx, electionGrace)
			}
			if ailing() || s.life.Err() != nil {
				return next
			}
			next.stop()
		case !slices.Contains(l.addrs, s.addr):
			// A fallback node only says where the shard is. Any of the shard's own is better.
			if next := glance(search{addrs: append([]string{l.home}, l.others...), stagger: l.rescue(s).stagger}); next != nil {
				return next
			}
		case time.Now().After(homeAt):
			if next := l.homeward(s, glance); next != nil {
				return next
			}
			homeAt = time.Now().Add(homing + rand.N(homing))
		}
	}
	return nil
}

// find returns a session with the first of the nodes to say that it is ready,
// or nil if ctx ends or the search is no longer wanted.
func (l *link) find(ctx context.Context, look search) *session {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan *session)
	go func() {
		for _, addr := range look.addrs {
			turn, pass := context.WithCancel(ctx)
			go l.court(ctx, addr, look.picky, found, pass)
			sleep(turn, look.stagger)
			pass()
		}
		if sleep(ctx, fallbackAfter) {
			for _, addr := range l.fallback() {
				go l.court(ctx, addr, look.picky, found, func() {})
			}
		}
	}()
	for look.wanted == nil || look.wanted() {
		var recheck <-chan time.Time
		if look.wanted != nil {
			recheck = time.After(recheckEvery)
		}
		select {
		case s := <-found:
			return s
		case <-ctx.Done():
			return nil
		case <-recheck:
		}
	}
	return nil
}

// court dials one node until it is ready or ctx ends. It calls pass at each setback.
func (l *link) court(ctx context.Context, addr string, picky bool, found chan<- *session, pass func()) {
	for pause := firstRedial; ctx.Err() == nil; pause = min(2*pause, l.contact.Load().longestRedial()) {
		s, err := dialSession(ctx, l, addr, picky, func() {
			l.failed(addr, errNotReady)
			pass()
		})
		if err == nil {
			select {
			case found <- s:
			case <-ctx.Done():
				s.stop()
			}
			return
		}
		if ctx.Err() == nil {
			l.failed(addr, err)
		}
		pass()
		sleep(ctx, pause/2+rand.N(pause+l.contact.Load().caution()))
	}
}

func (c *contact) longestRedial() time.Duration { return min(maxRedial+8*c.caution(), crowdedRedial) }

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
