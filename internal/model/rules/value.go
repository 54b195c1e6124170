package rules

import (
	"cmp"
	"math"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/skewmon/skewmon/internal/model/event"
)

// The kinds that a value has besides those of a field.
const (
	// unsure stands for whatever only CEL can tell: an error, an operation that
	// is not lowered, or a field of a state that is not at hand.
	unsure event.Kind = event.List + 1 + iota
	// absent is a field that the state does not have.
	absent
)

// value is an operand. Its text may point into a state's bytes.
type value = event.Value

var noValue = value{Kind: unsure}

func boolean(b bool) value {
	if b {
		return value{Kind: event.Bool, Bits: 1}
	}
	return value{Kind: event.Bool}
}

func integer(i int64) value  { return value{Kind: event.Int, Bits: uint64(i)} }
func double(f float64) value { return value{Kind: event.Float, Bits: math.Float64bits(f)} }

func is(v value, b bool) bool { return v.Kind == event.Bool && (v.Bits != 0) == b }

func numeric(v value) bool { return v.Kind == event.Int || v.Kind == event.Float }

// float widens a number, which may round an int.
func float(v value) float64 {
	if v.Kind == event.Int {
		return float64(int64(v.Bits))
	}
	return math.Float64frombits(v.Bits)
}

// falseTie reports whether rounding may be all that makes an int equal a double.
func falseTie(x, y value) bool {
	return x.Kind != y.Kind && float(x) == float(y) && math.Abs(float(x)) >= 1<<53
}

func equal(x, y value) value {
	switch {
	case x.Kind >= unsure || y.Kind >= unsure:
		return noValue
	case x.Kind == event.List && y.Kind == event.List:
		return boolean(equalLists(x, y))
	case x.Kind == y.Kind && x.Kind != event.Float:
		return boolean(x.Bits == y.Bits && x.Text == y.Text)
	case falseTie(x, y):
		return noValue
	default:
		return boolean(numeric(x) && numeric(y) && float(x) == float(y))
	}
}

func not(x value) value {
	if x.Kind != event.Bool {
		return noValue
	}
	return boolean(x.Bits == 0)
}

// order returns -1, 0 or 1, if the two values can be ordered.
func order(x, y value) (sign int, ok bool) {
	switch {
	case x.Kind == event.Int && y.Kind == event.Int:
		return cmp.Compare(int64(x.Bits), int64(y.Bits)), true
	case numeric(x) && numeric(y):
		return cmp.Compare(float(x), float(y)), !math.IsNaN(float(x)) && !math.IsNaN(float(y)) && !falseTie(x, y)
	default:
		return strings.Compare(x.Text, y.Text), x.Kind == event.String && y.Kind == event.String
	}
}

func add(x, y value) value {
	if i, j := int64(x.Bits), int64(y.Bits); x.Kind == event.Int && y.Kind == event.Int && (i+j > i) == (j > 0) {
		return integer(i + j)
	}
	if x.Kind == event.Float && y.Kind == event.Float {
		return double(float(x) + float(y))
	}
	return noValue
}

func subtract(x, y value) value {
	if i, j := int64(x.Bits), int64(y.Bits); x.Kind == event.Int && y.Kind == event.Int && (i-j < i) == (j > 0) {
		return integer(i - j)
	}
	if x.Kind == event.Float && y.Kind == event.Float {
		return double(float(x) - float(y))
	}
	return noValue
}

func multiply(x, y value) value {
	if x.Kind == event.Int && y.Kind == event.Int && math.Abs(float(x)*float(y)) < 1<<62 {
		return integer(int64(x.Bits) * int64(y.Bits))
	}
	if x.Kind == event.Float && y.Kind == event.Float {
		return double(float(x) * float(y))
	}
	return noValue
}

func divide(x, y value) value {
	if x.Kind == event.Int && y.Kind == event.Int && int64(y.Bits) > 0 {
		return integer(int64(x.Bits) / int64(y.Bits))
	}
	if x.Kind == event.Float && y.Kind == event.Float {
		return double(float(x) / float(y))
	}
	return noValue
}

func remainder(x, y value) value {
	if x.Kind == event.Int && y.Kind == event.Int && int64(y.Bits) > 0 {
		return integer(int64(x.Bits) % int64(y.Bits))
	}
	return noValue
}

func negate(x value) value {
	if x.Kind == event.Float {
		return double(-float(x))
	}
	return subtract(integer(0), x)
}

func abs(x value) value {
	switch {
	case !numeric(x):
		return noValue
	case math.Signbit(float(x)):
		return negate(x)
	default:
		return x
	}
}

func toDouble(x value) value {
	if !numeric(x) {
		return noValue
	}
	return double(float(x))
}

func onText(test func(s, part string) bool) func(x, y value) value {
	return func(x, y value) value {
		if x.Kind != event.String || y.Kind != event.String {
			return noValue
		}
		return boolean(test(x.Text, y.Text))
	}
}

// mixer is an odd number with no pattern in its bits.
const mixer = 0x9e3779b97f4a7c15

// hash is equal for values that CEL holds equal. A small whole number is its
// own hash, so that a few thousand channels never collide.
func hash(v value) uint64 {
	switch v.Kind {
	case event.Int, event.Float:
		f := float(v)
		if math.Abs(f) < 1<<53 && f == math.Trunc(f) {
			return uint64(int64(f))
		}
		return math.Float64bits(f) * mixer >> 32
	case event.String:
		return xxhash.Sum64String(v.Text)
	case event.List:
		var h uint64
		for item := range v.Items {
			h = (h + hash(item) + 1) * mixer
		}
		return h >> 32
	default:
		return v.Bits
	}
}
