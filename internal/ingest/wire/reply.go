package wire

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/model/clusterid"
)

// Ack reports on a lane.
type Ack struct {
	Lane uint64
	// Saved is the highest seq known to be saved, or 0.
	Saved uint64
	// Outcome, unless its code is Saved, ends the lane.
	Outcome
}

// Settings are what a node tells every client.
type Settings struct {
	// Cluster is known by the time that the node is first ready, and never changes.
	Cluster clusterid.ID
	// Ready says that the node can save frames.
	Ready bool
	// Behind says that it is lately refusing them, or slow to save them.
	Behind bool
	// Epsilon is 0 while it is unknown.
	Epsilon time.Duration
	Drift   refclock.Drift
	// FlushEvery is how often the client should send. One that does so gets a reply to
	// every second batch, or about every 20 ms if that is rarer. Each acknowledges
	// all that was saved meanwhile.
	FlushEvery time.Duration
	Phase      Phase
}

// Reply is the one message of a node that accepts a connection.
type Reply struct {
	Settings
	// Waiting says that some frames are not yet settled.
	Waiting bool
	// Marked says that a step of history has begun since the last reply. The next frames should be key frames, or
	// they would expire with the step before. Clients of the fifth release and before pass over it.
	Marked   bool
	Acks     []Ack
	Readings []refclock.Reading
	// Echo is Batch.Sent of the batch that the readings' ceilings are for, or 0.
	Echo int64
	// Left is the node's instant at which the reply left, or an earlier one.
	Left int64
	// Wall is the cluster's time then.
	Wall int64
	// Cue comes only from nodes of the fifth release and before, and asks for a flush now. A client may pass over it.
	Cue uint32
	// Clients is how many connections the node has. Few cannot be what fills a network.
	Clients int64
	// Nodes lists the cluster's members, in the first reply that can and whenever they have changed.
	Nodes []string
	// Suggested, in at most one reply, is the node that the neighbours of the client's process are to use.
	Suggested string
}

const (
	replyReady = 1 << iota
	replyWaiting
	replyBehind
	replyNodes
	replyCue
	replyPhase
	replySuggested
	replyMarked
)

// ackHolder is added to a refusal's code if a Holder follows.
const ackHolder = 0x80

// ackQueued is added to the code of a saved frame that was Queued.
const ackQueued = 0x40

const (
	holderEnded = 1 << iota
	holderGivenUp
)

// Append appends the message.
func (m *Reply) Append(b []byte) []byte {
	start := len(b)
	flags := varint.Bit(m.Ready, replyReady) | varint.Bit(m.Waiting, replyWaiting) | varint.Bit(m.Behind, replyBehind) | varint.Bit(m.Suggested != "", replySuggested)
	flags |= varint.Bit(m.Marked, replyMarked)
	b = append(begin(b, kindReply), flags|varint.Bit(len(m.Nodes) > 0, replyNodes)|varint.Bit(m.Cue != 0, replyCue)|varint.Bit(m.Phase != 0, replyPhase))
	b = binary.LittleEndian.AppendUint64(b, math.Float64bits(float64(m.Drift)))
	b = binary.LittleEndian.AppendUint64(b, uint64(m.Cluster))
	b = varint.AppendUints(varint.AppendInts(b, int64(m.Epsilon), int64(m.FlushEvery), m.Echo, m.Left, m.Wall, m.Clients), uint64(len(m.Acks)))
	for i := range m.Acks {
		b = m.Acks[i].append(b)
	}
	if len(m.Nodes) > 0 {
		b = appendNodes(b, m.Nodes)
	}
	if m.Phase != 0 {
		b = append(b, byte(m.Phase))
	}
	if m.Cue != 0 {
		b = varint.AppendUints(b, uint64(m.Cue))
	}
	if m.Suggested != "" {
		b = varint.AppendBytes(b, m.Suggested)
	}
	for _, r := range m.Readings {
		b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, r.Ref), uint64(r.At))
		b = varint.AppendInts(b, r.Ceiling-r.At)
	}
	return finish(b, start)
}

