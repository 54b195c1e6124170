package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/upgrade/third/track"
)

// A member that left before the cluster's time was set back shows no fall, and nor does one that begins after it.
// Together they do: the later one's frames arrive before the date of the other's last event.

// recentDepartures is how many a frame is compared with.
const recentDepartures = 32

// compareWithFellows follows a setback that a frame shows against the other members of its `all` rules' groups.
func (d *Detector) compareWithFellows(o *track.Offer) {
	if m := &o.Frame.Measured; m.N == 0 || m.Arrived == 0 {
		return
	}
	d.distrustAbsent(o)
	t, is := o.Track, d.watchersOf(o.Track).stint
	var last track.At
	if o.Pos == 0 || is.left() || o.Frame.Measured.Arrived < is.since+int64(hearingLasts) {
		last = d.outdatedMember(o)
	}
	outdated := d.outdatedDepartures(o)
	for _, gone := range outdated {
		if !last.OK() || newestLabel(gone.track) > last.Label() {
			last = newestEvent(gone.track)
		}
	}
	if !last.OK() {
		return
	}
	follows := func(pos uint64) bool {
		return t.At(pos).OK() && track.SetBackBetween(last, t.At(pos), t.At(pos).Label())
	}
	back := t.Setback()
	if back.From == 0 || !follows(back.Pos) {
		if back.Pos = o.Pos; !is.left() && follows(is.first) {
			back.Pos = is.first
		}
		back.From, back.To = 0, t.At(back.Pos).Label()
	}
	if back.From < last.Label() {
		back.From = last.Label()
		t.NoteSetback(back)
		d.rewindGroups(t, back)
	}
	for _, gone := range outdated {
		gone.track.NoteSetback(track.Setback{From: newestLabel(gone.track), To: back.To, Pos: gone.track.After(0)})
		d.moveDeparture(gone, back.To)
	}
}

// distrustAbsent puts in doubt what absent processes said of the time to come, once a frame shares no reference
// with them. If the senders' clocks fell with the cluster's, nothing else tells their readings from later ones.
func (d *Detector) distrustAbsent(o *track.Offer) {
	t, toCome := o.Track, o.Frame.Measured.Arrived
	distrust := func(other *track.Track) bool {
		return other != t && d.sentAfter(o, other) && other.Distrust(t.At(o.Pos), toCome)
	}
	if t.Setback().Peak <= toCome {
		// It knows of no fall. A copy may only have been held up, and nodes may differ a little.
		if d.copied(t) {
			return
		}
		toCome += longestSpan
	} else if t.At(o.Pos).LosesReference() {
		for _, other := range d.store.Saving() {
			distrust(other)
		}
	}
	for i, spare := len(d.departures)-1, recentDepartures; i >= 0 && spare > 0 && d.departures[i].latest > toCome; i-- {
		if !distrust(d.departures[i].track) {
			spare--
		}
	}
}

// outdatedMember returns the newest event of a member, if a newcomer's frame outdates it. One member of a group
// stands for all, since the group has heard of the setback if that one has shown it.
func (d *Detector) outdatedMember(o *track.Offer) track.At {
	for r, g := range d.openTenures {
		if r.over != rules.All || !g.group.Includes(o.Track.Name) {
			continue
		}
		if i := slices.IndexFunc(g.members, func(t *track.Track) bool { return t != o.Track }); i >= 0 && d.outdates(o, g.members[i]) {
			return newestEvent(g.members[i])
		}
	}
	return track.At{}
}

// outdatedDepartures lists those that the frame shows to be dated in the time to come, if a recent one is.
func (d *Detector) outdatedDepartures(o *track.Offer) []*departure {
	among := func(departures []departure) (outdated []*departure) {
		arrived := o.Frame.Measured.Arrived
		for i := len(departures) - 1; i >= 0 && departures[i].latest > arrived; i-- {
			gone := &departures[i]
			if gone.until > arrived && gone.until == d.watchersOf(gone.track).until && d.fellows(o.Track, gone.track) &&
				d.watchersOf(gone.track).stop == gone.track.After(0) && d.outdates(o, gone.track) {
				outdated = append(outdated, gone)
			}
		}
		return outdated
	}
	if among(newest(d.departures, recentDepartures)) == nil {
		return nil
	}
	return among(d.departures)
}

// outdates reports whether a measured frame shows that the cluster's time has fallen since another process's newest event.
func (d *Detector) outdates(o *track.Offer, other *track.Track) bool {
	t, m := o.Track, &o.Frame.Measured
	last, e := newestEvent(other), t.At(o.Pos)
	if !track.SetBackBetween(last, e, m.Arrived) {
		return false
	}
	// With no reference, either's clock may be wrong, and the frame only held up.
	_, measured := track.Passed(last, e)
	return measured || d.sentAfter(o, other)
}

// sentAfter reports whether a frame answers what was saved after another process's newest event.
// A copy must instead have been missing when the other shards were heard since then.
func (d *Detector) sentAfter(o *track.Offer, other *track.Track) bool {
	t, m := o.Track, &o.Frame.Measured
	if heard := d.watchersOf(t).heard; d.copied(t) {
		return heard > 0 && t.SavedAfter(heard-1, other)
	}
	acked, saved := t.Position(o.Frame.Incarnation, m.Acked)
	return saved && !d.config.Trace && t.SavedAfter(acked, other)
}

// fellows reports whether an `all` rule has one process, and a pattern for another.
func (d *Detector) fellows(t, other *track.Track) bool {
	for r, g := range d.openTenures {
		if r.over == rules.All && !g.vacant && g.matches(other) && g.group.Includes(t.Name) {
			return true
		}
	}
	return false
}

// moveDeparture keeps one that left before a fall from seeming to be a member of the time that is now to come.
func (d *Detector) moveDeparture(gone *departure, to int64) {
	d.watchersOf(gone.track).moveBack(to)
	gone.until = min(gone.until, to)
}
