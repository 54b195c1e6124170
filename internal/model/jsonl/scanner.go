package jsonl

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/bits"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// scanner reads the JSON of one line. It exists because encoding/json is
// several times slower, and accepts repeated keys and keys in any case. After
// the first error it stands at the end, and every read yields a zero.
type scanner struct {
	b   []byte
	at  int
	err error
	// day is that of a recent time, and outlasts the line.
	day day
}

func (s *scanner) fail(format string, args ...any) {
	if s.err == nil {
		s.err = fmt.Errorf(format, args...)
	}
	s.at = len(s.b)
}

// unexpected reports what stands where want should.
func (s *scanner) unexpected(want string) {
	if s.at >= len(s.b) {
		s.fail("the line ends where %s should follow; each JSON object must be whole, on one line", want)
		return
	}
	s.fail("expected %s at column %d, but found %s", want, s.at+1, excerpt(s.b[s.at:]))
}

// excerpt quotes the start of some input for a message.
func excerpt(b []byte) string {
	const most = 40
	if len(b) > most {
		return strconv.Quote(string(b[:most])) + "..."
	}
	return strconv.Quote(string(b))
}

// peek skips white space and returns the next byte, or 0 at the end.
func (s *scanner) peek() byte {
	for ; s.at < len(s.b); s.at++ {
		if c := s.b[s.at]; c > ' ' || c != ' ' && c != '\t' && c != '\r' && c != '\n' {
			return c
		}
	}
	return 0
}

func (s *scanner) take(c byte) bool {
	if s.peek() != c {
		return false
	}
	s.at++
	return true
}

func (s *scanner) expect(c byte, want string) {
	if !s.take(c) {
		s.unexpected(want)
	}
}

func (s *scanner) word(w string) bool {
	if s.peek() != w[0] || !bytes.HasPrefix(s.b[s.at:], []byte(w)) {
		return false
	}
	s.at += len(w)
	return true
}

func (s *scanner) end() {
	if s.peek() == '{' {
		s.fail("a second object starts at column %d, but each needs its own line, ended by LF or CRLF (curl -d removes those; use --data-binary)", s.at+1)
	} else if s.at < len(s.b) {
		s.unexpected("the end of the line")
	}
}

// members yields each key of an object. The caller reads the value.
func (s *scanner) members(want string) func(func([]byte) bool) {
	return func(yield func([]byte) bool) {
		if s.expect('{', want); s.take('}') {
			return
		}
		for more := true; more; more = s.take(',') {
			key := s.text("a key in double quotes")
			if s.expect(':', "a colon"); s.err != nil || !yield(key) {
				return
			}
		}
		s.expect('}', "a comma or }")
	}
}

// items yields once for each item of an array. The caller reads the item.
func (s *scanner) items(want string) func(func() bool) {
	return func(yield func() bool) {
		if s.expect('[', want); s.take(']') {
			return
		}
		for more := true; more; more = s.take(',') {
			if s.err != nil || !yield() {
				return
			}
		}
		s.expect(']', "a comma or ]")
	}
}

// text reads a string. The result may point into the line.
func (s *scanner) text(want string) []byte {
	s.expect('"', want)
	for i, c := range s.b[s.at:] {
		if !unusual[c] {
			continue
		}
		if c != '"' {
			return s.unusualText()
		}
		s.at += i + 1
		return s.b[s.at-i-1 : s.at-1]
	}
	s.at = len(s.b)
	s.unexpected("a closing quote")
	return nil
}

func (s *scanner) unusualText() []byte {
	start, end := s.at-1, s.at
	for ; end < len(s.b) && s.b[end] != '"'; end++ {
		if s.b[end] == '\\' {
			end++
		}
	}
	s.at = min(end+1, len(s.b))
	var text string
	if quoted := s.b[start:s.at]; !utf8.Valid(quoted) {
		s.fail("the string at column %d is not UTF-8", start+1)
	} else if err := json.Unmarshal(quoted, &text); err != nil {
		s.fail("the string at column %d is malformed: %v", start+1, err)
	} else if half := loneSurrogate(quoted); half != nil {
		s.fail("the string at column %d is not Unicode: %s is half of a surrogate pair", start+1, half)
	}
	return []byte(text)
}

// loneSurrogate finds, in a well-formed JSON string, an escape that stands for no character.
// encoding/json turns each into U+FFFD, which would make different strings equal.
func loneSurrogate(b []byte) []byte {
	const size = len(`\ud800`)
	unit := func(b []byte) rune {
		if !bytes.HasPrefix(b, []byte(`\u`)) {
			return 0
		}
		n, _ := strconv.ParseUint(string(b[2:size]), 16, 16)
		return rune(n)
	}
	for i := bytes.IndexByte(b, '\\'); i >= 0; i = bytes.IndexByte(b, '\\') {
		switch first := unit(b[i:]); {
		case !utf16.IsSurrogate(first):
			b = b[i+2:]
		case utf16.DecodeRune(first, unit(b[i+size:])) != utf8.RuneError:
			b = b[i+2*size:]
		default:
			return b[i : i+size]
		}
	}
	return nil
}

