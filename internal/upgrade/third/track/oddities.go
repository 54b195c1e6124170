package track

// oddities tells a chunk's early messages from its other odd events. In a fleet with wide skew most events
// have an early message from some neighbour, which should slow only the pair with that one.
type oddities struct {
	// sorted counts the events that are included, and sound is the index from which none is odd but for being Early.
	sorted, sound int
	// timely is, for each peer in the table, the index from which none of its messages is early.
	timely []int32
}

func (c *Chunk) sortOddities() {
	for o := &c.odd; o.sorted < c.plain; o.sorted++ {
		e := At{c, o.sorted}
		if e.Has(Odd &^ Early) {
			o.sound = max(o.sound, e.Index+1)
		} else if e.Has(Early) {
			o.timely = append(o.timely, make([]int32, len(c.table.Peers)-len(o.timely))...)
			epsilon := e.Epsilon()
			for l := range c.table.LinksOf(e.Index) {
				if l.Full > 0 && c.table.Fulls[l.Full-1].Time-e.Point().Time > epsilon {
					o.timely[l.Peer] = int32(e.Index + 1)
				}
			}
		}
	}
}

// plainBeside returns the index from which no event is odd, but for early messages from others than a process.
func (c *Chunk) plainBeside(process string) int {
	plain := c.odd.sound
	for peer, from := range c.odd.timely {
		if int(from) > plain && c.table.Peers[peer].Process == process {
			plain = int(from)
		}
	}
	return plain
}
