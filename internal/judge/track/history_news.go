package track

import "github.com/skewmon/skewmon/internal/model/event"

// historyNews takes a frame's messages into its process's dispute histories. A slow clock gets early messages
// all the time, and a history keeps only two of them, so it makes disputes of none until the frame is over.
type historyNews struct {
	chunk *Chunk
	// senders is indexed by a few bits of a link's peer. used has a bit for each that is in use.
	senders [16]senderNews
	used    uint16
}

type senderNews struct {
	peer uint32
	// history is its index, or -1.
	history int32
	// newest and last are to replace the history's.
	newest, last message
}

// message is one of a chunk's links, if that is Full, with the index of its event.
type message struct {
	event.Link
	index int
}

// hear takes in an event's answers, and then its early messages.
func (n *historyNews) hear(e At, epsilon int64) {
	t, table := e.Track(), &n.chunk.table
	start, end := table.Start(e.Index).Links, e.linksEnd()
	for i := start; i < end && len(t.disputeHistories) > 0; i++ {
		l := table.Link(i)
		if e.early(l, epsilon) {
			continue
		}
		if s := n.of(l.Peer); s.history >= 0 && t.disputeHistories[s.history].answered == unanswered {
			n.answer(s, e, table.Stamp(l), epsilon)
		}
	}
	for i := start; i < end && e.Has(Early); i++ {
		l := table.Link(i)
		if !e.early(l, epsilon) {
			continue
		}
		s := n.of(l.Peer)
		if s.history < 0 {
			n.flush()
			t.noteDispute(DisputeOf(e, table.Stamp(l)))
			continue
		}
		s.last = message{l, e.Index}
		if f := &t.disputeHistories[s.history]; f.answered != unanswered {
			s.newest, f.answered = s.last, unanswered
		}
	}
}

func (n *historyNews) answer(s *senderNews, e At, stamp event.Stamp, epsilon int64) {
	f := &e.Track().disputeHistories[s.history]
	disputed := f.newest.Sent
	if s.newest.Full > 0 {
		disputed = n.chunk.table.Stamp(s.newest.Link)
	}
	// Frames are read side by side, so the sender's are out of reach until followMoves.
	if earlierStamp(disputed, stamp) && e.plainlyTimely(stamp, epsilon) {
		f.noteAnswer(e, stamp)
	}
}

func (f *disputeHistory) noteAnswer(e At, stamp event.Stamp) {
	f.answered, f.measured, f.unchecked = e.Pos(), e.Clock().Measured(), stamp
}

// findUntimedAnswer looks in a frame that was just saved for an answer whose time only its sender's events have.
func (f *disputeHistory) findUntimedAnswer(o *Offer) {
	for pos := max(o.Pos, f.last.received+1); f.answered == unanswered && pos < o.Pos+uint64(o.Frame.Count); pos++ {
		e := o.Track.At(pos)
		if !e.OK() || e.FromSDK() || !e.Chunk.omitsTimes() {
			return
		}
		if stamp, ok := e.answerTo(f.last.Sent, e.Epsilon()); ok {
			f.noteAnswer(e, stamp)
		}
	}
}

func (n *historyNews) of(peer uint32) *senderNews {
	slot := peer % uint32(len(n.senders))
	if n.used>>slot&1 == 0 || n.senders[slot].peer != peer {
		n.seat(peer, slot)
	}
	return &n.senders[slot]
}

func (n *historyNews) seat(peer, slot uint32) {
	history := int32(n.chunk.track.historyWith(n.chunk.table.Peers[peer].Process))
	// Two incarnations of a sender are two peers with one history.
	for i := range uint32(len(n.senders)) {
		if n.used>>i&1 != 0 && (i == slot || history >= 0 && n.senders[i].history == history) {
			n.flush()
		}
	}
	n.senders[slot], n.used = senderNews{peer: peer, history: history}, n.used|1<<slot
}

// flush brings the histories up to date.
func (n *historyNews) flush() {
	c := n.chunk
	for i := 0; n.used != 0; i, n.used = i+1, n.used>>1 {
		s := &n.senders[i]
		if n.used&1 == 0 || s.last.Full == 0 {
			continue
		}
		f := &c.track.disputeHistories[s.history]
		last := DisputeOf(At{c, s.last.index}, c.table.Stamp(s.last.Link))
		if s.newest.Full > 0 {
			f.newest = DisputeOf(At{c, s.newest.index}, c.table.Stamp(s.newest.Link))
		} else {
			last.Replaces(&f.last)
		}
		f.last = last
	}
}
