package detect_test

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/testload"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A saga is a short story of a few processes on perfect clocks. Each of its mishaps is drawn by
// itself, so that every mixture of them comes up: closes, crashes, retirements, silence, tied times,
// late arrivals, changes of rules that may be pending, and bystanders that make the group a large one.

var sagaSeeds = flag.Uint64("sagas", testload.Seeds(400), "stories of members that come and go")

const sagaEpsilon = 5 * ms

// perils says what may happen in a saga.
type perils struct{ closes, crashes, retires, silence, ties, late, changes, regroups, pending bool }

// charter is a version of the rules. A pattern names the processes whose names begin with one of initials.
type charter struct {
	from, free int64
	listed     []string
	initials   string
	// wide makes it an `all` rule, and other adds a rule that concerns nobody.
	wide, other bool
	// restarts says that it replaces one from the same time, under which a predicate has already ended.
	restarts bool
}

func (c *charter) names(process string) bool {
	return slices.Contains(c.listed, process) || strings.Contains(c.initials, process[:1])
}

type saga struct {
	*rig
	perils
	rng *rand.Rand
	// expires lets go of all the history and names that it can. closed says that nobody is waited for any more.
	restless, expires, closed bool
	// span is about how long the actors go on changing.
	span           int64
	actors, extras []string
	charters       []charter
	stays          map[string][]stay
	// runs holds each process's incarnations.
	runs   map[string][]event.Range
	unsent map[string][]*event.Event
	// givenUp lists the processes that were, and diary says what was done.
	givenUp map[string]bool
	diary   []string
	// holds makes each change wait in a hold, which the rules that it leaves alone are exempt from. coming ends the one in force.
	holds  bool
	coming func()
	// noted counts the verdicts in the diary.
	noted int
}

func (s *saga) note(format string, args ...any) {
	s.diary = append(s.diary, fmt.Sprintf(format, args...))
}

func (s *saga) chance(n int) bool { return s.rng.IntN(n) == 0 }

func (s *saga) draw(below int64) int64 {
	if at := s.rng.Int64N(below); !s.ties {
		return at
	}
	return s.rng.Int64N(below/ms+1) * ms
}

func (s *saga) drawGroup(c *charter) {
	c.listed, c.initials = nil, ""
	style := s.rng.IntN(5)
	for i, actor := range s.actors {
		switch {
		case i > 1 && s.chance(4):
		case style == 0 || style == 1 && s.chance(2):
			c.listed = append(c.listed, actor)
		default:
			c.initials += actor
		}
	}
	if c.initials != "" {
		c.initials += "x"
	} else {
		c.listed = append(c.listed, s.extras...)
	}
}

func (s *saga) source(c *charter) string {
	group, over, when := slices.Clone(c.listed), "pairs", "a.ch == b.ch && a.ch"
	if c.initials != "" {
		group = append(group, "'["+c.initials+"]*'")
	}
	if c.wide {
		if over, when = "all", "p.ch"; c.initials != "" {
			over += fmt.Sprint(", size: ", len(s.actors))
		}
	}
	text := fmt.Sprintf("epsilon: 5ms\nrules:\n  - {name: r, over: %s, processes: [%s], when: %s != %d}\n", over, strings.Join(group, ", "), when, c.free)
	if c.other {
		text += "  - {name: other, over: all, processes: [z], when: p.ch == 1}\n"
	}
	return text
}

// write adds an event to those that a process will send.
func (s *saga) write(process string, at int64, parts ...func(*event.Event)) *event.Event {
	ev := s.draft(process, 0, append(parts, func(ev *event.Event) { ev.Time = t0 + at })...)
	s.unsent[process] = append(s.unsent[process], ev)
	if ev.Seq == 1 {
		s.runs[process] = append(s.runs[process], event.Range{Lo: ev.Time, Hi: ev.Time})
		return ev
	}
	s.runs[process][len(s.runs[process])-1].Hi, s.stays[process][len(s.stays[process])-1].to = ev.Time, ev.Time
	return ev
}

func (s *saga) tune(process string, at, channel int64, parts ...func(*event.Event)) {
	ev := s.write(process, at, append(parts, ch(channel))...)
	s.stays[process] = append(s.stays[process], stay{stayName(ev.Stream, ev.Seq), ev.Time, ev.Time, channel})
}

