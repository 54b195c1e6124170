package reading

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/parallel"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// firstPageWait is how long Read waits for a page that is on its way.
const firstPageWait = 5 * time.Millisecond

// subscription merges the shards' verdicts. A predicate belongs to one shard at a time, so
// any interleaving keeps its order, if a shard is read only once its parent has been up to their split.
type subscription struct {
	d      *Desk
	tag    string
	filter api.Filter
	strand api.Strand
	feeds  []feed
	wake   chan struct{}
	checks <-chan time.Time
	// reading is the feed whose verdicts are being emitted, if any.
	reading *feed
	emitted emitted
	// bounded says that the reader wants only what was decided at Bound, and savedOnly that it cannot wait for that to be saved.
	bounded, savedOnly bool
}

// feed reads one shard, from this node's replica or from another node.
type feed struct {
	shard int
	after int64
	// eras are as the shard last gave them, or else as the cursor did.
	eras shard.Eras
	// skipsExpired lets the first read begin at the oldest verdict kept, if that is later.
	skipsExpired bool
	// unplaced is when the reader asked for "now", until a replica has caught up that can say what that was.
	unplaced time.Time
	// rejoins lets a place that a restore has lost give way to the first verdict since the restore.
	// trail has the eras that the reader knows for that.
	rejoins bool
	trail   []uint32
	// end is where a bounded reader stops.
	end int64
	// open says that all which its predicates published in other shards has been read.
	open bool
	// gate is the shard's Gate as of when the feed was placed.
	gate   uint64
	local  *SavedReader
	remote *puller
}

// Subscribe implements api.Backend.
func (d *Desk) Subscribe(after string, filter api.Filter) (api.Subscription, error) {
	v := d.cluster.View()
	if v.Roster == nil {
		return nil, api.Errorf(api.CodeNoQuorum, "%s", d.cluster.Obstacle())
	}
	s := &subscription{d: d, tag: v.tag(), filter: filter, wake: make(chan struct{}, 1), checks: time.Tick(d.checkEvery)}
	s.strand, s.filter.Strand = filter.Strand, api.Strand{}
	feeds, err := d.startingPoints(after)
	for _, f := range feeds {
		s.add(f)
	}
	if err == nil && s.strand.Of > 0 {
		if err = s.checkStrand(after, d.cluster.View().Roster); err != nil {
			s.Close()
		}
	}
	return s, err
}

func (s *subscription) add(f feed) {
	f.shard, f.end = len(s.feeds), math.MaxInt64
	if s.feeds = append(s.feeds, f); s.reads(f.shard) {
		s.attach(&s.feeds[f.shard])
	}
}

// follow adds the shards that have been split off since the subscription began.
func (s *subscription) follow(roster *placement.Roster) {
	for _, seats := range roster.Shards[len(s.feeds):roster.Born()] {
		s.add(feed{after: int64(seats.Gate()), gate: seats.Gate()})
	}
}

// heirOf returns a reader's place in a shard that is new to it, given its place in the parent.
func heirOf(parent int64, child placement.Seats) int64 {
	if parent < 0 {
		return parent
	}
	return int64(child.Gate())
}

// opens reports whether a feed may be read.
func (s *subscription) opens(f *feed, seats placement.Seats) bool {
	if f.open || seats.Split == nil {
		return true
	}
	parent := &s.feeds[seats.Split.Parent]
	return parent.open && parent.after >= int64(seats.Gate())
}

// regate follows a gate that has moved, as the parent has parted from a shard again. It moves
// the shard's feed if that is not yet open, and either's if it was put at the gate, and did not read up to it.
func (s *subscription) regate(f *feed, seats placement.Seats) {
	was := f.gate
	if f.gate = seats.Gate(); f.gate == was {
		return
	}
	for _, moved := range []*feed{&s.feeds[seats.Split.Parent], f} {
		if moved.putAt(was) || moved == f && !f.open {
			moved.after, moved.eras = int64(f.gate), nil
			s.pull(moved)
		}
	}
}

