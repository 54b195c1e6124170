package track

// Between two frames of a process, all that is known of it drops out of the processor's
// caches, and fetching it back one line after another costs more than the work itself.
// So the lines of several processes are read at once, one level of pointers at a time.

// Keep takes a sum of such reads, which means nothing, so that they are not optimised away.
//
//go:noinline
func Keep(uint64) {}

// WarmAtOnce is how many frames or predicates are worth fetching together.
const WarmAtOnce = 8

// Cursor is a position in a track.
type Cursor struct {
	Track *Track
	Pos   uint64
}

// Warm fetches what it takes to read on from each cursor.
func Warm(cursors []Cursor) (sum uint64) {
	const keysInLine, behind, most = 8, 4, 64
	for _, at := range cursors {
		sum += at.Track.ready
	}
	for _, at := range cursors {
		if c := at.Track.tail.Load(); c != nil {
			sum += c.warm()
		}
	}
	for _, at := range cursors {
		if c := at.Track.tail.Load(); c != nil && at.Pos-c.base-1 < uint64(len(c.keys.of)) {
			keys := c.keys.of[max(at.Pos-c.base, behind)-behind:]
			for i := 0; i < min(len(keys), most); i += keysInLine {
				sum += uint64(keys[i])
			}
			sum += uint64(keys[len(keys)-1])
		}
	}
	return sum
}

func (c *Chunk) warm() uint64 {
	return c.base + uint64(len(c.keys.of)) + uint64(c.Outline.Labels.Lo) + c.Outline.narrowest
}

// warm fetches what it takes to add the share's frames.
func (s share) warm() (sum uint64) {
	for _, o := range s {
		t := o.to
		sum += t.count + uint64(len(t.watches)+len(t.runs)+len(t.epsilons)+len(t.held)+len(o.Frame.Body)+o.Frame.Measured.N)
	}
	for _, o := range s {
		t := o.to
		if c, w := t.tail.Load(), t.writer; c != nil && w != nil && len(t.arrivals) > 0 && len(t.watches) > 0 {
			sum += t.runs[len(t.runs)-1].pos + t.epsilons[0].pos + t.arrivals[len(t.arrivals)-1].pos
			sum += c.warm() + c.seq + uint64(len(c.table.Links)+len(c.table.Peers)+c.frames)
			sum += uint64(w.keyEvents) + uint64(w.stepped+w.shift+w.anchor.warm()+w.latest)
		}
	}
	for _, o := range s {
		if c, w := o.to.tail.Load(), o.to.writer; c != nil && w != nil {
			sum += w.unpacker.Warm(o.Frame, &c.table) + c.warmRoom(o.Frame.Count)
		}
	}
	return sum
}

// warmRoom fetches the first of the memory that so many more events will fill.
func (c *Chunk) warmRoom(events int) (sum uint64) {
	const most = 16
	last := len(c.Points) - 1
	points := c.Points[:min(last+1+min(max(events, 0), most), cap(c.Points))]
	for i := last; i < len(points); i++ {
		sum += uint64(points[i].Flags)
	}
	if keys := c.keys.of[:cap(c.keys.of)]; len(points) <= len(keys) {
		sum += uint64(keys[last] + keys[len(points)-1])
	}
	if n := len(c.clocks); n < cap(c.clocks) {
		sum += uint64(c.clocks[:n+1][n].warm())
	}
	return sum
}

func (c *Clock) warm() int64 { return c.Shift + c.bounds[1].Lo + c.bounds[3].Hi + c.Spread.Hi }
