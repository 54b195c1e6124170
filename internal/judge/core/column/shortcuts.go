package column

// An old page is five loads away from its stream, and the walks of a backlog ask for the same few again and again.
// So a reader notes the last that it found of each stream, for as long as no page can be dropped.

// shortcut leads to a closed page, which has so many events from a seq on.
type shortcut struct {
	seq, count uint64
	page       *Page
}

// shortcuts is indexed by Stream.ID, and set lists the IDs that have one.
type shortcuts struct {
	to   []shortcut
	set  []int32
	open bool
}

// Hold says that no track will change, and no page be dropped, until Release.
func (r *Reader) Hold() { r.shortcuts.open = true }

// Release ends a Hold.
func (r *Reader) Release() {
	s := &r.shortcuts
	for _, id := range s.set {
		s.to[id] = shortcut{}
	}
	s.set, s.open = s.set[:0], false
}

func (s *shortcuts) find(id int32, seq uint64) *Page {
	if int(id) < len(s.to) && seq-s.to[id].seq < s.to[id].count {
		return s.to[id].page
	}
	return nil
}

func (s *shortcuts) note(id int32, p *Page) {
	if !s.open {
		return
	}
	if int(id) >= len(s.to) {
		s.to = append(s.to, make([]shortcut, int(id)+1-len(s.to))...)
	}
	if s.to[id].page == nil {
		s.set = append(s.set, id)
	}
	s.to[id] = shortcut{p.Seq, uint64(len(p.Records)), p}
}
