package spool

import "github.com/skewmon/skewmon/internal/base/varint"

// fanOut is the number of references in a page.
const fanOut = 32

// Index finds records by rising keys. It is a B-tree built from the bottom up:
// full pages go to the spool, and only the rightmost page of each level stays in
// memory. A page follows its children, so dropping old files breaks no path to a
// newer record. The zero value is empty. It is not safe for concurrent use.
type Index struct{ levels []level }

type level struct {
	count int
	// page holds key, address and size of each child, as varints.
	page []byte
}

// Add indexes a record of s under key.
func (x *Index) Add(s *Spool, key uint64, ref Ref) {
	for depth := 0; ; depth++ {
		if depth == len(x.levels) {
			x.levels = append(x.levels, level{})
		}
		l := &x.levels[depth]
		l.page = varint.AppendUints(l.page, key, ref.Address, ref.Size)
		if l.count++; l.count < fanOut {
			return
		}
		first := varint.NewReader(l.page)
		key, ref = first.Uint(), s.Append(l.page)
		*l = level{page: l.page[:0]}
	}
}

// Truncate forgets the record with a key, which must be indexed, and all later ones.
func (x *Index) Truncate(s *Spool, key uint64) error {
	p := x.Locate(s, key)
	page := x.levels[p.depth].page
	// Of each page on the way down to it, the children before that way become the rightmost page.
	for ; ; p.depth-- {
		var kept level
		for r := varint.NewReader(page); r.Len() > 0; {
			if child, address, size := r.Uint(), r.Uint(), r.Uint(); child < p.key {
				kept = level{kept.count + 1, varint.AppendUints(kept.page, child, address, size)}
			}
		}
		x.levels[p.depth] = kept
		if p.depth == 0 {
			return nil
		}
		var err error
		if page, err = s.Read(p.ref); err != nil {
			return err
		}
		p.search(page)
	}
}

// Path is the part of a search that is left to do on disk.
type Path struct {
	spool       *Spool
	wanted, key uint64
	ref         Ref
	depth       int
	found       bool
}

// Locate starts a search for the last record whose key is at most key. It does
// no I/O, and the path stays good while the index grows.
func (x *Index) Locate(s *Spool, key uint64) Path {
	p := Path{spool: s, wanted: key}
	for ; p.depth < len(x.levels); p.depth++ {
		if p.search(x.levels[p.depth].page); p.found {
			break
		}
	}
	return p
}

func (p *Path) search(page []byte) {
	p.found = false
	for r := varint.NewReader(page); r.Len() > 0; {
		key, ref := r.Uint(), Ref{r.Uint(), r.Uint()}
		if key > p.wanted {
			return
		}
		p.key, p.ref, p.found = key, ref, true
	}
}

// Read returns the record and its key, or ErrExpired if there is none.
func (p Path) Read() (key uint64, record []byte, err error) {
	for ; p.found; p.depth-- {
		if record, err = p.spool.Read(p.ref); err != nil || p.depth == 0 {
			return p.key, record, err
		}
		p.search(record)
	}
	return 0, nil, ErrExpired
}

// Append appends the form that ReadIndex reads.
func (x *Index) Append(b []byte) []byte {
	b = append(b, byte(len(x.levels)))
	for _, l := range x.levels {
		b = varint.AppendBytes(append(b, byte(l.count)), l.page)
	}
	return b
}

// ReadIndex reads an index from a checkpoint.
func ReadIndex(r *varint.Reader) Index {
	levels := make([]level, r.Byte())
	for i := range levels {
		levels[i] = level{int(r.Byte()), append([]byte(nil), r.Bytes()...)}
	}
	return Index{levels}
}
