package jsonl

import (
	"encoding/binary"
	"math/bits"

	"github.com/skewmon/skewmon/internal/model/event"
)

// writtenName is a name, and the 16 bytes after its opening quote with those past the closing one cleared.
type writtenName struct {
	words [2]uint64
	name  string
}

// upToQuote clears a word's bytes after its first double quote, and reports whether it has one.
func upToQuote(word uint64) (uint64, bool) {
	const ones = 0x0101010101010101
	x := word ^ '"'*ones
	quotes := (x - ones) &^ x & (0x80 * ones)
	return word & (quotes ^ (quotes - 1)), quotes != 0
}

func (p *parser) process() string {
	rest := p.b[p.at:]
	if len(rest) <= 16 || rest[0] != '"' {
		return p.anyProcess()
	}
	first, short := upToQuote(binary.LittleEndian.Uint64(rest[1:]))
	second, ends := upToQuote(binary.LittleEndian.Uint64(rest[9:]))
	if short {
		second = 0
	} else if !ends {
		return p.anyProcess()
	}
	const spread = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(first^second*spread, spread)
	known := &p.processes[(high^low)>>32%uint64(len(p.processes))]
	if known.words[0] == first && known.words[1] == second {
		p.at += len(known.name) + len(`""`)
		return known.name
	}
	from := p.at
	name := p.anyProcess()
	// An escape is longer than what it stands for.
	if p.err == nil && p.at-from == len(name)+len(`""`) {
		*known = writtenName{[2]uint64{first, second}, name}
	}
	return name
}

func (p *parser) anyProcess() string {
	name := p.intern(p.text("the process name, in double quotes,"))
	if err := event.CheckName(name); err != nil {
		p.fail("%w", err)
	}
	return name
}
