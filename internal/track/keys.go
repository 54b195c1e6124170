package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/rules"
)

// Classifier sorts states into classes. An unknown state is of class Never, and
// class Wild needs a closer look, as odd events do.
type Classifier struct {
	rules.Matcher
	// small remembers the complement of the class of each state that has the given
	// shape and one or two bytes of values. 0 is not yet known.
	shape string
	small *[1 << 16]rules.Class
}

// smallFor returns the memory for a chunk whose states all have one shape, if that
// is the first such shape.
func (by *Classifier) smallFor(c *Chunk) *[1 << 16]rules.Class {
	if len(c.table.Shapes) != 1 {
		return nil
	}
	if by.small == nil {
		by.shape, by.small = c.table.Shapes[0], new([1 << 16]rules.Class)
	}
	if by.shape != c.table.Shapes[0] {
		return nil
	}
	return by.small
}

// Key packs an event's reading with the class of the state in force after it, so
// that a search for equal states at near times reads eight bytes an event.
type Key uint64

// KeyRange is the greatest distance between two readings that keys can give.
const KeyRange = 1<<47 - 1

// Class returns the class of the state.
func (k Key) Class() uint16 { return uint16(k) }

// Since returns how much later k was read than o.
func (k Key) Since(o Key) int64 { return int64((k|0xffff)-o) >> 16 }

type keys struct {
	by    *Classifier
	of    []Key
	plain int
}

// Keys returns the key of each event, and the index from which no event is odd or
// Wild.
func (c *Chunk) Keys(by *Classifier) (of []Key, plain int) {
	set := &c.keys
	if set.by != by || len(set.of) != len(c.Points) {
		set = c.keySet(by)
		c.classify(set)
	}
	return set.of, max(set.plain, c.plain)
}

func (c *Chunk) keySet(by *Classifier) *keys {
	if c.keys.by == nil || c.keys.by == by {
		c.keys.by = by
		return &c.keys
	}
	for i := range c.moreKeys {
		if c.moreKeys[i].by == by {
			return &c.moreKeys[i]
		}
	}
	c.moreKeys = append(c.moreKeys, keys{by: by})
	return &c.moreKeys[len(c.moreKeys)-1]
}

func (c *Chunk) classify(set *keys) {
	from := len(set.of)
	set.of = slices.Grow(set.of, len(c.Points)-from)[:len(c.Points)]
	small, values, start := set.by.smallFor(c), c.table.Values, uint32(0)
	if from > 0 {
		start = c.Points[from-1].values
	}
	for i := from; i < len(c.Points); i++ {
		p, class := &c.Points[i], rules.Never
		size := p.values - start
		switch start = p.values; {
		case small != nil && size-1 < 2:
			// Values give their own length, so the second byte may repeat the first.
			known := &small[uint16(values[start-size])|uint16(values[start-1])<<8]
			if *known == 0 {
				*known = ^set.by.Class(c.state(i))
			}
			class = ^*known
		case p.Flags&Opens != 0:
			class = set.by.Class(c.state(i))
		case p.Flags&Unknown != 0:
		case i == 0:
			class = set.by.Class(c.carry.state(0))
		default:
			class = rules.Class(set.of[i-1].Class())
		}
		if set.of[i] = Key(p.Time)<<16 | Key(class); class == rules.Wild {
			set.plain = i + 1
		}
	}
}
