package ferry

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
)

const (
	// lookEvery is how often the importer looks for new rules.
	lookEvery = 5 * time.Millisecond
	// One round brings no more than this fraction of the shard's limit.
	limitRounds = 32
	// restartPause follows a session that failed.
	restartPause = 20 * time.Millisecond
)

// Importer is the side of the shard that needs the frames.
type Importer struct {
	Shard int
	Group *host.Group
	// Layout returns the newest layout, with the version of its rules. Fetch, Ask
	// and Search call a replica of a home shard.
	Layout func() (*placement.Layout, uint64)
	Fetch  func(ctx context.Context, home int, q Request) (Reply, error)
	Ask    func(ctx context.Context, home int, q Inquiry) (Standing, error)
	Search func(ctx context.Context, home int, q Search) (Found, error)
	// Trace calls a replica of any shard, this one included.
	Trace func(ctx context.Context, shard int, q Tracing) ([]cause.Trail, error)
	Log   *slog.Logger

	// desk is set while Run takes questions.
	desk     atomic.Pointer[desk]
	answered atomic.Uint64
	progress progress
	searched bookmarks
	heard    hearings
	pace     pace
	// complete is of the sessions, and repaid of the searches for older rules.
	complete, repaid completions
	// owesNothing maps a home to the version of the rules under which there was nothing to search it for.
	owesNothing sync.Map
}

// places maps processes to where each should be copied from.
type places = map[string]Place

// Run keeps a session open with each shard that has something for this one, until
// ctx ends. One replica of the shard is enough to run it.
func (im *Importer) Run(ctx context.Context) {
	for ctx.Err() == nil {
		im.runUntilSplit(ctx)
	}
}

func (im *Importer) runUntilSplit(ctx context.Context) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	sessions.Go(func() { im.inquire(ctx) })
	sessions.Go(func() { im.keepSearching(ctx) })
	sessions.Go(func() { im.keepVouching(ctx) })
	sessions.Go(func() { im.keepAsking(ctx) })
	var seen *placement.Layout
	followed := map[int]bool{}
	for looks := time.Tick(lookEvery); ctx.Err() == nil; <-looks {
		layout, _ := im.Layout()
		if layout == seen {
			continue
		}
		if seen != nil && layout.Shards != seen.Shards {
			return
		}
		seen = layout
		for home := range im.needs() {
			if !followed[home] {
				followed[home] = true
				sessions.Go(func() { im.follow(ctx, home) })
			}
		}
	}
}

// needs lists every shard to copy from, with the processes that are known to be
// needed. While older rules still apply, that is any that has been copied before.
func (im *Importer) needs() map[int]places {
	layout, _ := im.Layout()
	byHome, older := map[int]places{}, im.olderRulesApply()
	for _, home := range layout.Sources(im.Shard) {
		of(byHome, home)
	}
	for _, process := range im.Group.Machine.Processes() {
		home, named := layout.Home(process), layout.Copies(im.Shard, process)
		if home != im.Shard && (named || older) {
			of(byHome, home)[process] = Place{Relay: !named}
		}
	}
	return byHome
}

// olderRulesApply reports whether the shard has time left to decide from before
// the newest rules, or has yet to take them.
func (im *Importer) olderRulesApply() bool {
	inForce := im.Group.Machine.Rules()
	_, newest := im.Layout()
	return inForce.Version != newest || inForce.Version > 1 && im.undecided().From <= inForce.Since
}

func of(byHome map[int]places, home int) places {
	if byHome[home] == nil {
		byHome[home] = places{}
	}
	return byHome[home]
}

// follow copies from one home shard until ctx ends.
func (im *Importer) follow(ctx context.Context, home int) {
	for ; ctx.Err() == nil; time.Sleep(restartPause) {
		q := Request{For: im.Shard, Session: rand.Uint64(), Behind: of(im.needs(), home)}
		var older []string
		for process, place := range q.Behind {
			if place.Relay {
				older = append(older, process)
			}
		}
		for {
			began := time.Now()
			im.awaitRoom(ctx)
			im.heard.put(&q)
			q.Uncopied = im.complete.atMost(home)
			if err := im.round(ctx, home, &q); err != nil {
				im.Log.Debug("copying starts again", "from", home, "error", err)
				break
			}
			im.heard.note(home, &q)
			im.complete.note(home, &q, began)
			time.Sleep(host.BatchEvery - time.Since(began))
			if len(older) > 0 && !im.olderRulesApply() {
				maps.DeleteFunc(q.Behind, func(_ string, p Place) bool { return p.Relay })
				q.Stop, older = older, nil
			}
		}
	}
}

// awaitRoom holds copies back while the shard is full, as the shard's own processes
// are. Those that would let history expire become overdue, and inquire brings them.
func (im *Importer) awaitRoom(ctx context.Context) {
	for im.Group.Machine.Usage().Full && ctx.Err() == nil {
		ctxtime.Sleep(ctx, restartPause)
	}
}

