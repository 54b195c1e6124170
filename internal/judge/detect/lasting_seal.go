package detect

import "slices"

// A pattern's member that is sealed leaves its group, but may live on in the same state. So a stretch
// that adjoins its leaving, or its return, has no known length.

// endsInSilence reports whether p ends with a member that was given up on.
func (p *predicate) endsInSilence(h *worker) bool {
	switch body := p.body.(type) {
	case *wide:
		return slices.ContainsFunc(body.members, func(m *member) bool { return m.silent })
	case *pair:
		for s, t := range body.track {
			if slices.ContainsFunc(h.watchers[t.Index].stints(), func(was stint) bool { return was.silent && was.stop == body.next[s] }) {
				return true
			}
		}
	}
	return false
}

// beginsWithReturn reports whether a witness that began at a label did so as such a member came back.
func (p *predicate) beginsWithReturn(h *worker, cites []cite, began int64) bool {
	for i := range cites {
		start := cites[i].start
		sealedBefore := func(was stint) bool { return was.silent && was.stop == start.Pos() }
		if t := start.Track(); start.Label() >= began-p.rule.epsilon && slices.ContainsFunc(h.watchers[t.Index].earlier, sealedBefore) {
			return true
		}
	}
	return false
}
