package poll

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// answer is what a target has sent.
type answer struct {
	status int
	body   []byte
	// cutOff is why the body is not whole.
	cutOff error
}

func (a answer) parse() (parsed any, _ error) {
	if a.cutOff != nil {
		return nil, fmt.Errorf("the answer was cut off: %w", a.cutOff)
	}
	decoder := json.NewDecoder(transform.NewReader(bytes.NewReader(a.body), unicode.BOMOverride(transform.Nop)))
	decoder.UseNumber()
	if err := decoder.Decode(&parsed); err != nil {
		return nil, fmt.Errorf("the answer is not JSON: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("the answer is not JSON: it goes on after its first value")
	}
	return parsed, nil
}

// bodyReader gives CEL each value of an answer as the expression comes to it, and keeps values that differ from
// becoming equal. It remembers one that it cannot give, because CEL takes an error in a list or map to equal anything.
type bodyReader struct {
	// rounds lets a number become the nearest double.
	rounds bool
	err    error
}

// open gives a whole body. If that is not JSON, the expression may still do without it.
func (r *bodyReader) open(a answer) ref.Val {
	parsed, err := a.parse()
	if err != nil {
		return types.WrapErr(err)
	}
	return r.NativeToValue(parsed)
}

// NativeToValue implements types.Adapter.
func (r *bodyReader) NativeToValue(value any) ref.Val {
	switch v := value.(type) {
	case map[string]any:
		for key := range v {
			if text := r.NativeToValue(key); types.IsError(text) {
				return text
			}
		}
		return object{types.NewStringInterfaceMap(r, v), v}
	case []any:
		return types.NewDynamicList(r, v)
	case string:
		// The decoder puts this character for any text that it cannot read.
		if strings.ContainsRune(v, utf8.RuneError) {
			return r.fail("the answer has text that is not Unicode, or U+FFFD in its place: %.40q", v)
		}
	case json.Number:
		return r.number(v)
	}
	return types.DefaultTypeAdapter.NativeToValue(value)
}

func (r *bodyReader) fail(format string, args ...any) ref.Val {
	r.err = cmp.Or(r.err, fmt.Errorf(format, args...))
	return types.WrapErr(r.err)
}

// number keeps whole numbers whole. As doubles, two members' IDs could compare equal.
func (r *bodyReader) number(v json.Number) ref.Val {
	if n, err := v.Int64(); err == nil {
		return types.Int(n)
	}
	if n, err := strconv.ParseUint(v.String(), 10, 64); err == nil {
		return types.Uint(n)
	}
	f, err := v.Float64()
	switch {
	case err != nil, !r.rounds && !strings.ContainsAny(v.String(), ".eE"):
		return r.fail("the answer's number %.40s does not fit in 64 bits", v)
	case !r.rounds && !ownsDouble(v.String(), f):
		return r.fail("the answer's number %.40s shares its double with others; if that does no harm, write rounded for body", v)
	}
	return types.Double(f)
}

// ownsDouble reports whether a decimal is the one number that may stand for f, its nearest double. That is the shortest which
// gives f. From 2^53 on there is none while whole numbers reach, since several of those equal each double.
func ownsDouble(decimal string, f float64) bool {
	if size := math.Abs(f); size >= 1<<53 && size <= 1<<64 {
		return false
	}
	return significantDigits(decimal) == significantDigits(strconv.FormatFloat(f, 'e', -1, 64))
}

func significantDigits(decimal string) string {
	mantissa, _, _ := strings.Cut(strings.ToLower(decimal), "e")
	return strings.Trim(strings.Replace(mantissa, ".", "", 1), "-0")
}

// object gives its keys in order, so that equal answers make equal lists of them.
type object struct {
	traits.Mapper
	fields map[string]any
}

func (o object) Iterator() traits.Iterator {
	return types.NewStringList(types.DefaultTypeAdapter, slices.Sorted(maps.Keys(o.fields))).Iterator()
}
