package referee

import (
	"strconv"
	"strings"
	"time"
)

// usual reads a violation of a pair whose fields come in the order of the documentation, with
// no spaces or escapes. That takes a fifth of a JSON decoder's time, which gets every other line.
type usual struct {
	rest   string
	failed bool
	// second is the newest time that was read, without its fraction, and secondText how that was written.
	second     int64
	secondText string
}

// parts is the memory of such a verdict.
type parts struct {
	processes [2]string
	intervals [2]citation
	likely    bool
	overlap   span
}

// readUsual reports whether the text was usual. If not, v is of no use.
func readUsual(text string, v *verdict, room *parts) bool {
	u := usual{rest: text}
	v.Rule = u.text(`{"rule":"`)
	room.processes = [2]string{u.text(`,"processes":["`), u.text(`,"`)}
	v.Processes, v.Status, v.Certainty = room.processes[:], u.text(`],"status":"`), u.text(`,"certainty":"`)
	if room.likely = u.take(`,"likely":true`); room.likely || u.take(`,"likely":false`) {
		v.Likely, v.Overlap = &room.likely, &room.overlap
		u.expect(`,"overlap_ns":`)
		if u.take("-") {
			room.overlap = -span(u.number(""))
		} else {
			room.overlap = span(u.number(""))
		}
	}
	v.Basis = u.text(`,"basis":"`)
	v.From = u.instant(`,"from":"`)
	u.text(`,"epsilon":"`)
	u.text(`,"cursor":"`)
	room.intervals = [2]citation{u.citation(`,"intervals":[{"process":"`), u.citation(`},{"process":"`)}
	v.Intervals = room.intervals[:]
	return !u.failed && u.rest == "}]}"
}

func (u *usual) take(word string) (found bool) {
	u.rest, found = strings.CutPrefix(u.rest, word)
	return found
}

func (u *usual) expect(word string) { u.failed = !u.take(word) || u.failed }

func (u *usual) text(before string) string {
	u.expect(before)
	for i := range len(u.rest) {
		if c := u.rest[i]; c == '"' {
			text := u.rest[:i]
			u.rest = u.rest[i+1:]
			return text
		} else if c < ' ' || c > '~' || c == '\\' {
			break
		}
	}
	u.failed = true
	return ""
}

// number reads up to 18 digits, which cannot overflow.
func (u *usual) number(before string) (n number) {
	u.expect(before)
	digits := 0
	for ; digits < len(u.rest) && u.rest[digits]-'0' <= 9; digits++ {
		n = 10*n + number(u.rest[digits]-'0')
	}
	u.failed = u.failed || digits == 0 || digits > 18 || digits > 1 && u.rest[0] == '0'
	u.rest = u.rest[digits:]
	return n
}

func (u *usual) instant(before string) instant {
	const whole, all = len("2006-01-02T15:04:05"), len("2006-01-02T15:04:05.000000000Z")
	u.expect(before)
	if len(u.rest) <= all || u.rest[whole] != '.' || u.rest[all-1:all+1] != `Z"` {
		u.failed = true
		return 0
	}
	if u.rest[:whole] != u.secondText {
		t, err := time.Parse(time.RFC3339, u.rest[:all])
		u.second, u.secondText, u.failed = t.Unix(), u.rest[:whole], u.failed || err != nil || t.Unix() <= 0
	}
	nanos, err := strconv.ParseUint(u.rest[whole+1:all-1], 10, 64)
	u.rest, u.failed = u.rest[all+1:], u.failed || err != nil
	return instant(u.second*int64(time.Second) + int64(nanos))
}

func (u *usual) citation(before string) citation {
	c := citation{Process: u.text(before), Incarnation: u.number(`,"incarnation":`), Seq: u.number(`,"seq":`), Start: u.instant(`,"start":"`)}
	if !u.take(`,"end":null`) {
		c.End = u.instant(`,"end":"`)
	}
	u.expect(`,"state":`)
	state := u.rest
	u.expect("{")
	for more := true; more; more = u.take(",") {
		u.text(`"`)
		switch {
		case strings.HasPrefix(u.rest, `:"`):
			u.text(`:"`)
		case u.take(":["):
			for u.number(""); u.take(","); {
				u.number("")
			}
			u.expect("]")
		default:
			u.number(":")
		}
	}
	u.expect("}")
	c.State = rawText(state[:len(state)-len(u.rest)])
	return c
}
