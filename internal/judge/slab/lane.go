package slab

import (
	"errors"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/elements"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
)

const (
	// A process gets a lane once it has saved busyEvents plain ones within busyTime.
	busyEvents, busyTime = 32, int64(time.Second)
	// laneSpan bounds the labels of two lanes, well within what keys can tell apart.
	laneSpan = int64(10 * time.Minute)
	// A lane with hubTies and hubKeys keeps an index of its own.
	hubTies, hubKeys = 16, 256
)

// lane has the keys of a busy process's newest events under one rule. They are all plain.
type lane struct {
	head
	ties []tie
	// marks runs beside the keys if the rule needs a shared item, and is otherwise nil.
	marks []elements.Mark
	// lately is like clocks, for the keys from position latelyFrom on.
	lately     laneClocks
	latelyFrom uint64
	rule       *Rule
	// fresh is the index of the first key that is not screened, and steps what the last ones took.
	fresh, steps int
	fedAt        time.Duration
}

// head is the part of a lane that its neighbours read.
type head struct {
	// keys ends with the newest twice, since that stands for all that follows.
	keys []track.Key
	// newest is its label, and screened what that was when the screen last ran.
	newest, screened int64
	// oldest is the first key's label, and chunkFrom that at which its newest chunk begins.
	oldest, chunkFrom int64
	// index is set for a hub, and holds all the keys.
	index  *classIndex
	clocks laneClocks
	track  *track.Track
	// base is the position of the first key.
	base uint64
	// added counts the keys that came last. It only guides prefetching, and is not saved.
	added int
}

// tie is a lane's end of a pair.
type tie struct {
	other      *lane
	slot, side int32
	// hears is where the lane's chunk lists the other as a sender, and heard the reverse.
	hears, heard track.KnownSender
}

// laneClocks sums up some clocks. They were all measured on ref, unless that is 0.
type laneClocks struct {
	ref uint64
	skew.LabelError
}

func clocksOf(c *track.Chunk) laneClocks {
	return laneClocks{c.Outline.MeasuredOn(), c.Outline.LabelError}
}

// include makes it hold for later clocks too.
func (c *laneClocks) include(later *laneClocks) {
	if c.ref != later.ref {
		c.ref = 0
	}
	c.Append(&later.LabelError)
}

// Busy reports whether a process is worth a lane.
func Busy(t *track.Track, r *Rule) bool {
	c, keys, plain := t.ReadyKeys(t.ReadyEnd()-1, r.By)
	n := len(keys)
	return n-plain >= busyEvents && keys[n-1].Since(keys[n-busyEvents]) < busyTime && c.Outline.Labels.Width() < laneSpan && !t.Closed()
}

// newLane begins with the plain events of a process's newest chunk. It returns nil unless that is Busy.
func newLane(t *track.Track, r *Rule, now time.Duration) *lane {
	if !Busy(t, r) {
		return nil
	}
	c, keys, plain := t.ReadyKeys(t.ReadyEnd()-1, r.By)
	from := max(plain, len(keys)-indexRoom/2)
	l := &lane{rule: r, lately: clocksOf(c), fedAt: now}
	l.head = head{keys: make([]track.Key, 1, len(keys)-from+1), clocks: l.lately, track: t, base: c.Base() + uint64(from)}
	l.push(c, keys[from:])
	l.reindex(false)
	l.finish()
	return l
}

func (l *lane) size() int { return len(l.keys) - 1 }

func (l *lane) end() uint64 { return l.base + uint64(l.size()) }

// current reports whether all the process's ready events are screened.
func (l *lane) current() bool { return l.base+uint64(l.fresh) == l.track.ReadyEnd() }

// refresh takes in the events that have become ready. It reports false if the lane cannot go on.
func (l *lane) refresh(now time.Duration) bool {
	t := l.track
	for pos := l.end(); pos != t.ReadyEnd(); pos = l.end() {
		c, keys, plain := t.ReadyKeys(pos, l.rule.By)
		if c == nil {
			return false
		}
		from, labels := int(pos-c.Base()), c.Outline.Labels
		if plain > from || max(labels.Hi-l.newest, l.newest-labels.Lo) >= laneSpan {
			return false
		}
		if n := len(keys) - from; len(l.keys)+n > cap(l.keys) && !l.makeRoom(n) {
			return false
		}
		l.push(c, keys[from:])
		if l.newest-l.oldest >= laneSpan {
			return false
		}
		l.fedAt, l.added = now, l.size()-l.fresh
	}
	return !t.Closed()
}

