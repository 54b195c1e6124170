// Package api serves the HTTP interface of a node, and defines the JSON forms
// of its answers. It holds no cluster state: all of that is behind Backend.
package api

import (
	"context"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Backend is what the HTTP interface needs from a node. It is safe for
// concurrent use. Errors that a client can act on are of type *Error.
type Backend interface {
	History

	// Ready returns nil while the node has caught up, is in touch with a quorum
	// and can save events, and otherwise says why not. It is called many times
	// a second, so it must not block.
	Ready() error
	// Stranded reports whether another node can reach a shard that this one cannot. It must not block.
	Stranded() bool
	// Sluggish reports whether a follower would get its verdicts much sooner from another node. It must not block.
	Sluggish() bool

	// Save returns nil once every frame is saved, or is an identical resend.
	// Each stream's frames are in order and start with a key frame. Save owns
	// the frames. An error about one event names it in Error.At.
	Save(ctx context.Context, frames []event.Frame) error
	// HeldUp takes a frame that is refused for now without a Save, so that its process does not count as silent. It must not block.
	HeldUp(f event.Frame)
	// Nodes lists the addresses of the cluster's members.
	Nodes() []string
	// Clock dates the events that arrive, and measures their senders' clocks.
	Clock() *refclock.Clock
	// Positions finds the newest incarnation of each process that has one. They are current if they
	// cover all that was acknowledged before the call, which it tries to confirm for as long as patience.
	Positions(ctx context.Context, processes []string, patience time.Duration) (_ []Position, current bool)

	// Sync returns once this node has applied, and has decided what it can of,
	// everything that any node acknowledged before the call. It does not wait
	// out a long backlog of deciding.
	Sync(ctx context.Context) error
	// SyncRules is Sync for the rules alone, which needs only the shard that decides them.
	SyncRules(ctx context.Context) error
	// Events passes the process's saved events to yield, oldest first, with
	// their stamps filled in. It needs no Sync, and waits only for the shards
	// that it reads. An event is valid only during the call, and yield
	// may block. An unknown process has no events. Expired events fail with
	// CodeExpired, before any is yielded, unless the query skips them.
	Events(ctx context.Context, q EventQuery, yield func(*event.Event) error) error
	// Subscribe starts reading verdicts after a cursor, at the oldest one kept
	// if it is empty, or at the end if it is Now or from NowLess. Read fails if the cursor is
	// beyond the whole cluster's newest verdict. The filter is the subscription's own.
	Subscribe(after string, filter Filter) (Subscription, error)
	// Newest searches the verdicts backwards, for a bounded time.
	Newest(ctx context.Context, search Search) (Found, error)

	// Status answers also without a quorum. No list in it is longer than limit.
	Status(ctx context.Context, limit int) Status

	// Rules returns the newest rules, which may be pending, or nil before the cluster has formed.
	Rules() (*rules.Set, RulesVersion)
	// RulesInForce is Rules, but passes over a version whose time has yet to come.
	RulesInForce() (*rules.Set, RulesVersion)
	// RulesOf returns any version that is kept.
	RulesOf(version uint64) (*rules.Set, RulesVersion, error)
	// RuleNames lists the rules in force, and all former ones that had a verdict.
	RuleNames(ctx context.Context) ([]string, error)
	// ApplyRules replaces the rules, if ifVersion is 0 or the newest version.
	// The change applies from the given Unix nanoseconds, or as soon after as is
	// later than everything published when it was asked for. It needs every shard but those that it may do without.
	ApplyRules(ctx context.Context, set *rules.Set, from int64, ifVersion uint64, without ...int) (RulesVersion, error)
	// ApplyBeforePending is ApplyRules from now on, while the newest version is pending. It makes
	// two versions together: now applies at once, and later from the date of the one that was pending.
	ApplyBeforePending(ctx context.Context, now, later *rules.Set, ifVersion uint64, without ...int) (RulesVersion, error)
	// CheckRules says why ApplyRules would refuse them.
	CheckRules(ctx context.Context, set *rules.Set, without ...int) error
	// PrepareRules does what it can before ApplyRules, so that saving does not stop for that.
	PrepareRules(ctx context.Context, set *rules.Set)
	// ShardTimes leaves out a shard that does not answer, or has yet to take the version.
	ShardTimes(ctx context.Context, version uint64) []ShardTime
}

// QuorumTimeout is how long a request waits for the cluster before it is answered 503.
const QuorumTimeout = 5 * time.Second

// EventQuery selects one process's events.
type EventQuery struct {
	Process string
	// Incarnation and Seq, if set, name the first event wanted.
	Incarnation, Seq uint64
	// Retained starts at the oldest event kept, where older ones have expired.
	Retained bool
}

// Tie is why Sync fails while a shard's replicas differ, and none have a majority. Its saved verdicts can still be read.
type Tie struct{ Reason error }

func (e Tie) Error() string { return e.Reason.Error() }
func (e Tie) Unwrap() error { return e.Reason }

// Subscription is a position in the verdict log. It buffers nothing, so one
// that is not read costs nothing. It is not safe for concurrent use.
type Subscription interface {
	// Read moves over a bounded batch of the verdicts decided so far, and passes
	// to emit those that the filter accepts. It never waits for new ones; more
	// says that others are decided already. emit does not block, and its verdict
	// is valid only during the call.
	Read(emit func(*verdict.Verdict)) (more bool, err error)
	// Bound makes Read stop at the end of what is decided now, so that a reader
	// slower than the detector comes to an end.
	Bound()
	// BoundToSaved is Bound during a Tie. It stops at the end of what a replica has saved.
	BoundToSaved()
	// Cursor resumes after the verdict being emitted, or, outside emit, after
	// all that Read has moved over.
	Cursor() string
	AppendCursor([]byte) []byte
	// Placed reports whether it will give just what a new subscription from its cursor would.
	Placed() bool
	// Apart returns the number of shards, if each could be read from its cursor on as a Strand. Otherwise it is 0.
	Apart() int
	// Wait returns when Read may have something new, or with the context's error.
	Wait(ctx context.Context) error
	Close()
}
