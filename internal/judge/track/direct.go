package track

// mostDirect bounds the events that Direct looks through.
const mostDirect = 256

// Direct reports whether f, or an event shortly before it, received a stamp of e or of a later event in e's run.
// Unlike Heard, its answer does not depend on where chunks begin. The stamp may be false.
func Direct(e, f At) bool {
	// The opening that a later chunk carries has no stamps.
	return e.Point().HLC.Less(f.Point().HLC) && f.Track().At(f.Pos()).heardAfter(e, e.Seq())
}

// AwaitsDirect reports whether f, or an event shortly before it, received a stamp of an event that a sender has yet to save.
// A stamp that is still unsaved when the sender has reached label limit is taken to be false.
func AwaitsDirect(sender *Track, f At, limit int64) bool {
	if sender.sealed || sender.store.finished {
		return false
	}
	last := sender.At(sender.count - 1)
	return last.OK() && last.Label() < limit && f.heardAfter(last, last.Seq()+1)
}

// heardAfter looks for a stamp of sent's run from a seq on, among the events up to e that may follow sent.
func (e At) heardAfter(sent At, seq uint64) bool {
	for spare := mostDirect; spare > 0 && e.OK() && sent.Point().HLC.Less(e.Point().HLC); e, spare = e.Prev(), spare-1 {
		c := e.Chunk
		for l := range c.table.LinksOf(e.Index) {
			if c.sender(l) == sent.Track() && c.table.Peers[l.Peer].Incarnation == sent.Chunk.incarnation && l.Seq >= seq {
				return true
			}
		}
	}
	return false
}
