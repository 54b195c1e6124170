package clockworld

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Senders says what the processes tell of their clocks.
type Senders uint8

// The kinds of sender. Mixed measures only a. Liar has one process whose offset is always zero.
const (
	Measured Senders = iota
	Unmeasured
	Mixed
	Offsets
	Liar
	History
)

// Family limits what Draw may draw. An empty path or fault allows any.
type Family struct {
	Name        string
	Senders     Senders
	path, fault string
}

// Families are those of journal/decisions/clock-model.md.
var Families = []Family{
	{"no fault, loopback", Measured, "near", "none"},
	{"no fault, network", Measured, "network", "none"},
	{"no fault, any path", Measured, "", "none"},
	{"no fault, queues", Measured, "queues", "none"},
	{"no fault, unmeasured", Unmeasured, "", "none"},
	{"measured, loopback", Measured, "near", ""},
	{"measured, even paths", Measured, "even", ""},
	{"measured, queues", Measured, "queues", ""},
	{"measured, any path", Measured, "", ""},
	{"unmeasured", Unmeasured, "", ""},
	{"one measured", Mixed, "", ""},
	{"true offsets", Offsets, "", ""},
	{"false offsets", Liar, "", ""},
	{"history", History, "", ""},
	{"freezes", Measured, "network", "freezes"},
	{"leaps, measured", Measured, "", "leap"},
	{"leaps, unmeasured", Unmeasured, "", "leap"},
	{"leaps, true offsets", Offsets, "", "leap"},
	{"lone node pauses", Measured, "", "pauses"},
}

var (
	paths  = []string{"near", "network", "far", "lopsided", "changing", "cut"}
	faults = []string{"step", "steps", "slew", "slew and step", "drift and steps", "freeze", "begins wrong", "third clock", "nodes", "both step"}
)

func sign(r *rand.Rand) int64 { return 2*r.Int64N(2) - 1 }

// spread draws evenly on a log scale.
func spread(r *rand.Rand, lo, hi int64) int64 {
	return int64(float64(lo) * math.Pow(float64(hi)/float64(lo), r.Float64()))
}

func pick(r *rand.Rand, given string, from []string) string {
	if given == "" {
		return from[r.IntN(len(from))]
	}
	return given
}

// Draw makes a story of two minutes. Its fault begins after 15 s. Three in four are mended by 70 s.
func (f Family) Draw(seed uint64) *Story {
	r := rand.New(rand.NewPCG(seed, 1))
	s := &Story{seed: seed, length: 120 * second, Name: pick(r, f.fault, faults), history: f.Senders == History}
	bad := &s.p[r.IntN(2)]
	for i := range s.p {
		p := &s.p[i]
		p.err, p.ppm, p.every = r.Int64N(4*ms)-2*ms, r.Int64N(100)-50, []int64{20 * ms, 50 * ms, 250 * ms}[r.IntN(3)]
		p.measured = f.Senders == Measured || f.Senders == Mixed && i == 0
		p.claims, p.lies = f.Senders == Offsets || f.Senders == Liar, f.Senders == Liar && p == bad
		p.mute = !p.measured && r.IntN(2) == 0
		p.drawPath(r, pick(r, f.path, paths))
	}
	if r.IntN(3) > 0 || s.Name == "third clock" {
		s.talk = [][][2]int{{{0, 1}, {1, 0}}, {{0, 2}, {2, 1}}, {{2, 0}, {0, 1}, {1, 2}}, {{2, 0}}}[r.IntN(4)]
		s.gossip, s.hop = []int64{250 * ms, 2 * second, 30 * second}[r.IntN(3)], spread(r, 100*us, 5*ms)
	}
	if s.Name == "third clock" {
		bad = &s.p[2]
	}
	undo := s.drawFault(r, bad)
	if r.IntN(4) == 0 {
		undo, s.mended = nil, 0
	}
	bad.moves = append(bad.moves, undo...)
	if s.Name == "both step" {
		s.p[0].moves, s.p[1].moves = slices.Clone(bad.moves), slices.Clone(bad.moves)
	}
	return s
}

