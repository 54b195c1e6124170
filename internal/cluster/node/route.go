package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/node/ferry"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// suspectFor is how long a peer whose call failed is asked only after others.
	suspectFor = 2 * time.Second
	// quickWait is how long a lively peer may take over a call that needs neither
	// a quorum nor its disk, and slowWait over one that may.
	quickWait = 500 * time.Millisecond
	slowWait  = 3 * time.Second
	// electionWait is how long a request waits for a shard to have a quorum again.
	electionWait = 2 * time.Second
	// retryEvery is the pause before a shard's replicas are all asked again.
	retryEvery = 20 * time.Millisecond
)

// shardCall is a request that any replica of a shard can answer once it is
// serving. It must be safe to repeat. A handler's *api.Error is the shard's answer,
// unless it is temporary; after any other error, the next replica is asked.
type shardCall[Request, Reply any] struct {
	method transport.Method[addressed[Request], answered[Reply]]
	// patience is how long a replica on another node may take, beside the travel.
	patience time.Duration
}

type addressed[Request any] struct {
	Shard   int
	Request Request
	// Process, if set, must have its home in the shard.
	Process string
	// IfSound has a replica that is not sound decline.
	IfSound bool
	// PassOn has the node ask the shard, for a caller that cannot reach it.
	PassOn bool
	// Mark is the caller's Node.mark, and in an answer the other node's.
	Mark uint64
}

type answered[Reply any] struct {
	Reply   Reply
	Refusal *api.Error
	// Declined says that it did nothing, and Sound that it was sound when it refused.
	Declined, Sound bool
	Mark            uint64
}

var errNotServing = errors.New("its replica there is not ready")

func (c shardCall[Request, Reply]) handle(n *Node, serve func(*held, context.Context, Request) (Reply, error)) {
	c.method.Handle(n.calls, func(ctx context.Context, q addressed[Request]) (out answered[Reply], err error) {
		n.hearMark(q.Mark)
		defer func() { out.Mark = n.mark() }()
		if q.PassOn {
			return c.passOn(ctx, n, q)
		}
		h := n.view.Load().replica(q.Shard)
		if h == nil {
			return out, errNotServing
		}
		epoch := h.Epoch()
		if !h.Serving() && !h.answersAnyway(q.Request) {
			return out, errNotServing
		}
		if out.Declined = q.IfSound && (!h.sound() || h.slow() && isUrgent(q.Request)); out.Declined {
			return out, nil
		}
		if out.Reply, err = serve(h, ctx, q.Request); h.Epoch() != epoch || q.Process != "" && !h.homes(q.Process) {
			return answered[Reply]{}, errNotServing
		}
		if refusal, ok := errors.AsType[*api.Error](err); ok {
			out.Refusal, out.Sound, err = refusal, h.sound(), nil
		}
		return out, err
	})
}

// answersAnyway reports whether a request suits a replica that is not serving.
func (h *held) answersAnyway(request any) bool {
	if r, ok := request.(tieRequest); ok {
		return r.suitsTie(h)
	}
	_, ok := request.(diskQuery)
	return ok
}

// isUrgent reports whether verdicts wait for a request, and any replica would answer it alike.
func isUrgent(request any) bool {
	switch request.(type) {
	case ferry.Request, ferry.Tracing, pageQuery:
		return true
	}
	return false
}

// ask tries the shard's replicas in turn, this node's first.
func (c shardCall[Request, Reply]) ask(ctx context.Context, n *Node, shard int, request Request) (Reply, error) {
	return c.try(ctx, n, addressed[Request]{Shard: shard, Request: request})
}

// askHome is ask for a process's home shard. The node must be routable.
func (c shardCall[Request, Reply]) askHome(ctx context.Context, n *Node, process string, request Request) (Reply, error) {
	return c.try(ctx, n, addressed[Request]{Shard: n.view.Load().layout.Home(process), Request: request, Process: process})
}

// unavailableError says that no replica gave a final answer.
type unavailableError struct{ cause *api.Error }

func (e unavailableError) Error() string { return e.cause.Error() }
func (e unavailableError) Unwrap() error { return e.cause }

// insist asks until a replica answers, which rides out an election or a move.
func (c shardCall[Request, Reply]) insist(ctx context.Context, n *Node, shard int, request Request) (Reply, error) {
	return persist(ctx, func() (Reply, error) { return c.ask(ctx, n, shard, request) })
}

