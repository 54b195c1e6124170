package track

// remainder is how much of a disputed message's lead is still to be explained. Other evidence is rough, so half
// of that will do. A reported step is exact, and explains no more than its size.
type remainder struct {
	lead int64
	// forward and back are how far reported steps have moved the receiver and the sender, if they count.
	forward, back int64
}

// remainder returns it as of the receiver's event e and the sender's last by then. Steps
// count only if they would end the dispute, and leave a skew that no bounds rule out.
func (d *Dispute) remainder(e, sender At, epsilon int64) remainder {
	whole := remainder{lead: d.lead}
	if !e.OK() || !sender.OK() || len(e.Track().steps)+len(sender.Track().steps) == 0 {
		return whole
	}
	sent, saved := sender.Track().Position(d.Sent.Incarnation, d.Sent.Seq)
	if !saved && d.noted && !d.inherited {
		sent, saved = d.notedAt, true
	}
	forward, exact := e.reportedSteps(d.precedes)
	ahead, also := sender.reportedSteps(func(pos uint64) bool { return saved && sent < pos })
	left := d.lead - forward + ahead
	if !exact || !also || left <= epsilon || d.lead-left < d.lead/2 {
		return whole
	}
	if a, b := e.Clock(), sender.Clock(); a.Bounded() && b.Bounded() && Agree(a, b, epsilon) == Confirmed {
		return whole
	}
	return remainder{lead: left, forward: max(forward, 0), back: max(-ahead, 0)}
}

// reportedSteps sums the steps up to e whose positions count. exact says that all of them were reported.
func (e At) reportedSteps(counts func(pos uint64) bool) (sum int64, exact bool) {
	for _, s := range e.Track().steps {
		if s.pos > e.Pos() || !counts(s.pos) {
			continue
		}
		if !s.reported {
			return 0, false
		}
		sum = clampOffset(sum + s.by)
	}
	return sum, true
}

// steppedShort reports whether e's clock is known to be out, and undoing its reported steps would move it
// by half of a message's lead, which is by, but leave over epsilon of the whole.
func steppedShort(e At, by int64) bool {
	sum, _ := e.reportedSteps(func(uint64) bool { return true })
	return reaches(-sum, by) && 2*abs(by)-abs(sum) > e.Epsilon() && (e.Has(Bad) || out(e.Clock().Spread, e.Epsilon()))
}