// awaitsRegate reports whether a feed that is past its shard's end was put at a gate which has yet to move.
func (f *feed) awaitsRegate(roster *placement.Roster) bool {
	return slices.ContainsFunc(roster.Shards, func(child placement.Seats) bool {
		return child.Split != nil && child.Split.Parent == f.shard && f.putAt(child.Gate())
	})
}

// isAhead knows errCursorAhead also when it comes from another node.
func isAhead(err error) bool {
	refusal, refused := errors.AsType[*api.Error](err)
	return refused && refusal.Code == errCursorAhead.Code
}

// feeds reports whether a reader at an ordinal should read this replica. One that has lost its
// leader, or is in a tie, still gives what is saved, but another may have more.
func (h Replica) feeds(after int64) bool {
	return (h.Serving() || h.Tied()) && !h.Health.Misgated() && !h.Health.Outpaced() && !h.Health.Trails() && h.follows(after) && (h.Health.Fresh() || after < int64(h.Saved()))
}

// follows is reached for a reader that may have read previews.
func (h Replica) follows(after int64) bool {
	return h.reached(after) || h.reached(0) && after <= int64(h.Machine.Verdicts().Previewed())
}

// attach reads from this node's replica whenever that is serving and keeps up. A cursor that it
// has not reached is left to a page, which finds out whether the replica lags or the cursor is ahead.
func (s *subscription) attach(f *feed) {
	h := s.d.cluster.Replica(f.shard)
	switch serving := h.Group != nil && h.feeds(f.after) && !h.Machine.Denies(uint64(f.after), f.era()); {
	case s.bounded && f.remote != nil:
	case serving && (f.local == nil || f.local.host.Group != h.Group):
		f.detach()
		f.after, f.skipsExpired = h.resume(f.after, f.skipsExpired), false
		f.eras = h.Machine.Eras()
		f.local = h.NewReader(f.after, s.filter, s.wake)
		if f.local.window = s.filter.Window; s.filter.Window.Empty() {
			f.local.log.AllowPreviews()
		}
	case !serving && f.remote == nil:
		s.pull(f)
	}
}

func (s *subscription) pull(f *feed) {
	f.detach()
	f.remote = s.d.pull(f.shard, PageQuery{After: f.after, Era: f.era(), SkipsExpired: f.skipsExpired, Rejoins: f.rejoins, Trail: f.trail, Filter: portable(s.filter), First: true, Latest: s.bounded && !s.savedOnly, SavedOnly: s.savedOnly}, s.wake)
}

func (f *feed) detach() {
	if f.local != nil {
		f.local.Close()
	}
	if f.remote != nil {
		f.remote.stop()
	}
	f.local, f.remote = nil, nil
}

// Bound implements api.Subscription. The replica that is read must itself be up to
// date, since another may have served the Sync. A remote one sees to that, and
// gives its end, with its first page.
func (s *subscription) Bound() {
	s.follow(s.d.cluster.View().Roster)
	s.bounded = true
	parallel.Map(len(s.feeds), func(shard int) bool {
		f := &s.feeds[shard]
		if f.local != nil && !s.savedOnly {
			if end, err := f.local.host.Health.SavedEnd(s.d.life); err == nil && f.local.sound() {
				f.end = end
				return false
			}
		}
		s.pull(f)
		return false
	})
}

// BoundToSaved implements api.Subscription.
func (s *subscription) BoundToSaved() {
	s.savedOnly = true
	s.Bound()
}

