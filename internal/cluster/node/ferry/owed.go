package ferry

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Sessions bring the processes that the present and pending rules need. One that only older rules
// need may be saved at any later time, so the importer keeps asking the homes for such.
// Once it is copied, its predicates make it overdue whenever they lack more. When it has left
// it has none, and is asked for again.

const searchEvery = time.Second

// Search asks a home shard for the processes that older rules need.
type Search struct {
	For int
	copying.Owed
	// After is where the last search with these patterns ended.
	After Bookmark
	// Uncopied is how long ago the last search that succeeded began.
	Uncopied time.Duration
}

// Bookmark is a place in a shard's list of streams: how many come before it, and the last of them.
// A process that was passed over is thus found again when it restarts.
type Bookmark struct {
	Streams int
	Newest  event.Stream
}

// Found answers a Search.
type Found struct {
	Processes []string
	// Incarnations has the newest of each, and Left the time at which it left.
	Incarnations []uint64
	Left         []int64
	End          Bookmark
	// Losses are of the members that were forgotten before they could be found.
	Losses []entry.Loss
}

// keep drops the processes that are not wanted.
func (f *Found) keep(wanted func(process string) bool) {
	kept := Found{End: f.End}
	for i, process := range f.Processes {
		if wanted(process) {
			kept.Processes, kept.Incarnations, kept.Left = append(kept.Processes, process), append(kept.Incarnations, f.Incarnations[i]), append(kept.Left, f.Left[i])
		}
	}
	*f = kept
}

// Find is the home shard's side. The replica must be up to date.
func Find(home *shard.Machine, homeShard int, layout *placement.Layout, q Search) (found Found) {
	all := home.Streams()
	if len(all) > 0 {
		found.End = Bookmark{len(all), all[len(all)-1]}
	}
	if n := q.After.Streams; n > 0 && n <= len(all) && all[n-1] == q.After.Newest {
		all = all[n:]
	}
	times := map[string]int64{}
	maps.Copy(times, q.Names)
	match := func(process string, patterns map[string]int64) {
		for pattern, until := range patterns {
			group := rules.Rule{Over: rules.All, Patterns: []string{pattern}}
			if before, listed := times[process]; (!listed || before < until) && group.Includes(process) {
				times[process] = until
			}
		}
	}
	for _, stream := range all {
		process := stream.Process
		if layout.Home(process) != homeShard {
			continue
		}
		match(process, q.All)
		if layout.MayPair(q.For, process) {
			match(process, q.Pairs)
		}
	}
	found.Processes = home.BeganBefore(times)
	for _, info := range home.Describe(found.Processes) {
		found.Incarnations = append(found.Incarnations, info.Incarnation)
	}
	found.Left, found.Losses = home.LeftAt(found.Processes...), home.Losses(q.Uncopied)
	return found
}

// bookmarks remembers how far each home was searched under one version of the rules.
type bookmarks struct {
	mu      sync.Mutex
	version uint64
	of      map[int]Bookmark
}

func (b *bookmarks) get(version uint64, home int) Bookmark {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.version != version {
		return Bookmark{}
	}
	return b.of[home]
}

func (b *bookmarks) set(version uint64, home int, at Bookmark) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.version != version || b.of == nil {
		b.version, b.of = version, map[int]Bookmark{}
	}
	b.of[home] = at
}

// keepSearching copies what older rules need, until ctx ends.
func (im *Importer) keepSearching(ctx context.Context) {
	for ctxtime.Sleep(ctx, searchEvery) {
		if err := im.copyOwed(ctx); err != nil {
			im.Log.Debug("no answer about the processes of older rules", "error", err)
		}
	}
}

