package lookback

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/export"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

// ChunkQuery asks for the chunk that holds an event: the one with Seq, if that is
// set, and otherwise the one at Pos.
type ChunkQuery struct {
	api.EventQuery
	Pos uint64
	// Applied is the entry that the replica must have reached. A reader's first query
	// gives 0, which asks for all that was acknowledged before the call. Its later
	// ones repeat the answer, since they may reach a replica that lags.
	Applied uint64
	Shard   int
	// Marks asks for those of the process too.
	Marks bool
	// Newest, in a reader's later queries, repeats its first answer's.
	Newest uint64
}

// ChunkReply has the event's position, and the end of the process's history.
// Its chunk is empty if the event is not saved.
type ChunkReply struct {
	Chunk             history.Chunk
	Pos, End, Applied uint64
	// Shard is the one whose log Applied counts in.
	Shard int
	Marks []past.Mark
	// Newest is the process's newest incarnation up to End. Earlier releases leave it 0.
	Newest uint64
}

// Chunk answers one query of History.Events.
func (h Replica) Chunk(ctx context.Context, q ChunkQuery) (reply ChunkReply, err error) {
	if reply.Shard = h.Shard; q.Applied == 0 || q.Shard != h.Shard {
		q.Applied = 0
		if err := h.CatchUp(ctx); err != nil {
			return reply, err
		}
	}
	applied := h.Group.Replica.Status().Applied
	if applied < q.Applied {
		return reply, h.NotServing
	}
	reply.Applied = cmp.Or(q.Applied, applied)
	oldest, end := h.Machine.Extent(q.Process)
	info, _ := h.Machine.Process(q.Process)
	reply.Pos, reply.End, reply.Newest = q.Pos, end, cmp.Or(q.Newest, info.Incarnation)
	if q.Seq != 0 || q.Incarnation != 0 {
		stream, seq := event.Stream{Process: q.Process, Incarnation: q.Incarnation}, max(q.Seq, 1)
		pos, saved := h.Machine.Position(stream, seq)
		if !saved {
			pos = h.Machine.Beyond(stream, seq)
		}
		reply.Pos = pos
	}
	if q.Retained {
		reply.Pos = max(reply.Pos, oldest)
	}
	if q.Newest != 0 {
		reply.Chunk, err = h.Machine.ChunkOf(q.Process, q.Newest, reply.Pos)
	} else {
		reply.Chunk, err = h.Machine.Chunk(q.Process, reply.Pos)
	}
	if err == nil && q.Marks {
		reply.Marks, err = h.Machine.Marks(q.Process, reply.Pos)
	}
	switch {
	case h.forgot(q.EventQuery):
		err = api.Errorf(api.CodeExpired, "process %q has left, and all its events have expired", q.Process)
	case errors.Is(err, history.ErrExpired):
		err = api.Errorf(api.CodeExpired, "the first %d events of process %q have expired", max(oldest, reply.Pos+1), q.Process)
	case errors.Is(err, io.EOF) && q.Pos == 0:
		err = nil
	}
	return reply, err
}

// forgot reports whether the query insists on events of a process that is known to be forgotten.
func (h Replica) forgot(q api.EventQuery) bool {
	_, kept := h.Machine.Process(q.Process)
	return !q.Retained && (!kept || q.Incarnation != 0) && h.Machine.Forgot(event.Stream{Process: q.Process, Incarnation: q.Incarnation})
}

// Events implements api.Backend. It needs only the shards of the process and of
// those that it heard from, and no Sync.
func (hist *History) Events(ctx context.Context, query api.EventQuery, yield func(*event.Event) error) error {
	stamps := export.NewStampFiller(hist)
	var marks []past.Mark
	for q, end := (ChunkQuery{EventQuery: query, Marks: true}), uint64(math.MaxUint64); q.Pos < end; {
		reply, err := hist.calls.Chunk(ctx, q.Process, q)
		if err != nil || len(reply.Chunk.Frames) == 0 {
			return err
		}
		pos := reply.Pos
		end, marks = min(end, reply.End), append(marks, reply.Marks...)
		err = reply.Chunk.Events(reply.Pos, end, func(ev *event.Event) error {
			if err := stamps.Fill(ctx, ev); err != nil {
				return err
			}
			marks, pos = markEvent(ev, pos, marks), pos+1
			return yield(ev)
		})
		if err != nil {
			return err
		}
		q = ChunkQuery{EventQuery: api.EventQuery{Process: q.Process}, Pos: reply.Chunk.End, Applied: reply.Applied, Shard: reply.Shard, Newest: reply.Newest}
	}
	return nil
}

// markEvent gives the event at a position the marks that are due, and returns those that are left.
func markEvent(ev *event.Event, pos uint64, marks []past.Mark) []past.Mark {
	return slices.DeleteFunc(marks, func(m past.Mark) bool {
		if m.First <= pos && pos <= m.Last {
			ev.Include(m.Standing)
		}
		return m.First <= pos
	})
}
