package cause_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

const (
	tick = 25 * time.Millisecond
	// A search says after so long which event it awaits.
	searchPatience = 500 * time.Millisecond
)

// shards is one judge for each home, or one for all. Questions are answered as a shard's leader would, a tick or more after they are raised.
type shards struct {
	t     *testing.T
	world *world
	homes map[byte]*coretest.Rig
	asker *coretest.Rig
	now   time.Duration
	open  []*search
	// newest has each process's incarnation.
	newest map[string]uint64
}

type search struct {
	cause.Leg
	began time.Duration
	// known is the event that the judge awaits already.
	known event.Stamp
}

func newShards(t *testing.T, w *world, several bool) *shards {
	s := &shards{t: t, world: w, homes: map[byte]*coretest.Rig{}, newest: map[string]uint64{}}
	for _, letter := range []byte("pqr") {
		config := w.config()
		if foreign := func(process string) bool { return process[0] != letter }; several {
			elsewhere := func(process string) bool { return foreign(process) && (letter != 'p' || !s.copies(process)) }
			config.Ownership, config.Ask = core.Ownership{Elsewhere: elsewhere, Copied: foreign}, s.ask
		} else if letter != 'p' {
			s.homes[letter] = s.asker
			continue
		}
		s.homes[letter] = coretest.NewRig(t, w.rules(), config)
		s.asker = s.homes['p']
	}
	return s
}

func (s *shards) copies(process string) bool { return s.world.copies && process == "q0" }

// holders lists the judges that get a process's events.
func (s *shards) holders(process string) []*coretest.Rig {
	if home := s.homes[process[0]]; s.copies(process) && home != s.asker {
		return []*coretest.Rig{home, s.asker}
	}
	return []*coretest.Rig{s.homes[process[0]]}
}

func (s *shards) ask(legs []cause.Leg) {
	for _, leg := range legs {
		s.begin(leg, event.Stamp{})
	}
}

func (s *shards) begin(leg cause.Leg, known event.Stamp) {
	if !slices.ContainsFunc(s.open, func(o *search) bool { return o.Question == leg.Question }) {
		s.open = append(s.open, &search{leg, s.now, known})
	}
}

// run plays a world. Now and then the judge restarts from its checkpoint, and its questions are lost.
func (s *shards) run(restartEvery time.Duration) []verdict.Verdict {
	w := s.world
	for events := w.bySaving(); s.now < theEnd; s.now += tick {
		for ; len(events) > 0 && events[0].saved <= s.now; events = events[1:] {
			for _, judge := range s.holders(events[0].Process) {
				judge.Put(coretest.FrameOf(events[0].Event))
			}
			s.newest[events[0].Process] = events[0].Incarnation
		}
		for _, name := range relays {
			for i := 0; s.now == sealing && w.senders[name].returns == int64(never) && i < len(s.holders(name)); i++ {
				s.holders(name)[i].Seal(name, coretest.T0+int64(sealing))
			}
		}
		s.open = slices.DeleteFunc(s.open, s.answer)
		s.asker.Tick(tick)
		if s.asker.Settle(); s.now%restartEvery == 0 {
			s.asker.Restore()
			s.open = nil
		}
		if s.now%(4*tick) == 0 {
			s.review()
		}
	}
	return s.asker.Verdicts
}

// review asks the first question that lacks each stream, and the rest if that gets further or they have no answer.
func (s *shards) review() {
	for _, list := range s.asker.Wants().Lists {
		legOf := func(w core.Want) cause.Leg { return cause.Leg{Question: *w.Question, Stamps: []event.Stamp{w.To}} }
		first := s.follow(&search{Leg: legOf(list[0]), known: list[0].Lacks})
		for _, want := range list {
			if want.Unanswered {
				s.begin(legOf(want), event.Stamp{})
			} else if !first.Awaited || first.Missing != list[0].Lacks {
				s.begin(legOf(want), want.Lacks)
			}
		}
	}
}

// answer reports whether a search is over.
func (s *shards) answer(o *search) bool {
	if s.now-o.began < s.world.roundTrip {
		return false
	}
	a := s.follow(o)
	if a.Awaited && s.now-o.began < searchPatience {
		return false
	}
	if !a.Awaited || a.Missing != o.known {
		s.asker.Answer([]cause.Answer{a})
	}
	return true
}

// follow takes a search's stamps to their homes, until none is left.
func (s *shards) follow(o *search) cause.Answer {
	a, stamps := cause.Answer{Question: o.Question}, slices.Clone(o.Stamps)
	for i := 0; i < len(stamps); i++ {
		home := stamps[i].Process[0]
		trails, err := s.homes[home].Trace([]cause.Leg{{Question: o.Question, Stamps: stamps[i : i+1]}})
		if err != nil {
			s.t.Fatal(err)
		}
		if trails[0].Yes {
			return cause.Answer{Question: o.Question, Yes: true}
		}
		a.Reached = append(a.Reached, trails[0].Reached...)
		for _, stamp := range slices.Concat(trails[0].Lost, trails[0].Unsaved) {
			bare := event.Stamp{Stream: stamp.Stream, Seq: stamp.Seq}
			switch covers := func(c event.Stamp) bool { return c.Stream == stamp.Stream && c.Seq >= stamp.Seq && !stamp.Full }; {
			case stamp.Process[0] != home:
				if !slices.Contains(stamps, stamp) && !slices.ContainsFunc(o.Covered, covers) {
					stamps = append(stamps, stamp)
				}
			case slices.Contains(trails[0].Lost, stamp) || s.newest[stamp.Process] > stamp.Incarnation:
				a.Lose([]event.Stamp{bare})
			case !a.Awaited || bare == o.known:
				a.Missing, a.Awaited = bare, true
			}
		}
	}
	return a
}
