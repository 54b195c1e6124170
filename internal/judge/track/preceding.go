package track

// Preceding returns the position of a late event that cannot follow any of another store's from a label on, or else
// that of the oldest. None of those was read before the given reading. The event's own label shows nothing.
func (t *Track) Preceding(label, reading int64) uint64 {
	precedes := func(e At) bool {
		c, p := e.Clock(), e.Point()
		switch {
		case c.measured > 0 && !c.Carried:
			return p.Time-c.Spread.Lo <= label
		case !p.HLC.IsZero() && p.HLC.L < reading:
			return true
		}
		// Unmeasured labels may be a little ahead of the cluster's time.
		return c.arrived != 0 && c.arrived+leastLeap(e.Epsilon()) <= label
	}
	// It gallops back from the label, since old events are dear to read.
	end := t.LastBy(label) + 1
	for back := uint64(1); end-t.floor > back; back *= 2 {
		if precedes(t.At(end - back)) {
			return end - back
		}
	}
	return t.floor
}

// Lag returns the most that a reading is behind its label, in the processes that are being judged, from a label on.
func (s *Store) Lag(label int64) (lag int64) {
	for _, t := range s.byID {
		if len(t.watches) > 0 {
			for _, e := range []At{t.At(t.LastBy(label)), t.At(t.count - 1)} {
				lag = max(lag, e.Label()-e.Point().Time)
			}
		}
	}
	return lag
}