// push adds a chunk's keys.
func (l *lane) push(c *track.Chunk, keys []track.Key) {
	n, last, clocks := l.size(), keys[len(keys)-1], clocksOf(c)
	l.keys = append(append(l.keys[:n], keys...), last)
	if by := l.rule.sharing(); by != nil {
		l.marks = append(l.marks, c.Elements(by).Marks[l.base+uint64(n)-c.Base():][:len(keys)]...)
	}
	l.chunkFrom = c.Outline.Labels.Lo
	l.newest = last.Label(l.chunkFrom)
	l.clocks.include(&clocks)
	if l.latelyFrom == l.base+uint64(n) {
		l.lately = clocks
	}
	l.lately.include(&clocks)
	if l.index != nil {
		l.index.file(keys, n)
	}
}

// finish notes that all its keys are screened.
func (l *lane) finish() { l.screened, l.fresh, l.steps = l.newest, l.size(), 0 }

// makeRoom drops the keys that no neighbour's coming events can reach, and reports whether so many more will fit.
// One that is too far behind must do without the screen.
func (l *lane) makeRoom(more int) bool {
	const most = indexRoom - 1
	slowest := l.screened
	for i := range l.ties {
		slowest = min(slowest, l.ties[i].other.screened)
	}
	// No lead is longer while the clocks agree.
	needed := max(slowest-min(3*l.rule.Epsilon, laneSpan), l.newest-laneSpan)
	drop := max(firstFrom(l.keys[:l.fresh], 1, track.KeyAt(needed))-1, len(l.keys)+more-most*3/4)
	if drop >= l.fresh {
		return false
	}
	kept := l.keys[drop:]
	if room := min(3*(len(kept)+more), most); cap(l.keys) < room*3/4 || cap(l.keys) > 2*room {
		l.keys = make([]track.Key, 0, room)
	}
	l.keys, l.base, l.fresh = append(l.keys[:0], kept...), l.base+uint64(drop), l.fresh-drop
	if l.marks != nil {
		l.marks = append(l.marks[:0], l.marks[drop:]...)
	}
	if l.base >= l.latelyFrom {
		l.clocks, l.latelyFrom = l.lately, l.end()
	}
	l.reindex(l.marks == nil && len(l.ties) >= hubTies && cap(l.keys) >= hubKeys)
	return true
}

// reindex follows a change of its first key.
func (l *lane) reindex(hub bool) {
	l.oldest = l.keys[0].Label(l.newest)
	if !hub {
		l.index = nil
		return
	}
	if l.index == nil {
		l.index = new(classIndex)
	}
	l.index.clear()
	l.index.file(l.keys[:l.size()], 0)
}

func (l *lane) findTie(slot int) int {
	i, _ := slices.BinarySearchFunc(l.ties, slot, func(t tie, slot int) int { return int(t.slot) - slot })
	return i
}

// visit leaves out the ties. Between two runs of the screen, all keys are screened.
func (l *lane) visit(c *serial.Codec) {
	hub, room := l.index != nil, cap(l.keys)
	c.Bools(&hub)
	serial.Ints(c, &room)
	serial.Ints(c, &l.base, &l.latelyFrom, &l.clocks.ref, &l.lately.ref)
	serial.Ints(c, &l.newest)
	serial.Near(c, &l.chunkFrom, l.newest)
	serial.Ints(c, &l.fedAt)
	l.clocks.Visit(c)
	l.lately.Visit(c)
	serial.Words(c, &l.keys)
	l.visitMarks(c)
	if !c.Reading() {
		return
	}
	if len(l.keys) < 2 || len(l.keys) > room || room >= indexRoom {
		c.Fail(errors.New("a process has too few or too many keys"))
		return
	}
	l.keys = append(make([]track.Key, 0, room), l.keys...)
	l.finish()
	l.reindex(hub)
}
