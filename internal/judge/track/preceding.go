package track

// Preceding returns the position of a late event that certainly happened by a label of other processes, or else
// that of the oldest. Its own label shows that only if it was measured. Otherwise it takes its arrival.
func (t *Track) Preceding(label int64) uint64 {
	precedes := func(pos uint64) bool {
		e := t.At(pos)
		if c := e.Clock(); c.measured > 0 && !c.Carried {
			return e.Point().Time-c.Spread.Lo <= label
		}
		// Unmeasured labels may be a little ahead of the cluster's time.
		arrived := e.Clock().arrived
		return arrived != 0 && arrived+leastLeap(e.Epsilon()) <= label
	}
	// It gallops back from the label, since old events are dear to read.
	end := t.LastBy(label) + 1
	for back := uint64(1); end-t.floor > back; back *= 2 {
		if precedes(end - back) {
			return end - back
		}
	}
	return t.floor
}
