package cause

// AppendLacks appends all the events that the last walk has lacked. It named only one.
func (w *Walker) AppendLacks(needs []Need) []Need {
	for _, l := range w.leads {
		needs = append(needs, Need{Stream: l.stream, Seq: l.seq})
	}
	return needs
}
