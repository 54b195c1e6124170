package clockworld

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Score holds the verdicts of many stories to true time.
type Score struct {
	// Faults lists the answers that are wrong though no assumption was broken. The counts below excuse nothing.
	Faults []string
	// FalseProofs have the basis measured, and FalseClaims another.
	Proofs, FalseProofs, FalseClaims int
	// Of the True violations, so many were Lost in clear time. LostShown are those under skew that evidence had shown.
	True, Lost, LostShown int
	// Of the true violations while the clocks were Good, that is within epsilon, so many were Hidden, or Proven.
	Good, Hidden, Proven int
	// Of the handovers with no overlap on such clocks, so many were uncertain. Fakes were reported under shown skew.
	Apart, NearMisses, Fakes int
	// These count samples of time: with good clocks, with skew that has been shown, and with skew that the newest frames prove.
	GoodTime, GoodUncertain, ShownTime, ShownClear, ProvedTime, ProvedClear int
	// Tails has the uncertain time after each mended fault. Stuck counts those that are uncertain to the end.
	Tails []time.Duration
	Stuck int
}

// answers are one story's verdicts.
type answers struct {
	*Story
	// cited has the violations by episode. measured has the clear spans with that basis.
	cited                      map[int]*verdict.Verdict
	uncertain, clear, measured []span
	proved, shown              []bool
}

// Add scores a story that has been played. Its rule must be violated where both of the pair have the same positive k.
func (c *Score) Add(s *Story, verdicts []verdict.Verdict) {
	a := answers{Story: s, cited: map[int]*verdict.Verdict{}}
	a.proved, a.shown = s.evidence()
	for i := range verdicts {
		switch v := &verdicts[i]; v.Status {
		case verdict.Uncertain:
			a.uncertain = append(a.uncertain, span{v.From, v.To})
		case verdict.Clear:
			a.clear = append(a.clear, span{v.From, v.To})
			if v.Measured {
				a.measured = append(a.measured, span{v.From, v.To})
			}
		case verdict.Violated:
			key := s.p[slices.Index(names[:], v.Intervals[0].Process)].events[v.Intervals[0].Seq-1].key
			other := s.p[slices.Index(names[:], v.Intervals[1].Process)].events[v.Intervals[1].Seq-1].key
			if key == other && (a.cited[key-1] == nil || v.Proven) {
				a.cited[key-1] = v
			}
		}
	}
	a.uncertain, a.clear, a.measured = union(a.uncertain), union(a.clear), union(a.measured)
	for k := range s.episodes {
		c.addEpisode(&a, k)
	}
	c.addTime(&a)
}

func union(spans []span) (joined []span) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range spans {
		if n := len(joined) - 1; n >= 0 && joined[n].to >= s.from {
			joined[n].to = max(joined[n].to, s.to)
		} else if s.from < s.to {
			joined = append(joined, s)
		}
	}
	return joined
}

func touches(spans []span, r span) bool {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].to > r.from })
	return i < len(spans) && spans[i].from < r.to
}

// dates returns the labels that may stand for some true time. No judge can date it better than an unmeasured
// clock was wrong, or than a measured one's path was lopsided.
func (s *Story) dates(from, to int64) span {
	var slack int64
	for i := range s.p[:2] {
		p := &s.p[i]
		by := abs(p.up-p.down) / 2
		for _, w := range p.slowings {
			if w.has(from) {
				by += abs(w.up-w.down) / 2
			}
		}
		if !p.measured {
			wrong, _ := p.wrong(from)
			by = abs(wrong) + abs(s.nodeError)
		}
		slack = max(slack, by)
	}
	return span{s.clusterTime(from) - slack - 2*Epsilon, s.clusterTime(to) + slack + 2*Epsilon}
}

func count(n *int, holds bool) {
	if holds {
		*n++
	}
}

func (c *Score) addEpisode(a *answers, k int) {
	e, v := &a.episodes[k], a.cited[k]
	start, overlap := e.start(), e.overlap()
	dates := a.dates(min(start, start+overlap), max(start, start+overlap))
	uncertain := v == nil && touches(a.uncertain, dates)
	good := abs(a.skew(start)) <= Epsilon && abs(a.skew(start+overlap)) <= Epsilon
	shown := a.shown[min(int(start/sample), len(a.shown)-1)] && !good
	proven := v != nil && v.Proven
	lost := overlap >= 0 && v == nil && !uncertain
	if fault := a.fault(e, v, lost, good); fault != "" {
		c.Faults = append(c.Faults, fmt.Sprintf("seed %d (%s): the handover at %v, which overlaps by %v, %s", a.seed, a.Name, time.Duration(start), time.Duration(overlap), fault))
	}
	count(&c.Proofs, proven)
	if overlap < 0 {
		count(&c.FalseProofs, proven && v.Measured)
		count(&c.FalseClaims, proven && !v.Measured)
		count(&c.Apart, good)
		count(&c.NearMisses, good && uncertain)
		count(&c.Fakes, v != nil && shown)
		return
	}
	c.True++
	count(&c.Lost, lost)
	count(&c.LostShown, lost && shown)
	count(&c.Good, good)
	count(&c.Hidden, good && v == nil)
	count(&c.Proven, good && proven)
}

