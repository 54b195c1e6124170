package jsonl

import (
	"bytes"
	"math"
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
	var t time.Time
	if !bytes.Contains(token, []byte(":")) {
		if ns, ok := parseInt(token); ok {
			return ns
		}
	} else if t.UnmarshalText(token) == nil || t.UnmarshalText(bytes.ToUpper(bytes.Replace(token, []byte(" "), []byte("T"), 1))) == nil {
		if ns := t.UnixNano(); time.Unix(0, ns).Equal(t) {
			return ns
		}
		return math.MaxInt64
	}
	if f, err := strconv.ParseFloat(string(token), 64); err == nil && unitOf(f) != "" {
		s.wrongUnit(what, string(token), unitOf(f))
	}
	s.fail("%s is %s, but must be whole Unix nanoseconds, or RFC 3339 with a zone such as 2026-09-21T14:13:20.0011Z", what, excerpt(token))
	return 0
}

// reading reads a time that a clock may show.
func (s *scanner) reading(what string) int64 {
	ns := s.time(what)
	if ns < 0 || ns > event.MaxTime {
		s.fail("%s must lie between the years 1970 and 2116", what)
	}
	return ns
}

func (s *scanner) wrongUnit(what, value, unit string) {
	s.fail("%s is %s, which looks like Unix %s: give whole nanoseconds, or RFC 3339", what, value, unit)
}

// unitOf names the coarser unit in which t would be a date from 2020 to a year
// from now. The window is narrow so that hand-written times such as 0, 1000 or
// 2000000000 stay legal.
func unitOf(t float64) string {
	const year2020 = 1577836800
	for unit := range strings.FieldsSeq("seconds milliseconds microseconds") {
		if t >= year2020 && t < 10*year2020 && t <= float64(time.Now().AddDate(1, 0, 0).Unix()) {
			return unit
		}
		t /= 1000
	}
	return ""
}
