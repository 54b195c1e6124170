package track

import "github.com/skewmon/skewmon/internal/model/event"

// Source is the event that a stamp names, in its process's newest run. It may be yet to be saved.
type Source struct {
	Track *Track
	Pos   uint64
}

// RunStart is the position from which all the process's events follow one another without a restart.
func (t *Track) RunStart() uint64 {
	if len(t.runs) == 0 {
		return 0
	}
	return t.runs[len(t.runs)-1].pos
}

// AppendSources appends those of the last few stamps that the events from index i up to j received. It leaves
// out any that a walk might not believe.
func (c *Chunk) AppendSources(sources []Source, i, j int) []Source {
	table := &c.table
	start, end := table.Start(i).Links, table.Start(j).Links
	for n := end - min(end-start, recentLinks); n < end; n++ {
		if source, believed := c.sourceOf(table.Link(n)); believed {
			sources = append(sources, source)
		}
	}
	return sources
}

// sourceOf reports false for a stamp that a walk might not believe.
func (c *Chunk) sourceOf(l event.Link) (Source, bool) {
	t := c.sender(l)
	if t == nil || len(t.runs) == 0 {
		return Source{}, false
	}
	r, from := &t.runs[len(t.runs)-1], &c.table.Peers[l.Peer]
	if r.incarnation != from.Incarnation || r.seq > max(from.Base, 1) || l.Seq < r.seq {
		return Source{}, false
	}
	pos := r.pos + l.Seq - r.seq
	return Source{t, pos}, l.Full == 0 || t.IsReady(pos) && !contradicts(c.table.Fulls[l.Full-1], t.At(pos))
}
