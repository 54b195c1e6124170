package track

import (
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/upgrade/first/match"
)

// Classifier sorts states into classes. An unknown state is of class Never, and
// class Wild needs a closer look, as odd events do.
type Classifier struct{ match.Matcher }

// watch counts the users of one classifier on one track.
type watch struct {
	by    *Classifier
	users int
}

// Watch keeps the keys of the process's events by a classifier, until Unwatch has
// been called as often.
func (t *Track) Watch(by *Classifier) {
	if i := t.watchBy(by); i >= 0 {
		t.watches[i].users++
		return
	}
	t.watches = append(t.watches, watch{by, 1})
	for c := range t.inMemory {
		c.classify()
	}
}

// Unwatch undoes one Watch.
func (t *Track) Unwatch(by *Classifier) {
	i := t.watchBy(by)
	if t.watches[i].users--; t.watches[i].users == 0 {
		t.watches = slices.Delete(t.watches, i, i+1)
	}
}

func (t *Track) watchBy(by *Classifier) int {
	return slices.IndexFunc(t.watches, func(w watch) bool { return w.by == by })
}

// Key packs an event's label with the class of the state in force after it, so
// that a search for equal states at near times reads eight bytes an event.
type Key uint64

// keyRange is the greatest distance between two labels that keys can give.
const keyRange = 1<<47 - 1

// Class returns the class of the state.
func (k Key) Class() uint16 { return uint16(k) }

// Label returns the event's label, given any other that is within keyRange of it.
func (k Key) Label(near int64) int64 { return near + k.Since(Key(near)<<16) }

// Since returns how much later k's label is than o's.
func (k Key) Since(o Key) int64 { return int64((k|0xffff)-o) >> 16 }

type keys struct {
	by    *Classifier
	of    []Key
	plain int
}

// Keys returns the key of each event, and the index from which no event is odd or
// Wild. The classifier must watch the process.
func (c *Chunk) Keys(by *Classifier) (of []Key, plain int) {
	set := &c.keys
	for i := 0; set.by != by; i++ {
		set = &c.moreKeys[i]
	}
	return set.of, max(set.plain, c.plain)
}

// PassSteady returns the position after the last ready event up to a label, but at least
// pos, and the label of the event before it. No label may fall from pos on. Where it can,
// it reads only the newest chunk's keys, which lie closer together than its points.
func (t *Track) PassSteady(pos uint64, label int64) (next uint64, last int64) {
	if c := t.tail; c != nil && c.plain == 0 && c.keys.by != nil && c.Outline.Keyed(&c.Outline) {
		first := c.Outline.Labels.Lo
		keys := c.keys.of[:min(c.Ready(), len(c.keys.of))]
		n := sort.Search(len(keys), func(i int) bool { return keys[i].Label(first) > label })
		if next = c.base + uint64(n); n > 0 && next >= pos && len(keys) == c.Ready() {
			return next, keys[n-1].Label(first)
		}
	}
	next = max(pos, t.LastBy(label)+1)
	return next, t.At(next - 1).Label()
}

// classify gives keys to the events that lack them.
func (c *Chunk) classify() {
	for _, w := range c.track.watches {
		c.extend(c.keySet(w.by))
	}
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

func (c *Chunk) extend(set *keys) {
	for i := len(set.of); i < len(c.Points); i++ {
		p, class := &c.Points[i], match.Never
		switch {
		case p.Flags&Opens != 0:
			class = set.by.Class(c.state(i))
		case p.Flags&Unknown != 0:
		case i == 0:
			class = set.by.Class(c.carry.state(0))
		default:
			class = match.Class(set.of[i-1].Class())
		}
		if set.of = append(set.of, Key(p.Label)<<16|Key(class)); class == match.Wild {
			set.plain = i + 1
		}
	}
}
