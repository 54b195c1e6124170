package world

import (
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/lab"
)

// MoveKind says how a tower came by a state.
type MoveKind int

// The kinds of move.
const (
	Started MoveKind = iota
	Restarted
	Perturbed
	Stepped
	Hopped
)

// Move is a tower taking a state, with what led to it.
type Move struct {
	Kind     MoveKind
	At       time.Duration
	Tower    int
	From, To lab.State
	// Cause is the move that gave a step its reason: a neighbour's, which the tower learned of at
	// Woke, or its own. It is nil if a stale read set the tower off, and for all but steps.
	Cause *Move
	Woke  time.Duration
	// Lock is set if it was made under one.
	Lock *LockWait
	// Stale lists the neighbours that it saw in a state that they had left.
	Stale []StaleRead
	// Hindrances befell the tower, its lock or the news of its cause, on the way to this move.
	Hindrances []Hindrance
	version    int64
}

// LockWait is one use of a lock.
type LockWait struct {
	Asked time.Duration
	// Behind lists the neighbours for which the service kept it waiting, in turn.
	Behind []int
	// Reread says that a stale read cost it a second round trip.
	Reread bool
}

// StaleRead is an outdated view of one neighbour.
type StaleRead struct {
	Saw lab.State
	// Missed is the neighbour's newest move.
	Missed *Move
	// Injected says that a stale-read fault aged the view. Otherwise the news had not arrived.
	Injected bool
	// Hindrances befell that news.
	Hindrances []Hindrance
}

// Obstacle is a kind of hindrance.
type Obstacle int

// The obstacles.
const (
	// ByFault is one of the schedule's faults.
	ByFault Obstacle = iota
	// ByLoss and BySlowness are the network's own `loss` and `slow_share`.
	ByLoss
	BySlowness
	// ByLease is a neighbour that kept its lock until the lease ran out.
	ByLease
)

// Hindrance is something that held a tower or a message up, from At until Until.
type Hindrance struct {
	Obstacle
	// Fault goes with ByFault.
	Fault     scenario.Kind
	At, Until time.Duration
	// Peer sent the message or held the lease. It is the tower itself for its own faults and its lock's messages.
	Peer int
}

// Log keeps every move of a World that holds all the towers. It draws no number and never calls
// the program, so it cannot change a run. A nil Log keeps nothing.
type Log struct {
	// Moves has each tower's, in order.
	Moves [][]*Move
	// next gathers what is known of each tower's next move, and heard has its latest news as a cause.
	next, heard []Move
	hindrances  [][]Hindrance
}

// NewLog returns an empty one.
func NewLog(towers int) *Log {
	return &Log{make([][]*Move, towers), make([]Move, towers), make([]Move, towers), make([][]Hindrance, towers)}
}

// Latest returns a tower's last move by the given time.
func (l *Log) Latest(tower int, by time.Duration) *Move {
	moves := l.Moves[tower]
	return moves[max(sort.Search(len(moves), func(i int) bool { return moves[i].At > by })-1, 0)]
}

// prompted notes what an idle tower may now wake for: some news, or with nil a fault.
func (l *Log) prompted(t *tower, news *News) {
	if l == nil {
		return
	}
	prompt := Move{Woke: t.w.now}
	if news != nil {
		moves := l.Moves[news.Tower]
		prompt.Cause = moves[sort.Search(len(moves), func(i int) bool { return moves[i].version >= news.Version })]
		l.heard[t.ID] = prompt
	}
	if !t.waking && !t.lock.wanted {
		l.next[t.ID] = prompt
	}
}

func (l *Log) asked(t *tower) {
	if l != nil {
		l.next[t.ID].Lock = &LockWait{Asked: t.w.now}
	}
}

func (l *Log) blocked(tower, by int) {
	if l == nil {
		return
	}
	if wait := l.next[tower].Lock; wait != nil && !slices.Contains(wait.Behind, by) {
		wait.Behind = append(wait.Behind, by)
	}
}

func (l *Log) hindered(tower int, h Hindrance) {
	if l != nil {
		l.hindrances[tower] = append(l.hindrances[tower], h)
	}
}

// hinderedMessage files it under the tower that waits for the message.
func (l *Log) hinderedMessage(m *Message, obstacle Obstacle, fault scenario.Kind) {
	if l == nil || m.Kind == Release || m.Kind == Released { // one that matters shows as a lock wait
		return
	}
	tower, peer := m.To, m.From
	switch m.Kind {
	case Request:
		tower = peer
	case Grant:
		peer = tower
	}
	l.hindered(tower, Hindrance{obstacle, fault, m.Sent, m.Sent, peer})
}

// moved is called once the tower has its new state. seen is its view, for a step or a hop.
func (l *Log) moved(t *tower, kind MoveKind, seen []lab.State) {
	if l == nil {
		return
	}
	now, next := t.w.now, l.next[t.ID]
	m := &Move{Kind: kind, At: now, Tower: t.ID, To: t.State, Woke: now, version: t.news[0].Version}
	if len(l.Moves[t.ID]) > 0 {
		m.From = l.Latest(t.ID, now).To
	} else {
		m.Kind = Started
	}
	if kind == Stepped {
		m.Cause, m.Woke = next.Cause, next.Woke
		// A stale read that only woke it is not to blame for a step on its true view.
		if heard := l.heard[t.ID]; m.Cause == nil && heard.Woke >= m.Woke && slices.Equal(seen, t.View) {
			m.Cause, m.Woke = heard.Cause, heard.Woke
		}
	}
	if kind >= Stepped {
		if m.Lock, next.Lock = next.Lock, nil; m.Lock != nil {
			m.Lock.Reread = t.lock.reread
		}
		m.Stale, m.Hindrances = l.staleReads(t, seen), l.behind(m)
	}
	l.Moves[t.ID], l.next[t.ID] = append(l.Moves[t.ID], m), Move{Cause: m, Woke: max(now, 0)}
	if t.lock.wanted {
		l.next[t.ID].Lock = next.Lock // a perturbation does not end the wait
	}
}

func (l *Log) staleReads(t *tower, seen []lab.State) (reads []StaleRead) {
	for i, n := range t.Neighbours {
		if newest := l.Latest(n, t.w.now); newest.To != seen[i] {
			reads = append(reads, StaleRead{seen[i], newest, seen[i] != t.View[i], l.since(t.ID, newest.At, func(h Hindrance) bool {
				return h.Peer == n && h.Obstacle != ByLease
			})})
		}
	}
	return reads
}

// behind lists the hindrances of a step or a hop.
func (l *Log) behind(m *Move) []Hindrance {
	own, news := m.Woke, m.At
	if m.Lock != nil {
		own = min(own, m.Lock.Asked)
	}
	if m.Cause != nil {
		news = m.Cause.At
	}
	return l.since(m.Tower, min(own, news), func(h Hindrance) bool {
		switch {
		case h.Obstacle == ByLease:
			return m.Lock != nil && h.At >= m.Lock.Asked
		case h.Peer == m.Tower:
			return h.Until > own || h.At == own
		}
		return m.Cause != nil && h.Peer == m.Cause.Tower && h.At < m.Woke
	})
}

// since returns those of a tower's hindrances that had not ended by a time, and are wanted.
func (l *Log) since(tower int, from time.Duration, wanted func(Hindrance) bool) (found []Hindrance) {
	for _, h := range l.hindrances[tower] {
		if h.Until >= from && wanted(h) {
			found = append(found, h)
		}
	}
	return found
}