// end is a time by which every process that has not left has said that it goes on.
func (s *saga) end() int64 { return s.span + 1000*ms }

func (s *saga) goesOn(process string) bool { return s.streams[process].Time >= t0+s.end() }

func (s *saga) writeLife(process string) {
	times := make([]int64, 2+s.rng.IntN(9))
	for i := range times {
		times[i] = s.draw(s.span)
	}
	slices.Sort(times)
	s.tune(process, times[0], s.rng.Int64N(3))
	running := true
	for _, at := range times[1:] {
		switch last := s.streams[process].Time - t0; {
		case !running:
			if s.chance(2) {
				at = min(at, last+s.draw(5*sagaEpsilon))
			}
			s.tune(process, at, s.rng.Int64N(3), restarted)
			running = true
		case s.closes && s.chance(3):
			s.write(process, at, ends)
			running = false
		case s.crashes && s.chance(3):
			s.write(process, at)
			running = false
		default:
			s.tune(process, at, s.rng.Int64N(3))
		}
	}
	if running {
		s.write(process, s.end())
	}
}

func (s *saga) deliver(process string, n int) {
	offers := make([]track.Offer, n)
	for i := range offers {
		offers[i].Frame = new(frameOf(s.unsent[process][i]))
	}
	s.offerAll(offers)
	for i, ev := range s.unsent[process][:n] {
		if offers[i].Status != track.Saved {
			s.Fatalf("%s/%d: %+v", process, ev.Seq, offers[i].Result)
		}
		if process[0] != 'x' || process == "x0" {
			s.note("%s at %s, last %v", stayName(ev.Stream, ev.Seq), sagaTime(ev.Time), ev.Last)
		}
	}
	s.unsent[process] = s.unsent[process][n:]
}

// deliverSome sends the events that are due first, or else some of an actor that gets ahead of the others.
func (s *saga) deliverSome(waiting []string) {
	process := slices.MinFunc(waiting, func(a, b string) int { return int(s.unsent[a][0].Time - s.unsent[b][0].Time) })
	if s.late {
		process = waiting[s.rng.IntN(len(waiting))]
	}
	switch {
	case process == "x0":
		for _, extra := range s.extras {
			s.deliver(extra, 1)
		}
	case s.late:
		s.deliver(process, min(1+s.rng.IntN(3), len(s.unsent[process])))
	default:
		s.deliver(process, 1)
	}
}

// retire gives up on a process, unless that would refuse some of its events.
func (s *saga) retire(process string) {
	if left := s.unsent[process]; len(left) > 0 && left[0].Seq == 1 || len(left) == 0 && !s.goesOn(process) {
		s.note("retire %s", process)
		s.Retire(process)
		s.givenUp[process] = true
	}
}

func (s *saga) change() {
	c := s.charters[len(s.charters)-1]
	switch n := s.rng.IntN(4); {
	case n == 0 && s.chance(4):
		c.wide = !c.wide
	case n == 0:
		c.free = s.rng.Int64N(3)
	case n < 3 && s.regroups:
		s.drawGroup(&c)
	default:
		c.other = !c.other
	}
	from := int64(0)
	if s.pending && s.chance(4) {
		from = 10 * s.end()
	} else if s.pending {
		from = s.rng.Int64N(s.span)
	}
	if s.holds {
		s.hold(c, from-1)
	} else {
		s.enact(c, from-1)
	}
}

func (s *saga) enact(c charter, from int64) {
	s.config.Rules = parse(s, s.source(&c))
	c.from = s.SetRules(s.config.Rules, t0+from)
	c.restarts = slices.ContainsFunc(s.verdicts, func(v *verdict.Verdict) bool { return v.Ended && v.To == c.from })
	s.charters = append(slices.DeleteFunc(s.charters, func(old charter) bool { return old.from >= c.from }), c)
	s.note("from %s: %s", sagaTime(c.from), s.source(&c))
}

func (s *saga) wait(d time.Duration) {
	s.note("%v pass", d)
	s.Tick(d)
}

