// Package detect is the released form of judge/detect, on one core.
package detect

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// Config is what a Detector needs from its caller.
type Config struct {
	Rules   *rules.Set
	History track.History
	// Emit receives each verdict, which is valid only during the call.
	Emit func(*verdict.Verdict)
	// Owns, if set, selects the predicates that this detector judges.
	Owns func(rule string, processes []string) bool
	// Copied, if set, selects the processes whose events are saved elsewhere first. Their
	// silence here proves nothing, so only Seal and SealUnanswered give up on them.
	Copied func(process string) bool
}

// quantum bounds the work of a predicate that frames woke, so that one which is
// catching up does not delay the others. A unit is about one event judged.
const quantum = 1024

// Detector judges the predicates of one set of rules. It is not safe for
// concurrent use.
type Detector struct {
	config     Config
	store      *track.Store
	maxSilence time.Duration
	rules      []*rule
	// from is when the rules apply from, and retiredAt the end of the time that
	// retired predicates decided.
	from, retiredAt int64
	// front is the furthest that the patrol has seen a predicate decide.
	front   int64
	queries map[*track.Track]query
	// tenures and arrears are what older rules leave for late processes, oldest first.
	tenures []pastTenure
	arrears []arrear
	// owedUntil is past the end of every arrear. It spares most new processes a search.
	owedUntil int64
	// predicates is indexed by slot. A retired predicate leaves a nil.
	predicates []*predicate
	nextID     uint32
	// runnable has a bit for each slot.
	runnable []uint64
	// behind lists the slots with work left, and fed says that frames came since the last Step.
	behind   []int
	fed      bool
	pressure pressure
	// patrolled is the slot that the next Tick looks at first.
	patrolled int
	polling   polling

	// These follow from the above, and are rebuilt by Restore.
	watchers []watchers
	// wakeOn is indexed by slot. It spares rouse from reading the predicates.
	wakeOn     [][2]int32
	relayWaits []*predicate
	givenUp    map[*track.Track]bool
	vias       map[viaKey]*via

	hand hand
	wave []turn
	// resumed says that the next pass has predicates with much to do.
	resumed bool
	// worked is about how long the Step has taken, in units of work.
	worked int
}

// New returns a detector that has seen no events.
func New(config Config) *Detector {
	d := newDetector(config)
	d.install(config.Rules, math.MinInt64)
	return d
}

func newDetector(config Config) *Detector {
	return &Detector{
		config: config, maxSilence: config.Rules.MaxSilence, vias: map[viaKey]*via{}, retiredAt: math.MinInt64,
		front: math.MinInt64, queries: map[*track.Track]query{}, givenUp: map[*track.Track]bool{},
		store: track.NewStore(config.History, config.Rules.Epsilon),
	}
}

// AddAll saves all of each frame's events or none, and fills in their results. It passes the index of
// each that is saved to record, in order within a process, to be put in History.
func (d *Detector) AddAll(offers []track.Offer, record func(i int)) {
	d.fed = d.fed || len(offers) > 0
	d.store.AddKnown(offers, func(o *track.Offer) { d.rouse(o.Track, o.Track.Quiet(o.Pos)) })
	for i := range offers {
		if offers[i].Track != nil {
			record(i)
		}
	}
	for i := range offers {
		if o := &offers[i]; o.Track != nil {
			_ = d.store.Guard(func() {
				d.watchersOf(o.Track).absorb(d)
				d.welcome(o)
			})
		} else if !o.Done {
			if d.add(o); o.Track != nil {
				record(i)
			}
		}
	}
}

func (d *Detector) add(o *track.Offer) {
	if err := d.checkRoom(o.Frame.Process); err != nil {
		o.Result = track.Result{Status: track.Malformed, Err: err, NextSeq: 1}
		return
	}
	if d.store.Add(o); o.Track != nil {
		// A failure of History is kept, and Step reports it.
		_ = d.store.Guard(func() {
			if d.welcome(o); o.Pos == 0 {
				d.admit(o.Track)
			}
			d.wake(o.Track, o.Track.Quiet(o.Pos))
		})
	}
}

// Err returns the failure of History, if there was one.
func (d *Detector) Err() error { return d.store.Err() }

// Step does a bounded amount of work for each predicate that can advance, and
// reports whether any has more to do. After an error from History the detector
// is unusable.
//
// A predicate that is behind waits for a Tick, or a Step that follows no frames. The
// caller makes those when it has time to spare, so a few that are catching up cannot
// make all the others late.
func (d *Detector) Step() (more bool, err error) {
	d.catchUp(!d.fed)
	d.fed = false
	return len(d.behind) > 0 && d.Err() == nil, d.Err()
}

// StepOn is Step, and then up to extra more while a predicate is behind. It stops early
// if they prove dear, since the caller chose the number from cheaper ones.
func (d *Detector) StepOn(extra int) (more bool, err error) {
	more, err = d.Step()
	for worked := d.worked; more && extra > 0 && worked < extraWork; worked += d.worked {
		more, err = d.Step()
		extra--
	}
	return more, err
}

// live yields the predicates that have not retired.
func (d *Detector) live(yield func(*predicate) bool) {
	for _, p := range d.predicates {
		if p != nil && !yield(p) {
			return
		}
	}
}

// Process describes a process, if it has saved any event.
func (d *Detector) Process(name string) (track.Info, bool) {
	if t := d.store.Lookup(name); t != nil {
		return t.Info()
	}
	return track.Info{NextSeq: 1}, false
}
