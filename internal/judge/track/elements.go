package track

import (
	"github.com/skewmon/skewmon/internal/judge/elements"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// classifyLists gives keys and elements to the events from i on, for a classifier that has Sharing.
func (c *Chunk) classifyLists(set *keys, i int) {
	if set.elements == nil {
		set.elements = new(elements.Column)
	}
	reader := set.with.Sharing.Borrow()
	defer set.with.Sharing.Return(reader)
	for ; i < len(c.Points); i++ {
		p, class, found := &c.Points[i], rules.Never, []rules.Element(nil)
		switch {
		case p.Flags&Opens != 0:
			class, found = reader.Read(c.state(i))
		case p.Flags&Unknown != 0:
		case i == 0:
			class, found = reader.Read(c.carry.state(0))
		default:
			set.give(i, p, rules.Class(set.of[i-1].Class()))
			set.elements.Repeat()
			continue
		}
		set.give(i, p, class)
		set.elements.Add(found)
	}
}

// emptied returns keys for a classifier, in the memory of these.
func (set *keys) emptied(w watch) keys {
	if set.elements != nil {
		set.elements.Reset()
	}
	return keys{watch: w, of: set.of[:0], elements: set.elements}
}

// Elements returns those of each event. The classifier must have Sharing, and watch the process.
func (c *Chunk) Elements(by *Classifier) *elements.Column { return c.keysBy(by).elements }

// Elements returns those of the state in force after e.
func (e At) Elements(by *Classifier) elements.Of { return e.Chunk.Elements(by).At(e.Index) }
