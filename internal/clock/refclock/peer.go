package refclock

import "github.com/skewmon/skewmon/internal/model/event"

// settleAfter is the number of probes after which steadily slow trips are put down to a
// slow network. Until then they may come from a stall in one direction.
const settleAfter = 100

// peer is what is known of one reference node. Its ref is 0 until it answers.
type peer struct {
	addr string
	reference
	distance Distance
	// It is not used until a probe that left after benchedUntil is answered.
	benchedUntil, disagreedAt int64
	// disagreements counts the newest probes that each contradicted those before.
	disagreements int
	// slip is the most that it has gained on this node's clock between two probes, while it keeps doing so.
	slip int64

	// trend follows its clock minus this node's, and direct is the newest estimate from that.
	trend  trend
	direct int64
	// probes counts those that were probeEvery apart, of which the last left at countedAt.
	probes    int
	countedAt int64
	// sights are its own direct estimates of the references.
	sights [MaxReferences]sight
	// wall is its wall clock minus this node's reference clock, and is somewhere in walls.
	// Once the estimate has settled, that range holds nothing else.
	wall  int64
	walls event.Range
	pacer pacer
	// ignored is the step of its wall clock that wall leaves out.
	ignored int64
	floor   floor
}

// sight is a node's direct estimate of a reference minus its own clock. Ref is 0 if it has none.
type sight struct {
	Ref    uint64
	Offset int64
}

func (p *peer) usable() bool { return p.ref != 0 && p.heardAt >= p.benchedUntil }

func (p *peer) live(now int64) bool { return p.own || p.ref != 0 && now-p.heardAt <= peerLife }

func (p *peer) settled() bool { return p.walls.Width() == 0 }

// reckon takes a probe into the estimates, after the bounds. They are settled if the bounds
// are no wider than fine, or the quickest trips vary by no more, unlike a starved host's.
func (p *peer) reckon(a *answer, x exchange, drift Drift, fine int64) {
	p.trend.add(trips{sample{x.left, x.arrived - x.left}, sample{x.returned, x.answered - x.returned}}, drift)
	bounds := p.bounds(x.returned, drift)
	p.direct, p.sights = clamp(p.trend.at(x.returned), bounds), a.Sights
	p.ignored = a.Ignored
	if p.probes == 0 || x.left-p.countedAt >= int64(probeEvery) {
		p.probes, p.countedAt = p.probes+1, x.left
	}
	if a.HasFloor {
		// After a stall the estimate may be too high, and floors would then raise one another.
		p.floor = floor{a.Floor + min(p.direct, bounds.Lo+fine), a.FloorAt - p.direct, true}
	}
	if bounds.Width() <= fine || p.probes >= settleAfter && p.trend.noise <= fine {
		p.wall = a.Epoch + p.direct
		p.walls = event.Range{Lo: p.wall, Hi: p.wall}
		return
	}
	// The wall clock is most likely where it was, if that is near. After a delay
	// in one direction the truth is at one end of the range, so it may just miss.
	p.walls = event.Range{Lo: a.Epoch + bounds.Lo, Hi: a.Epoch + bounds.Hi}
	if abs(p.wall-p.walls.Mid()) > p.walls.Width() {
		p.wall = p.walls.Mid()
	}
	p.wall = clamp(p.wall, p.walls)
}

// corrected estimates p's clock minus this node's, which has the given sights. Each reference
// that both see gives one path between them. Their mean is the least-squares fit of the
// triangle, so a lopsided path's error is shared out, and all nodes' estimates agree.
func (p *peer) corrected(sights [MaxReferences]sight) int64 {
	var excess, paths int64
	for _, ours := range sights {
		for _, theirs := range p.sights {
			if ours.Ref != 0 && ours.Ref == theirs.Ref {
				excess, paths = excess+(ours.Offset-theirs.Offset-p.direct), paths+1
			}
		}
	}
	return p.direct + excess/max(paths, 1)
}

func abs(n int64) int64 { return max(n, -n) }

func clamp(n int64, r event.Range) int64 { return min(max(n, r.Lo), r.Hi) }
