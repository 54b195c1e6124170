package released

import (
	"errors"
	"math/bits"
	"strings"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The format has no lengths, so all of it must be walked, though little is wanted. A shape describes what to pass over:
//
//	3       so many integers; a word of flags is one
//	s       a string
//	[...]   a count, and so many of what is inside
//	(...)   a word of flags, and what is inside if the first is set
//	a letter: one of the irregular forms in reader.form
//
// The shapes are named after the release's own types.
const (
	eventID  = "s 2 "
	stamp    = eventID + "(3) "
	standing = "(6) "
	sighting = "(s 4) "
	dispute  = "(s 8 3 2 " + standing + standing + "2) "
	cited    = "[s s s 5] "
	skyline  = "[2] "
	recent   = "1 [e] 2 "
	moments  = "[3] 11 "
	shown    = "11 "
	sweep    = "9 1 (" + dispute + dispute + ") (" + shown + ") 1 "
	inquiry  = "(q) 1 [" + stamp + "1] (2 [s 2] [" + dispute + "] [" + dispute + "]) 1 "
)

// reader reads zeros after bad input.
type reader struct{ *serial.Codec }

func (r reader) int() (v int64) {
	serial.Ints(r.Codec, &v)
	return v
}

func (r reader) uint() uint64 { return uint64(r.int()) }

func (r reader) text() (s string) {
	r.String(&s)
	return s
}

func (r reader) span() event.Range { return event.Range{Lo: r.int(), Hi: r.int()} }

// flags is a word of them.
type flags uint64

func (r reader) flags() flags { return flags(r.int()) }

func (f flags) has(bit int) bool { return f>>bit&1 != 0 }

// present reads the flag before something optional.
func (r reader) present() bool { return r.flags().has(0) }

func (r reader) count() int { return r.Len(0) }

func (r reader) ints(n int) {
	for range n {
		r.int()
	}
}

func (r reader) repeat(n int, shape string) {
	for range n {
		r.skip(shape)
	}
}

func (r reader) skip(shape string) {
	for shape != "" {
		length := 1
		switch c := shape[0]; {
		case c == ' ':
		case c == '[':
			length = bracketed(shape)
			r.repeat(r.count(), shape[1:length-1])
		case c == '(':
			if length = bracketed(shape); r.present() {
				r.skip(shape[1 : length-1])
			}
		case isDigit(c):
			n := int(c - '0')
			for ; length < len(shape) && isDigit(shape[length]); length++ {
				n = 10*n + int(shape[length]-'0')
			}
			r.ints(n)
		default:
			r.form(c)
		}
		shape = shape[length:]
	}
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// bracketed returns the length of the bracket that a shape begins with.
func bracketed(shape string) int {
	depth := 0
	return 1 + strings.IndexFunc(shape, func(c rune) bool {
		switch c {
		case '[', '(':
			depth++
		case ']', ')':
			depth--
		}
		return depth == 0
	})
}

// form passes over a string, or something that is recursive or turns on its own contents.
func (r reader) form(letter byte) {
	switch letter {
	case 's':
		r.Blob(new([]byte))
	case 'a':
		r.act()
	case 'c':
		r.clock()
	case 'e': // An envelope of clocks.
		r.skip("9 [3] 3 (e)")
	case 'k': // A chain of contests.
		r.skip("2 s (k)")
	case 'n':
		r.condition()
	case 'q': // A search for chains of messages.
		r.ints(3)
		stamps := r.count()
		r.repeat(stamps, stamp)
		r.ints(3 * stamps)
		r.skip("[" + stamp + "4] [" + stamp + "4] [" + stamp + "]")
	case 'v': // An interval of a join, which has an end if it is closed.
		closed := r.present()
		if r.ints(5); closed {
			r.ints(2)
		}
	default:
		panic("a shape has the letter " + string(letter))
	}
}

// words passes over a list of items of so many whole words, and counts them.
func (r reader) words(each int) int {
	var items []struct{}
	serial.Records(r.Codec, &items, each, func(serial.Record, *struct{}) {})
	return len(items)
}

func (r reader) clock() {
	// The flags that add one number each, two or three. Flag 5 adds one more with flag 0.
	const one, two, three = 1<<4 | 1<<5 | 1<<6 | 1<<9 | 1<<11 | 1<<12 | 1<<13 | 1<<14 | 1<<15, 1<<3 | 1<<7, 1 << 16
	_, bounds, f := r.int(), r.int(), r.flags()
	if bounds < 0 || bounds > event.MaxBounds+1 {
		r.Fail(errors.New("a clock has too many bounds"))
		return
	}
	set := func(mask flags) int { return bits.OnesCount64(uint64(f & mask)) }
	if r.ints(3*int(bounds) + 4 + set(one) + 2*set(two) + 3*set(three)); f.has(0) && f.has(5) {
		r.int()
	}
	r.skip("(c)")
}

// condition returns what a predicate's span says.
func (r reader) condition() (v verdict.Verdict) {
	if v.Status = verdict.Status(r.int()); v.Status != verdict.Clear {
		v.Reason = verdict.Reason(r.int())
		if estimated := r.flags().has(1); estimated {
			r.ints(6)
		}
		v.Message = r.text()
	}
	return v
}
