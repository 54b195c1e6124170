package pairs_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// A crowd is a generated story of processes that join, leave, crash, return and fall silent. It knows the true time of everything.

const (
	ms      = coretest.Ms
	t0      = coretest.T0
	epsilon = 5 * ms
	// length is how long a story lasts.
	length = 6000 * ms
)

// state has no fields if it is broken.
type state struct {
	ch, want int64
	broken   bool
}

// form is a kind of condition, and the same in Go.
type form struct {
	name, when string
	holds      func(a, b state) bool
}

var forms = []form{
	{"equal", "a.ch == b.ch", func(a, b state) bool { return a.ch == b.ch }},
	{"crossed", "a.ch == b.want", func(a, b state) bool { return a.ch == b.want }},
	{"band", "math.abs(a.ch - b.ch) < 2", func(a, b state) bool { return max(a.ch-b.ch, b.ch-a.ch) < 2 }},
	{"keyed band", "a.want % 2 == b.want % 2 && a.ch - b.ch < 3 && b.ch - a.ch < 3", func(a, b state) bool { return a.want%2 == b.want%2 && max(a.ch-b.ch, b.ch-a.ch) < 3 }},
	{"shared", "sets.intersects(a.keys, b.keys)", func(a, b state) bool { return a.ch == b.ch || a.ch == b.want || a.want == b.ch || a.want == b.want }},
	{"item", "a.ch in b.keys", func(a, b state) bool { return a.ch == b.ch || a.ch == b.want }},
	{"general", "a.ch + b.want == 7 || a.ch * b.ch == 12", func(a, b state) bool { return a.ch+b.want == 7 || a.ch*b.ch == 12 }},
}

// spell is a time for which a process truly had a state, or an unknown one.
type spell struct {
	event.Range
	state
	known  bool
	stream event.Stream
	seq    uint64
}

type process struct {
	name   string
	spells []spell
	// stays are the times for which it is a member if a pattern names it. left says whether the last one ended with `last`.
	stays []event.Range
	left  bool
	// strayed has the times at which its clock was far out.
	strayed []event.Range
}

// arrival is a frame, and when it is saved.
type arrival struct {
	at    int64
	frame event.Frame
}

type crowd struct {
	seed  uint64
	vague int64
	form
	// sided divides the group into a and b, which overlap. listed names its members one by one.
	sided, listed bool
	processes     []*process
	arrivals      []arrival
	random        *rand.Rand
	// versions lists the changes of rules that have applied, if the first version does not have every pair.
	versions []version
	// meddle, if set, is called after each frame that is judged as it arrives.
	meddle func(r *coretest.Rig, frame int)
}

// version selects some of a crowd's pairs from a label on.
type version struct {
	from int64
	has  map[[2]*process]bool
}