// number reads a JSON number, and says whether it is written as an integer.
func (s *scanner) number(want string) (token []byte, whole bool) {
	s.peek()
	rest, n := s.b[s.at:], 0
	for whole = true; n < len(rest); n++ {
		if c := rest[n]; c == '.' || c == 'e' || c == 'E' || c == '+' || c == '-' && n > 0 {
			whole = false
		} else if c-'0' > 9 && c != '-' {
			break
		}
	}
	token = rest[:n]
	size := bytes.TrimPrefix(token, []byte("-"))
	if simple := whole && len(size) > 0 && size[0] > '0'; !simple && !json.Valid(token) {
		s.unexpected(want)
		return nil, false
	}
	s.at += n
	return token, whole
}

// digits reads a number that may be in quotes.
func (s *scanner) digits() []byte {
	if s.peek() == '"' {
		return s.text("")
	}
	token, _ := s.number("a whole number")
	return token
}

func parseInt(b []byte) (int64, bool) {
	n, err := strconv.ParseInt(string(b), 10, 64)
	return n, err == nil
}

// nonDigits marks the bytes that are not below 10. It is exact up to the first of them.
func nonDigits(x uint64) uint64 { return (x | (x + 0x0606060606060606)) & 0xf0f0f0f0f0f0f0f0 }

// joinDigits returns the number whose eight digits are the bytes of x, from the lowest.
func joinDigits(x uint64) uint64 {
	x = (x*10 + x>>8) & 0x00ff00ff00ff00ff
	x = (x*100 + x>>16) & 0x0000ffff0000ffff
	return (x*10000 + x>>32) & 0xffffffff
}

var powersOfTen = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}

// leadingNumber reads the digits that b starts with, and counts them. Over 19 may overflow.
func leadingNumber(b []byte) (n uint64, digits int) {
	for digits+8 <= len(b) {
		x := binary.LittleEndian.Uint64(b[digits:]) ^ zeros
		count := bits.TrailingZeros64(nonDigits(x)) / 8
		n = n*powersOfTen[count] + joinDigits(x<<(64-8*uint(count)))
		if count < 8 {
			return n, digits + count
		}
		digits += 8
	}
	for ; digits < len(b) && b[digits]-'0' <= 9; digits++ {
		n = n*10 + uint64(b[digits]-'0')
	}
	return n, digits
}

// plain reads the usual number, one of up to 19 digits that may be in quotes, in one
// pass and eight digits at a time. It reads nothing unless that is from least to most.
func (s *scanner) plain(least, most uint64) (n uint64, ok bool) {
	quotes := 0
	if s.peek() == '"' {
		quotes = 1
	}
	b := s.b[s.at+quotes:]
	n, i := leadingNumber(b)
	if i == 0 || i > 19 || i > 1 && b[0] == '0' || i == len(b) || n < least || n > most {
		return 0, false
	}
	if next := b[i]; next == '.' || next|' ' == 'e' || quotes == 1 && next != '"' {
		return 0, false
	}
	s.at += i + 2*quotes
	return n, true
}

// plainInt is plain for a range that holds 0.
func (s *scanner) plainInt(least, most int64) (int64, bool) {
	if s.peek() != '-' {
		n, ok := s.plain(0, uint64(most))
		return int64(n), ok
	}
	if s.at++; s.at < len(s.b) && s.b[s.at] > '"' {
		if n, ok := s.plain(1, uint64(-least)); ok {
			return -int64(n), true
		}
	}
	s.at--
	return 0, false
}

func (s *scanner) uint(what string, least, most uint64) uint64 {
	if n, ok := s.plain(least, most); ok {
		return n
	}
	token := s.digits()
	n, err := strconv.ParseUint(string(token), 10, 64)
	if err != nil || n < least || n > most {
		s.fail("%s is %s, but must be a whole number from %d to %d", what, excerpt(token), least, most)
	}
	return n
}

func (s *scanner) int(what string, least, most int64) int64 {
	if n, ok := s.plainInt(least, most); ok {
		return n
	}
	token := s.digits()
	n, ok := parseInt(token)
	if !ok || n < least || n > most {
		s.fail("%s is %s, but must be a whole number from %d to %d", what, excerpt(token), least, most)
	}
	return n
}

func (s *scanner) bool() bool {
	if s.word("true") {
		return true
	}
	if !s.word("false") {
		s.unexpected("true or false")
	}
	return false
}

// skip passes over any value.
func (s *scanner) skip() {
	var raw json.RawMessage
	d := json.NewDecoder(bytes.NewReader(s.b[s.at:]))
	if d.Decode(&raw) != nil {
		s.unexpected("a value")
		return
	}
	s.at += int(d.InputOffset())
}
