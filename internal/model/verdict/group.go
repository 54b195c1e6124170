package verdict

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"
)

// GroupClear stands for the spans of all the quiet pairs of one rule, which are clear unless a member has a Trouble or leaves in
// doubt. A pair's span follows from its two members, so the size of this follows the members and not the pairs.
type GroupClear struct {
	Rule    string
	Epsilon time.Duration
	Members []Member
	// Pairs holds indexes of members. Unless AllBut, they are the pairs that it stands for.
	// Otherwise it stands for all but those, which are then sorted, the lower index first.
	Pairs  [][2]int32
	AllBut bool
	// Owned says whether two places' members make a pair here, by one's place times Places plus the other's.
	Owned  []bool
	Places int
	// Whole says that past time is one span. Earlier releases cut it too, and their ordinals must keep their meaning.
	Whole bool
}

// Member is how far one process of a group has come.
type Member struct {
	Name string
	// Rank is its place among the names that the rule lists, from 1, or 0.
	Rank, Place int32
	// Its pairs last from Since to End at most. They were published as far as their slower
	// member's From, and now are to its To. From Settled on, nothing can add to them.
	Since, End, Settled, From, To int64
	// GoesOn says that End is that of the rule's version, and that it is a member in a later one.
	GoesOn bool
	// Its bounds on Reference have confirmed epsilon since MeasuredFrom.
	Reference    uint64
	MeasuredFrom int64
	// For ReportedFor before that, it rested on the offsets that it gave.
	ReportedFor int64
	// Doubted says that its pairs are skewed from DoubtFrom to its End.
	Doubted   bool
	DoubtFrom int64
	// Earlier lists its stints before Since, oldest first. From and To may lie in any of them.
	Earlier []Stint
	// Troubles lists those within its stints, oldest first.
	Troubles []Trouble
}

// TrustedTo returns the time at which the member's doubt begins, or else the end of time.
func (m *Member) TrustedTo() int64 {
	if m.Doubted {
		return m.DoubtFrom
	}
	return math.MaxInt64
}

// mayOutlast reports whether the member left in doubt, so shortly before another joined that they may have overlapped.
// From the time when it is back, its next stint speaks for the pair.
func (m *StintView) mayOutlast(o *StintView) bool {
	return m.Doubted && o.Rank == 0 && m.Since < o.Since && m.End <= o.Since && o.Since < min(m.Settled, m.back)
}

// Precedes reports whether the member comes first in the name of its pair with another.
func (m *Member) Precedes(o *Member) bool {
	if m.Rank > 0 && o.Rank > 0 {
		return m.Rank < o.Rank
	}
	return m.Name < o.Name
}

// MeasuredWith reports whether bounds have confirmed epsilon between two members since a time.
func (m *Member) MeasuredWith(o *Member, time int64) bool {
	return m.Reference == o.Reference && max(m.MeasuredFrom, o.MeasuredFrom) <= time
}

// ReportedWith reports whether offsets or bounds have confirmed epsilon between two members since a time.
func (m *Member) ReportedWith(o *Member, time int64) bool {
	return m.Reference == o.Reference && max(m.MeasuredFrom-m.ReportedFor, o.MeasuredFrom-o.ReportedFor) <= time
}

// A pair's time is cut into spans of up to a second, unless that would make over mostPieces.
// A time of over presentPieces is the past.
const mostPieces, presentPieces = 16, 3

func seconds(from, to int64) int64 { return max(to-from-1, 0)/int64(time.Second) + 1 }

func (g *GroupClear) piecesOf(from, to int64) int64 {
	if g.Whole && seconds(from, to) > presentPieces {
		return 1
	}
	return min(seconds(from, to), mostPieces)
}

// HasDoubt reports whether any member leaves in doubt.
func (g *GroupClear) HasDoubt() bool {
	return slices.ContainsFunc(g.Members, func(m Member) bool { return m.hasDoubt() })
}

func (m *Member) hasDoubt() bool {
	return m.Doubted || slices.ContainsFunc(m.Earlier, func(s Stint) bool { return s.Doubted })
}

// mostStints is the most that any member has.
func (g *GroupClear) mostStints() uint64 {
	most := 1
	for i := range g.Members {
		most = max(most, g.Members[i].Stints())
	}
	return uint64(most)
}

// pieces is how many numbers two stints take. The last is for their doubt, if any pair may have one.
func (g *GroupClear) pieces() uint64 {
	most := int64(1)
	for i := range g.Members {
		m := &g.Members[i]
		most = max(most, seconds(m.From, min(m.To, m.End)))
	}
	most = min(most, mostPieces)
	if g.Whole {
		most = min(most, presentPieces)
	}
	// Each end of either member's troubles cuts their time.
	most *= 4*g.mostTroubles() + 1
	if g.HasDoubt() {
		most++
	}
	return uint64(most)
}

// Len is how many numbers the spans take. Not every number has a span.
func (g *GroupClear) Len() uint64 {
	stints := g.mostStints()
	each := stints * stints * g.pieces()
	if g.AllBut {
		return uint64(len(g.Members)) * uint64(len(g.Members)) * each
	}
	return uint64(len(g.Pairs)) * each
}