// copyOwed copies the processes that older rules need, and that the shard has never seen or saw leave.
func (im *Importer) copyOwed(ctx context.Context) error {
	layout, newest := im.Layout()
	version, began := im.Group.Machine.Rules().Version, time.Now()
	owed := im.Group.Machine.Owed()
	for process, until := range owed.Left {
		if !layout.Copies(im.Shard, process) {
			owed.Names[process] = until
		}
	}
	owed.Left = nil
	failures := make([]error, layout.Shards)
	var searches sync.WaitGroup
	for home := range layout.Shards {
		q := Search{im.Shard, owed, im.searched.get(version, home), im.repaid.atMost(home)}
		q.Names = maps.Clone(owed.Names)
		maps.DeleteFunc(q.Names, func(process string, _ int64) bool { return layout.Home(process) != home })
		searches.Go(func() {
			// A shard that has yet to take the newest rules does not know all that they leave behind.
			if failures[home] = im.search(ctx, version, home, q); failures[home] == nil && version >= newest {
				im.repaid.set(home, began)
			}
		})
	}
	searches.Wait()
	return errors.Join(failures...)
}

func (im *Importer) search(ctx context.Context, version uint64, home int, q Search) error {
	if home == im.Shard || len(q.Names)+len(q.Pairs)+len(q.All) == 0 {
		im.owesNothing.Store(home, version)
		return nil
	}
	im.owesNothing.Delete(home)
	found, err := im.Search(ctx, home, q)
	if err != nil {
		return err
	}
	if err := im.commitLosses(ctx, q.Owed, found.Losses); err != nil {
		return err
	}
	if err := im.meet(ctx, home, found); err != nil {
		return err
	}
	im.searched.set(version, home, found.End)
	return nil
}

// commitLosses publishes those that concern older rules here. Sessions bring the rest.
func (im *Importer) commitLosses(ctx context.Context, owed copying.Owed, losses []entry.Loss) error {
	layout, _ := im.Layout()
	losses = slices.DeleteFunc(losses, func(l entry.Loss) bool {
		judged := owed.AllRules[l.Rule] || owed.PairRules[l.Rule] && layout.OwnsBorder(im.Shard, l.Home)
		return !judged || layout.Gathers(l.Rule, im.Shard, l.Home)
	})
	if len(losses) == 0 {
		return nil
	}
	return im.Group.Commit(ctx, im.Group.Build(func(b *entry.Builder) {
		for _, l := range losses {
			b.Loss(l)
		}
	}), func(*shard.Outcome) {})
}

// meet copies those of the processes that are unseen. It does not wait for room, since history
// may be undecided for want of them. But a full shard takes no more of each than its beginning.
func (im *Importer) meet(ctx context.Context, home int, found Found) error {
	// A first round would add every other process that the home owes.
	q := Request{For: im.Shard, Session: rand.Uint64(), Round: 1, Once: true, Behind: im.unseen(found)}
	for len(q.Behind) > 0 {
		if err := im.round(ctx, home, &q); err != nil {
			return err
		}
		if im.Group.Machine.Usage().Full {
			unseen := im.unseen(found)
			maps.DeleteFunc(q.Behind, func(process string, _ Place) bool {
				_, lacked := unseen[process]
				return !lacked
			})
		}
	}
	if len(im.unseen(found)) > 0 {
		// The replica that gave the copies was behind the one that was searched.
		return errUnseen
	}
	return nil
}

var errUnseen = errors.New("some processes are yet to be copied")

// unseen lists those that the shard needs, and of which it has nothing, or takes to have left.
func (im *Importer) unseen(found Found) places {
	var processes []string
	var left []int64
	for i, info := range im.Group.Machine.Describe(found.Processes) {
		if info.Sealed && info.Incarnation < found.Incarnations[i] || !info.Sealed && info.Events == 0 {
			processes, left = append(processes, found.Processes[i]), append(left, found.Left[i])
		}
	}
	unseen := places{}
	for i, need := range im.needsOf(processes) {
		if !needless(need, left[i]) {
			unseen[processes[i]] = Place{Need: &need}
		}
	}
	return unseen
}