// drawFault spoils a process's clock or the node's, and returns the moves that would mend it.
func (s *Story) drawFault(r *rand.Rand, bad *process) (undo []move) {
	at, by := 15*second+r.Int64N(10*second), spread(r, 4*ms, 400*ms)*sign(r)
	s.mended = at + 25*second + r.Int64N(20*second)
	slew := max(abs(by)*12, r.Int64N(15*second))
	switch s.Name {
	case "third clock":
		by = abs(by)
	case "leap":
		by = spread(r, second, 10*365*24*3600*second) * sign(r)
	}
	stepped, slewed := []move{{at, 0, by}}, []move{{at, slew, by}}
	steppedBack, slewedBack := []move{{s.mended, 0, -by}}, []move{{s.mended - slew, slew, -by}}
	switch s.Name {
	case "step", "both step", "third clock", "leap":
		bad.moves, undo = stepped, steppedBack
	case "steps":
		n, by := 3+r.Int64N(8), (ms+r.Int64N(2*ms))*sign(r)
		for i := range n {
			bad.moves, undo = append(bad.moves, move{at + i*second, 0, by}), append(undo, move{s.mended - i*second, 0, -by})
		}
	case "slew":
		bad.moves, undo = slewed, slewedBack
	case "slew and step":
		bad.moves, undo = slewed, steppedBack
		if r.IntN(2) == 0 {
			bad.moves, undo = stepped, slewedBack
		}
	case "freeze":
		bad.freezes, undo = []span{{at, at + abs(by)}}, []move{{s.mended, 0, abs(by)}}
	case "begins wrong":
		bad.err, undo = bad.err+by, steppedBack
	default:
		s.mended = 0
		s.drawLastingFault(r, bad, at, by)
	}
	return undo
}

func (s *Story) drawLastingFault(r *rand.Rand, bad *process, at, by int64) {
	switch s.Name {
	case "drift and steps":
		// It drifts by 300 ppm, and is stepped back each time that it is 0.6 ms out.
		by = sign(r) * 600 * us
		bad.moves = []move{{0, 130 * second, 65 * by}}
		bad.step(0, 2*second, 65, -by)
	case "freezes":
		// Each falls in a handover, and is stepped away half a second later.
		for at = 2 * second; at < s.length; at += second {
			from, length := at+20*ms+r.Int64N(40*ms), spread(r, ms, 50*ms)
			bad.freezes, bad.moves = append(bad.freezes, span{from, from + length}), append(bad.moves, move{at + 600*ms, 0, length})
		}
	case "nodes":
		s.nodeError = by
	case "pauses":
		for ; at < s.length; at += second + r.Int64N(4*second) {
			s.nodePauses = append(s.nodePauses, span{at, at + spread(r, ms, 100*ms)})
		}
	}
}

// step adds so many equal steps, the first of them one interval after a time.
func (p *process) step(from, every, count, by int64) {
	for i := range count {
		p.moves = append(p.moves, move{from + (i+1)*every, 0, by})
	}
}

func (p *process) drawPath(r *rand.Rand, kind string) {
	trip := map[string]int64{"near": 20 * us, "network": 1000*us + r.Int64N(500*us), "far": spread(r, 3*ms, 30*ms)}
	if kind == "even" {
		kind = []string{"near", "network", "far", "cut"}[r.IntN(4)]
	}
	base := kind
	if trip[kind] == 0 {
		base = paths[r.IntN(3)]
	}
	p.up, p.down, p.jitter = trip[base], trip[base], map[string]int64{"near": 5 * us, "network": 130 * us, "far": 300 * us}[base]
	slower := func() int64 { return r.Int64N(2) * spread(r, ms, 40*ms) }
	switch kind {
	case "lopsided":
		way := []*int64{&p.up, &p.down}[r.IntN(2)]
		*way += spread(r, ms, 40*ms)
	case "changing":
		for t := r.Int64N(30 * second); t < 120*second; t += r.Int64N(20 * second) {
			from := t
			t += spread(r, second, 100*second)
			p.slowings = append(p.slowings, slowing{span{from, t}, slower(), slower()})
		}
	case "queues":
		// As after the nodes restart, a new connection is slow in one direction until its backlog has gone, or the sender has.
		for t := r.Int64N(2) * r.Int64N(10*second); t < 120*second; t += 13*second + r.Int64N(5*second) {
			w := slowing{span: span{t, t + spread(r, 100*ms, 12*second)}}
			*[]*int64{&w.up, &w.down}[r.IntN(2)] = spread(r, 5*ms, second)
			p.slowings, p.reconnects = append(p.slowings, w), append(p.reconnects, []int64{t, w.to}[:1+r.IntN(2)]...)
		}
	case "cut":
		from := 10*second + r.Int64N(60*second)
		p.cuts = []span{{from, from + spread(r, 500*ms, 20*second)}}
	}
}
