package jsonl

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Certainty is "proven" or "possible".
func Certainty(proven bool) string {
	if proven {
		return "proven"
	}
	return "possible"
}

// Basis is "measured" or "declared".
func Basis(measured bool) string {
	if measured {
		return "measured"
	}
	return "declared"
}

const reported = "reported"

// BasisOf is a verdict's Basis, or "reported" if it rests on offsets.
func BasisOf(v *verdict.Verdict) string { return basis(v.Measured, v.Reported) }

func basis(measured, byOffsets bool) string {
	if byOffsets {
		return reported
	}
	return Basis(measured)
}

// AppendSum appends the total of a sum, with the 15 digits to which its terms count.
func AppendSum(b []byte, total float64) []byte { return strconv.AppendFloat(b, total, 'g', 15, 64) }

// appendKnown appends a string that needs no escapes. The prefix has its opening quote.
func appendKnown(b []byte, prefix, word string) []byte {
	return append(append(append(b, prefix...), word...), '"')
}

// appendWord appends a string field unless it is empty.
func appendWord(b []byte, prefix, word string) []byte {
	if word == "" {
		return b
	}
	return AppendString(append(b, prefix...), word)
}

// ParseVerdict reads what AppendVerdict writes, but for the predicate's ID. It
// passes over fields that a later version may add.
func ParseVerdict(line []byte) (v *verdict.Verdict, cursor string, err error) {
	v = &verdict.Verdict{Predicate: &verdict.Predicate{}}
	err = parse(line, func(p *parser) {
		for key := range p.members("a verdict") {
			if string(key) == "cursor" {
				cursor = string(p.text("a cursor"))
			} else if !p.predicateField(key, v.Predicate) {
				p.verdictField(key, v)
			}
		}
		if v.Rule == "" {
			p.fail("this is not a verdict: %s", excerpt(line))
		}
	})
	if err != nil {
		return nil, "", err
	}
	return v, cursor, nil
}

func (p *parser) predicateField(key []byte, of *verdict.Predicate) bool {
	switch string(key) {
	case "rule":
		of.Rule = p.intern(p.text("a rule's name"))
	case "processes":
		for range p.items("a list of processes") {
			of.Processes = append(of.Processes, p.process())
		}
	case "epsilon":
		var err error
		if of.Epsilon, err = time.ParseDuration(p.intern(p.text("a duration"))); err != nil {
			p.fail("epsilon: %w", err)
		}
	default:
		return false
	}
	return true
}

func (p *parser) verdictField(key []byte, v *verdict.Verdict) {
	switch string(key) {
	case "status":
		v.Status = named(p, "status", verdict.Uncertain)
	case "reason":
		v.Reason = named(p, "reason", verdict.Relay)
	case "certainty":
		v.Proven = string(p.text("a certainty")) == Certainty(true)
	case "likely":
		p.bool() // It follows from the certainty and the overlap.
	case "overlap_ns":
		v.Estimated, v.Overlap = true, p.int("overlap_ns", math.MinInt64, math.MaxInt64)
	case "basis":
		basis := p.text("a basis")
		v.Measured, v.Reported = string(basis) == Basis(true), string(basis) == reported
	case "message":
		v.Message = string(p.text("a message"))
	case "from":
		v.From = p.time("from")
	case "to":
		v.To = p.time("to")
	case "total":
		token, _ := p.number("a total")
		var err error
		if v.Total, err = strconv.ParseFloat(string(token), 64); err != nil {
			p.fail("total: %w", err)
		}
	case "folded":
		v.Folded = p.bool()
	case "late":
		p.bool() // It follows from the rule's name.
	case "ended":
		v.Ended = p.bool()
	case "intervals":
		for range p.items("a list of intervals") {
			v.Intervals = append(v.Intervals, p.interval())
		}
	default:
		p.skip()
	}
}

// named reads the name of one of an enumeration's values.
func named[T interface {
	~uint8
	fmt.Stringer
}](p *parser, what string, last T) T {
	text := p.text(what)
	for value := range last + 1 {
		if value.String() == string(text) {
			return value
		}
	}
	p.fail("unknown %s %s", what, excerpt(text))
	return 0
}

func (p *parser) interval() (in verdict.Interval) {
	for key := range p.members("an interval") {
		switch string(key) {
		case "process":
			in.Process = p.process()
		case "incarnation":
			in.Incarnation = p.uint("incarnation", 0, math.MaxUint64)
		case "seq":
			in.Seq = p.uint("seq", 0, math.MaxUint64)
		case "start":
			in.Start = p.time("start")
		case "end":
			if in.Open = p.word("null"); !in.Open {
				in.End = p.time("end")
			}
		case "state":
			in.State = p.state(nil)
		default:
			p.skip()
		}
	}
	return in
}
