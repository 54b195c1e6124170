package ingest

import (
	"github.com/skewmon/skewmon/internal/arrival"
	"github.com/skewmon/skewmon/internal/wire"
)

// maxAcks keeps a reply within the limit on messages, even if all are refusals.
const maxAcks = 4096

// Done implements Receipt.
func (l *lane) Done(lastSeq uint64, o wire.Outcome) {
	c := l.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	l.unsettled--
	c.settled++
	c.server.settled.Add(1)
	if o.Code == wire.Saved {
		l.saved = max(l.saved, lastSeq)
	} else {
		if c.server.refusals.Add(1); o.Code.Passing() {
			c.server.strainedAt.Store(arrival.Now())
		}
		if l.refusal == nil || lastSeq < l.refusedSeq {
			l.refusal, l.refusedSeq = new(o), lastSeq
		}
	}
	if !l.listed {
		l.listed, c.news = true, append(c.news, l)
	}
	prompt := c.promptAt != 0 && c.settled >= c.promptAt
	if prompt {
		if c.promptAt = 0; c.promptNext > c.settled {
			c.promptAt = c.promptNext
		}
	}
	if (prompt || l.ended()) && c.claim() {
		go c.write()
	}
}

// ended reports whether the lane's refusal can be sent. It waits for the earlier
// frames, or an overloaded client would resend them for ever and never learn
// that they were saved.
func (l *lane) ended() bool { return l.refusal != nil && l.unsettled == 0 }

// schedule notes that a batch was read, and reports whether to reply at once.
func (c *conn) schedule(prompt bool, batch trip) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.newest = batch
	if prompt && c.settled < c.submitted {
		if c.promptNext = c.submitted; c.promptAt == 0 {
			c.promptAt = c.submitted
			return false
		}
	}
	return prompt && c.settled == c.submitted || c.overdue(batch.arrived)
}

// overdue reports whether a second flush has come due since the last reply.
func (c *conn) overdue(now int64) bool {
	return now-c.repliedAt >= int64(c.server.settings.Load().FlushEvery*3/2)
}

// beforeRead sends a due reply ahead of reading the batch that woke the reader.
// Linux answers the read of every second small segment with a bare ACK, unless
// something has been sent since, and that packet costs almost as much as a reply.
func (c *conn) beforeRead() {
	c.mu.Lock()
	due := c.paced && c.overdue(arrival.Now())
	c.mu.Unlock()
	if due {
		c.replyNow()
	}
}

// claim asks for a reply, and reports whether the caller must call write.
func (c *conn) claim() bool {
	first := !c.writing
	c.due, c.writing = true, true
	return first
}

func (c *conn) replyNow() {
	c.mu.Lock()
	first := c.claim()
	c.mu.Unlock()
	if first {
		c.write()
	}
}

// write sends replies while they are due. A client that does not read them
// blocks only this goroutine.
func (c *conn) write() {
	for c.gather() {
		m := &c.reply
		m.Settings = c.server.settings.Load().Settings
		m.Left = arrival.Now()
		m.Readings = c.server.cfg.Clock.View().AppendReadings(m.Readings[:0], c.echoArrived, m.Left)
		c.out = m.Append(c.out[:0])
		c.server.replies.Add(1)
		if _, err := c.net.Write(c.out); err != nil {
			// This may run inside a read, and Close waits for reads to end.
			go c.net.Close()
		}
	}
}

// gather moves the news into c.reply, or gives up writing if no reply is due.
func (c *conn) gather() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writing = c.due; !c.due {
		return false
	}
	m, rest := &c.reply, max(len(c.news)-maxAcks, 0)
	m.Echo, c.echoArrived = c.newest.sent, c.newest.arrived
	m.Acks, m.Waiting = m.Acks[:0], c.settled < c.submitted
	for _, l := range c.news[rest:] {
		ack := wire.Ack{Lane: l.id, Saved: l.saved}
		if l.listed = false; l.ended() {
			ack.Outcome = *l.refusal
		}
		m.Acks = append(m.Acks, ack)
	}
	c.news, c.due, c.repliedAt = c.news[:rest], rest > 0, arrival.Now()
	return true
}
