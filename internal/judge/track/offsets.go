package track

import (
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/skewmon/skewmon/internal/judge/skew"
)

// A reported offset is only a claim, so messages are checked against it. If two processes'
// offsets have a message arrive before it left, both are Belied from then on. No later message
// can clear them, since it may only have been slow, and nor can a restart, which shows nothing.

// unchecked says that a process's messages from one sender wait, from a position on, for
// the sender's events to be saved.
type unchecked struct {
	sender string
	pos    uint64
	sample
}

// A stamp that comes without its time is checked at every checkEvery events. The SDK
// sends millions of those, and a false offset lasts. In a file all are checked.
const checkEvery = 16

// checkOffsets checks the messages that a process's new events have received or sent.
// It calls belied for each process whose offsets it newly finds contradicted.
func (s *Store) checkOffsets(o *Offer, belied func(from At)) {
	t := o.Track
	if t.checked < t.count {
		t.noteClaim()
	}
	if o.Consistent && t.checked == o.Pos {
		t.checked += uint64(o.Frame.Count)
	}
	if t.checked < t.count {
		from := t.checked
		t.checked = t.count
		t.checkMessages(from, nil, belied)
	}
	if len(s.awaited) == 0 {
		return
	}
	receivers := s.awaited[t.Name]
	delete(s.awaited, t.Name)
	for _, r := range receivers {
		if i := r.uncheckedOf(t.Name); i >= 0 {
			from := r.unchecked[i].pos
			r.unchecked = slices.Delete(r.unchecked, i, i+1)
			r.checkMessages(from, t, belied)
		}
	}
}

func (t *Track) noteReports(clocks []skew.Clock) {
	for i := range clocks {
		if offset, ok := clocks[i].Reported(); ok && (!t.hasReported || offset.Hi < t.leastHi) {
			t.hasReported, t.leastHi = true, offset.Hi
		}
	}
}

func (t *Track) uncheckedOf(sender string) int {
	// slices.IndexFunc would copy each sample for each stamp.
	for i := range t.unchecked {
		if t.unchecked[i].sender == sender {
			return i
		}
	}
	return -1
}

// checkMessages checks those received from a position on, from one sender or from all.
func (t *Track) checkMessages(from uint64, only *Track, belied func(At)) {
	for pos := max(from, t.floor); pos < t.checked; {
		e := t.At(pos)
		for c := e.Chunk; e.Index < len(c.Points) && pos < t.checked; e.Index, pos = e.Index+1, pos+1 {
			if pos >= t.ahead && e.Receives() {
				if _, matters := e.needsVetting(e.chainLead()); matters {
					t.ahead = pos + 1
				}
			}
			if !e.checkMessages(only, belied) && only != nil {
				return
			}
		}
	}
}

// checkMessages checks one event's, and reports false if any must wait for its sender.
func (e At) checkMessages(only *Track, belied func(At)) (done bool) {
	c, done := e.Chunk, true
	for n := c.table.Start(e.Index).Links; n < c.table.Ends[e.Index].Links; n++ {
		l := c.table.Link(n)
		sender, peer := c.sender(l), &c.table.Peers[l.Peer]
		if l.Full == 0 && e.Seq()%checkEvery != 0 && !c.track.store.Offline || only != nil && sender != only {
			continue
		}
		own, reports := e.Clock().Reported()
		if !reports {
			break
		}
		pos, saved := uint64(0), false
		if sender != nil {
			pos, saved = sender.Position(peer.Incarnation, l.Seq)
		}
		switch {
		case !saved:
			if c.track.uncheckedOf(peer.Process) < 0 && (sender == nil || sender.Awaits(c.table.Stamp(l))) {
				c.track.await(unchecked{sender: peer.Process, pos: e.Pos()})
				done = false
			}
			if i := c.track.uncheckedOf(peer.Process); i >= 0 {
				c.track.unchecked[i].offer(e, c.table.Stamp(l))
			}
		case l.Full > 0 && sender.hasReported && c.table.Fulls[l.Full-1].Time-e.Point().Time <= sender.leastHi-own.Lo:
			// Most messages are sound by every offset of their senders, and the sending need not be read.
		case sender.At(pos).OK():
			e.checkAgainst(sender.At(pos), belied)
		}
	}
	return done
}

