package track

// Beyond returns the position of the first event that comes after the named one, which
// need not be saved here. If there is none yet, that is the next position.
func (t *Track) Beyond(incarnation, seq uint64) uint64 {
	if pos, saved := t.Position(incarnation, seq); saved {
		return pos + 1
	}
	for i, r := range t.runs {
		switch {
		case r.incarnation < incarnation || r.incarnation == incarnation && r.seq <= seq:
		case i == 0:
			// What has expired may have come after it too.
			return 0
		default:
			return r.pos
		}
	}
	return t.count
}
