package track

// LastReached returns the number of the newest walk that came to the process's newest
// events, or 0 if none has.
func (w *Walker) LastReached(t *Track) uint64 {
	if len(t.runs) == 0 || int(t.runs[len(t.runs)-1].id) >= len(w.covered) {
		return 0
	}
	return w.covered[t.runs[len(t.runs)-1].id].serial
}
