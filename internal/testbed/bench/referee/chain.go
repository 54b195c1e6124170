package referee

// chain looks for messages that lead from a later interval of the target than
// the one opened by seq, to some change. None can pass before the true time floor.
type chain struct {
	histories []history
	target    int32
	seq       uint64
	floor     int64
	// searched is indexed by tower, and only the items of this search's number count.
	searched []searched
	number   int
}

// searched is the newest change of a tower that was looked at: one more than its index, and its seq.
type searched struct {
	number, end int
	seq         uint64
}

// begin forgets the last search.
func (c *chain) begin(target int32, seq uint64, floor int64) {
	c.target, c.seq, c.floor = target, seq, floor
	c.number++
}

func (c *chain) of(tower int32) *searched {
	s := &c.searched[tower]
	if s.number != c.number {
		*s = searched{number: c.number}
	}
	return s
}

func (c *chain) starts(m message) bool { return m.from() == c.target && m.seq() > c.seq }

func (c *chain) reaches(tower int32, index int) bool {
	h, s := &c.histories[tower], c.of(tower)
	oldest := max(h.changes.first, s.end)
	if index >= oldest {
		s.end, s.seq = index+1, h.changes.at(index).seq
	}
	for ; index >= oldest && h.changes.at(index).at >= c.floor; index-- {
		for i, end := h.messages(index); i < end; i++ {
			m := *h.heard.at(i)
			if c.starts(m) {
				return true
			}
			if m.seq() <= c.of(m.from()).seq {
				continue
			}
			sent, found := c.histories[m.from()].find(m.seq())
			if found && c.reaches(m.from(), sent) {
				return true
			}
		}
	}
	return false
}

// raiseFloor moves the floor up to when the first of the target's neighbours heard
// from a later interval, or else past the true time until. Every chain begins so, and
// a search from a floor some milliseconds too low would cover all of a machine's towers.
func (c *chain) raiseFloor(neighbours []int32, until int64) {
	first := until + 1
	for _, tower := range neighbours {
		h := &c.histories[tower]
		index := h.changes.search(func(change *change) bool { return change.at >= c.floor })
		for ; index < h.changes.end && h.changes.at(index).at < first; index++ {
			for i, end := h.messages(index); i < end; i++ {
				if c.starts(*h.heard.at(i)) {
					first = h.changes.at(index).at
				}
			}
		}
	}
	c.floor = first - tie
}
