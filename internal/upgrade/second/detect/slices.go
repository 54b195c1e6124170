package detect

// A look at one class goes back through all that was filed after its time, and an overloaded
// node's guests are seconds apart. So a registry that has once grown large chains its brief
// intervals by the slice of time in which they end too, and a look tries only the near slices.
const (
	// A slice is 1<<sliceBits ns long, and shares its chain with every sliceCount'th.
	sliceBits, sliceCount = 25, 32
	briefStay             = 1 << (sliceBits - 2)
	// sliceAbove is the number of closed intervals that makes a registry large.
	sliceAbove = 1 << 18
)

// sliceTable holds the heads of those chains, by class.
type sliceTable [1 << 16][sliceCount]link

// slice files all the closed intervals again, by slices.
func (g *registry) slice() {
	g.slices = new(sliceTable)
	for n := g.oldest; n < g.next; n++ {
		g.shelf(g.at(n).class).closed = link{}
	}
	for n := g.oldest; n < g.next; n++ {
		g.chain(n)
	}
}

// chain puts an interval of the ring at the head of its chain.
func (g *registry) chain(number uint64) {
	f := g.at(number)
	head, high := &g.shelf(f.class).closed, f.end
	if g.slices != nil && f.end-f.start <= briefStay {
		head = &g.slices[f.class][f.end>>sliceBits&(sliceCount-1)]
	}
	if head.number != 0 {
		high = max(high, head.high)
	}
	f.before, *head = *head, link{number, high}
}

// heads appends the chains that hold all of a class's closed intervals between two labels.
func (g *registry) heads(links []link, class uint16, from, to int64) []link {
	links = append(links, g.shelf(class).closed)
	if g.slices != nil {
		first, last := from>>sliceBits, min(to+briefStay, g.newest)>>sliceBits
		for i := first; i <= min(last, first+sliceCount-1); i++ {
			links = append(links, g.slices[class][i&(sliceCount-1)])
		}
	}
	return links
}