// insistHome is insist for a process's home shard, and also rides out a split.
func (c shardCall[Request, Reply]) insistHome(ctx context.Context, n *Node, process string, request Request) (Reply, error) {
	if _, err := n.routable(ctx); err != nil {
		return *new(Reply), err
	}
	return persist(ctx, func() (Reply, error) { return c.askHome(ctx, n, process, request) })
}

func persist[Reply any](ctx context.Context, ask func() (Reply, error)) (Reply, error) {
	for began := time.Now(); ; {
		reply, err := ask()
		if !errors.As(err, new(unavailableError)) || time.Since(began) > electionWait || !ctxtime.Sleep(ctx, retryEvery) {
			return reply, err
		}
	}
}

// askAt asks a peer, or this node if there is none.
func (c shardCall[Request, Reply]) askAt(ctx context.Context, n *Node, p *peer, q addressed[Request]) (answered[Reply], error) {
	q.Mark = n.mark()
	if p == nil {
		return c.method.Call(ctx, n.calls, n.cfg.Address, q)
	}
	attempt, cancel := context.WithTimeout(ctx, c.patience+p.travel())
	defer cancel()
	attempt, stop := p.link.WhileLively(attempt)
	defer stop()
	out, err := c.method.Call(attempt, n.calls, p.address, q)
	n.hearMark(out.Mark)
	if err != nil && ctx.Err() == nil && !errors.As(err, new(transport.RemoteError)) {
		p.failed.Store(socktime.Now())
	}
	return out, err
}

// replicasOf lists whom to ask about a shard, best first. Nil is this node.
func (n *Node) replicasOf(shard int) (trusted []*peer) {
	v := n.view.Load()
	if v.roster == nil {
		return nil
	}
	if v.replica(shard) != nil {
		trusted = append(trusted, nil)
	}
	var suspects []*peer
	for _, id := range v.roster.Shards[shard].All() {
		switch p := v.peers[id]; {
		case p == nil || !p.link.State().Up:
		case p.suspect() || !p.link.State().Lively:
			suspects = append(suspects, p)
		default:
			trusted = append(trusted, p)
		}
	}
	return append(trusted, suspects...)
}

// travel is the time that a call may spend on the way: in dialling, in asking, and in the peer's own asking for a quorum.
func (p *peer) travel() time.Duration { return 5 * p.link.State().RoundTrip }

// roundTrip is the longest to another of the shard's replicas.
func (h *held) roundTrip() (longest time.Duration) {
	v := h.n.view.Load()
	if v.roster == nil || h.shard >= len(v.roster.Shards) {
		return 0
	}
	for _, id := range v.roster.Shards[h.shard].All() {
		if p := v.peers[id]; p != nil {
			longest = max(longest, p.link.State().RoundTrip)
		}
	}
	return longest
}

// briefly bounds a task that makes calls to any peers, and needs the given time if they are near.
func (n *Node) briefly(ctx context.Context, near time.Duration) (context.Context, context.CancelFunc) {
	var travel time.Duration
	for _, p := range n.view.Load().peers {
		travel = max(travel, p.travel())
	}
	return context.WithTimeout(ctx, near+travel)
}

func (p *peer) suspect() bool {
	failed := p.failed.Load()
	return failed != 0 && socktime.Now()-failed < int64(suspectFor)
}

// none is the request or reply of a call that needs none. gob refuses an empty struct.
type none bool

