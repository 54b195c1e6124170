package ferry

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/node/host"
	"github.com/skewmon/skewmon/internal/placement"
	"github.com/skewmon/skewmon/internal/shard"
	"github.com/skewmon/skewmon/internal/track"
)

const (
	// lookEvery is how often the importer looks for relays that are newly wanted.
	lookEvery = 10 * time.Millisecond
	// restartPause follows a session that failed.
	restartPause = 20 * time.Millisecond
)

// Importer is the side of the shard that needs the frames.
type Importer struct {
	Shard int
	Group *host.Group
	// Layout returns the newest layout, and Fetch asks a replica of a home shard.
	Layout func() *placement.Layout
	Fetch  func(ctx context.Context, home int, q Request) (Reply, error)
	Log    *slog.Logger
}

// places maps processes to where each should be copied from.
type places = map[string]Place

// Run keeps a session open with each shard that has something for this one, until
// ctx ends. One replica of the shard is enough to run it.
func (im *Importer) Run(ctx context.Context) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	var seen *placement.Layout
	relays := map[int]chan places{}
	for looks := time.Tick(lookEvery); ctx.Err() == nil; <-looks {
		layout := im.Layout()
		needs := im.wanted(layout, im.lacks)
		if layout != seen {
			needs, seen = im.needs(layout), layout
		}
		for home, wanted := range needs {
			if relays[home] == nil {
				news := make(chan places, 1)
				relays[home] = news
				sessions.Go(func() { im.follow(ctx, home, news) })
				continue
			}
			select {
			case relays[home] <- wanted:
			default:
			}
		}
	}
}

// wanted lists, by home shard, the wanted relays that pass the test.
func (im *Importer) wanted(layout *placement.Layout, test func(process string) bool) map[int]places {
	byHome := map[int]places{}
	for _, stamp := range im.Group.Machine.Wanted() {
		if home := layout.Home(stamp.Process); home != im.Shard && test(stamp.Process) {
			of(byHome, home)[stamp.Process] = cmp.Or(im.place(stamp.Process), Place{stamp.Incarnation, stamp.Seq, true})
		}
	}
	return byHome
}

// needs lists every shard to copy from, with the place of each known process.
func (im *Importer) needs(layout *placement.Layout) map[int]places {
	byHome := im.wanted(layout, im.lacks)
	for _, home := range layout.Sources(im.Shard) {
		of(byHome, home)
	}
	for _, process := range im.Group.Machine.Processes() {
		if home := layout.Home(process); home != im.Shard {
			of(byHome, home)[process] = im.place(process)
		}
	}
	return byHome
}

func of(byHome map[int]places, home int) places {
	if byHome[home] == nil {
		byHome[home] = places{}
	}
	return byHome[home]
}

func (im *Importer) place(process string) Place {
	if info, ok := im.Group.Machine.Process(process); ok {
		return Place{Incarnation: info.Incarnation, Seq: info.NextSeq - 1}
	}
	return Place{}
}

func (im *Importer) lacks(process string) bool { return im.place(process) == Place{} }

// follow copies from one home shard until ctx ends.
func (im *Importer) follow(ctx context.Context, home int, relays <-chan places) {
	for ; ctx.Err() == nil; time.Sleep(restartPause) {
		q := Request{For: im.Shard, Session: rand.Uint64(), Behind: im.needs(im.Layout())[home]}
		asked := map[string]bool{}
		for {
			began := time.Now()
			if err := im.round(ctx, home, &q); err != nil {
				im.Log.Debug("copying starts again", "from", home, "error", err)
				break
			}
			time.Sleep(host.BatchEvery - time.Since(began))
			select {
			case wanted := <-relays:
				for process, place := range wanted {
					if place.Wanted && !asked[process] && im.lacks(process) {
						q.Behind[process], asked[process] = place, true
					}
				}
			default:
			}
		}
	}
}

// round makes one request, commits the reply, and readies the next request.
func (im *Importer) round(ctx context.Context, home int, q *Request) error {
	for _, place := range q.Behind {
		if place.Wanted {
			q.Horizon = im.Group.Machine.Horizon()
			break
		}
	}
	reply, err := im.Fetch(ctx, home, *q)
	if err != nil {
		return err
	}
	behind := reply.Behind
	for _, data := range reply.Entries {
		err := im.Group.Commit(ctx, data, func(o *shard.Outcome) {
			for i := range o.Results {
				if o.Results[i].Status == track.Skipped {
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
		next[process] = cmp.Or(im.place(process), q.Behind[process])
	}
	q.Behind = next
	q.Round++
	return nil
}

// CatchUp copies all that the other shards had saved when it was called, then the
// relays that this brings to light, and lets the detector decide what it can.
func (im *Importer) CatchUp(ctx context.Context) error {
	layout, copied := im.Layout(), map[string]bool{}
	for needs := im.needs(layout); ; {
		passes, passCtx := errgroup.WithContext(ctx)
		for home, behind := range needs {
			for process := range behind {
				copied[process] = true
			}
			passes.Go(func() error { return im.copyOnce(passCtx, home, behind) })
		}
		if err := cmp.Or(passes.Wait(), im.Group.Drain(ctx)); err != nil {
			return err
		}
		if needs = im.wanted(layout, func(process string) bool { return !copied[process] }); len(needs) == 0 {
			return im.Group.Drain(ctx)
		}
	}
}

func (im *Importer) copyOnce(ctx context.Context, home int, behind places) error {
	q := Request{For: im.Shard, Session: rand.Uint64(), Once: true, Behind: behind}
	for q.Round == 0 || len(q.Behind) > 0 {
		if err := im.round(ctx, home, &q); err != nil {
			return err
		}
	}
	return nil
}