// Read implements api.Subscription.
func (s *subscription) Read(emit func(*verdict.Verdict)) (more bool, err error) {
	v := s.d.cluster.View()
	if v.blind() {
		time.Sleep(firstPageWait)
		return true, nil
	}
	coming, roster := false, v.Roster
	if s.strand.Of > 0 && s.outdated(roster) {
		return false, api.ErrRegroup
	}
	if all := emit; roster.Regated() {
		emit = func(next *verdict.Verdict) {
			if v.shows(s.reading.shard, uint64(s.reading.after), next.Predicate) {
				all(next)
			}
		}
	}
	if !s.bounded {
		s.follow(roster)
	}
	for i := range s.feeds {
		s.regate(&s.feeds[i], roster.Shards[i])
	}
	for i := range s.feeds {
		f := &s.feeds[i]
		if f.open = s.opens(f, roster.Shards[i]); !f.open || f.after >= f.end || !s.reads(i) {
			continue
		}
		var again bool
		s.reading, s.emitted.text = f, s.emitted.text[:0]
		if s.attach(f); f.local != nil {
			again, err = f.readLocal(emit)
			coming = coming || s.bounded && f.after < f.end
		} else {
			again, err = f.readRemote(s.bounded, emit)
			coming = coming || f.remote.behind && f.after < f.end
		}
		switch s.reading = nil; {
		case errors.Is(err, verdictlog.ErrClosed):
			// The replica is repairing itself, and will go on from the same verdict.
			coming = true
		case errors.Is(err, errUnplaced):
			s.placeLate(f)
			coming = true
		case errors.Is(err, verdictlog.ErrExpired):
			return false, errVerdictsExpired
		case isAhead(err) && f.awaitsRegate(roster):
			return false, api.Errorf(api.CodeNoQuorum, "shard %d is restored from before a split, and has yet to part again", f.shard)
		case err != nil:
			return false, fmt.Errorf("shard %d: %w", f.shard, err)
		}
		more = more || again && f.after < f.end
	}
	if coming && !more {
		select {
		case <-s.wake:
		case <-time.After(firstPageWait):
		}
	}
	return more || coming, nil
}

var errVerdictsExpired = api.Errorf(api.CodeExpired, "verdicts after that cursor have expired")

func (f *feed) readLocal(emit func(*verdict.Verdict)) (more bool, err error) {
	if !f.unplaced.IsZero() {
		return false, errUnplaced
	}
	r, first := f.local, true
	more, err = r.Read(func(v *verdict.Verdict) {
		f.eras = r.host.Machine.Eras()
		if f.after = r.after; first && f.end == math.MaxInt64 {
			r.host.Delivered(uint64(f.after))
		}
		first = false
		emit(v)
	})
	if errors.Is(err, verdictlog.ErrClosed) {
		f.detach()
	} else if r.after != f.after {
		f.after, f.eras = r.after, r.host.Machine.Eras()
	}
	return more, err
}

func (f *feed) readRemote(bounded bool, emit func(*verdict.Verdict)) (more bool, err error) {
	var p Page
	select {
	case p = <-f.remote.pages:
	default:
		return false, nil
	}
	if f.remote.behind = p.After < p.Last; p.err != nil {
		// A shard that is out of reach holds back no other shard's followers.
		if !bounded && f.remote.cluster.Unavailable(p.err) {
			return false, nil
		}
		return false, p.err
	}
	if !f.unplaced.IsZero() {
		return false, errUnplaced
	}
	if f.skipsExpired, f.eras = false, p.Eras; bounded {
		f.end = min(f.end, p.Last)
	}
	err = f.remote.batches.Read(p.Batch, func(ordinal uint64, v *verdict.Verdict) {
		f.after = int64(ordinal)
		emit(v)
	})
	if err == nil {
		f.after = p.After
	}
	return f.remote.behind && len(f.remote.pages) > 0, err
}

// Wait implements api.Subscription. It also returns now and then by itself, so
// that Read notices a shard that has moved.
func (s *subscription) Wait(ctx context.Context) error {
	select {
	case <-s.wake:
	case <-s.checks:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Close implements api.Subscription.
func (s *subscription) Close() {
	for i := range s.feeds {
		s.feeds[i].detach()
	}
}
