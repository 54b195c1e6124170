package track

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// answerLife is how long an answer is kept. No pair waits longer for a relay.
const answerLife = 5 * time.Second

// Reply says whether a chain of messages leads from one event to another.
type Reply struct {
	From, To EventID
	// Via is the seq with which the chain leaves From's process, or 0 if there is no chain.
	Via uint64
}

// replies holds what other stores have lately said of chains that leave this one.
type replies struct {
	via   map[[2]EventID]uint64
	given []givenReply
}

type givenReply struct {
	Reply
	at time.Duration
}

// Hear takes in the reply to a question.
func (s *Store) Hear(r Reply) { s.replies.add(givenReply{r, s.now}) }

// Replied returns what has been heard of a chain from e to f, if anything.
func Replied(e, f At) (_ Cause, heard bool) {
	from := e.ID()
	via, heard := e.Track().store.replies.via[[2]EventID{from, f.ID()}]
	if via == 0 {
		return Cause{}, heard
	}
	return Cause{Yes, event.Stamp{Stream: from.Stream, Seq: via}}, true
}

func (s *replies) add(r givenReply) {
	if s.via == nil {
		s.via = map[[2]EventID]uint64{}
	}
	if _, known := s.via[[2]EventID{r.From, r.To}]; !known {
		s.via[[2]EventID{r.From, r.To}], s.given = r.Via, append(s.given, r)
	}
}

func (s *replies) expire(now time.Duration) {
	for ; len(s.given) > 0 && now-s.given[0].at > answerLife; s.given = s.given[1:] {
		delete(s.via, [2]EventID{s.given[0].From, s.given[0].To})
	}
}

func (id *EventID) visit(c *serial.Codec) {
	c.String(&id.Process)
	serial.Ints(c, &id.Incarnation, &id.Seq)
}

// Visit saves or restores the question.
func (q *Question) Visit(c *serial.Codec) {
	q.From.visit(c)
	q.To.visit(c)
	serial.Ints(c, &q.HLC.L)
	serial.Ints(c, &q.HLC.C)
}

func (s *replies) visit(c *serial.Codec) {
	serial.Slice(c, &s.given, func(r *givenReply) {
		r.From.visit(c)
		r.To.visit(c)
		serial.Ints(c, &r.Via)
		serial.Ints(c, &r.at)
	})
	if given := s.given; c.Reading() {
		s.given = nil
		for _, r := range given {
			s.add(r)
		}
	}
}
