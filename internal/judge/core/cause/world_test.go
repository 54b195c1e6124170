package cause_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// A world has three members and five relays. They talk and change in short episodes, far enough apart to be judged one by one.
// The first letter of a name is its home, if there are several judges.
var (
	members = []string{"p0", "p1", "p2"}
	relays  = []string{"p9", "q0", "q1", "r0", "r1"}
)

const (
	ms         = coretest.Ms
	episodeGap = 125 * ms
	// Everything that is not lost has been saved by lastSave, and judged by theEnd. Dead relays are sealed in between, as after max_silence.
	lastSave, sealing, theEnd = 16 * time.Second, 23 * time.Second, 28 * time.Second
	never                     = time.Hour
)

// happening is an event, with what only the test knows of it.
type happening struct {
	*event.Event
	truly, channel int64
	// saved is when it reaches its judge, or never.
	saved time.Duration
	heard *happening
	// before is its process's event before it, in the same incarnation.
	before *happening
}

// sender is one process, with its faults. Times are true ones, since the world began.
type sender struct {
	name          string
	offset, delay int64
	// What it makes from cut on is saved at returns. If it restarts, it does so at that time, and those events are lost.
	cut, returns int64
	restarts     bool
	last         *happening
	incarnation  uint64
}

type world struct {
	rng      *rand.Rand
	senders  map[string]*sender
	events   []*happening
	episodes int64
	// pace is the longest between two events of an episode, and length that of the rules with `for`.
	pace, length int64
	// clocks is "history", "plain" or "measured", for the members.
	clocks     string
	fullStamps bool
	// prompt says that every relay saves everything at once.
	prompt bool
	// roundTrip is how long an answer takes at least.
	roundTrip time.Duration
	// large says that every group counts as one of over 64, and copies that a relay of another shard is copied, as another rule's member.
	large, copies bool
}

func (w *world) String() string {
	text := fmt.Sprintf("%s clocks, full stamps %t, for %v, large %t, copies %t", w.clocks, w.fullStamps, time.Duration(w.length), w.large, w.copies)
	for _, name := range slices.Concat(members, relays) {
		s := w.senders[name]
		text += fmt.Sprintf("\n%s is %v out", name, time.Duration(s.offset))
		if s.cut < int64(never) {
			text += fmt.Sprintf(", cut off from %v to %v, restarts %t", time.Duration(s.cut), time.Duration(s.returns), s.restarts)
		}
	}
	return text
}

// drawWorld returns one that has yet to be played.
func drawWorld(seed uint64) *world {
	rng := rand.New(rand.NewPCG(seed, 71))
	w := &world{rng: rng, senders: map[string]*sender{}, episodes: 10 + rng.Int64N(30), fullStamps: rng.IntN(2) == 0, prompt: rng.IntN(4) == 0}
	w.clocks = []string{"history", "plain", "measured"}[rng.IntN(3)]
	w.pace, w.length = ms+rng.Int64N(ms), ms+rng.Int64N(16*ms)
	w.large, w.copies = rng.IntN(4) == 0, rng.IntN(3) == 0
	badClocks := rng.IntN(3) == 0
	for _, name := range slices.Concat(members, relays) {
		s := &sender{name: name, offset: rng.Int64N(4*ms) - 2*ms, delay: rng.Int64N(4 * ms), cut: int64(never), incarnation: 1}
		if w.senders[name] = s; slices.Contains(members, name) {
			continue
		}
		if badClocks {
			s.offset += []int64{0, 30 * ms, -30 * ms, -10_000 * ms, 3_600_000 * ms}[rng.IntN(5)]
		}
		if !w.prompt && rng.IntN(2) == 0 {
			w.befall(s)
		}
	}
	return w
}

// befall makes a relay late, dead or restarted.
func (w *world) befall(s *sender) {
	s.cut = w.rng.Int64N(w.episodes * episodeGap)
	switch w.rng.IntN(4) {
	case 0:
		s.returns = int64(never)
	case 1:
		s.returns, s.restarts = s.cut+w.rng.Int64N(5*episodeGap), true
	default:
		s.returns = s.cut + w.rng.Int64N(int64(lastSave)-s.cut)
	}
}

func (w *world) play() {
	everyone := slices.Concat(members, relays)
	for i, name := range everyone {
		w.happen(name, 0, int64(-1-i), nil)
	}
	for n := int64(1); n <= w.episodes; n++ {
		at, first := n*episodeGap, len(w.events)
		for range 8 + w.rng.IntN(24) {
			at += 1 + w.rng.Int64N(w.pace)
			name, heard := everyone[w.rng.IntN(len(everyone))], (*happening)(nil)
			if w.rng.IntN(3) == 0 {
				name = members[w.rng.IntN(len(members))]
			}
			if from := len(w.events) - 1 - w.rng.IntN(3); from >= first && w.events[from].Process != name && w.rng.IntN(4) > 0 {
				heard = w.events[from]
			}
			w.happen(name, at, []int64{0, 7, 7, 8, int64(-1 - slices.Index(everyone, name))}[w.rng.IntN(5)], heard)
		}
		for i, name := range members {
			at += 1 + w.rng.Int64N(ms)
			w.happen(name, at, int64(-1-i), nil)
		}
	}
	for at := (w.episodes + 1) * episodeGap; at < int64(theEnd); at += int64(time.Second) {
		for _, name := range everyone {
			w.happen(name, at, 0, nil)
		}
	}
}

