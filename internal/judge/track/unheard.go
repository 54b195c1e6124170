package track

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// unheard says that receipts wait for a relay's events, from a position on.
type unheard struct {
	missing event.Stamp
	pos     uint64
	// time is the reading there, and lead the most by which a chain through the relay may be early.
	time, lead int64
	// lost says that they will never be read, which ends no doubt.
	lost bool
	// several says that it stands for later receipts too, whose stamps only their events have.
	several bool
	// untimed says that a stamp did not give the missing event's reading, so that the chain may have begun with it.
	untimed bool
}

// hidesReading reports whether nothing says that a missing event which reached e was not early. The SDK has checked those that came directly.
func (e At) hidesReading(missing event.Stamp) bool {
	for l := range e.Chunk.table.LinksOf(e.Index) {
		if e.FromSDK() && e.Chunk.table.Stamp(l) == missing {
			return false
		}
	}
	return !missing.Full
}

func (t *Track) noteMissing(u unheard) {
	if u.lost = t.store.lost(u.missing); u.missing.Full {
		u.lead = min(u.lead, u.missing.HLC.L-u.time)
	}
	t.awaitRelay(u)
}

// followExpired follows the chains through a relay that was missing when their receipt expired. What it cannot follow leaves doubt.
func (t *Track) followExpired(u unheard) {
	chainSearch, chainQuery := t.store.freshPursuit(u.time + 1)
	sent := t.store.saved(u.missing)
	if sent.OK() {
		chainSearch.unread = append(chainSearch.unread, passage{Stamp: sent.stamp()})
	}
	_, done := chainSearch.read(t, chainQuery, lateSteps)
	if t.noteStamps(chainSearch, u.pos, u.time); !done || !sent.OK() || chainSearch.Cut || u.several {
		t.giveUpOn(u)
	}
	if missing, ok := chainSearch.worstAbsent(anyStamp); ok {
		u.missing, u.untimed = missing, !missing.Full
		t.noteMissing(u)
	}
}

// giveUpOn keeps the doubt of receipts whose chains cannot be followed. A predicate might come to them only after they have expired.
func (t *Track) giveUpOn(u unheard) {
	// No relay has this name, so its events never come.
	t.awaitRelay(unheard{pos: u.pos, time: u.time, lead: u.lead, lost: true})
}

func (t *Track) awaitRelay(u unheard) {
	u.missing = event.Stamp{Stream: u.missing.Stream, Seq: u.missing.Seq}
	if u.lost && u.lead <= 0 {
		return
	}
	if i := t.unheardOf(u.missing.Process, u.lost); i >= 0 {
		known := &t.unheard[i]
		lead, several := max(known.lead, u.lead), known.several || u.several || known.pos != u.pos
		untimed := known.untimed || u.untimed
		if u.pos < known.pos {
			*known = u
		}
		known.lead, known.several, known.untimed = lead, several, untimed
		return
	}
	if len(t.unheard) == mostUnheard {
		t.makeRoomForWait()
	}
	t.unheard = append(t.unheard, u)
	t.store.listRelayed(u.missing.Process, t)
}

// makeRoomForWait drops the one that casts the least doubt. Of those that cast none it is the latest,
// whose receipt is followed again when any of the others ends.
func (t *Track) makeRoomForWait() {
	epsilon, _ := t.epsilonAt(t.count - 1)
	least := slices.MinFunc(t.unheard, func(a, b unheard) int {
		return cmp.Or(cmp.Compare(max(a.lead, epsilon), max(b.lead, epsilon)), cmp.Compare(b.pos, a.pos))
	})
	t.dropUnheard(func(o unheard) bool { return o == least })
	t.passOver(t.At(max(least.pos, t.floor)), t.At(t.count-1), least.lead)
}

func (t *Track) unheardOf(relay string, lost bool) int {
	return slices.IndexFunc(t.unheard, func(u unheard) bool { return u.missing.Process == relay && u.lost == lost })
}

// abandonChains keeps the doubt of the receivers that wait for a relay which is given up on.
func (s *Store) abandonChains(relay *Track) {
	for _, t := range slices.Clone(s.relayed[relay.Name]) {
		if i := t.unheardOf(relay.Name, false); i >= 0 && s.lost(t.unheard[i].missing) {
			u := t.unheard[i]
			u.lost = true
			t.awaitRelay(u)
		}
	}
}

// over reports whether there is nothing left to wait for.
func (u *unheard) over(s *Store) bool {
	if u.lost {
		return s.saved(u.missing).OK()
	}
	return !s.Awaits(u.missing)
}