func (a *Ack) append(b []byte) []byte {
	if b = varint.AppendUints(b, a.Lane, a.Saved); a.Code == Saved {
		return append(b, byte(Saved)|varint.Bit(a.Queued, ackQueued))
	}
	holder := a.Holder
	if a.Code == TooOld {
		// It has none, and earlier clients pass over one.
		holder = Holder{Since: int64(a.TooOldBy)}
	}
	held := holder != Holder{}
	b = varint.AppendBytes(append(b, byte(a.Code)|varint.Bit(held, ackHolder)), a.Message)
	if b = appendNodes(varint.AppendUints(b, a.Incarnation, a.NextSeq), a.Nodes); held {
		b = holder.append(b)
	}
	return b
}

func (a *Ack) read(r *varint.Reader) {
	a.Lane, a.Saved = r.Uint(), r.Uint()
	code := r.Byte()
	if a.Code = Code(code &^ (ackHolder | ackQueued)); a.Code == Saved {
		a.Queued = code&ackQueued != 0
		return
	}
	if a.Message, a.Incarnation, a.NextSeq, a.Nodes = r.Text(), r.Uint(), r.Uint(), readNodes(r); code&ackHolder != 0 {
		a.Holder = readHolder(r)
	}
	if a.Code == TooOld {
		a.TooOldBy, a.Holder = time.Duration(a.Holder.Since), Holder{}
	}
}

func (h *Holder) append(b []byte) []byte {
	return append(varint.AppendUints(varint.AppendInts(b, h.Since), h.Asked), varint.Bit(h.Ended, holderEnded)|varint.Bit(h.GivenUp, holderGivenUp))
}

func readHolder(r *varint.Reader) Holder {
	since, asked, flags := r.Int(), r.Uint(), r.Byte()
	return Holder{Since: since, Asked: asked, Ended: flags&holderEnded != 0, GivenUp: flags&holderGivenUp != 0}
}

func appendNodes(b []byte, nodes []string) []byte {
	b = varint.AppendUints(b, uint64(len(nodes)))
	for _, node := range nodes {
		b = varint.AppendBytes(b, node)
	}
	return b
}

func readNodes(r *varint.Reader) (nodes []string) {
	for range r.Count() {
		nodes = append(nodes, r.Text())
	}
	return nodes
}

// Reply reads a reply into m, reusing its slices. A node's refusal is a *RejectionError.
func (r *Reader) Reply(m *Reply) error {
	kind, body, err := r.next(maxMessageBytes)
	switch {
	case err != nil:
		return err
	case kind == kindRejection:
		return &RejectionError{body.Text()}
	case kind != kindReply:
		return ErrForeign
	}
	flags := body.Byte()
	*m = Reply{Waiting: flags&replyWaiting != 0, Marked: flags&replyMarked != 0, Acks: m.Acks[:0], Readings: m.Readings[:0]}
	m.Settings = Settings{
		Ready: flags&replyReady != 0, Behind: flags&replyBehind != 0, Drift: refclock.Drift(math.Float64frombits(fixed(&body))),
		Cluster: clusterid.ID(fixed(&body)), Epsilon: time.Duration(body.Int()), FlushEvery: time.Duration(body.Int()),
	}
	if m.Echo, m.Left, m.Wall, m.Clients = body.Int(), body.Int(), body.Int(), body.Int(); m.FlushEvery <= 0 || !(m.Drift > 0 && m.Drift <= 1) {
		body.Fail()
	}
	for n := body.Count(); n > 0 && body.Err() == nil; n-- {
		m.Acks = append(m.Acks, Ack{})
		m.Acks[len(m.Acks)-1].read(&body)
	}
	if flags&replyNodes != 0 {
		m.Nodes = readNodes(&body)
	}
	if flags&replyPhase != 0 {
		m.Phase = Phase(body.Byte())
	}
	if flags&replyCue != 0 {
		m.Cue = uint32(body.Uint())
	}
	if flags&replySuggested != 0 {
		m.Suggested = body.Text()
	}
	for body.Len() > 0 {
		ref, at := fixed(&body), int64(fixed(&body))
		m.Readings = append(m.Readings, refclock.Reading{Ref: ref, At: at, Ceiling: at + body.Int()})
	}
	return body.Err()
}