// span returns two stints' time as one verdict, if they have any.
func (g *GroupClear) span(a, b *StintView) (v Verdict, ok bool) {
	since, end, settled := max(a.Since, b.Since), min(a.End, b.End), min(a.Settled, b.Settled)
	before, now := min(a.From, b.From), min(a.To, b.To)
	v.From, v.To, v.Ended = min(max(since, before), end), min(now, end), before < min(a.wasSettled, b.wasSettled) && settled <= now && (!a.GoesOn || !b.GoesOn)
	if v.Ended && (a.mayOutlast(b) || b.mayOutlast(a)) {
		v.From, v.To = since, since+1
	}
	v.Measured = a.MeasuredWith(&b.Member, v.From)
	v.Reported = !v.Measured && a.ReportedWith(&b.Member, v.From)
	if v.From >= v.To && (!v.Ended || since >= end) || !g.Owned[int(a.Place)*g.Places+int(b.Place)] {
		return v, false
	}
	if g.AllBut && b.Precedes(&a.Member) {
		a, b = b, a
	}
	v.Predicate = &Predicate{Rule: g.Rule, Processes: []string{a.Name, b.Name}, Epsilon: g.Epsilon, Quiet: true}
	return v, true
}

// Spans yields, with its number, each span from a number on that has one of the wanted
// members. Those are given by their indexes, in rising order.
func (g *GroupClear) Spans(from uint64, wanted []int32) iter.Seq2[uint64, *Verdict] {
	return func(yield func(uint64, *Verdict) bool) {
		pieces, stints := g.pieces(), g.mostStints()
		var piece Verdict
		var first uint64
		give := func(k uint64) bool { return first+k < from || yield(first+k, &piece) }
		for index, two := range g.pairs(from/(stints*stints*pieces), wanted) {
			a, b := &g.Members[two[0]], &g.Members[two[1]]
			for k := range a.Stints() * b.Stints() {
				first = (index*stints*stints + uint64(k)) * pieces
				if !g.cut(a, b, [2]int{k / b.Stints(), k % b.Stints()}, pieces, &piece, give) {
					return
				}
			}
		}
	}
}

// cut puts each span of two members' stints in piece, and gives its place among so many pieces. It reports whether to go on.
func (g *GroupClear) cut(a, b *Member, stints [2]int, pieces uint64, piece *Verdict, give func(uint64) bool) bool {
	x, y := a.During(stints[0]), b.During(stints[1])
	whole, ok := g.span(&x, &y)
	if !ok {
		return true
	}
	trusted := min(x.TrustedTo(), y.TrustedTo())
	doubted, clearTo := trusted < whole.To, max(whole.From, min(trusted, whole.To))
	for from, place := whole.From, uint64(0); from < clearTo || place == 0 && !doubted; {
		// An end that comes alone takes the status of the moment before.
		trouble, to := a.TroubleWith(b, min(from, clearTo-1), clearTo)
		like, n, length := whole, g.piecesOf(from, to), to-from
		if trouble.Reason != None {
			like, n = Verdict{Predicate: whole.Predicate, Status: Uncertain, Reason: trouble.Reason, Message: trouble.Message}, 1
		}
		for k := range n {
			*piece = like
			piece.From, piece.To = from+length/n*k+min(k, length%n), from+length/n*(k+1)+min(k+1, length%n)
			piece.Ended = whole.Ended && piece.To == clearTo && !doubted
			if !give(place) {
				return false
			}
			place++
		}
		from = to
	}
	if !doubted {
		return true
	}
	*piece = Verdict{Predicate: whole.Predicate, Status: Uncertain, Reason: Skew, From: clearTo, To: whole.To, Ended: whole.Ended}
	return give(pieces - 1)
}

// pairs yields, from an index on, those that have a wanted member.
func (g *GroupClear) pairs(from uint64, wanted []int32) iter.Seq2[uint64, [2]int32] {
	wants := make([]bool, len(g.Members))
	for _, i := range wanted {
		wants[i] = true
	}
	listed := func(yield func(uint64, [2]int32) bool) {
		for index := from; index < uint64(len(g.Pairs)); index++ {
			if two := g.Pairs[index]; (wants[two[0]] || wants[two[1]]) && !yield(index, two) {
				return
			}
		}
	}
	allBut := func(yield func(uint64, [2]int32) bool) {
		n := uint64(len(g.Members))
		for row := from / max(n, 1); row < n; row++ {
			next := func(j uint64) uint64 {
				if wants[row] {
					return j
				}
				if k, _ := slices.BinarySearch(wanted, int32(j)); k < len(wanted) {
					return uint64(wanted[k])
				}
				return n
			}
			for j := next(max(row*n+row+1, from) - row*n); j < n; j = next(j + 1) {
				two := [2]int32{int32(row), int32(j)}
				if _, left := slices.BinarySearchFunc(g.Pairs, two, ComparePairs); !left && !yield(row*n+j, two) {
					return
				}
			}
		}
	}
	if g.AllBut {
		return allBut
	}
	return listed
}

// Each passes to emit every span that a filter accepts. If it accepts a pair, it must accept
// one of the two members as a predicate by itself.
func (g *GroupClear) Each(accepts func(*Predicate) bool, emit func(*Verdict)) {
	for _, v := range g.Spans(0, g.Wanted(accepts)) {
		if accepts(v.Predicate) {
			emit(v)
		}
	}
}

// Wanted lists the members that a filter accepts, each as if it were a predicate by itself.
func (g *GroupClear) Wanted(accepts func(*Predicate) bool) (wanted []int32) {
	alone := Predicate{Rule: g.Rule, Processes: make([]string, 1), Epsilon: g.Epsilon, Quiet: true}
	for i := range g.Members {
		if alone.Processes[0] = g.Members[i].Name; accepts(&alone) {
			wanted = append(wanted, int32(i))
		}
	}
	return wanted
}

// ComparePairs gives the order of GroupClear.Pairs.
func ComparePairs(a, b [2]int32) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) }
