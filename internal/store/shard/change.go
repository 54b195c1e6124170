package shard

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Floor returns the earliest time from which the shard could apply a change of rules.
func (m *Machine) Floor() int64 {
	floor := int64(math.MinInt64)
	m.look(func() { floor = m.floor() })
	return floor
}

// HasLiveSender reports whether any process that it keeps, running or not, has last sent events as they happened.
func (m *Machine) HasLiveSender() (live bool) {
	m.lookAtCore(func(j *coreJudge) {
		for _, s := range j.senders.All() {
			if live = !j.engine.Position(s.Name).History; live {
				return
			}
		}
	})
	return live
}

// SettledRules is Rules as of a whole entry, so it waits for the one under way. Only those rules may be
// passed on, since the first version of a request is wrong without its second.
func (m *Machine) SettledRules() Rules {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.Rules()
}

// floor allows for an earlier judge that had decided more than this one has.
func (m *Machine) floor() int64 {
	floor := m.judge.floor()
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
	// A proposal is void if a write before it in its entry has lost, or was refused.
	void := m.outcome.Stale || m.outcome.Err != nil
	if item.Version <= before.Version || !item.Final && (item.Previous() < before.Version || void) {
		m.outcome.Stale = true
		return nil
	}
	set, err := parseRules(*item)
	// A request's second version postpones another set's change again. To refuse that now would drop it.
	postponedAgain := item.Request != 0 && item.Request == before.Request
	if err == nil && !item.Final && !m.wasTaken() && !postponedAgain {
		var members []string
		if m.judge != nil {
			members = m.senders.Members()
		}
		excused := before.Set
		if m.rehearsal != nil {
			// The judge in charge excuses none.
			excused = nil
		}
		err = set.CheckSize(members, excused)
	}
	if err != nil {
		return err
	}
	next := Rules{Rules: *item, Set: set, Since: item.From}
	if m.judge == nil {
		err = m.begin(&next)
	} else {
		err = m.change(&before, &next)
	}
	if err != nil {
		return err
	}
	m.storeRules(next)
	return nil
}

// begin gives the shard its judge.
func (m *Machine) begin(first *Rules) error {
	m.share = m.shareOf(first.Set, first.Placement)
	if err := m.openJudge(first, nil); err != nil {
		return err
	}
	if first.Skips {
		m.judge.setRules(&dated{Rules: first.Rules, set: first.Set, exact: true})
		first.Skips, first.SkipsFrom = false, 0
	}
	return nil
}

// change takes the judge from one version to the next, which it completes.
func (m *Machine) change(before, next *Rules) error {
	// Only a split changes the placement.
	next.Placement = before.Placement
	if m.rehearsal != nil && next.AskedHeld() && m.stopped() {
		// The judge in charge has stood still since it gave the date, and so has not raised it.
		next.Held = true
	}
	decided, exact := m.floorOfChange()
	if !next.Final {
		// A shard that had decided the most may not have answered this time.
		floor := before.Floor
		if !next.Held {
			floor = max(floor, decided)
		}
		next.Pending, next.Replaces = next.Pending && floor <= next.From, next.Replaces && floor <= before.From
		next.From, next.Floor = max(next.From, floor), max(next.Floor, floor)
	}
	var versions []*dated
	// A change undoes by itself what was to apply from its own date on.
	if outgone, pending := before.Outgone(); pending && next.Replaces && next.Previous() == before.Version && before.Since < next.From {
		set, err := parseRules(outgone.Rules)
		if err != nil {
			return err
		}
		back := entry.Rules{Version: outgone.Version, Source: outgone.Source, Placement: next.Placement, From: before.Since}
		versions = append(versions, &dated{Rules: back, set: set, exact: true})
	}
	// Its rules could not be ended at a newer one's date, if that has been passed too.
	versions = append(versions, &dated{Rules: next.Rules, set: next.Set, exact: next.Superseded, due: !next.Pending})
	first := int64(math.MaxInt64)
	for _, v := range versions {
		if exact {
			v.From, v.SkipsFrom = max(v.From, decided), max(v.SkipsFrom, decided)
		}
		if first = min(first, v.From); v.Skips {
			first = min(first, v.SkipsFrom)
		}
	}
	m.rehearseChange(first, exact || next.Dated() && m.held())
	until := int64(math.MaxInt64)
	for _, v := range versions {
		next.Since = m.judge.setRules(v)
		until = min(until, next.Since)
	}
	next.Skips, next.SkipsFrom, next.Superseded, next.Held = false, 0, false, false
	next.succeed(before, until)
	m.RequestCheckpoint()
	return nil
}

func (m *Machine) storeRules(next Rules) {
	m.storedRules.Reset()
	m.storedRules.Add(next.appendStored(nil))
	m.control.setRules(next)
	m.showLeastSilence()
}

// LeastSilence is the shortest silence for which the shard may seal a process, until its rules next change.
func (m *Machine) LeastSilence() time.Duration { return time.Duration(m.control.leastSilence.Load()) }

func (m *Machine) showLeastSilence() { m.control.leastSilence.Store(int64(m.judge.leastSilence())) }
