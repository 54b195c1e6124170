package detect

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A rule folds only where stormRate violations have been found within the last second. Those
// inside folds count too, so a storm that goes on need publish none singly. Folds are searched
// for just enough of them, evenly over time, and the rest of their time is passed over.
const (
	stormRate = 100_000
	// Violations are counted by the tick of label time. A rule remembers keptTicks, for predicates that lag.
	ticksPerSecond, keptTicks = 16, 64
	stormTick                 = int64(time.Second) / ticksPerSecond
	// tickQuota makes up the rate without the tick that has just begun, and with a tenth to spare.
	tickQuota = stormRate * 11 / 10 / (ticksPerSecond - 1)
)

// occurrence is a violation as a storm counts it.
type occurrence struct {
	from     int64
	unlikely bool
}

// census counts violations: all of them, and those that are not unlikely.
type census struct{ all, likely int64 }

// against is the count that decides whether a violation folds. Unlikely ones fold first:
// the others fold only if they pass the rate by themselves.
func (c census) against(unlikely bool) int64 {
	if unlikely {
		return c.all
	}
	return c.likely
}

// rateMeter counts a rule's violations in the latest ticks. It changes only between waves.
type rateMeter [keptTicks]struct {
	tick int64
	census
}

func (m *rateMeter) add(o occurrence) {
	tick := o.from / stormTick
	slot := &m[uint64(tick)%keptTicks]
	if tick > slot.tick {
		slot.tick, slot.census = tick, census{}
	}
	if tick < slot.tick {
		return
	}
	slot.all++
	if !o.unlikely {
		slot.likely++
	}
}

func (m *rateMeter) in(tick int64) census {
	if slot := &m[uint64(tick)%keptTicks]; slot.tick == tick {
		return slot.census
	}
	return census{}
}

// stormy reports whether the second that ends with a violation's tick has passed the rate.
func (r *rule) stormy(o occurrence) bool {
	var found int64
	for back := range int64(ticksPerSecond) {
		found += r.meter.in(o.from/stormTick - back).against(o.unlikely)
	}
	return r.fold && found >= stormRate
}

// weather remembers whether a rule is in a storm in one tick, until the wave ends.
type weather struct {
	rule   *rule
	tick   int64
	stormy bool
}

// stormAt reports whether unlikely violations at a label may fold.
func (h *hand) stormAt(r *rule, label int64) bool {
	if w := &h.weather; w.rule != r || w.tick != label/stormTick {
		*w = weather{r, label / stormTick, r.stormy(occurrence{label, true})}
	}
	return h.weather.stormy
}

func (m *rateMeter) visit(c *serial.Codec) {
	for i := range m {
		serial.Ints(c, &m[i].tick, &m[i].all, &m[i].likely)
	}
}

// leakyBucket is the label at which it will be empty.
type leakyBucket int64

// busyLevel is how full a busy predicate's bucket is. It holds twice that.
const busyLevel = int64(time.Second / 2)

// pour adds a violation that takes so long to drain, and reports whether they come faster than that.
func (b *leakyBucket) pour(from, drain int64) bool {
	level := min(max(int64(*b)-from, 0)+drain, 2*busyLevel)
	*b = leakyBucket(from + level)
	return level > busyLevel
}

// busy notes a violation, and reports whether the predicate is among the rule's busiest:
// it has half of an even share of a storm, and some violations a second in any case.
func (t *timeline) busy(o occurrence) bool {
	drain := min(2*int64(t.rule.predicates)*int64(time.Second)/stormRate, busyLevel/4)
	busy := t.recent.pour(o.from, drain)
	if o.unlikely {
		return busy
	}
	return t.recentLikely.pour(o.from, drain)
}

// storms notes a violation of so many intervals, and reports whether it begins a fold.
//
// A crowd's witnesses are too dear to count for a whole second. Their rate is taken over
// crowdWindow, and a storm goes on if another comes in the window in which its fold ends.
func (t *timeline) storms(o occurrence, intervals int) bool {
	if intervals <= crowd {
		return t.busy(o) && t.rule.stormy(o)
	}
	const crowdWindow = int64(10 * time.Millisecond)
	const most = stormRate * crowdWindow / int64(time.Second)
	if t.witnesses.add(o.from/crowdWindow) <= most || !t.rule.fold {
		return false
	}
	t.witnesses = tally{(o.from + longestFold) / crowdWindow, most}
	return true
}

// tally counts in the latest window of time.
type tally struct{ window, count int64 }

// add counts one more in the given window. An earlier window is not counted.
func (t *tally) add(window int64) int64 {
	if window > t.window || t.count == 0 {
		*t = tally{window: window}
	}
	if window < t.window {
		return 0
	}
	t.count++
	return t.count
}

// counting reports whether this turn has yet to find its share of the tick's quota in the open fold.
func (t *timeline) counting(h *hand) bool {
	found := t.rule.meter.in(t.at / stormTick).against(t.fold.Likelihood() == verdict.Unlikely)
	return int64(len(h.turn.folded)*t.rule.account.Turns()) < tickQuota-found
}

// saturated reports whether more violations could add nothing to the open fold.
func (t *timeline) saturated(h *hand) bool { return t.fold != nil && t.fold.Proven && !t.counting(h) }

// ignoresUnlikely reports whether unlikely violations could add nothing to the open fold.
func (t *timeline) ignoresUnlikely(h *hand) bool {
	return t.fold != nil && (t.fold.Likelihood() != verdict.Unlikely || !t.counting(h))
}

// noteFolded counts a violation that is not published by itself.
func (h *hand) noteFolded(o occurrence) {
	h.folded = append(h.folded, o)
	h.turn.folded = h.folded[len(h.folded)-len(h.turn.folded)-1:]
}

// absorbs reports whether the open fold already stands for whatever the interval that opens
// at x makes with an earlier one of the other side, which is in force after y.
func (p *pair) absorbs(h *hand, x, y track.At) bool {
	if p.fold == nil || p.task != opening || x.Label() >= p.fold.To || y.Pos()+1 == p.next[1-p.last] {
		return false
	}
	end := y.Next()
	return p.saturated(h) || p.ignoresUnlikely(h) && end.Has(track.Opens) && !end.Odd() && track.UnlikelyToMeet(end, x)
}

// A few unlikely violations are real, and those are nearly all near misses. They must not wait
// a second to be published, so a fold ends within nearMissWait of one.
const nearMissWait = int64(20 * time.Millisecond)

// hasten brings the end of the open fold forward, if its newest violation is a near miss.
func (t *timeline) hasten(c *condition, from int64, cited evidence) {
	if t.fold.Likelihood() == verdict.Unlikely && -c.overlap <= cited.error() {
		t.fold.To = min(t.fold.To, max(from, t.at)+nearMissWait)
	}
}
