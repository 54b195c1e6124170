package track

// TruncatedIn reports whether an event between two labels is Truncated. It reads only the ends of the runs.
func (t *Track) TruncatedIn(from, to int64) bool {
	least := t.LastBy(from - 1)
	for e := t.Ready(t.LastBy(to)); e.OK() && from <= e.Label() && e.Label() <= to; {
		back := max(e.Seq(), 2) - 1
		if e.Has(Truncated) || e.Pos() < least+back {
			return e.Has(Truncated)
		}
		e = t.At(e.Pos() - back)
	}
	return false
}
