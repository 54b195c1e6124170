package third

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
)

// A change of rules stays in force when the cluster's time is set back before its date. No frame need show
// that, so the log has a reading of that time whenever it has crossed a version's date, either way.

const (
	// leastFall is how far before a date the time must be, to have crossed it backwards.
	leastFall = int64(time.Second)
	// mostFalls is how many are kept for explaining old verdicts.
	mostFalls = 64
	// unfollowed is the ordinal of a fall that has yet to move any date.
	unfollowed = math.MaxUint64
)

// calendar is what the readings have told a shard.
type calendar struct {
	// reached is the latest date that is known to have come, as of the log time readAt.
	reached int64
	readAt  time.Duration
	falls   []fall
}

// fall brings the dates up to reached back to label to, in the versions up to one, for the verdicts from an ordinal on.
type fall struct {
	reached, to      int64
	version, ordinal uint64
}

// sinceFor returns the time from which the shard applied a version, when it gave the verdict with an ordinal.
func (c *calendar) sinceFor(p *Past, ordinal uint64) int64 {
	since := p.Since
	for _, f := range c.falls {
		if f.ordinal <= ordinal && p.Version <= f.version && since <= f.reached {
			since = min(since, f.to)
		}
	}
	return since
}

// before returns the calendar for a new version. Only a later reading shows that its date has come.
func (c *calendar) before(date int64) calendar {
	last := max(date, 1) - 1
	next := calendar{min(c.reached, last), c.readAt, slices.Clone(c.falls)}
	for i := range next.falls {
		if f := &next.falls[i]; f.ordinal == unfollowed {
			f.reached = min(f.reached, last)
		}
	}
	return next
}

// hasDateIn reports whether a version's date lies after one time, and by another.
func (r *Rules) hasDateIn(after, by int64) bool {
	within := func(p Past) bool {
		since := r.calendar.sinceFor(&p, unfollowed)
		return after < since && since <= by
	}
	return after < by && (within(Past{Rules: r.Rules, Since: r.Since}) || slices.ContainsFunc(r.Earlier, within))
}

// SetBack reports whether the cluster's time, read after these rules were, is before a date that had come.
func (r *Rules) SetBack(now int64) bool { return r.hasDateIn(now+leastFall, r.calendar.reached) }

// Reading returns what to tell the shard of the cluster's time, read after these rules were, and whether it needs that.
func (r *Rules) Reading(now int64) (_ entry.Reading, due bool) {
	return entry.Reading{Version: r.Version, Was: r.calendar.reached, Now: now}, r.SetBack(now) || r.hasDateIn(r.calendar.reached, now)
}

// MissedFall returns the readings of a fall past the newest date that another shard has, if this one was away for both.
func (r *Rules) MissedFall(now int64, others iter.Seq[Rules]) []entry.Reading {
	c := &r.calendar
	date := c.sinceFor(&Past{Rules: r.Rules, Since: r.Since}, unfollowed)
	if date <= max(now+leastFall, c.reached) {
		return nil
	}
	for other := range others {
		for _, f := range other.calendar.falls {
			if f.version == r.Version && other.Request == r.Request && f.to <= now && date <= f.reached {
				return []entry.Reading{{Version: r.Version, Was: c.reached, Now: f.reached}, {Version: r.Version, Was: f.reached, Now: f.to}}
			}
		}
	}
	return nil
}

// KeptInForce reports whether the newest version applies before its date, since the cluster's time was set back.
func (r *Rules) KeptInForce() bool {
	return r.calendar.sinceFor(&Past{Rules: r.Rules, Since: r.Since}, unfollowed-1) < r.Since
}

func (m *Machine) takeReading(item entry.Reading) {
	r := m.Rules()
	c := &r.calendar
	if m.detector == nil || item.Version != r.Version || item.Was != c.reached {
		m.outcome.Stale = true
		return
	}
	if item.Now < c.reached {
		// The dates had come at least so long ago.
		to := item.Now - int64(m.retention.now-c.readAt)
		c.falls = append(slices.Clone(c.falls[max(len(c.falls)+1-mostFalls, 0):]), fall{c.reached, to, r.Version, unfollowed})
	}
	c.reached, c.readAt = item.Now, m.retention.now
	m.storeRules(r)
}

// followFalls moves the dates before a measured frame from the time that was set back is saved.
// Other frames are dated by their senders' clocks, which come to the stated dates only once.
func (m *Machine) followFalls(frames []entry.Frame) {
	r := m.Rules()
	for i, f := range r.calendar.falls {
		if f.ordinal != unfollowed {
			continue
		}
		var now int64
		for j := range frames {
			if measured := &frames[j].Measured; measured.N > 0 && measured.Arrived < f.reached {
				now = max(now, measured.Arrived, r.calendar.reached)
			}
		}
		if now == 0 {
			return
		}
		f.to, f.ordinal = m.detector.MoveDates(f.reached, f.to, now), m.verdicts.Mark()+1
		r.calendar.falls = slices.Clone(r.calendar.falls)
		r.calendar.falls[i] = f
		m.storeRules(r)
	}
}

func (c *calendar) append(b []byte) []byte {
	b = varint.AppendUints(varint.AppendInts(b, c.reached), uint64(c.readAt), uint64(len(c.falls)))
	for _, f := range c.falls {
		b = varint.AppendUints(varint.AppendInts(b, f.reached, f.to), f.version, f.ordinal)
	}
	return b
}

func (c *calendar) read(r *varint.Reader) {
	c.reached, c.readAt = r.Int(), time.Duration(r.Uint())
	for range r.Count() {
		c.falls = append(c.falls, fall{r.Int(), r.Int(), r.Uint(), r.Uint()})
	}
}
