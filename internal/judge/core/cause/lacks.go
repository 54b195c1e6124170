package cause

// AppendLacks appends all the events that the last walk has lacked. It named only one.
func (w *Walker) AppendLacks(needs []Need) []Need {
	for _, l := range w.leads {
		needs = append(needs, Need{Stream: l.stream, Seq: l.seq})
	}
	return needs
}

// Unanswered reports whether it is that of a question to other judges, which have said nothing yet.
func (n Need) Unanswered() bool {
	return n.Asked != nil && n.Asked.Elsewhere && n.Asked.answers.to(&n.Asked.Question) == nil
}
