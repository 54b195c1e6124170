package registry

// A look at one class goes back through all that was filed after its time, and an overloaded
// node's processes are seconds apart. So a registry that has once grown large chains its brief
// intervals by the slice of time in which they end too, and a look tries only the near slices.
const (
	// A slice is 1<<sliceBits ns long, and shares its chain with every sliceCount'th.
	sliceBits, sliceCount = 25, 32
	Brief                 = 1 << (sliceBits - 2)
	// sliceAbove is the number of closed intervals that makes a registry large.
	sliceAbove = 1 << 18
)

// sliceTable holds the heads of those chains, by class.
type sliceTable [1 << 16][sliceCount]link

// Slice files all the closed intervals again, by slices, unless they are filed by element.
func (g *Registry) Slice() {
	if g.elements != nil {
		return
	}
	g.slices = new(sliceTable)
	for n := g.oldest; n < g.next; n++ {
		g.bucket(g.at(n).Class).closed = link{}
	}
	for n := g.oldest; n < g.next; n++ {
		g.chain(n)
	}
}

// chain puts an interval of the ring at the head of its chain.
func (g *Registry) chain(number uint64) {
	f := g.at(number)
	head, high := &g.bucketToFile(f.Class).closed, f.End
	if e := g.elementAt(number); e != 0 {
		head = &g.shelfOf(e)[sideOf(e)].closed
	} else if g.slices != nil && f.End-f.Start <= Brief {
		head = &g.slices[f.Class][f.End>>sliceBits&(sliceCount-1)]
	}
	if head.number != 0 {
		high = max(high, head.high)
	}
	f.before, *head = *head, link{number, high}
}

// heads appends the chains that hold all of a class's closed intervals between two labels.
func (g *Registry) heads(links []link, class uint16, from, to int64) []link {
	links = append(links, g.bucket(class).closed)
	if g.slices != nil {
		first, last := from>>sliceBits, min(to+Brief, g.newest)>>sliceBits
		for i := first; i <= min(last, first+sliceCount-1); i++ {
			links = append(links, g.slices[class][i&(sliceCount-1)])
		}
	}
	return links
}

// Sliced reports whether the registry has grown large enough to use slices.
func (g *Registry) Sliced() bool { return g.slices != nil }