// round makes one request, commits the reply, and readies the next request.
func (im *Importer) round(ctx context.Context, home int, q *Request) error {
	// A round that brings nothing would not notice: it commits nothing.
	if err := ctx.Err(); err != nil {
		return err
	}
	layout, _ := im.Layout()
	q.Shards, q.Leads = layout.Shards, im.Group.Machine.Succession().Role == shard.Judging
	im.locate(q)
	began := time.Now()
	room := im.pace.room(home)
	if q.Room = room; im.Group.Machine.Usage().Limit > 0 {
		q.Room = int(min(uint64(room), max(im.Group.Machine.Usage().Limit/limitRounds, 1)))
	}
	reply, err := im.Fetch(ctx, home, *q)
	im.pace.note(home, room, time.Since(began), len(reply.Behind) > 0 && len(reply.Entries) > 0)
	if err != nil {
		return err
	}
	for len(reply.Entries)+len(reply.Behind) > 0 && (im.Group.LacksRules() || im.Group.Machine.Rules().Version < reply.Rules) {
		if !ctxtime.Sleep(ctx, lookEvery) {
			return ctx.Err()
		}
	}
	behind, brought := reply.Behind, map[string]bool{}
	for _, data := range reply.Entries {
		err := im.Group.Commit(ctx, data, func(o *shard.Outcome) {
			for i := range o.Results {
				if _, listed := q.Behind[o.Frames[i].Process]; listed && o.Results[i].Status == admission.Saved {
					brought[o.Frames[i].Process] = true
				}
				if r := &o.Results[i]; r.Status == admission.Skipped || r.Status == admission.Sealed && !q.Once || overlaps(&o.Frames[i].Frame, r) {
					behind = append(behind, o.Frames[i].Process)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	next := places{}
	for _, process := range behind {
		next[process] = q.Behind[process]
	}
	im.date(next)
	for process, place := range next {
		place.Print, place.follows = nil, brought[process]
		next[process] = place
	}
	q.Behind, q.Stop, q.Tap, q.rules = next, nil, reply.Tap, reply.Rules
	q.Round++
	return nil
}

// overlaps reports whether a frame was dropped as a duplicate, though its end is new.
func overlaps(f *event.Frame, r *admission.Result) bool {
	return r.Status == admission.Duplicate && f.Incarnation == r.Incarnation && f.Seq+uint64(f.Count) > r.NextSeq
}

// locate fills in how far the shard has each process that is behind.
func (im *Importer) locate(q *Request) {
	relays := false
	processes := slices.Collect(maps.Keys(q.Behind))
	for i, info := range im.Group.Machine.Describe(processes) {
		process, place := processes[i], q.Behind[processes[i]]
		if info.Events > 0 || info.Sealed {
			if info.Sealed && place.follows {
				// It has left since it was dated.
				place.Need = nil
			}
			place.Last, place.Sealed = Mark{info.Incarnation, info.NextSeq - 1}, info.Sealed
		}
		place.Undated = place.Need == nil
		q.Behind[process], relays = place, relays || place.Relay
	}
	if im.addPrints(q.Behind); relays {
		q.Undecided = im.undecided()
	}
}

// CatchUp copies all that the other shards had saved when it was called, answers the
// questions that this brings to light, and lets the detector decide what it can.
func (im *Importer) CatchUp(ctx context.Context) error {
	if err := im.copyOwed(ctx); err != nil {
		return err
	}
	_, version := im.Layout()
	_, err := im.copyAll(ctx, im.needs(), version)
	if err == nil {
		err = im.vouchAtOnce(ctx)
	}
	if err := cmp.Or(err, im.Group.Drain(ctx)); err != nil {
		return err
	}
	return im.answerAtOnce(ctx)
}

// copyAll copies from several homes at once, and reports whether each went by the given version of the rules.
func (im *Importer) copyAll(ctx context.Context, needs map[int]places, version uint64) (sameRules bool, _ error) {
	var otherRules atomic.Bool
	passes, ctx := errgroup.WithContext(ctx)
	for home, behind := range needs {
		passes.Go(func() error {
			im.awaitRoom(ctx)
			rules, err := im.copyUnder(ctx, home, behind)
			otherRules.CompareAndSwap(false, rules != version)
			return err
		})
	}
	err := passes.Wait()
	return !otherRules.Load(), err
}

// copyUnder copies all that a home has, and returns the version of the rules by which it chose processes.
func (im *Importer) copyUnder(ctx context.Context, home int, behind places) (rules uint64, err error) {
	q := Request{For: im.Shard, Session: rand.Uint64(), Once: true, Behind: behind}
	for err == nil && (q.Round == 0 || len(q.Behind) > 0) {
		if err = im.round(ctx, home, &q); q.Round == 1 {
			rules = q.rules
		}
	}
	return rules, err
}
