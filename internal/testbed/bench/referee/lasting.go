package referee

import (
	"cmp"
	"errors"
	"slices"
)

// stretch is a true time for which a pair collided without a break.
type stretch struct {
	violation
	end int64
}

// sweepStretches is sweep for a rule with `for`. It awaits one verdict for each stretch, from when that has lasted.
func (p *predicate) sweepStretches(histories []history, through int64, least int64) {
	a, b := &histories[p.towers[0]].changes, &histories[p.towers[1]].changes
	for {
		side := 0
		if coming(b, p.next[1]) < coming(a, p.next[0]) {
			side = 1
		}
		own := &histories[p.towers[side]].changes
		next := coming(own, p.next[side])
		if p.pending.begin != 0 && min(next, through)-p.pending.begin > least+tie {
			p.awaited, p.pending = append(p.awaited, p.pending), violation{}
		}
		if next >= through {
			return
		}
		collided, later := conflict(held(a, p.next[0]), held(b, p.next[1]), p.reach), own.at(p.next[side])
		p.next[side]++
		collides := conflict(held(a, p.next[0]), held(b, p.next[1]), p.reach)
		p.violated.note(later.at, collides)
		if !collides {
			p.pending = violation{}
		} else if !collided {
			p.pending = violation{begin: later.at, due: later.due() + least, seqs: [2]uint64{a.at(p.next[0] - 1).seq, b.at(p.next[1] - 1).seq}}
		}
	}
}

// stretchesAround returns those that two intervals may be joined to, by colliding intervals that follow each other within epsilon.
func (r *Referee) stretchesAround(p *predicate, pair []interval) (stretches []stretch) {
	a, b := &r.histories[pair[0].tower].changes, &r.histories[pair[1].tower].changes
	overlap := func(i, j int) stretch {
		return stretch{violation{begin: max(a.at(i).at, b.at(j).at), seqs: [2]uint64{a.at(i).seq, b.at(j).seq}}, min(coming(a, i+1), coming(b, j+1))}
	}
	var overlaps []stretch
	reached := [][2]int{{pair[0].index, pair[1].index}}
	for n := 0; n < len(reached); n++ {
		if o := overlap(reached[n][0], reached[n][1]); o.begin <= o.end {
			overlaps = append(overlaps, o)
		}
		for _, step := range [...][2]int{{1, 0}, {0, 1}, {1, 1}, {-1, 0}, {0, -1}, {-1, -1}} {
			i, j := reached[n][0]+step[0], reached[n][1]+step[1]
			if i < a.first || i >= a.end || j < b.first || j >= b.end || slices.Contains(reached, [2]int{i, j}) {
				continue
			}
			if o := overlap(i, j); conflict(a.at(i).channel, b.at(j).channel, p.reach) && o.begin-o.end <= 2*slack {
				reached = append(reached, [2]int{i, j})
			}
		}
	}
	slices.SortFunc(overlaps, func(x, y stretch) int { return cmp.Or(cmp.Compare(x.begin, y.begin), cmp.Compare(x.end, y.end)) })
	for _, o := range overlaps {
		if n := len(stretches); n > 0 && stretches[n-1].end == o.begin {
			stretches[n-1].end = o.end
		} else {
			stretches = append(stretches, o)
		}
	}
	return stretches
}

// checkStretch counts and times a verdict of a rule with `for`, whose intervals had both begun at a true time.
func (r *Referee) checkStretch(p *predicate, l *line, pair []interval, began int64) (err error) {
	lasted := false
	for _, s := range r.stretchesAround(p, pair) {
		// checkPair notes a stretch's first intervals, if they are the cited ones.
		if s.begin < began && began < s.end && !p.cite(s.seqs) {
			err = errors.New("the stretch was reported before")
		}
		if s.end-s.begin < int64(r.config.For)-tie {
			continue
		}
		if !lasted && s.end >= began {
			r.score.Real++
			r.settle(p, s.seqs, s.begin, l)
		}
		// Clock bounds may not tell these stretches apart.
		for near := p.between(s.begin, s.begin); len(near) > 0; near = near[1:] {
			near[0].excused = true
		}
		lasted = true
	}
	if l.Likely != nil && *l.Likely {
		r.score.Likely++
		if lasted {
			r.score.LikelyReal++
		}
	}
	if !lasted && l.Certainty == "proven" {
		return errors.New("it is proven, but did not last")
	}
	return err
}
