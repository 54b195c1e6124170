// Package ingest is a node's side of SDK connections. It reads frames, measures
// their clocks, hands them to a Sink, and acknowledges them in bulk.
package ingest

import (
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/clusterid"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Sink saves frames. Its methods are called from many goroutines.
type Sink interface {
	// Submit takes a frame without blocking, and keeps the frames of one stream
	// in order. The frame and its body are valid only during the call. The sink
	// calls r.Done exactly once for it, which may be before Submit returns.
	// age is about how long the frame has been due. From LateAfter on, it is part of a backlog.
	Submit(f *event.Frame, age time.Duration, r Receipt)
	// Status is polled about a hundred times a second.
	Status() Status
}

// Gatherer is a Sink that saves frames more cheaply together.
type Gatherer interface {
	// Gather says that a burst of frames is being read, and that Gathered will
	// mark its end within a few milliseconds. Bursts may overlap.
	Gather()
	Gathered()
}

// Replicated is a Sink whose frames other nodes apply too. Short flushes cost them as
// much, so no node asks for a shorter interval than all of them wish.
type Replicated interface {
	// Wish takes the shortest flush interval that this node is willing to have, and
	// returns the longest of the others'. 0 is no wish. It never blocks.
	Wish(own time.Duration) (others time.Duration)
}

// Arbiter is a Sink that wants to know of two live holders of one name.
type Arbiter interface {
	// Superseded says that a stream which has lost its name lives on. It never blocks.
	Superseded(s event.Stream)
}

// Listener is a Sink that wants to know of the frames that are refused before they reach it, so that it takes none for silence.
type Listener interface {
	// HeldUp takes one that its sender will resend. It never blocks.
	HeldUp(f event.Frame)
}

// Receipt takes the outcomes of one stream's frames.
type Receipt interface {
	// Done reports on the frame whose last event is lastSeq. It never blocks,
	// and never calls the sink.
	Done(lastSeq uint64, o wire.Outcome)
}

// Status is what clients are told about the node.
type Status struct {
	Cluster clusterid.ID
	// Nodes lists the addresses of its members. It is never changed.
	Nodes []string
	// Phase is when its clients flush.
	Phase wire.Phase
	// Ready says that the node has caught up and hears from a leader. Clients
	// leave a node that is not ready as soon as they find one that is.
	Ready bool
	// SitsOut says that it would send every client on to other nodes. A client that knows of those does better to
	// keep all its addresses, so only one that waits for a while is told that the node is ready.
	SitsOut bool
	// Lags says that it has a backlog to apply. Clients come to it only for lack of a better one.
	Lags bool
	// Backlog says that a detector has work left over, which takes all spare time.
	Backlog bool
	// Busy is how long the node's detectors have worked, on average.
	Busy time.Duration
	// Queued is how much longer than the least frames have lately taken to be settled, in the slowest shard.
	Queued time.Duration
	// Marks changes whenever a step of history begins.
	Marks uint64
	// Epsilon and MaxDrift come from the rules. They are 0 until those are known.
	Epsilon  time.Duration
	MaxDrift float64
}
