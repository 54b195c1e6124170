package detect

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/slab"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// chains holds the newest chain of messages that a walk has found from each side of a
// pair to the other. Where bounds are coarse, an opening matches every interval of its
// class in the last epsilon, and nearly all of them lie before that chain.
type chains [2]track.Chain

func (c *chains) visit(codec *serial.Codec) {
	c[0].Visit(codec)
	c[1].Visit(codec)
}

// filter is what the pair knows that sets intervals apart without a walk.
func (p *pair) filter() slab.Filter {
	return slab.Filter{Near: p.rule.near, Refute: p.rule.refute, Chains: (*[2]track.Chain)(p.chains), Link: p.ownLink()}
}

// settled reports whether y's interval is plainly over before x opens, so that the
// two need no judging. Their classes meet.
func (p *pair) settled(x, y track.At) bool {
	if p.task != opening || x.Odd() || y.Odd() {
		return false
	}
	other, matcher, end := 1-int(p.last), &p.rule.matcher, y.Next()
	return end.OK() && !end.Odd() && x.Class(matcher) != wild && y.Class(matcher) != wild &&
		y.Opening().Pos() >= p.floor[other] && p.filter().PlainlyBefore(other, end, x, true)
}

// remember keeps the chain that set two intervals apart.
func (p *pair) remember(f *finding, cites []cite) {
	if p.chains == nil {
		p.chains = new(chains)
	}
	p.chains[f.end].Follow(f.via, cites[f.start].start)
}
