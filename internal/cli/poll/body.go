package poll

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/traits"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// parse makes an answer's JSON a value for CEL.
func parse(body []byte) any {
	var parsed any
	decoder := json.NewDecoder(transform.NewReader(bytes.NewReader(body), unicode.BOMOverride(transform.Nop)))
	decoder.UseNumber()
	if err := decoder.Decode(&parsed); err != nil {
		return types.NewErr("the answer is not JSON: %v", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return types.NewErr("the answer is not JSON: it goes on after its first value")
	}
	return exact(parsed)
}

// exact keeps values that differ from becoming equal. One that cannot be kept becomes an error, which fails only an expression that uses it.
func exact(value any) any {
	switch v := value.(type) {
	case map[string]any:
		for key := range v {
			if err, bad := exact(key).(error); bad {
				return err
			}
			v[key] = exact(v[key])
		}
		return object{types.NewStringInterfaceMap(types.DefaultTypeAdapter, v), v}
	case []any:
		for i := range v {
			v[i] = exact(v[i])
		}
	case string:
		// The decoder puts this character for any text that it cannot read.
		if strings.ContainsRune(v, utf8.RuneError) {
			return types.NewErr("the answer has text that is not Unicode, or U+FFFD in its place: %.40q", v)
		}
	case json.Number:
		return number(v)
	}
	return value
}

// number keeps whole numbers whole. As doubles, two members' IDs could compare equal.
func number(v json.Number) any {
	if n, err := v.Int64(); err == nil {
		return n
	}
	if n, err := strconv.ParseUint(v.String(), 10, 64); err == nil {
		return n
	}
	if f, err := v.Float64(); err == nil && strings.ContainsAny(v.String(), ".eE") {
		return f
	}
	return types.NewErr("the answer's number %.40s does not fit in 64 bits", v)
}

// object gives its keys in order, so that equal answers make equal lists of them.
type object struct {
	traits.Mapper
	fields map[string]any
}

func (o object) Iterator() traits.Iterator {
	return types.NewStringList(types.DefaultTypeAdapter, slices.Sorted(maps.Keys(o.fields))).Iterator()
}
