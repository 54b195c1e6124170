package detect_test

import (
	"bytes"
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

// The oracle's executions keep their rules and their history. These stories mix changes of
// rules, seals for silence and expiry, among four processes on perfect clocks.

const storyEnd = 1500

var (
	cast = []string{"a", "b", "c", "d"}
	// Each is given the members as a list, and as one word.
	namings = []string{
		"neighbours", "pairs, processes: [%[1]s]", "pairs, processes: ['[%[2]s]*']",
		"pairs, processes: [%[1]s, e, f, g, h, i, j, k, l, m, n, o, p, q, r]",
		"all, processes: [%[1]s]", "all, processes: ['[%[2]s]*']",
	}
)

// stay is an interval as it really was.
type stay struct {
	name              string
	from, to, channel int64
}

func stayName(s event.Stream, seq uint64) string { return fmt.Sprint(s, seq) }

// edition is a version of the rules, under which one channel may be shared.
type edition struct {
	members    []string
	free, from int64
}

type story struct {
	*rig
	rng      *rand.Rand
	naming   string
	expires  bool
	editions []edition
	stays    map[string][]stay
	unsent   map[string][]*event.Event
	firsts   map[string]*event.Event
}

func (s *story) wide() bool { return strings.HasPrefix(s.naming, "all") }

func (s *story) drawEdition() (e edition, source string) {
	e = edition{slices.Clone(cast), s.rng.Int64N(3), math.MinInt64}
	if i := s.rng.IntN(3 * len(cast)); i < len(cast) {
		e.members = slices.Delete(e.members, i, i+1)
	}
	var edges []string
	for i, a := range e.members {
		for _, b := range e.members[:i] {
			edges = append(edges, "["+b+", "+a+"]")
		}
	}
	over, when := s.naming, "a.ch == b.ch && a.ch"
	if strings.Contains(over, "%") {
		over = fmt.Sprintf(over, strings.Join(e.members, ", "), strings.Join(e.members, ""))
	}
	if s.wide() {
		when = "p.ch"
	}
	return e, fmt.Sprintf("epsilon: 5ms\ntopology: [%s]\nrules:\n  - {name: r, over: %s, when: %s != %d}\n", strings.Join(edges, ", "), over, when, e.free)
}

// live makes all of a process's events, in several incarnations.
func (s *story) live(process string, pace int64, bounded bool) {
	at := s.rng.Int64N([]int64{10, 600}[s.rng.IntN(2)])
	for restarts, over := false, false; !over; at += 1 + s.rng.Int64N(pace) {
		channel, closes := s.rng.Int64N(3), s.rng.IntN(8) == 0
		ev := s.draft(process, at, func(ev *event.Event) {
			if restarts {
				restarted(ev)
			}
			if ev.Seq == 1 || s.rng.IntN(4) > 0 {
				ch(channel)(ev)
			}
			ev.Last = closes && !ev.HasState
			ev.HasOffset, ev.Offset = bounded, event.Range{Lo: -ms / 10, Hi: ms / 10}
		})
		if stays := s.stays[process]; ev.Seq > 1 {
			stays[len(stays)-1].to = ev.Time
		}
		if s.unsent[process] = append(s.unsent[process], ev); ev.HasState {
			s.stays[process] = append(s.stays[process], stay{stayName(ev.Stream, ev.Seq), ev.Time, ev.Time, channel})
		}
		if restarts, over = closes, at > storyEnd; closes && s.rng.IntN(3) == 0 {
			at += s.rng.Int64N(200)
		}
	}
}

// between reports whether a process could be sealed with no event being refused.
func (s *story) between(process string) bool {
	return len(s.unsent[process]) > 0 && s.unsent[process][0].Seq == 1
}

func (s *story) deliver(process string, most int) {
	var offers []track.Offer
	for len(offers) < most && len(s.unsent[process]) > 0 {
		offers = append(offers, track.Offer{Frame: new(frameOf(s.unsent[process][0]))})
		if s.unsent[process] = s.unsent[process][1:]; s.between(process) && s.rng.IntN(2) == 0 {
			break
		}
	}
	s.offerAll(offers)
	if i := slices.IndexFunc(offers, func(o track.Offer) bool { return o.Status != track.Saved }); i >= 0 {
		s.Fatalf("%+v", offers[i].Result)
	}
}

// forgetAndResend forgets all that it can, and offers the first events of those again.
func (s *story) forgetAndResend() {
	for _, process := range s.forget(0) {
		if result := s.offer(frameOf(s.firsts[process])); result.Status != track.Sealed {
			s.Fatalf("a resend of forgotten %s is %v", process, result.Status)
		}
	}
}

func (s *story) changeRules() {
	e, source := s.drawEdition()
	s.config.Rules = parse(s, source)
	e.from = s.SetRules(s.config.Rules, t0+s.rng.Int64N(storyEnd)*ms+ms/2)
	s.editions = append(slices.DeleteFunc(s.editions, func(old edition) bool { return old.from >= e.from }), e)
}

// tell plays a story. One that forgets names always lets history expire.
func tell(t *testing.T, seed uint64, restless, forgets bool) *story {
	t.Helper()
	rng := rand.New(rand.NewPCG(seed, 77))
	s := &story{rng: rng, naming: namings[seed%6], expires: rng.IntN(2) == 0 || forgets, stays: map[string][]stay{}, unsent: map[string][]*event.Event{}}
	first, source := s.drawEdition()
	s.rig, s.editions = newRig(t, source), []edition{first}
	pace, bounded, changes := []int64{8, 30, 100}[rng.IntN(3)], rng.IntN(2) == 0, rng.IntN(6)
	s.firsts = map[string]*event.Event{}
	for _, process := range cast {
		s.live(process, pace, bounded)
		s.firsts[process] = s.unsent[process][0]
	}
	for slices.ContainsFunc(cast, func(process string) bool { return len(s.unsent[process]) > 0 }) {
		switch n, process := rng.IntN(20), cast[rng.IntN(len(cast))]; {
		case n < 13:
			s.deliver(process, 1+rng.IntN(int(400/pace)))
		case n < 17 && s.between(process):
			s.GiveUp(process, 0)
		case n == 17 && changes > 0:
			changes--
			s.changeRules()
		case n > 17:
			s.Tick(time.Second)
		}
		if s.expires && rng.IntN(3) == 0 {
			s.expire()
		}
		if forgets {
			s.forgetAndResend()
		}
		if s.settle(); restless {
			s.restore()
		}
	}
	s.pass(7 * time.Second)
	return s
}

// truth returns the intervals of the processes at a moment, if all are known, and whether they break the rule.
func (s *story) truth(processes []string, at int64) (cited []string, violated bool) {
	e := s.editions[0]
	for _, later := range s.editions {
		if later.from <= at {
			e = later
		}
	}
	var channels []int64
	for _, process := range processes {
		i := slices.IndexFunc(s.stays[process], func(x stay) bool { return x.from < at && at < x.to })
		if i < 0 || !slices.Contains(e.members, process) {
			return nil, false
		}
		cited, channels = append(cited, s.stays[process][i].name), append(channels, s.stays[process][i].channel)
	}
	return cited, !slices.Contains(channels, e.free) && (s.wide() || channels[0] == channels[1])
}

// reported checks the order of the verdicts and what they cite. It returns each predicate's
// verdicts, and the violations.
func (s *story) reported() (timelines map[string][]*verdict.Verdict, found map[string]bool) {
	timelines, found = map[string][]*verdict.Verdict{}, map[string]bool{}
	for _, v := range s.verdicts {
		name := v.Rule + " " + strings.Join(slices.Sorted(slices.Values(v.Processes)), " ")
		if before := timelines[name]; before != nil && v.From < before[len(before)-1].From {
			s.Errorf("%s goes back to %d", name, v.From-t0)
		}
		timelines[name] = append(timelines[name], v)
		var cited []string
		start, end := int64(math.MinInt64), int64(math.MaxInt64)
		for _, i := range v.Intervals {
			x := s.stays[i.Process][slices.IndexFunc(s.stays[i.Process], func(x stay) bool { return x.name == stayName(i.Stream, i.Seq) })]
			cited, start, end = append(cited, x.name), max(start, x.from), min(end, x.to)
		}
		if slices.Sort(cited); start-5*ms > end && cited != nil || v.Proven && start > end {
			s.Errorf("%s is no such violation", cited)
		}
		found[fmt.Sprint(cited)] = true
	}
	return timelines, found
}

// moments yields one in each millisecond of a span, at which no event or change lies.
func moments(from, to int64) func(func(int64) bool) {
	return func(yield func(int64) bool) {
		for at := from/ms*ms + ms/4; at < to; at += ms {
			if at >= from && !yield(at) {
				return
			}
		}
	}
}

func (s *story) audit() {
	timelines, found := s.reported()
	for _, v := range s.verdicts {
		if v.Status != verdict.Clear {
			continue
		}
		for at := range moments(v.From, v.To) {
			if cited, violated := s.truth(v.Processes, at); violated {
				s.Fatalf("%s at %d lies in a clear span", cited, at-t0)
			}
		}
	}
	for i := 0; i < len(cast) && !s.wide() && !s.expires; i++ {
		for _, other := range cast[i+1:] {
			// Near the end, a pair may still wait for more.
			for at := range moments(t0, t0+(storyEnd-300)*ms) {
				cited, violated := s.truth([]string{cast[i], other}, at)
				covers := func(v *verdict.Verdict) bool { return v.From <= at && at < v.To }
				if violated && !found[fmt.Sprint(cited)] || !violated && cited != nil && !slices.ContainsFunc(timelines["r "+cast[i]+" "+other], covers) {
					s.Fatalf("%s at %d has no verdict", cited, at-t0)
				}
			}
		}
	}
}

func TestChangesSealsAndExpiryTogetherHideNoViolation(t *testing.T) {
	skipIfShort(t)
	// These once failed.
	seeds := []uint64{176, 1787, 3230, 4982, 4994, 5678, 5870, 5948, 23160}
	for seed := range testload.Seeds(60) * *groupSeeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for _, forgets := range []bool{false, true} {
				s := tell(t, seed, false, forgets)
				if s.audit(); seed%5 > 0 {
					continue
				}
				if restless := tell(t, seed, true, forgets); !reflect.DeepEqual(s.verdicts, restless.verdicts) || !bytes.Equal(s.Checkpoint(nil), restless.Checkpoint(nil)) {
					t.Error("the replicas differ")
				}
			}
		})
	}
}