// fault says what is wrong with the answer for an episode, unless it names the assumption that the story breaks.
func (a *answers) fault(e *episode, v *verdict.Verdict, lost, good bool) string {
	start, lies := e.start(), a.p[0].lies || a.p[1].lies
	at, dates := a.clusterTime(start), a.dates(start, start+max(e.overlap(), 0))
	dates = span{dates.from - a.blindness(start), dates.to + a.blindness(start)}
	switch {
	case a.nodePauses != nil:
		// The reference has stopped unnoticed.
	case v != nil && v.Proven && e.overlap() < 0:
		first := min(e[0][0].at, e[1][0].at)
		falseOffset, falseEpsilon := v.Reported && lies, a.history && (!good || abs(a.skew(first)) > Epsilon)
		if !falseOffset && !falseEpsilon {
			return "is proven"
		}
	case lost && !lies && (good || a.p[0].claims) && (!a.history || a.blindness(start) == 0):
		return "is lost, though nothing that clear rests on is false"
	case lost && touches(a.measured, span{at, at + 1}):
		return "is lost in time that is clear by measurement"
	case v != nil && !dates.has(v.From):
		return fmt.Sprintf("is dated %v away", time.Duration(v.From-at))
	}
	return ""
}

// blindness is by how much more a time may be misdated. Bounds are a round trip wide, and a frame that spans a freeze looks like a slow one.
// In a history, a step back may undo one forward that looked like idleness, and dates cannot go back with it.
// A step back that is not reported looks like a slower path, until the quicker arrivals before it are forgotten.
func (s *Story) blindness(t int64) (by int64) {
	for i := range s.p[:2] {
		p := &s.p[i]
		by += lasted(p.freezes, t+second) - lasted(p.freezes, t-second)
		for _, w := range p.slowings {
			if p.measured && w.from <= t+second && t < w.to+second {
				by += w.up + w.down
			}
		}
		if p.measured {
			by += p.up + p.down
		}
		for _, m := range p.moves {
			unseen := s.history || p.mute && t < m.at+10*second
			if unseen && m.by < 0 && m.at <= t+second {
				by -= m.by
			}
		}
	}
	return by
}

func (c *Score) addTime(a *answers) {
	var tail, lately time.Duration
	for k := second / sample; k < len(a.shown); k++ {
		t := int64(k) * sample
		now := span{a.clusterTime(t), a.clusterTime(t) + 1}
		uncertain := touches(a.uncertain, now)
		if abs(a.skew(t)) <= Epsilon {
			c.GoodTime++
			count(&c.GoodUncertain, uncertain)
		}
		cleared := a.shown[k] && touches(a.clear, now) && !touches(a.uncertain, a.dates(t, t))
		count(&c.ShownTime, a.shown[k])
		count(&c.ShownClear, cleared)
		count(&c.ProvedTime, a.proved[k])
		count(&c.ProvedClear, a.proved[k] && cleared)
		if uncertain && t > a.mended {
			tail += sample
			if t > a.length-10*second {
				lately += sample
			}
		}
	}
	if a.mended != 0 {
		c.Tails = append(c.Tails, tail)
		count(&c.Stuck, lately > 5*time.Second)
	}
}

// Tail returns the uncertain time after a mended fault that so many in a hundred do not exceed.
func (c *Score) Tail(percent int) time.Duration {
	if len(c.Tails) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(c.Tails))[(len(c.Tails)-1)*percent/100]
}

// Header names the columns of String.
const Header = "  proofs false(bounds) false(claim) |   true   lost lost(shown) fakes | clear%(proved) clear%(shown) |" +
	" good: uncertain% hidden% proven% nearmiss% | tail s p50  p90 stuck%"

func (c *Score) String() string {
	share := func(a, b int) float64 { return 100 * float64(a) / float64(max(b, 1)) }
	return fmt.Sprintf("%8d %13d %12d | %6d %6d %11d %5d | %14.3f %13.2f | %16.2f %7.2f %7.1f %9.2f | %10.2f %4.1f %6.1f",
		c.Proofs, c.FalseProofs, c.FalseClaims, c.True, c.Lost, c.LostShown, c.Fakes,
		share(c.ProvedClear, c.ProvedTime), share(c.ShownClear, c.ShownTime),
		share(c.GoodUncertain, c.GoodTime), share(c.Hidden, c.Good), share(c.Proven, c.Good), share(c.NearMisses, c.Apart),
		c.Tail(50).Seconds(), c.Tail(90).Seconds(), share(c.Stuck, len(c.Tails)))
}
