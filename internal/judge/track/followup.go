package track

// FollowUp does what a frame that was just saved means for other processes, which workers cannot do side by side. It calls
// belied for each process whose offsets it newly finds contradicted, and doubted with the first event of each clock that proves bad.
func (s *Store) FollowUp(o *Offer, belied, doubted func(from At)) {
	if o.routine && len(s.awaited)+len(s.relayed)+len(s.chainEnds)+len(s.deadlines.of)+len(s.accused) == 0 {
		return
	}
	s.checkOffsets(o, belied)
	s.noteOutruns(o)
	s.followChains(o, belied)
	s.followDeadlines(o, doubted)
	s.tryAccused(o, doubted)
}

// isRoutine reports whether no step of FollowUp has work, unless something waits for the process. It has a line for each
// step. The worker that saved the frame asks, since it has the process in its cache.
func (o *Offer) isRoutine() bool {
	t := o.Track
	return t.checked == t.count &&
		o.Pos >= t.calm && len(t.sightings) == 0 &&
		o.Pos >= t.ahead && !o.isSuspect() && len(t.disputeHistories)+len(t.chains)+len(t.unheard) == 0 &&
		!o.farDragged &&
		!t.accusation.open()
}
