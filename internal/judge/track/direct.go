package track

// mostDirect bounds the events that Direct looks through.
const mostDirect = 256

// Direct reports whether f, or an event shortly before it, received a stamp of e or of a later event in e's run.
// Unlike Heard, its answer does not depend on where chunks begin. The stamp may be false.
func Direct(e, f At) bool {
	for spare := mostDirect; spare > 0 && f.OK() && e.Point().HLC.Less(f.Point().HLC); f, spare = f.Prev(), spare-1 {
		c := f.Chunk
		for l := range c.table.LinksOf(f.Index) {
			if c.sender(l) == e.Track() && c.table.Peers[l.Peer].Incarnation == e.Chunk.incarnation && l.Seq >= e.Seq() {
				return true
			}
		}
	}
	return false
}
