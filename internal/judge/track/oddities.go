package track

// oddities tells a chunk's early messages from its other odd events. In a fleet with wide skew most events
// have an early message from some neighbour, which should slow only the pair with that one.
type oddities struct {
	// sorted counts the events that are included, and sound is the index from which none is odd but for being Early.
	sorted, sound int
	// timely is, for each peer in the table, the index from which none of its messages is early.
	timely []int32
	// omitted says that the chunk before omitsTimes, and that every time given since was early.
	omitted bool
}

func (c *Chunk) sortOddities() {
	for o := &c.odd; o.sorted < c.plain; o.sorted++ {
		e := At{c, o.sorted}
		if e.Has(Odd &^ Early) {
			o.sound = max(o.sound, e.Index+1)
		}
		if e.Has(Early) {
			o.timely = append(o.timely, make([]int32, len(c.table.Peers)-len(o.timely))...)
			epsilon := e.Epsilon()
			for l := range c.table.LinksOf(e.Index) {
				if e.early(l, epsilon) {
					o.timely[l.Peer] = int32(e.Index + 1)
				}
			}
		}
	}
}

// plainBeside returns the index from which no event is odd, but for early messages from others than a process.
func (c *Chunk) plainBeside(process string) int { return max(c.odd.sound, c.timelyFrom(process)) }

// timelyFrom returns the index from which no message of a process is early.
func (c *Chunk) timelyFrom(process string) (index int) {
	for peer, from := range c.odd.timely {
		if int(from) > index && c.table.Peers[peer].Process == process {
			index = int(from)
		}
	}
	return index
}
