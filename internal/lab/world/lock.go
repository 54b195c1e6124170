package world

import (
	"cmp"
	"slices"
	"time"
)

// The locking mode uses a lock service, as one would use etcd or ZooKeeper. One
// request takes all of a tower's edges at once, so there is no deadlock and an
// uncontended step costs one round trip. Locks between the towers themselves
// could not tell a crashed neighbour from a cut-off one, and so would have to
// give up either exclusion or progress.
//
// No tower may pass a neighbour that has waited a whole lease. A wrong step is still possible under a lock if
// a neighbour's change has arrived by no route: it was perturbed, or its release was lost for a whole lease.

// trusted is the share of a lease that its holder relies on, counted from when
// it asked. The rest covers a clock that runs slow.
const trusted = 0.9

// lockClient is a tower's side of the lock.
type lockClient struct {
	// reread says that this use has already waited for fresh values.
	wanted, reread bool
	// ticket names the newest use, and confirmed the newest whose release arrived.
	ticket, confirmed int64
	// round counts its fresh starts at asking, and since is when the latest was.
	round int
	since time.Duration
}

func (t *tower) acquire() {
	t.lock.wanted, t.lock.ticket = true, t.rise(t.lock.ticket)
	t.w.Log.asked(t)
	t.askAfresh()
}

// askAfresh sends the request or the release, whichever is outstanding, and sets
// aside the answers to all earlier ones.
func (t *tower) askAfresh() {
	t.lock.round++
	t.lock.since = t.w.now
	t.ask(t.lock.round, t.w.Locking.Retry)
}

// ask repeats itself until it is answered or a later round begins. It backs off,
// or a queue of waiting towers would swamp the service. It still asks twice a
// lease, so that a grant has time left when it comes.
func (t *tower) ask(round int, patience time.Duration) {
	if t.lock.round != round || t.lock.confirmed >= t.lock.ticket {
		return
	}
	m := Message{Kind: Release, From: t.ID, To: len(t.w.towers), Ticket: t.lock.ticket, Asked: t.w.now, News: t.news}
	if t.lock.wanted {
		m.Kind = Request
	}
	t.w.send(m, t.Rand)
	t.after(patience, func(t *tower) { t.ask(round, min(2*patience, t.w.Locking.Lease/2)) })
}

func (t *tower) granted(m *Message) {
	expires := m.Asked + time.Duration(trusted*float64(t.w.Locking.Lease))
	switch {
	case !t.lock.wanted || m.Ticket != t.lock.ticket || m.Asked < t.lock.since || t.w.now >= expires:
	case len(t.stale) > 0 && !t.lock.reread:
		// Versions show the holder that its read was stale, so it asks for the fresh
		// values. That answer is fresh whatever else strikes while it waits.
		t.lock.reread = true
		t.w.count(&t.w.Tally.Rereads)
		t.askAfresh()
	default:
		t.spendStale(false)
		t.step(&t.Tower)
		t.lock.wanted, t.lock.reread = false, false
		t.askAfresh()
		t.wake()
	}
}

// lockService grants a tower's lock while no neighbour holds its own. It takes
// no time to decide, and never fails.
type lockService struct {
	w      *World
	random dice
	locks  []lock
}

type lock struct {
	ticket        int64
	waiting, held bool
	// queued is when the ticket first arrived, and asked its latest request's time.
	queued, asked, expires time.Duration
	// news is the tower's state as of its last request or release.
	news News
}

func newLockService(w *World) *lockService {
	return &lockService{w, newDice(^w.trial.Seed, uint64(len(w.towers))), make([]lock, len(w.towers))}
}

func (s *lockService) receive(m *Message) {
	l := &s.locks[m.From]
	if len(m.News) > 0 && m.News[0].Version > l.news.Version {
		l.news = m.News[0]
	}
	switch {
	case m.Kind == Release:
		s.w.send(Message{Kind: Released, From: m.To, To: m.From, Ticket: m.Ticket}, s.random.Rand)
		if m.Ticket >= l.ticket {
			// Counting past the ticket disarms any of its requests still on the way.
			l.ticket, l.waiting = m.Ticket+1, false
			s.free(m.From)
		}
	case m.Ticket < l.ticket:
	case l.held && m.Ticket == l.ticket:
		l.asked = max(l.asked, m.Asked)
		s.grant(m.From)
	default:
		if !l.waiting {
			l.waiting, l.queued = true, s.w.now
		}
		l.ticket, l.asked = m.Ticket, max(l.asked, m.Asked)
		if l.held {
			s.free(m.From) // a new ticket gives up the old one
		}
		s.consider(m.From)
	}
}

// free ends a tower's hold, and offers their locks to its neighbours, oldest first.
func (s *lockService) free(tower int) {
	s.locks[tower].held = false
	waiting := slices.DeleteFunc(slices.Clone(s.w.Graph.Neighbours[tower]), func(n int) bool { return !s.locks[n].waiting })
	slices.SortStableFunc(waiting, func(a, b int) int { return cmp.Compare(s.locks[a].queued, s.locks[b].queued) })
	for _, n := range waiting {
		s.consider(n)
	}
}

// consider grants a waiting tower's lock if it can. A tower may pass neighbours
// that wait for somebody else, which keeps many at work, but not one that has
// waited a whole lease, or a hub would starve.
func (s *lockService) consider(tower int) {
	l, neighbours := &s.locks[tower], s.w.Graph.Neighbours[tower]
	if !l.waiting {
		return
	}
	if i := slices.IndexFunc(neighbours, func(n int) bool {
		other := &s.locks[n]
		return other.held || other.waiting && other.queued < min(l.queued, s.w.now-s.w.Locking.Lease)
	}); i >= 0 {
		s.w.Log.blocked(tower, neighbours[i])
	} else {
		s.grant(tower)
	}
}

func (s *lockService) grant(tower int) {
	l, expires := &s.locks[tower], s.w.now+s.w.Locking.Lease
	l.waiting, l.held, l.expires = false, true, expires
	m := Message{Kind: Grant, From: len(s.locks), To: tower, Ticket: l.ticket, Asked: l.asked}
	for _, n := range s.w.Graph.Neighbours[tower] {
		if news := s.locks[n].news; news.Version > 0 {
			m.News = append(m.News, news)
		}
	}
	s.w.send(m, s.random.Rand)
	s.w.at(expires, func(w *World) {
		if l := &w.service.locks[tower]; l.held && l.expires == expires {
			for _, n := range w.Graph.Neighbours[tower] {
				if w.service.locks[n].waiting {
					w.Log.hindered(n, Hindrance{Obstacle: ByLease, At: expires, Until: expires, Peer: tower})
				}
			}
			w.service.free(tower)
		}
	})
}
