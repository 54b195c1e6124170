package shard

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Floor returns the earliest time from which the shard could apply a change of rules.
func (m *Machine) Floor() int64 {
	floor := int64(math.MinInt64)
	m.inspect(func(*detect.Detector) { floor = m.floor() })
	return floor
}

// floor allows for an earlier judge that had decided more than this one has.
func (m *Machine) floor() int64 {
	floor := m.detector.Floor()
	for _, s := range m.seams {
		floor = max(floor, s.fence.Reached())
	}
	if m.rehearsal != nil {
		floor = max(floor, m.rehearsal.fence.Reached())
	}
	return floor
}

func (m *Machine) setRules(item *entry.Rules) error {
	before := m.Rules()
	// A proposal is void if a write before it in its entry has lost.
	if item.Version <= before.Version || !item.Final && (item.Previous() < before.Version || m.outcome.Stale) {
		m.outcome.Stale = true
		return nil
	}
	set, err := parseRules(*item)
	if err == nil && !item.Final {
		var members []string
		if m.detector != nil {
			members = m.detector.Members()
		}
		err = set.CheckSize(members)
	}
	if err != nil {
		return err
	}
	next := Rules{Rules: *item, Set: set, Since: item.From}
	if m.detector == nil {
		m.share = m.shareOf(set, next.Placement)
		if m.detector = detect.New(m.detectorConfig(set)); next.Skips {
			m.skipTo(&next)
			m.detector.SetRules(set, next.From)
		}
	} else if err := m.change(&before, &next); err != nil {
		return err
	}
	m.storeRules(next)
	m.endHold()
	return nil
}

// change takes the detector from one version to the next, which it completes.
func (m *Machine) change(before, next *Rules) error {
	// Only a split changes the placement.
	next.Placement = before.Placement
	if m.rehearsal != nil && next.AskedHeld() && m.stopped() {
		// The judge in charge has stood still since it gave the date, and so has not raised it.
		next.Held = true
	}
	if !next.Final {
		// A shard that had decided the most may not have answered this time.
		floor := before.Floor
		if !next.Held {
			floor = max(floor, m.floor())
		}
		next.Pending, next.Replaces = next.Pending && floor <= next.From, next.Replaces && floor <= before.From
		next.From, next.Floor = max(next.From, floor), max(next.Floor, floor)
	}
	// A change undoes by itself what was to apply from its own date on.
	if outgone, pending := before.Outgone(); pending && next.Replaces && next.Previous() == before.Version && before.Since < next.From {
		set, err := parseRules(outgone.Rules)
		if err != nil {
			return err
		}
		m.share = m.shareOf(set, next.Placement)
		m.detector.SetRules(set, before.Since)
	}
	if next.Skips {
		m.skipTo(next)
	}
	m.share = m.shareOf(next.Set, next.Placement)
	apply := m.detector.SetMissedRules
	if next.Superseded {
		// Its rules could not be ended at the newer one's date, if that has been passed too.
		apply, next.Superseded = m.detector.SetRules, false
	}
	if next.Since = apply(next.Set, next.From); !next.Pending {
		m.detector.Reach(next.Since)
	}
	next.succeed(before)
	m.noteChange(next)
	next.Held = false
	return nil
}

// skipTo leaves the time of the lost versions before one unjudged, and says so.
func (m *Machine) skipTo(next *Rules) {
	m.detector.SkipLostRules(m.share.Shard, next.SkipsFrom, next.Set, next.From)
	next.Skips, next.SkipsFrom = false, 0
}

func (m *Machine) storeRules(next Rules) {
	m.storedRules.Reset()
	m.storedRules.Add(next.appendStored(nil))
	m.control.setRules(next)
	m.showLeastSilence()
}

// LeastSilence is the shortest silence for which the shard may seal a process, until its rules next change.
func (m *Machine) LeastSilence() time.Duration { return time.Duration(m.control.leastSilence.Load()) }

func (m *Machine) showLeastSilence() { m.control.leastSilence.Store(int64(m.detector.LeastSilence())) }
