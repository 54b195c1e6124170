package replica

import (
	"encoding/binary"
	"slices"
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/skewmon/skewmon/internal/store/wal"
)

// Raft takes two entries for the same if they have one index and term. But a leader whose virtual machine is rolled
// back with its memory uses both again. So an append has the checksum of the entry that it follows, and an
// acknowledgement that of the entry which it names. They go in fields that Raft and earlier releases pass over.

// logged returns an entry, saved or not, unless the log has lost it.
func (c *Core) logged(index uint64) (wal.Entry, bool) {
	if index == 0 || index > c.end.index {
		return wal.Entry{}, false
	}
	for _, b := range [...]*batch{&c.writer.next, &c.writer.current} {
		if len(b.entries) > 0 && index >= b.entries[0].Index && index-b.entries[0].Index < uint64(len(b.entries)) {
			return b.entries[index-b.entries[0].Index], true
		}
		if b.restart != nil {
			return wal.Entry{}, false
		}
	}
	entries, err := c.log.Entries(index, index+1, 0) // The log reports its own damage.
	if err != nil {
		return wal.Entry{}, false
	}
	return entries[0], true
}

func stored(e *pb.Entry) wal.Entry {
	return wal.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Kind: uint8(e.GetType()), Data: e.GetData()}
}

// vouch has an outgoing message say what the log holds.
func (c *Core) vouch(m *pb.Message) {
	switch kind := m.GetType(); {
	case kind == pb.MsgHeartbeatResp:
		m.Index, m.LogTerm = new(c.end.index), new(c.end.term)
	case kind == pb.MsgApp, kind == pb.MsgAppResp && !m.GetReject():
		if e, ok := c.logged(m.GetIndex()); ok {
			c.attach(m, e)
		}
	}
}

func (c *Core) attach(m *pb.Message, e wal.Entry) {
	if m.Context = binary.LittleEndian.AppendUint32(nil, sumOf(e)); m.GetType() == pb.MsgAppResp {
		m.Index, m.LogTerm, m.Commit = &e.Index, &e.Term, new(c.commit)
	}
}

// conflict finds an entry of the log that a message has in another version.
func (c *Core) conflict(m *pb.Message) (own wal.Entry, found bool) {
	differs := func(at position, sum func() uint32) bool {
		own, found = c.logged(at.index)
		found = found && own.Term == at.term && sumOf(own) != sum()
		return found
	}
	if sum := m.GetContext(); len(sum) == 4 && differs(position{m.GetLogTerm(), m.GetIndex()}, func() uint32 { return binary.LittleEndian.Uint32(sum) }) {
		return own, true
	}
	found = slices.ContainsFunc(m.GetEntries(), func(e *pb.Entry) bool {
		return differs(position{e.GetTerm(), e.GetIndex()}, func() uint32 { return sumOf(stored(e)) })
	})
	return own, found
}

// matchesAppend reports whether Raft may see a current leader's append.
func (c *Core) matchesAppend(m *pb.Message) bool {
	own, found := c.conflict(m)
	if !found {
		return true
	}
	refusal := &pb.Message{Type: pb.MsgAppResp.Enum(), Term: m.Term, Reject: new(true), RejectHint: new(own.Index - 1)}
	c.attach(refusal, own)
	c.send(m.GetFrom(), raftMessage{refusal})
	c.settleConflict(m, own)
	return false
}

// matchesAnswer reports whether Raft may see a follower's answer to this leader.
func (c *Core) matchesAnswer(m *pb.Message) bool {
	vouched := m.GetType() == pb.MsgAppResp && len(m.GetContext()) > 0
	if (vouched || m.GetType() == pb.MsgHeartbeatResp) && m.GetLogTerm() == c.state.term && m.GetIndex() > c.end.index {
		c.cfg.Logger.Warn("this node has forgotten entries that it proposed, as if it was rolled back with its memory; rejoining")
		c.leave()
		return false
	}
	if !vouched {
		return true
	}
	own, found := c.conflict(m)
	if found {
		c.settleConflict(m, own)
	}
	return !found && !m.GetReject()
}

// settleConflict gives up this copy if its version is not committed, and either the peer's is or this member has made both.
func (c *Core) settleConflict(m *pb.Message, own wal.Entry) {
	ours, theirs := own.Index <= c.commit, own.Index <= m.GetCommit()
	switch p := c.peers[m.GetFrom()]; {
	case ours && theirs:
		p.conflictBoot, p.forked = p.boot, true
		c.cfg.Logger.Warn(leftOut, "member", c.cfg.Name(m.GetFrom()))
	case !ours && (theirs || c.leads() && own.Term == c.state.term):
		c.cfg.Logger.Warn("a leader has used an entry's number twice, as if it was rolled back with its memory; discarding this copy", "entry", own.Index)
		// The two versions may have parted anywhere in that term.
		c.wipe(c.startOfTerm(own.Term))
	}
}

// startOfTerm is the first entry that the log keeps of a term, or of a later one.
func (c *Core) startOfTerm(term uint64) uint64 {
	first, last := c.log.Bounds()
	return first + uint64(sort.Search(int(last+1-first), func(i int) bool {
		at, _ := c.log.Term(first + uint64(i))
		return at >= term
	}))
}
