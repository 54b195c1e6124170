package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/node/throttle"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/standing"
)

// A process may be judged in other shards than the one that saves it. So each node asks them all how far they are, and
// refuses for itself. That decides only what reaches the log. A shard that does not answer is left out.

const (
	// A node asks every calmEvery, and every strainedEvery while some rule is slow.
	calmEvery, strainedEvery = time.Second, 250 * time.Millisecond
	// The answer holds up a shard's judge, so each process in it puts off the next question by restPerProcess.
	restPerProcess = 20 * time.Microsecond
)

var backlogCall = shardCall[[]string, backlogs]{"backlogs", slowWait}

// backlogs are one shard's, under the rules that were asked about.
type backlogs struct {
	Slow []string
	Of   []standing.Backlog
}

func (h *held) tellBacklogs(_ context.Context, rules []string) (backlogs, error) {
	return backlogs{h.Machine.Slow(), h.Machine.Backlogs(rules)}, nil
}

// gate refuses the frames that could not be judged in time. The zero value is open.
type gate struct {
	closure atomic.Pointer[closure]

	mu sync.Mutex
	// refused has the last frame of each process that its shard has yet to be told of.
	refused map[string]event.Frame
}

type closure struct {
	throttle.Limits
	why string
}

// refusesFrame returns why, or nothing.
func (g *gate) refusesFrame(f *event.Frame) string {
	c := g.closure.Load()
	if c == nil || !c.Refuses(f) {
		return ""
	}
	g.note(*f)
	return c.why
}

// refusesRequest does likewise for an HTTP request.
func (g *gate) refusesRequest(frames []event.Frame) string {
	c := g.closure.Load()
	if c == nil || !c.RefusesRequest(frames) {
		return ""
	}
	g.note(frames...)
	return c.why
}

func (g *gate) note(frames ...event.Frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.refused == nil {
		g.refused = map[string]event.Frame{}
	}
	for _, f := range frames {
		g.refused[f.Process] = event.Frame{Stream: f.Stream, Seq: f.Seq, Count: f.Count}
	}
}

func (g *gate) takeRefused() (refused map[string]event.Frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	refused, g.refused = g.refused, nil
	return refused
}

// watchBacklogs keeps the gate up to date.
func (n *Node) watchBacklogs(ctx context.Context) {
	var gauge throttle.Gauge
	for pause := calmEvery; ctxtime.Sleep(ctx, pause); {
		asked := gauge.Rules()
		all := n.askBacklogs(ctx, asked)
		var next *closure
		if limits := gauge.Limits(all.Of, time.Now()); len(limits) > 0 {
			next = &closure{limits, fmt.Sprintf("the cluster is overloaded: these events could not be judged in time by the slow rules %q", firstOf(asked, 3))}
		}
		n.gate.closure.Store(next)
		gauge.NoteSlow(all.Slow, time.Now())
		if pause = calmEvery; len(gauge.Rules()) > 0 {
			pause = strainedEvery + restPerProcess*time.Duration(len(all.Of))
		}
	}
}

func (n *Node) askBacklogs(ctx context.Context, rules []string) (all backlogs) {
	layout := n.view.Load().layout
	if layout == nil {
		return all
	}
	ctx, cancel := n.briefly(ctx, slowWait)
	defer cancel()
	each := make([]backlogs, layout.Shards)
	inParallel(len(each), func(shard int) (err error) {
		each[shard], err = backlogCall.ask(ctx, n, shard, rules)
		return err
	})
	for _, b := range each {
		all = backlogs{append(all.Slow, b.Slow...), append(all.Of, b.Of...)}
	}
	return all
}

// HeldUp implements api.Backend.
func (n *Node) HeldUp(f event.Frame) { n.gate.note(f) }

// HeldUp implements ingest.Listener.
func (s sink) HeldUp(f event.Frame) { s.n.HeldUp(f) }

// excuseRefused keeps the refusals of the gate, and those for a token's rate, from being taken for silence.
func (n *Node) excuseRefused(ctx context.Context) {
	for ctxtime.Sleep(ctx, strainedEvery) {
		refused, layout := n.gate.takeRefused(), n.view.Load().layout
		if len(refused) == 0 || layout == nil {
			continue
		}
		byHome := make([][]event.Frame, layout.Shards)
		for process, f := range refused {
			byHome[layout.Home(process)] = append(byHome[layout.Home(process)], f)
		}
		n.tellHeldUp(ctx, byHome)
	}
}
