package jsonl

import (
	"slices"
	"strings"
)

// object describes the keys of one kind of JSON object.
type object struct {
	name string
	// keys starts with those that are required.
	keys     []string
	required int
	// written holds each key as most senders write it, with its quotes and colon.
	written []string
}

func newObject(name, keys string, required int) *object {
	o := &object{name: name, keys: strings.Fields(keys), required: required}
	for _, key := range o.keys {
		o.written = append(o.written, `"`+key+`":`)
	}
	return o
}

// entries is the reading of one object.
type entries struct {
	*object
	// key is the one whose value comes next.
	key string
	// given has a bit for each key that has had a value.
	given uint32
	begun bool
}

// next moves to the next value, which the caller reads, and reports whether there is
// one. It passes over null, which is the same as absent.
func (s *scanner) next(e *entries) bool {
	for s.another(e) {
		i := s.key(e.object)
		if i < 0 {
			return false
		}
		if e.key = e.keys[i]; e.given&(1<<i) != 0 {
			s.fail("%q is given twice in %s", e.key, e.name)
		}
		if s.peek() != 'n' || !s.word("null") {
			e.given |= 1 << i
			return true
		}
	}
	for i, key := range e.keys[:e.required] {
		if e.given&(1<<i) == 0 {
			s.fail("%s needs %q", e.name, key)
		}
	}
	return false
}

// another reads up to an object's next key, or past its end.
func (s *scanner) another(e *entries) bool {
	switch {
	case !e.begun:
		if e.begun = true; !s.take('{') {
			s.unexpected(e.name + ", which is a JSON object,")
		}
		return s.err == nil && !s.take('}')
	case s.take(','):
		return true
	default:
		s.expect('}', "a comma or }")
		return false
	}
}

// key reads a key and its colon, and returns its index, or -1 after failing.
func (s *scanner) key(o *object) int {
	s.peek()
	rest := s.b[s.at:]
	for i, w := range o.written {
		if len(rest) >= len(w) && rest[1] == w[1] && string(rest[:len(w)]) == w {
			s.at += len(w)
			return i
		}
	}
	text := s.text("a key in double quotes")
	s.expect(':', "a colon")
	i := slices.Index(o.keys, string(text))
	if i < 0 {
		s.fail("%s has no field %s; its fields are %s", o.name, excerpt(text), strings.Join(o.keys, ", "))
	}
	return i
}
