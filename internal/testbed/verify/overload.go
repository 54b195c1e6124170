package verify

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/testbed/towers"
	"github.com/skewmon/skewmon/internal/testbed/verify/faultydisk"
)

const (
	// overloadPace multiplies the towers' rate, and overloadSync slows every
	// disk, so that the cluster holds less than is offered on any machine.
	overloadPace = 3
	overloadSync = 400 * time.Millisecond
	// Flooders are senders that no rule names. Each posts floodEvents large
	// events at a time, without a pause.
	flooders    = 96
	floodEvents = 64
	floodBytes  = 15 << 10
)

// postOnce offers a batch to the cluster, and counts an explicit refusal.
func postOnce(ctx context.Context, c *client.Client, lines []byte, found *findings) error {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	err := c.Call(ctx, http.MethodPost, "/v1/events", lines, nil)
	if isOverload(err) {
		found.checked(P6, 1)
	}
	return err
}

func isOverload(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code.HTTPStatus() == http.StatusTooManyRequests
}

func (in *injection) overload() (string, error) {
	defer in.timeline.begin(overloaded, everyone)()
	reachable := in.timeline.begin(unreachable, everyone)
	defer reachable()
	_, _, err := in.setDisks(faultydisk.Condition{SyncDelay: overloadSync}, in.allNodes()...)
	in.load.fleet.SetPace(overloadPace)

	ctx, stop := context.WithCancel(in.ctx)
	var running sync.WaitGroup
	var refusals atomic.Int64
	floods := make([]expectation, flooders)
	incarnation := uint64(towers.Now())
	for i := range floods {
		floods[i].Stream = event.Stream{Process: fmt.Sprint(in.prefix, "flooder-", i), Incarnation: incarnation}
		running.Go(func() { in.flood(ctx, i, &floods[i], &refusals) })
	}
	effect, unconfirmed := in.counted("%d requests were refused as overload", refusals.Load)
	stop()
	running.Wait()
	in.load.fleet.SetPace(1)
	_, _, mendErr := in.setDisks(faultydisk.Condition{}, in.allNodes()...)
	// The overload lasts for as long as the senders' backlog is being refused.
	in.awaitSaved(in.ctx)
	reachable()
	for i := range floods {
		in.checkFlood(i, &floods[i])
	}
	return effect, errors.Join(err, unconfirmed, mendErr)
}

// flood posts to one node, and notes in saved what is acknowledged.
func (in *injection) flood(ctx context.Context, node int, saved *expectation, refusals *atomic.Int64) {
	state, _ := event.NewState(event.Field{Name: "padding", Value: event.Value{Kind: event.String, Text: strings.Repeat("x", floodBytes)}}) // It is within the limit.
	ev := event.Event{Stream: saved.Stream, Time: int64(saved.Incarnation), HasState: true, State: state}
	var lines []byte
	for ctx.Err() == nil {
		for ev.Seq < uint64(saved.last)+floodEvents {
			ev.Seq++
			lines = jsonl.AppendEvent(lines, &ev)
		}
		switch err := postOnce(ctx, in.nodeClients[node%len(in.addresses)], lines, in.findings); {
		case err == nil:
			saved.first, saved.last, lines = uint32(ev.Seq), uint32(ev.Seq), nil
		case client.Final(err):
			in.findings.broken(P6, "%s is acknowledged up to %d, but its next batch was refused for good: %v", ev.Process, saved.last, err)
			return
		case isOverload(err):
			refusals.Add(1)
			fallthrough
		default:
			ctxtime.Sleep(ctx, 5*pollEvery)
		}
	}
}

func (in *injection) checkFlood(node int, want *expectation) {
	var err error
	answered := want.last == 0 || waitFor(in.ctx, recoveryLimit, func() bool {
		node++
		err = in.fetch(in.ctx, node%len(in.addresses), want)
		_, lost := errors.AsType[*missingError](err)
		return err == nil || lost
	})
	if err != nil && (answered || in.ctx.Err() == nil) {
		in.findings.broken(P6, "%s was acknowledged up to %d under overload, but %v", want.Process, want.last, err)
	}
}
