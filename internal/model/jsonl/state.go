package jsonl

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/skewmon/skewmon/internal/model/event"
)

// state reads an object, and appends its values to values.
func (p *parser) state(values []byte) event.State {
	p.fields = p.fields[:0]
	for name := range p.members("the state, which is a JSON object,") {
		if len(p.fields) > event.MaxStateBytes/2 {
			p.fail("the state has too many fields")
		}
		p.fields = append(p.fields, event.Field{Name: p.intern(name), Value: p.value(name)})
	}
	slices.SortFunc(p.fields, func(a, b event.Field) int { return strings.Compare(a.Name, b.Name) })
	for i := range p.fields {
		values = event.AppendValue(values, p.fields[i].Value)
	}
	sameShape := slices.EqualFunc(p.fields, p.columns, func(f event.Field, c event.Column) bool { return f.Name == c.Name && f.Kind == c.Kind })
	if !sameShape || len(p.shape)+len(values) > event.MaxStateBytes {
		s, err := event.NewState(p.fields...)
		if err != nil {
			p.fail("%w", err)
		}
		p.shape = s.Shape
		p.columns, _ = event.Columns(s.Shape)
	}
	return event.State{Shape: p.shape, Values: values}
}

func (p *parser) value(name []byte) event.Value {
	switch c := p.peek(); {
	case c == '"':
		return event.Value{Kind: event.String, Text: p.intern(p.text(""))}
	case c == '[':
		return p.listValue(name)
	case c == '{':
		return p.nonFinite(name)
	case c < 'f':
		return p.numberValue(name)
	case p.word("null"):
		return event.Value{Kind: event.Null}
	case p.bool():
		return event.Value{Kind: event.Bool, Bits: 1}
	default:
		return event.Value{Kind: event.Bool}
	}
}

func (p *parser) listValue(name []byte) event.Value {
	p.list.Reset()
	for range p.items("a list") {
		// The builder refuses a null, which stands for all that is no number or text.
		var item event.Value
		switch p.peek() {
		case '"':
			item = event.Value{Kind: event.String, Text: string(p.text(""))}
		case '[', '{', 't', 'f', 'n':
		default:
			item = p.numberValue(name)
		}
		if err := p.list.Add(item); err != nil {
			p.fail("state field %s %w", excerpt(name), err)
		}
	}
	return p.list.Value()
}

func (p *parser) numberValue(name []byte) event.Value {
	if n, ok := p.plainInt(-math.MaxInt64, math.MaxInt64); ok {
		return event.Value{Kind: event.Int, Bits: uint64(n)}
	}
	token, whole := p.number("a number, a string, true, false or null")
	if whole {
		n, ok := parseInt(token)
		if !ok {
			p.fail("state field %s is %s, which does not fit a signed 64-bit integer: send it as a string, padded with zeros to one width if a rule compares its size", excerpt(name), excerpt(token))
		}
		return event.Value{Kind: event.Int, Bits: uint64(n)}
	}
	f, err := strconv.ParseFloat(string(token), 64)
	if err != nil {
		p.fail("state field %s is %s, which does not fit a double", excerpt(name), excerpt(token))
	}
	return event.Value{Kind: event.Float, Bits: math.Float64bits(f)}
}

// nonFinite reads the one object that a state may hold. The SDK can set these
// doubles, and JSON has no number for them.
func (p *parser) nonFinite(name []byte) event.Value {
	if p.take('{') && p.word(`"double"`) && p.take(':') {
		for _, f := range []float64{math.NaN(), math.Inf(1), math.Inf(-1)} {
			if p.word(fmt.Sprintf(`"%g"`, f)) && p.take('}') {
				return event.Value{Kind: event.Float, Bits: math.Float64bits(f)}
			}
		}
	}
	p.fail("state field %s holds an object, but a state must be flat", excerpt(name))
	return event.Value{}
}

// ParseState reads a state on its own.
func ParseState(text []byte) (s event.State, err error) {
	err = parse(text, func(p *parser) { s = p.state(nil) })
	return s, err
}

// shapeColumns is a shape with its columns.
type shapeColumns struct {
	shape   string
	columns []event.Column
	// keys has the text that comes before each value.
	keys []string
}

func newShapeColumns(shape string) *shapeColumns {
	s, before := &shapeColumns{shape: shape}, ""
	s.columns, _ = event.Columns(shape) // a State is well formed
	for _, c := range s.columns {
		s.keys, before = append(s.keys, string(AppendString([]byte(before), c.Name))+":"), ","
	}
	return s
}

// lastShape saves parsing the shape, as most states share one.
var lastShape atomic.Pointer[shapeColumns]

// AppendState appends s as a JSON object.
func AppendState(b []byte, s event.State) []byte {
	known := lastShape.Load()
	if known == nil || known.shape != s.Shape {
		known = newShapeColumns(s.Shape)
		lastShape.Store(known)
	}
	b = append(b, '{')
	values := s.Values
	for i, c := range known.columns {
		if b = append(b, known.keys[i]...); c.Kind == event.Int {
			x, n := binary.Varint(values)
			b, values = appendSigned(b, x), values[n:]
			continue
		}
		n := event.ValueSize(c.Kind, values)
		b, values = appendValue(b, event.ReadValue(c.Kind, values[:n])), values[n:]
	}
	return append(b, '}')
}

// comma separates the next item from the previous one, if there is one.
func comma(b []byte) []byte {
	if last := b[len(b)-1]; last == '{' || last == '[' {
		return b
	}
	return append(b, ',')
}

func appendValue(b []byte, v event.Value) []byte {
	switch v.Kind {
	case event.Bool:
		return strconv.AppendBool(b, v.Bits != 0)
	case event.Int:
		return appendSigned(b, int64(v.Bits))
	case event.Float:
		return appendFloat(b, math.Float64frombits(v.Bits))
	case event.String:
		return AppendString(b, v.Text)
	case event.List:
		b = append(b, '[')
		for item := range v.Items {
			b = appendValue(comma(b), item)
		}
		return append(b, ']')
	default:
		return append(b, "null"...)
	}
}

// appendFloat writes a double so that it is read back as one, not as an int.
func appendFloat(b []byte, f float64) []byte {
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return append(strconv.AppendFloat(append(b, `{"double":"`...), f, 'g', -1, 64), `"}`...)
	}
	start := len(b)
	if b = strconv.AppendFloat(b, f, 'g', -1, 64); !bytes.ContainsAny(b[start:], ".e") {
		b = append(b, ".0"...)
	}
	return b
}

// unusual marks the bytes that a JSON string does not simply hold as they are.
var unusual = func() (marked [256]bool) {
	for c := range marked {
		marked[c] = c < ' ' || c == '"' || c == '\\' || c >= utf8.RuneSelf
	}
	return marked
}()

// AppendString appends s as a JSON string.
func AppendString(b []byte, s string) []byte {
	for i := range len(s) {
		if unusual[s[i]] {
			// The copy lets the usual s stay on its caller's stack.
			quoted, _ := json.Marshal(strings.Clone(s)) // a string always marshals
			return append(b, quoted...)
		}
	}
	return append(append(append(b, '"'), s...), '"')
}