// checkAgainst belies both ends' offsets if, by them, a message or a chain from sent reached e before it left.
func (e At) checkAgainst(sent At, belied func(At)) {
	if e.contradicts(sent) {
		e.firstContradicted(sent).belie(belied)
		e.belie(belied)
	}
}

// contradicts reports whether, by their offsets, e came before an event that it follows.
func (e At) contradicts(sent At) bool {
	theirs, _ := sent.Clock().Reported()
	own, _ := e.Clock().Reported()
	if sent.Point().Time-e.Point().Time <= theirs.Hi-own.Lo || !skew.ReportsHold(sent.Clock(), e.Clock()) {
		return false
	}
	// If other evidence already shows which clock is wrong, the message casts no doubt on the other.
	return !blamed(sent, e, e.Epsilon())
}

// firstContradicted goes back from sent, since e follows its earlier events too. Which of them a chain names
// depends on the relays that are saved so far.
func (e At) firstContradicted(sent At) At {
	t, last := sent.Track(), sent.Pos()
	if from, belied := t.beliedFrom(); belied {
		last = min(last, from)
	}
	contradicted := func(pos uint64) bool {
		x := t.At(pos)
		return x.OK() && x.Chunk.incarnation == sent.Chunk.incarnation && e.contradicts(x)
	}
	if last <= t.floor || !contradicted(last-1) {
		return sent
	}
	n := sort.Search(int(last-1-t.floor), func(i int) bool { return contradicted(t.floor + uint64(i)) })
	return t.At(t.floor + uint64(n))
}

func (t *Track) await(u unchecked) {
	t.unchecked = append(t.unchecked, u)
	t.store.listAwaited(u.sender, t)
}

// listAwaited keeps receivers in order, so that a store that was restored checks them alike.
func (s *Store) listAwaited(sender string, receiver *Track) {
	if s.awaited == nil {
		s.awaited = map[string][]*Track{}
	}
	i, _ := slices.BinarySearchFunc(s.awaited[sender], receiver, func(a, b *Track) int { return strings.Compare(a.Name, b.Name) })
	s.awaited[sender] = slices.Insert(s.awaited[sender], i, receiver)
}

// expireUnchecked stops waiting to check messages that have expired.
func (t *Track) expireUnchecked() {
	t.unchecked = slices.DeleteFunc(t.unchecked, func(u unchecked) bool {
		if u.pos >= t.floor {
			return false
		}
		awaited := t.store.awaited
		if awaited[u.sender] = slices.DeleteFunc(awaited[u.sender], func(r *Track) bool { return r == t }); len(awaited[u.sender]) == 0 {
			delete(awaited, u.sender)
		}
		return true
	})
}

const toTheEnd = math.MaxUint64

func (e At) belie(belied func(At)) {
	if e.Has(Belied) {
		return
	}
	e.Track().amend(mark{from: e.Pos(), to: toTheEnd, belied: true})
	belied(e)
}

// splitClock parts e's clock from that of the events before it, which share one only if they were framed together.
func (e At) splitClock() {
	c, shared := e.Chunk, e.Point().clock
	if e.Index == 0 || c.Points[e.Index-1].clock != shared {
		return
	}
	c.clocks = slices.Concat(c.clocks[:shared+1], c.clocks[shared:])
	for i := e.Index; i < len(c.Points); i++ {
		c.Points[i].clock++
	}
}

// extendMarks applies the marks that have no end to a chunk's new events.
func (t *Track) extendMarks(c *Chunk) {
	for i := range t.marks {
		if m := &t.marks[i]; m.to == toTheEnd {
			m.apply(c)
		}
	}
}
