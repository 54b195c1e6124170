package jsonl

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// object describes the keys of one kind of JSON object.
type object struct {
	name string
	// keys starts with those that are required.
	keys     []string
	required int
	// written holds each key as most senders write it, with its quotes and colon.
	written []pattern
}

func newObject(name, keys string, required int) *object {
	o := &object{name: name, keys: strings.Fields(keys), required: required}
	for _, key := range o.keys {
		o.written = append(o.written, newPattern(`"`+key+`":`))
	}
	return o
}

// pattern is a text of up to 15 bytes that is compared two words at a time.
type pattern struct {
	words, masks [2]uint64
	length       int
}

func newPattern(text string) pattern {
	var padded, mask [16]byte
	copy(mask[:], bytes.Repeat([]byte{0xff}, copy(padded[:], text)))
	return pattern{wordsOf(&padded), wordsOf(&mask), len(text)}
}

func wordsOf(b *[16]byte) [2]uint64 {
	return [2]uint64{binary.LittleEndian.Uint64(b[:]), binary.LittleEndian.Uint64(b[8:])}
}

func (p *pattern) starts(b *[16]byte) bool {
	return (binary.LittleEndian.Uint64(b[:])&p.masks[0]^p.words[0])|(binary.LittleEndian.Uint64(b[8:])&p.masks[1]^p.words[1]) == 0
}

// keyOrder holds the key that came last time at the start of an object, and after each key. A
// sender keeps to one order, so that one is tried first.
type keyOrder [32]uint8

// entries is the reading of one object.
type entries struct {
	*object
	order *keyOrder
	// key is the one whose value comes next, and after is one more than its index, or 0 at the start.
	key   string
	after uint8
	// given has a bit for each key that has had a value.
	given uint32
}

// next moves to the next value, which the caller reads, and reports whether there is
// one. It passes over null, which is the same as absent.
func (s *scanner) next(e *entries) bool {
	i := e.order[e.after%32]
	if rest := s.b[s.at:]; len(rest) > 18 && rest[0] == "{,"[min(e.after, 1)] && e.given&(1<<i) == 0 {
		// Many libraries write a space after each comma and colon.
		written, at := &e.written[i], 1+int(varint.Bit(rest[1] == ' ', 1))
		found := written.starts((*[16]byte)(rest[at:]))
		at += written.length
		at += int(varint.Bit(rest[at] == ' ', 1))
		if found && rest[at] > ' ' && rest[at] != 'n' {
			s.at += at
			e.key, e.after, e.given = e.keys[i], i+1, e.given|1<<i
			return true
		}
	}
	return s.nextOfAny(e)
}

// nextOfAny is next for any key, and any spacing.
func (s *scanner) nextOfAny(e *entries) bool {
	for s.another(e) {
		i := s.key(e.object)
		if i < 0 {
			return false
		}
		e.order[e.after], e.after, e.key = uint8(i), uint8(i)+1, e.keys[i]
		if e.given&(1<<i) != 0 {
			s.fail("%q is given twice in %s", e.key, e.name)
		}
		if s.peek() != 'n' || !s.word("null") {
			e.given |= 1 << i
			return true
		}
	}
	if missing := bits.TrailingZeros32(^e.given); missing < e.required {
		s.fail("%s needs %q", e.name, e.keys[missing])
	}
	return false
}

// another reads up to an object's next key, or past its end.
func (s *scanner) another(e *entries) bool {
	switch {
	case e.after == 0:
		if !s.take('{') {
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
	text := s.text("a key in double quotes")
	s.expect(':', "a colon")
	i := slices.Index(o.keys, string(text))
	if i < 0 {
		s.fail("%s has no field %s; its fields are %s", o.name, excerpt(text), strings.Join(o.keys, ", "))
	}
	return i
}
