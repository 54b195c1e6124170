package jsonl

import (
	"bytes"
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// day is a date, with the text that starts its times.
type day struct {
	start int64
	text  string
}

// lastDay saves formatting the date, five times for each violation.
var lastDay atomic.Pointer[day]

// AppendTime appends Unix nanoseconds as RFC 3339 in UTC, with nine digits.
func AppendTime(b []byte, ns int64) []byte {
	const length = 24 * time.Hour
	d := lastDay.Load()
	if d == nil || uint64(ns-d.start) >= uint64(length) {
		t := time.Unix(0, ns).UTC().Truncate(length)
		d = &day{t.UnixNano(), t.Format("2006-01-02T")}
		lastDay.Store(d)
	}
	b, ns = append(b, d.text...), ns-d.start
	for _, n := range [...]int64{ns / 3600e9, ns / 60e9 % 60, ns / 1e9 % 60} {
		b = append(b, byte('0'+n/10), byte('0'+n%10), ':')
	}
	// A leading 1 keeps the zeros, and then makes way for the point.
	point := len(b) - 1
	b = strconv.AppendInt(b[:point], 1e9+ns%1e9, 10)
	b[point] = '.'
	return append(b, 'Z')
}

// FormatTime is AppendTime as a string.
func FormatTime(ns int64) string { return string(AppendTime(nil, ns)) }

// time reads Unix nanoseconds or RFC 3339.
func (s *scanner) time(what string) int64 {
	if ns, ok := s.plain(0, math.MaxInt64); ok {
		return int64(ns)
	}
	token := s.digits()
	if !bytes.Contains(token, []byte(":")) {
		if ns, ok := parseInt(token); ok {
			return ns
		}
	} else if t, ok := parseDate(token); ok {
		if ns := t.UnixNano(); time.Unix(0, ns).Equal(t) {
			return ns
		}
		return math.MaxInt64
	}
	if f, err := strconv.ParseFloat(string(token), 64); err == nil && dateUnit(f) != "" {
		s.fail("%w", unitError(what, string(token), dateUnit(f)))
	}
	s.fail("%s is %s, but must be whole Unix nanoseconds, or RFC 3339 with a zone such as 2026-09-21T14:13:20.0011Z", what, excerpt(token))
	return 0
}

// looseDate matches what loggers and databases write for RFC 3339: a date, a time up to
// its seconds, those, their fraction, and a zone, which Go follows with its name.
var looseDate = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d:)(\d\d)([.,]\d+)? ?(?:Z|UTC|([+-]\d\d):?(\d\d)?(?: [A-Z]{3,5})?)$`)

func parseDate(text []byte) (t time.Time, ok bool) {
	if t.UnmarshalText(text) == nil {
		return t, true
	}
	m := looseDate.FindStringSubmatch(strings.ToUpper(string(text)))
	if m == nil {
		return t, false
	}
	// Unix time has no leap second, and counts it as the second after.
	var leap time.Duration
	if m[3] == "60" {
		m[3], leap = "59", time.Second
	}
	t, err := time.Parse(time.RFC3339, m[1]+"T"+m[2]+m[3]+m[4]+cmp.Or(m[5], "+00")+":"+cmp.Or(m[6], "00"))
	t = t.Add(leap)
	return t, err == nil && (leap == 0 || t.Unix()%(24*3600) == 0)
}

// reading reads a time that a clock may show.
func (s *scanner) reading(what string) int64 {
	ns := s.time(what)
	if ns < 0 || ns > event.MaxTime {
		s.fail("%s must lie between the years 1970 and 2116", what)
	}
	return ns
}