// happen adds an event. A channel of 0 is no change.
func (w *world) happen(name string, truly, channel int64, heard *happening) {
	s := w.senders[name]
	if s.restarts && truly >= s.returns && s.incarnation == 1 {
		s.last, s.incarnation = nil, 2
	}
	ev := &event.Event{Stream: event.Stream{Process: name, Incarnation: s.incarnation}, Seq: 1, Time: coretest.T0 + truly + s.offset}
	h := &happening{Event: ev, truly: truly, channel: channel, saved: time.Duration(truly + s.delay), heard: heard, before: s.last}
	ev.HLC.L, ev.HasState = ev.Time, channel != 0
	ev.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: uint64(channel)}})
	for _, earlier := range []*happening{s.last, heard} {
		if earlier != nil && !earlier.HLC.Less(ev.HLC) {
			ev.HLC = event.HLC{L: earlier.HLC.L, C: earlier.HLC.C + 1}
		}
	}
	if s.last != nil {
		ev.Seq = s.last.Seq + 1
	}
	if heard != nil {
		ev.Received = []event.Stamp{{Stream: heard.Stream, Seq: heard.Seq}}
		if w.fullStamps {
			ev.Received[0].Full, ev.Received[0].Time, ev.Received[0].HLC = true, heard.Time, heard.HLC
		}
	}
	if truly >= s.cut && truly < s.returns {
		if h.saved = time.Duration(s.returns); s.restarts {
			h.saved = never
		}
	}
	w.measure(h, s)
	s.last, w.events = h, append(w.events, h)
}

func (w *world) measure(h *happening, s *sender) {
	m := &h.Measured
	if w.clocks != "history" {
		m.Arrived = coretest.T0 + int64(h.saved)
	}
	if w.clocks == "measured" && slices.Contains(members, s.name) {
		m.N, m.Bounds[0] = 1, event.Bound{Ref: 1, Range: event.Range{Lo: s.offset - ms/2, Hi: s.offset + ms/2}}
	}
}

func (w *world) config() core.Config {
	config := core.Config{PageEvents: 8, Cores: 1}
	if w.large {
		config.LargeGroup = 1
	}
	return config
}

// bySaving returns the events that are saved, in that order.
func (w *world) bySaving() []*happening {
	saved := slices.DeleteFunc(slices.Clone(w.events), func(h *happening) bool { return h.saved >= never })
	slices.SortStableFunc(saved, func(a, b *happening) int { return cmp.Compare(a.saved, b.saved) })
	return saved
}

func episodeOf(label int64) int64 { return (label - coretest.T0 + episodeGap/4) / episodeGap }

// past visits an event and all that saved stamps show to have come before it, back to a true time. Those that are lost lead no further.
func (h *happening) past(seen map[*happening]bool, since int64) map[*happening]bool {
	if h != nil && !seen[h] && h.truly >= since {
		if seen[h] = true; h.saved < never {
			h.heard.past(seen, since)
			h.before.past(seen, since)
		}
	}
	return seen
}

// state is a time for which a member truly had a channel.
type state struct {
	opener, closer *happening
	channel        int64
}

func (w *world) states() (all []state) {
	newest := map[string]int{}
	for _, h := range w.events {
		if !h.HasState || !slices.Contains(members, h.Process) {
			continue
		}
		if i, begun := newest[h.Process]; begun {
			all[i].closer = h
		}
		newest[h.Process], all = len(all), append(all, state{opener: h, channel: h.channel})
	}
	return all
}

// longest returns, by episode, the longest that so many of some members truly had one of the channels 7 and 8 at once.
func (w *world) longest(among []string, atLeast int) map[int64]int64 {
	longest, on, since := map[int64]int64{}, map[string]bool{}, int64(-1)
	for _, s := range w.states() {
		if !slices.Contains(among, s.opener.Process) {
			continue
		}
		if on[s.opener.Process] = true; s.channel < 7 {
			delete(on, s.opener.Process)
		}
		at := s.opener.truly
		if len(on) >= atLeast && since < 0 {
			since = at
		} else if n := episodeOf(coretest.T0 + at); len(on) < atLeast && since >= 0 {
			longest[n], since = max(longest[n], at-since), -1
		}
	}
	return longest
}
