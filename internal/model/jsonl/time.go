package jsonl

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// The product writes every time in one form, of a fixed length.
const (
	dateLayout   = "2006-01-02T"
	timeLength   = len(dateLayout + "15:04:05.000000000Z")
	secondLength = len(dateLayout + "15:04:05.")
	// These are the texts 00000000 and 00:00:00.
	zeros, zeroClock = 0x3030303030303030, 0x30303a30303a3030
)

// day is a date, with the text that starts its times.
type day struct {
	start int64
	text  [len(dateLayout)]byte
}

func dayOf(ns int64) (d day) {
	t := time.Unix(0, ns).UTC().Truncate(24 * time.Hour)
	d.start = t.UnixNano()
	t.AppendFormat(d.text[:0], dateLayout)
	return d
}

// lastDay saves formatting the date, five times for each violation.
var lastDay atomic.Pointer[day]

// AppendTime appends Unix nanoseconds as RFC 3339 in UTC, with nine digits.
func AppendTime(b []byte, ns int64) []byte {
	d := lastDay.Load()
	if d == nil || uint64(ns-d.start) >= uint64(24*time.Hour) {
		d = new(dayOf(ns))
		lastDay.Store(d)
	}
	b = slices.Grow(b, timeLength)[:len(b)+timeLength]
	text := (*[timeLength]byte)(b[len(b)-timeLength:])
	seconds, nanos := uint32(uint64(ns-d.start)/1e9), uint32(uint64(ns-d.start)%1e9)
	*(*[len(dateLayout)]byte)(text[:]) = d.text
	clock := uint64(seconds/3600) | uint64(seconds/60%60)<<24 | uint64(seconds%60)<<48
	binary.LittleEndian.PutUint64(text[11:], splitTens(clock, 0x000f00000f00000f)|zeroClock)
	text[19] = '.'
	putNanos(text, nanos)
	return b
}

// putNanos writes what follows the point.
func putNanos(text *[timeLength]byte, nanos uint32) {
	text[20], text[29] = byte('0'+nanos/1e8), 'Z'
	binary.LittleEndian.PutUint64(text[21:], eightDigits(nanos%1e8))
}

// splitTens turns each number below 100, in the bytes that lanes marks, into two digits.
func splitTens(numbers, lanes uint64) uint64 {
	tens := numbers * 103 >> 10 & lanes
	return tens | (numbers-tens*10)<<8
}

// eightDigits writes a number with leading zeros, and its first digit in the lowest byte.
func eightDigits(n uint32) uint64 {
	halves := uint64(n/1e4) | uint64(n%1e4)<<32
	hundreds := halves * 10486 >> 20 & 0x0000007f0000007f
	return splitTens(hundreds|(halves-hundreds*100)<<16, 0x000f000f000f000f) | zeros
}

// appendDigits is strconv.AppendUint, eight digits at a time.
func appendDigits(b []byte, n uint64) []byte {
	if n < 100 {
		tens := min(n/10, 1)
		return binary.LittleEndian.AppendUint16(b, uint16((splitTens(n, 0xf)|zeros)>>(8-8*tens)))[:len(b)+1+int(tens)]
	}
	if n >= 1e8 {
		return binary.LittleEndian.AppendUint64(appendDigits(b, n/1e8), eightDigits(uint32(n%1e8)))
	}
	digits := eightDigits(uint32(n))
	leading := min(bits.TrailingZeros64(digits^zeros)/8, 7)
	b = binary.LittleEndian.AppendUint64(b, digits>>(8*leading))
	return b[:len(b)-leading]
}

// appendSigned is strconv.AppendInt.
func appendSigned(b []byte, n int64) []byte {
	// A branch on the sign would be mispredicted.
	b = append(b, '-')
	return appendDigits(b[:len(b)-1-int(n>>63)], uint64(n^n>>63-n>>63))
}

// FormatTime is AppendTime as a string.
func FormatTime(ns int64) string { return string(AppendTime(nil, ns)) }

// time reads Unix nanoseconds or RFC 3339.
func (s *scanner) time(what string) int64 {
	if s.isToday() {
		if ns, ok := s.timeToday(); ok {
			return ns
		}
	}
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
			s.noteDay(ns)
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

// noteDay lets timeToday read the times of that day, if they are all in range.
func (s *scanner) noteDay(ns int64) {
	if uint64(ns-s.day.start) >= uint64(24*time.Hour) && ns > 0 && ns < event.MaxTime {
		s.day = dayOf(ns)
	}
}

// isToday reports whether a string follows that starts with the date of a recent time.
func (s *scanner) isToday() bool {
	rest := s.b[s.at:]
	return len(rest) >= timeLength+2 && rest[0] == '"' && rest[5] == '-' && [len(dateLayout)]byte(rest[1:]) == s.day.text
}

// timeToday reads such a time if it is as AppendTime writes it, and otherwise nothing.
func (s *scanner) timeToday() (ns int64, ok bool) {
	text := (*[timeLength + 1]byte)(s.b[s.at+1:])
	// With the colons made zeros, all of it is digits.
	clock, nanos := binary.LittleEndian.Uint64(text[11:])^zeroClock, binary.LittleEndian.Uint64(text[21:])^zeros
	if text[19] != '.' || text[20]-'0' > 9 || string(text[29:]) != `Z"` || nonDigits(clock)|nonDigits(nanos)|clock&0x0000ff0000ff0000 != 0 {
		return 0, false
	}
	clock = clock*10 + clock>>8
	hour, minute, second := clock&0xff, clock>>24&0xff, clock>>48&0xff
	if hour > 23 || minute > 59 || second > 59 {
		return 0, false
	}
	s.at += timeLength + 2
	return s.day.start + int64((hour*3600+minute*60+second)*1e9+uint64(text[20]-'0')*1e8+joinDigits(nanos)), true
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