// step follows each thing that happens.
func (s *saga) step() {
	if s.settle(); s.expires && s.coming == nil {
		s.expire()
		s.forget(0)
	}
	if s.restless {
		s.restore()
	}
	s.noteVerdicts()
	if missing := s.MissingPairs(); len(missing) > 0 {
		s.fail("nothing judges %v", missing)
	}
}

func blankSaga(seed uint64) *saga {
	return &saga{
		rng: rand.New(rand.NewPCG(seed, 23)), stays: map[string][]stay{}, runs: map[string][]event.Range{},
		unsent: map[string][]*event.Event{}, givenUp: map[string]bool{},
	}
}

func newSaga(t *testing.T, seed uint64) *saga {
	s := blankSaga(seed)
	m := &s.perils
	for _, mishap := range []*bool{&m.closes, &m.crashes, &m.retires, &m.silence, &m.ties, &m.late, &m.changes, &m.regroups, &m.pending} {
		*mishap = !s.chance(3)
	}
	first := charter{from: math.MinInt64, free: s.rng.Int64N(3), wide: s.chance(4)}
	s.actors, s.span = cast[:2+s.rng.IntN(3)], []int64{15, 50, 200, 3000, 20_000}[s.rng.IntN(5)]*ms
	// A group of pairs is large above 16, and that of an `all` rule above 64.
	extras := []int{0, 0, 0, 14, 15, 17}[seed%6]
	if first.wide {
		extras = map[uint64]int{1: 15, 3: 61, 5: 63}[seed%12]
	}
	for i := range extras {
		s.extras = append(s.extras, fmt.Sprint("x", i))
	}
	s.drawGroup(&first)
	s.rig, s.charters = newRig(t, s.source(&first)), []charter{first}
	s.expires = seed%7 == 0
	s.note("%+v\n%s", s.perils, s.source(&first))
	for _, actor := range s.actors {
		s.writeLife(actor)
	}
	for i, extra := range s.extras {
		s.tune(extra, 0, int64(100+i))
		for _, at := range []int64{s.span / 4, s.span / 2, s.span * 3 / 4, s.span, s.end()} {
			s.write(extra, at)
		}
	}
	return s
}

func (s *saga) play() {
	senders := slices.Concat(s.actors, s.extras[:min(len(s.extras), 1)])
	for changes := 4; ; s.step() {
		waiting := slices.DeleteFunc(slices.Clone(senders), func(process string) bool { return len(s.unsent[process]) == 0 })
		switch n := s.rng.IntN(20); {
		case s.coming != nil && (len(waiting) == 0 || n == 8 || n == 9):
			s.coming()
		case len(waiting) == 0:
			s.close()
			return
		case n < 4 && s.retires:
			s.retire(s.actors[s.rng.IntN(len(s.actors))])
		case n >= 4 && n < 7 && s.silence:
			s.wait(time.Duration(s.draw(s.span / 2)))
		case n == 7:
			s.wait(time.Second)
		case n >= 8 && n < 10 && s.changes && changes > 0:
			changes--
			s.change()
		default:
			s.deliverSome(waiting)
		}
	}
}

// close lets every wait run out. The pairs of those that go on must not need the others to be given up on.
func (s *saga) close() {
	idle := func() {
		for range 8 {
			s.Tick(time.Second)
			s.step()
		}
	}
	idle()
	s.audit()
	for _, actor := range s.actors {
		s.retire(actor)
	}
	if idle(); s.Retrials() > 0 {
		s.fail("a gap is still being searched")
	}
	s.closed = true
}

func (s *saga) expectSame(replica *saga) {
	if !reflect.DeepEqual(s.verdicts, replica.verdicts) || !bytes.Equal(s.Checkpoint(nil), replica.Checkpoint(nil)) {
		s.fail("the replicas differ")
	}
}

func TestMembersThatOverlapAreJudgedOnceWhateverBefallsThem(t *testing.T) {
	skipIfShort(t)
	// These once failed.
	seeds := []uint64{3572, 4144, 15468, 17217, 25557, 27144, 4185, 4186}
	for seed := range *sagaSeeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSaga(t, seed)
			s.play()
			if s.audit(); seed%5 > 0 {
				return
			}
			restless := newSaga(t, seed)
			restless.restless = true
			restless.play()
			s.expectSame(restless)
		})
	}
}