// ruled returns the times for which the rules have a pair.
func (c *crowd) ruled(pair [2]*process) (times []event.Range) {
	if c.versions == nil {
		return []event.Range{{Lo: t0 - length, Hi: t0 + 10*length}}
	}
	for i, v := range c.versions {
		r := event.Range{Lo: v.from, Hi: t0 + 10*length}
		if i+1 < len(c.versions) {
			r.Hi = c.versions[i+1].from
		}
		if v.has[pair] {
			times = append(times, r)
		}
	}
	return kernel.Union(times)
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func newCrowd(seed uint64) *crowd { return newVagueCrowd(seed, 0) }

// newVagueCrowd returns one in which some frames' bounds are wider, by up to so much.
func newVagueCrowd(seed uint64, vague int64) *crowd {
	random := rand.New(rand.NewPCG(seed, 7))
	c := &crowd{seed: seed, vague: vague, form: forms[seed%uint64(len(forms))], sided: random.IntN(3) == 0, listed: random.IntN(4) == 0, random: random}
	channels, troubled := pick[int64](random, 6, 20, 60), random.IntN(4) > 0
	for i := range 2 + random.IntN(8) {
		p := &process{name: fmt.Sprint("p", i)}
		c.processes = append(c.processes, p)
		c.live(p, channels, troubled)
	}
	slices.SortStableFunc(c.arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return c
}

// sender is a process while its story is drawn.
type sender struct {
	*crowd
	*process
	event.Event
	encoder event.Encoder
	// offset is its clock's, and frames take lag to arrive, but none does before silentUntil.
	offset, lag, silentUntil int64
}

// live draws all that a process does.
func (c *crowd) live(p *process, channels int64, troubled bool) {
	random := c.random
	s := &sender{crowd: c, process: p, offset: random.Int64N(3*ms) - 3*ms/2, lag: pick(random, 0, 0, 0, 30*ms, 700*ms)}
	pace, good := pick(random, 20*ms, 100*ms, 400*ms), s.offset
	now := pick(random, 0, 0, 1500*ms)
	now = t0 + random.Int64N(now+10*ms)
	s.begin(now, channels, false)
	for now < t0+length {
		now += ms + int64(random.ExpFloat64()*float64(pace))
		switch n := random.Int64N(6000 * ms / pace); {
		case n == 0:
			// It leaves, and may return.
			s.Last = true
			s.send(now)
			if p.left = true; random.IntN(3) == 0 {
				return
			}
			now += pick(random, 1, 2*ms, 15*ms, 300*ms, 2000*ms)
			s.begin(now, channels, false)
		case n == 1 && troubled:
			// It crashes, and starts again.
			s.cut()
			now += random.Int64N(1500 * ms)
			s.begin(now, channels, true)
		case n == 2 && troubled:
			s.unknownUntil(now)
			s.Gap = true
			s.set(now, s.draw(channels))
		case n == 3 && troubled:
			s.set(now, state{broken: true})
		case n == 4 && troubled && s.offset == good, s.offset != good && n%4 == 0:
			s.cut()
			step := pick(random, 40*ms, -25*ms)
			if s.offset != good {
				step = good - s.offset
			} else {
				p.strayed = append(p.strayed, event.Range{Lo: p.stays[len(p.stays)-1].Hi, Hi: t0 + 10*length})
			}
			s.offset, s.Step = s.offset+step, step
			if s.offset == good {
				p.strayed[len(p.strayed)-1].Hi = now
			}
			s.send(now)
		case n == 5:
			s.silentUntil = max(s.silentUntil, now+random.Int64N(8000*ms))
			s.send(now)
		case n%2 == 0:
			s.send(now)
		default:
			s.set(now, s.draw(channels))
		}
	}
	s.cut()
}

func (s *sender) draw(channels int64) state {
	return state{ch: s.random.Int64N(channels), want: s.random.Int64N(channels)}
}

// begin starts an incarnation.
func (s *sender) begin(now, channels int64, crashed bool) {
	if crashed {
		s.unknownUntil(now)
	} else {
		s.stays = append(s.stays, event.Range{Lo: now, Hi: now})
	}
	s.Event, s.encoder, s.left = event.Event{Stream: event.Stream{Process: s.name, Incarnation: s.Incarnation + 1}}, event.Encoder{}, false
	s.set(now, s.draw(channels))
}

// unknownUntil notes that the state is unknown since the last event.
func (s *sender) unknownUntil(now int64) {
	s.spells = append(s.spells, spell{Range: event.Range{Lo: s.stays[len(s.stays)-1].Hi, Hi: now}})
}

func (s *sender) set(now int64, st state) {
	number := func(n int64) event.Value { return event.Value{Kind: event.Int, Bits: uint64(n)} }
	var keys event.ListBuilder
	_, _ = keys.Add(number(st.ch)), keys.Add(number(st.want))
	fields := []event.Field{{Name: "ch", Value: number(st.ch)}, {Name: "keys", Value: keys.Value()}, {Name: "want", Value: number(st.want)}}
	if st.broken {
		fields = []event.Field{{Name: "other", Value: number(1)}}
	}
	s.HasState = true
	s.State, _ = event.NewState(fields...)
	if n := len(s.spells) - 1; s.Seq > 0 && s.spells[n].known {
		s.spells[n].Hi = now
	}
	s.spells = append(s.spells, spell{event.Range{Lo: now, Hi: now}, st, true, s.Stream, s.Seq + 1})
	s.send(now)
}

func (s *sender) send(now int64) {
	s.Seq, s.Time = s.Seq+1, now+s.offset
	s.encoder.Add(&s.Event)
	s.spells[len(s.spells)-1].Hi, s.stays[len(s.stays)-1].Hi = now, now
	if s.Last || s.random.IntN(2) == 0 {
		s.cut()
	}
	s.HasState, s.Gap, s.Last, s.Step = false, false, false, 0
}

func (s *sender) cut() {
	if s.encoder.Len() == 0 {
		return
	}
	f, slack := s.encoder.Cut(nil), func() int64 { return 20_000 + s.random.Int64N(200_000) }
	bounds := event.Range{Lo: s.offset - slack(), Hi: s.offset + slack()}
	if s.vague > 0 && s.random.IntN(30) == 0 {
		bounds = widened(bounds, s.random.Int64N(s.vague))
	}
	f.Measured.N, f.Measured.Bounds[0] = 1, event.Bound{Ref: 1, Range: bounds}
	if s.random.IntN(2) == 0 {
		s.encoder.Rekey()
	}
	s.silentUntil = max(s.silentUntil, s.stays[len(s.stays)-1].Hi+s.lag)
	s.arrivals = append(s.arrivals, arrival{s.silentUntil, f})
}

// mayBe reports whether a process is of the group a, or else b.
func (c *crowd) mayBe(side byte, p *process) bool {
	return !c.sided || side == 'a' && p.name < "p4" || side == 'b' && (p.name == "p0" || p.name > "p2")
}

func (c *crowd) matches(p, q *process, x, y state) bool {
	return !x.broken && !y.broken && (c.mayBe('a', p) && c.mayBe('b', q) && c.holds(x, y) || c.mayBe('a', q) && c.mayBe('b', p) && c.holds(y, x))
}

// pairs lists the predicates.
func (c *crowd) pairs() (pairs [][2]*process) {
	for i, q := range c.processes {
		for _, p := range c.processes[:i] {
			if c.mayBe('a', p) && c.mayBe('b', q) || c.mayBe('a', q) && c.mayBe('b', p) {
				pairs = append(pairs, [2]*process{p, q})
			}
		}
	}
	return pairs
}

func (c *crowd) group(side byte) string {
	var names []string
	for _, p := range c.processes {
		if c.mayBe(side, p) && c.listed {
			names = append(names, p.name)
		} else if c.mayBe(side, p) {
			names = append(names, "'?"+p.name[1:]+"'")
		}
	}
	return "[" + strings.Join(names, ", ") + "]"
}

// rules returns the crowd's rule over pairs.
func (c *crowd) rules() string {
	members := "processes: " + c.group('a')
	if c.sided {
		members = "a: " + c.group('a') + ", b: " + c.group('b')
	}
	return fmt.Sprintf("epsilon: 5ms\nrules:\n  - {name: rule, over: pairs, %s, when: '%s'}\n", members, c.when)
}

// graphRules returns a rule over neighbours that has every pair. It is the same if the crowd is listed, and not sided.
func (c *crowd) graphRules() string { return c.rulesOfEdges(c.pairs()) }

func (c *crowd) rulesOfEdges(pairs [][2]*process) string {
	var edges []string
	for _, pair := range pairs {
		edges = append(edges, "["+pair[0].name+", "+pair[1].name+"]")
	}
	return fmt.Sprintf("epsilon: 5ms\ntopology: [%s]\nrules:\n  - {name: rule, over: neighbours, when: '%s'}\n", strings.Join(edges, ", "), c.when)
}

// judge saves the frames as they arrive, and restores the judge after every so many, unless that is 0.
func (c *crowd) judge(t *testing.T, source string, config core.Config, restoreEvery int) (verdicts []verdict.Verdict, checkpoint []byte) {
	config.PageEvents = 4
	r, now := coretest.NewRig(t, source, config), t0
	for i, a := range c.arrivals {
		// A return must come within the patience for one, or its first events are dated later than they were.
		if d := time.Duration(a.at - now); c.seed%2 == 0 {
			r.Tick(d / 4)
		}
		now = a.at
		r.Save(a.frame)
		if c.meddle != nil {
			c.meddle(r, i)
		}
		if restoreEvery > 0 && i%restoreEvery == 0 {
			r.Restore()
		}
	}
	checkpoint = r.Checkpoint(nil)
	return r.Finish(), checkpoint
}

// judgeAtOnce adds all the frames before it judges any, as `check` does.
func (c *crowd) judgeAtOnce(t *testing.T, source string, config core.Config) []verdict.Verdict {
	r := coretest.NewRig(t, source, config)
	for _, a := range c.arrivals {
		r.Add([]event.Frame{a.frame}, make([]error, 1))
		r.History[a.frame.Stream] = append(r.History[a.frame.Stream], a.frame)
	}
	return r.Finish()
}
