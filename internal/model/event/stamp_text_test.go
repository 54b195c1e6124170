package event

import (
	"math"
	"strings"
	"testing"
)

func FuzzStampText(f *testing.F) {
	for _, name := range []string{"db-1", "a:b, c+d", "тур/7%\n\"", strings.Repeat("é", MaxNameBytes/2)} {
		f.Add(name, uint64(math.MaxUint64), int64(MaxTime))
	}
	f.Fuzz(func(t *testing.T, name string, incarnation uint64, n int64) {
		stamp := Stamp{Stream{name, incarnation}, uint64(n), true, n, HLC{n, uint64(n)}}
		text := string(AppendStampText(nil, stamp))
		if strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > '~' || strings.ContainsRune(`",\`, r) }) {
			t.Errorf("%q is not safe in a header and in JSON", text)
		}
		valid := CheckName(name) == nil && incarnation > 0 && n > 0 && n <= MaxTime
		if got, err := ParseStampText(text); valid != (err == nil) || valid && got != stamp {
			t.Errorf("%q was read as %v, %v", text, got, err)
		}
	})
}

func TestMalformedStampTextIsRefusedWithItsCause(t *testing.T) {
	for text, cause := range map[string]string{
		"":                       "PROCESS:INCARNATION",
		"a:1:2:3:4":              "PROCESS:INCARNATION",
		"host:80:1:2:3:4:5":      "PROCESS:INCARNATION",
		":1:2:3:4:5":             "empty",
		"a b:1:2:3:4:5":          "percent-encoded",
		"a+b:1:2:3:4:5":          "percent-encoded",
		"a%2:1:2:3:4:5":          "percent-encoded",
		"%ff:1:2:3:4:5":          "UTF-8",
		"a:0:2:3:4:5":            "incarnation",
		"a:1:0:3:4:5":            "seq",
		"a:1:2:1.79e18:4:5":      "time",
		"a:1:2:3:-4:5":           "L is",
		"a:1:2:3:4:undefined":    "C is",
		strings.Repeat("a", 1e6): "PROCESS:INCARNATION",
	} {
		if _, err := ParseStampText(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.40q gave %v, want a word of %q", text, err, cause)
		}
	}
}