// handleCalls says what answers each call.
func (n *Node) handleCalls() {
	askNews.Handle(n.calls, n.answerNews)
	tellRoster.Handle(n.calls, n.hearRoster)
	askPledge.Handle(n.calls, n.pledge)
	askHealth.Handle(n.calls, n.tellHealth)
	askDigest.Handle(n.calls, n.tellDigest)
	askStanding.Handle(n.calls, n.tellStanding)
	tellBehind.Handle(n.calls, n.hearBehind)
	askSpare.Handle(n.calls, n.tellSpare)
	askSixth.Handle(n.calls, func(context.Context, none) (none, error) { return false, nil })
	tellSpending.Handle(n.calls, n.hearSpending)
	tokensCall.handle(n, (*held).tokens)
	changeTokenCall.handle(n, (*held).changeToken)
	askPrepare.Handle(n.calls, n.prepare)
	soundCall.handle(n, func(*held, context.Context, none) (none, error) { return false, nil })
	progressCall.handle(n, (*held).progress)
	wishCall.handle(n, (*held).wish)
	saveCall.handle(n, (*held).save)
	diskCall.handle(n, (*held).tellDisk)
	footprintCall.handle(n, (*held).tellFootprint)
	deliveredCall.handle(n, (*held).tellDelivered)
	backlogCall.handle(n, (*held).tellBacklogs)
	holdUpCall.handle(n, (*held).holdUp)
	syncCall.handle(n, (*held).sync)
	tieCall.handle(n, (*held).tellTied)
	positionCall.handle(n, (*held).position)
	chunkCall.handle(n, (*held).chunk)
	n.handlePast()
	placeCall.handle(n, (*held).place)
	endingCall.handle(n, (*held).ending)
	newestCall.handle(n, (*held).newest)
	ruleNamesCall.handle(n, (*held).ruleNames)
	runningCall.handle(n, (*held).running)
	pageCall.handle(n, (*held).page)
	summaryCall.handle(n, (*held).summary)
	rulesCall.handle(n, (*held).changeRules)
	surveyCall.handle(n, (*held).survey)
	holdCall.handle(n, (*held).tellFloor)
	fenceCall.handle(n, (*held).controlNews)
	sinceCall.handle(n, (*held).since)
	delaysCall.handle(n, (*held).delays)
	controlNewsCall.handle(n, (*held).controlNews)
	spreadCall.handle(n, (*held).takeRules)
	membersCall.handle(n, (*held).changeMembers)
	settledCall.handle(n, (*held).settled)
	removedCall.handle(n, (*held).removed)
	birthCall.handle(n, (*held).birth)
	strainCall.handle(n, (*held).strain)
	countCall.handle(n, (*held).count)
	fitCall.handle(n, (*held).fit)
	uncopiedCall.handle(n, (*held).tellUncopied)
	horizonCall.handle(n, (*held).tellHorizon)
	copyCall.handle(n, (*held).export)
	traceCall.handle(n, (*held).trace)
	silenceCall.handle(n, (*held).answerSilence)
	searchCall.handle(n, (*held).find)
	locateCall.handle(n, (*held).locate)
	retireCall.handle(n, (*held).retire)
	contestCall.handle(n, (*held).contest)
}

var copyCall = shardCall[ferry.Request, ferry.Reply]{"copy", slowWait}

func (h *held) fetchCopies(ctx context.Context, home int, q ferry.Request) (ferry.Reply, error) {
	fetch := func() (ferry.Reply, error) { return copyCall.through(h)(ctx, home, q) }
	if q.Once {
		return persist(ctx, fetch)
	}
	return fetch()
}

func (h *held) export(ctx context.Context, q ferry.Request) (ferry.Reply, error) {
	layout := h.n.view.Load().layout
	if !h.fresh() || layout == nil || layout.Shards != q.Shards {
		return ferry.Reply{}, errNotServing
	}
	if q.Fresh || q.Once && q.Round == 0 {
		if err := h.catchUp(ctx); err != nil {
			return ferry.Reply{}, err
		}
	}
	reply, err := h.exporter.Serve(ctx, h.Machine, layout, q)
	if !h.homes(slices.Collect(maps.Keys(q.Behind))...) || h.Machine.Descent().Shards > layout.Shards {
		return ferry.Reply{}, errNotServing
	}
	return reply, err
}

// traceCall has another name than the fifth release's, whose legs are not these.
var traceCall = shardCall[ferry.Tracing, []cause.Trail]{"legs", slowWait}

func (h *held) traceAt(ctx context.Context, shard int, q ferry.Tracing) ([]cause.Trail, error) {
	trace := func() ([]cause.Trail, error) { return traceCall.through(h)(ctx, shard, q) }
	if q.Fresh {
		return persist(ctx, trace)
	}
	return trace()
}

func (h *held) trace(ctx context.Context, q ferry.Tracing) ([]cause.Trail, error) {
	if !h.fresh() {
		return nil, errNotServing
	}
	if q.Fresh {
		if err := h.catchUp(ctx); err != nil {
			return nil, err
		}
	}
	return h.Machine.Trace(q.Legs)
}

var searchCall = shardCall[ferry.Search, ferry.Found]{"search", slowWait}

func (h *held) searchHome(ctx context.Context, home int, q ferry.Search) (ferry.Found, error) {
	return persist(ctx, func() (ferry.Found, error) { return searchCall.through(h)(ctx, home, q) })
}

func (h *held) find(ctx context.Context, q ferry.Search) (ferry.Found, error) {
	layout := h.n.view.Load().layout
	if layout == nil {
		return ferry.Found{}, errNotServing
	}
	if err := h.catchUp(ctx); err != nil {
		return ferry.Found{}, err
	}
	return ferry.Find(h.Machine, h.shard, layout, q), nil
}