func (s *Store) listRelayed(relay string, receiver *Track) {
	if s.relayed == nil {
		s.relayed = map[string][]*Track{}
	}
	// In order, so that a store that was restored checks them alike.
	i, _ := slices.BinarySearchFunc(s.relayed[relay], receiver, func(a, b *Track) int { return cmp.Compare(a.Name, b.Name) })
	s.relayed[relay] = slices.Insert(s.relayed[relay], i, receiver)
}

func (t *Track) dropUnheard(drop func(unheard) bool) {
	t.unheard = slices.DeleteFunc(t.unheard, func(u unheard) bool {
		if !drop(u) {
			return false
		}
		relayed, relay := t.store.relayed, u.missing.Process
		i := slices.Index(relayed[relay], t)
		relayed[relay] = slices.Delete(relayed[relay], i, i+1)
		if len(relayed[relay]) == 0 {
			delete(relayed, relay)
		}
		return true
	})
}

// resumeChains goes back to the receipts whose relays have since been saved, or never can be.
func (t *Track) resumeChains() {
	for {
		i := slices.IndexFunc(t.unheard, func(u unheard) bool { return u.over(t.store) })
		if i < 0 {
			return
		}
		u := t.unheard[i]
		t.dropUnheard(func(o unheard) bool { return o == u })
		if !u.lost && t.store.lost(u.missing) {
			t.awaitRelay(unheard{missing: u.missing, pos: u.pos, time: u.time, lead: u.lead, lost: true, untimed: u.untimed})
		}
		switch {
		case u.pos < t.floor:
			t.followExpired(u)
		case t.store.bypassed(u.missing):
			t.giveUpOn(u)
		default:
			t.dropStandIn(u)
		}
		for pos, steps := max(u.pos, t.floor), lateSteps; pos < t.count; pos++ {
			if steps <= 0 && !t.unrationed(pos) || !t.seeksChains(pos) {
				t.passOverRest(pos, u.lead)
				break
			}
			spent := t.followChains(t.At(pos), mostDebt-t.debt)
			if t.debt, steps = t.debt+spent, steps-1-spent; pos == u.pos && spent > 0 && t.store.chainSearch.Cut {
				t.giveUpOn(u)
			}
			if i := t.unheardOf(u.missing.Process, false); i >= 0 {
				// The rest waits for more of the same relay.
				t.unheard[i].lead, t.unheard[i].several = max(t.unheard[i].lead, u.lead), t.unheard[i].several || u.several
				break
			}
		}
	}
}

// dropStandIn withdraws the chain from an event that may have stood in for a missing one, if that has come with a lower reading.
// The receipt must be kept, and about to be followed again.
func (t *Track) dropStandIn(u unheard) {
	if named, p := t.store.saved(u.missing), (passage{Stamp: u.missing}); named.OK() {
		t.chains = slices.DeleteFunc(t.chains, func(d Dispute) bool {
			return d.received == u.pos && d.ends == 0 && p.standsIn(d.Sent) && named.Point().Time < d.Sent.Time
		})
	}
}

// passOverRest gives up on the chains that end from a position on. Those within epsilon have the given lead at most.
func (t *Track) passOverRest(pos uint64, lead int64) {
	if pos < t.calm {
		t.passOver(t.At(pos), t.At(min(t.calm, t.count)-1), farAhead)
	}
	if pos < t.ahead {
		t.passOver(t.At(pos), t.At(t.ahead-1), min(lead, t.At(pos).Epsilon()))
		t.At(pos).leaveUnvetted(lead)
	}
}

// Unheard names the missing event of a relay through which a chain may have come early to
// an event before a position, and gives the position of the first such event.
func (t *Track) Unheard(pos uint64, epsilon int64) (missing event.Stamp, from uint64, ok bool) {
	for _, u := range t.unheard {
		if !u.lost && !u.over(t.store) && u.casts(t.store, pos, epsilon) {
			return u.missing, u.pos, true
		}
	}
	return missing, 0, false
}

// casts reports whether it casts doubt on the events from a position on.
func (u *unheard) casts(s *Store, pos uint64, epsilon int64) bool {
	return u.pos < pos && u.lead > epsilon && (!u.over(s) || s.lost(u.missing))
}

// unheardLead returns the most by which a chain from origin may have come early before a
// position, through a relay whose events are missing. It is 0 if that is within epsilon.
func (t *Track) unheardLead(origin string, pos uint64, epsilon int64) (lead int64) {
	for _, u := range t.unheard {
		if (u.missing.Process != origin || u.untimed) && u.casts(t.store, pos, epsilon) {
			lead = max(lead, u.lead)
		}
	}
	return lead
}

// AwaitsRelays reports whether any chain is known to lack a relay's events.
func (s *Store) AwaitsRelays() bool { return len(s.relayed) > 0 }
