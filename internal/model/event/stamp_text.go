package event

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"
)

// maxStampText has room for a name whose every byte is escaped, and five numbers.
const maxStampText = 3*MaxNameBytes + 5*len(":18446744073709551615")

var errStampForm = errors.New("a stamp as text is PROCESS:INCARNATION:SEQ:TIME:L:C")

// AppendStampText appends the form of a Full stamp that is safe in a header.
func AppendStampText(b []byte, s Stamp) []byte {
	name := strings.ReplaceAll(url.QueryEscape(s.Process), "+", "%20")
	return fmt.Appendf(b, "%s:%d:%d:%d:%d:%d", name, s.Incarnation, s.Seq, s.Time, s.HLC.L, s.HLC.C)
}

// ParseStampText is the inverse of AppendStampText.
func ParseStampText(text string) (Stamp, error) {
	if len(text) > maxStampText {
		return Stamp{}, errStampForm
	}
	numbers := [...]struct {
		what               string
		least, most, value uint64
	}{{"incarnation", 1, math.MaxUint64, 0}, {"seq", 1, MaxTime, 0}, {"time", 0, MaxTime, 0}, {"L", 0, MaxTime, 0}, {"C", 0, MaxTime, 0}}
	parts := strings.Split(text, ":")
	if len(parts) != 1+len(numbers) {
		return Stamp{}, errStampForm
	}
	name, err := unescapeName(parts[0])
	if err != nil {
		return Stamp{}, err
	}
	for i := range numbers {
		n := &numbers[i]
		n.value, err = strconv.ParseUint(parts[1+i], 10, 64)
		if err != nil || n.value < n.least || n.value > n.most {
			return Stamp{}, fmt.Errorf("a stamp's %s is %q, and must be a whole number from %d to %d", n.what, parts[1+i], n.least, n.most)
		}
	}
	return Stamp{
		Stream: Stream{name, numbers[0].value}, Seq: numbers[1].value,
		Full: true, Time: int64(numbers[2].value), HLC: HLC{int64(numbers[3].value), numbers[4].value},
	}, nil
}

// unescapeName takes only what the usual encoders leave alone. A stray quote or space, or a
// plus that may stand for a space, would otherwise name another process, and the edge would be lost.
func unescapeName(escaped string) (string, error) {
	const plain = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_.~!*'()/%"
	name, err := url.PathUnescape(escaped)
	if err != nil || strings.Trim(escaped, plain) != "" {
		return "", fmt.Errorf("a stamp's process %q must be percent-encoded", escaped)
	}
	return name, CheckName(name)
}
