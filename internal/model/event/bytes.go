package event

import "github.com/skewmon/skewmon/internal/base/varint"

// reader reads the rare parts of a body, from positions that its caller keeps.
type reader struct {
	varint.Reader
	body []byte
}

// from moves the reader to a position, and fails it if that is past the end.
// A reader that has failed stays so.
func (r *reader) from(at int) *reader {
	if at > len(r.body) || r.Err() != nil {
		r.Fail()
	} else {
		r.Reader = varint.NewReader(r.body[at:])
	}
	return r
}

func (r *reader) at() int { return len(r.body) - r.Len() }

func (r *reader) text(limit int) []byte {
	b := r.Bytes()
	if len(b) > limit {
		r.Fail()
		return nil
	}
	return b
}

// skipValue moves past a state's value.
func (r *reader) skipValue(k Kind) {
	switch k {
	case Int:
		r.Uint()
	case String:
		r.text(MaxStateBytes)
	case List:
		if !validList(r.Bytes()) {
			r.Fail()
		}
	case Bool:
		r.Take(1)
	case Float:
		r.Take(8)
	}
}
