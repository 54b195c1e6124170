package replica

// A leader that has been punctual is suspected after half the election timeout. One that has lately
// fallen silent and come back, as on a busy machine, gets up to all of it.

// A lapse is remembered for lapseLife. Before firstImpression, a member has had no time to see any.
const lapseLife, firstImpression = 30 * second, 2 * second

// lapses remembers the longest silence after which a leader has lately spoken again.
type lapses struct {
	longest, at ticks
	// suspect is the leader that was last given up, until it is heard.
	suspect uint64
}

// noteSilence takes the time between two messages from one boot of a member.
func (c *Core) noteSilence(id uint64, silence ticks) {
	l := &c.election.lapses
	if id == l.suspect {
		l.suspect = 0
	} else if id != c.leader {
		return
	}
	// After a much longer silence, the election was not needless.
	if silence <= 4*c.timeout() && (silence >= l.longest || c.now-l.at > lapseLife) {
		l.longest, l.at = silence, c.now
	}
}

// patience is how long the leader may be silent.
func (c *Core) patience() ticks {
	if c.now < firstImpression {
		return c.timeout()
	}
	return min(max(2*c.election.lapses.longest, c.timeout()/2)+c.election.roundTrip, c.timeout())
}
