package verdictlog

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// quietSecond has n members, of which the first goes on for longer and the last ends. One pair is left out.
func quietSecond(n int, second int64) *verdict.GroupClear {
	g := &verdict.GroupClear{Rule: "r", Epsilon: time.Millisecond, AllBut: true, Pairs: [][2]int32{{1, 2}}, Owned: []bool{true}, Places: 1}
	from := second * int64(time.Second)
	for i := range n {
		g.Members = append(g.Members, verdict.Member{Name: fmt.Sprintf("m%05d", i), From: from, To: from + 15e8, End: math.MaxInt64, Settled: math.MaxInt64})
	}
	g.Members[0].To += 9e9
	g.Members[n-1].End, g.Members[n-1].Settled = from+4e8, from+5e8
	return g
}

// naming accepts every verdict on one process.
type naming string

func (naming) Kind(verdict.Status, bool, verdict.Likelihood) bool { return true }

func (n naming) Predicate(p *verdict.Predicate) bool { return slices.Contains(p.Processes, string(n)) }

func lines(t *testing.T, r *Reader) (all []string, ordinals []uint64) {
	t.Helper()
	for more := true; more; {
		var err error
		more, err = r.Read(func(v *verdict.Verdict) {
			all, ordinals = append(all, fmt.Sprint(v.Processes, v.From/1e6, v.To/1e6, v.Ended)), append(ordinals, r.After())
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return all, ordinals
}

func TestQuietPairsAreReadOneByOneFromAnyCursor(t *testing.T) {
	var l Log
	open(t, &l, vfs.NewMem(1), nil, nil)
	// The first ones are read from disk, and are too many for one Read.
	for second := range int64(tailBlocks + 2) {
		appendAll(&l, generate(2), 1)
		l.AppendGroup(quietSecond(4+96*int(max(1-second, 0)), 10*second))
	}
	all, ordinals := lines(t, l.NewReader(0, nil, nil))
	want := []string{
		"[m00000 m00001] 330000 330750 false", "[m00000 m00001] 330750 331500 false", "[m00000 m00002] 330000 330750 false", "[m00000 m00002] 330750 331500 false",
		"[m00000 m00003] 330000 330400 true", "[m00001 m00003] 330000 330400 true", "[m00002 m00003] 330000 330400 true",
	}
	if got := all[len(all)-len(want):]; !slices.Equal(got, want) || len(all) != 2+(99*98/2-1)*2+99+(tailBlocks+1)*(2+len(want)) {
		t.Fatalf("%d verdicts end with %q", len(all), got)
	}
	for i := 0; i < len(all); i += 1 + (len(all)-i)/8 {
		if rest, _ := lines(t, l.NewReader(ordinals[i], nil, nil)); !slices.Equal(rest, all[i+1:]) {
			t.Fatalf("after verdict %d of %d come %d", i, len(all), len(rest))
		}
	}
}

func TestAReaderPaysOnlyForTheQuietPairsThatItWants(t *testing.T) {
	const members = 50_000
	var l Log
	open(t, &l, vfs.NewMem(1), nil, nil)
	wake, violation := make(chan struct{}, 1), generate(1)[0]
	violation.Status, violation.Reason = verdict.Violated, verdict.None
	follower := l.NewReader(0, only(violation.ID), wake)
	lines(t, follower)
	l.AppendGroup(quietSecond(members, 0))
	if len(wake) > 0 {
		t.Error("a follower of violations was woken")
	}
	appendAll(&l, []verdict.Verdict{violation}, 1)
	l.AppendGroup(quietSecond(members, 10))
	if got, _ := lines(t, follower); len(got) != 1 {
		t.Errorf("it read %d verdicts", len(got))
	}
	if got, _ := lines(t, l.NewReader(0, naming("m25000"), nil)); len(got) != 2*(2*(members-2)+1) {
		t.Errorf("one member has %d spans", len(got))
	}
	_, last := l.Bounds()
	if found, _, err := l.Newest(t.Context(), only(violation.ID), 0, last, 5); err != nil || len(found) != 1 {
		t.Errorf("a search found %d: %v", len(found), err)
	}
}

func TestAQuietPairsPastIsOneSpanUnlessAnEarlierReleaseWroteIt(t *testing.T) {
	for whole, want := range map[bool]int{true: 1 + 2*2, false: 16 + 2*2} {
		var l Log
		open(t, &l, vfs.NewMem(1), nil, nil)
		g := quietSecond(3, 0)
		g.Whole, g.Pairs = whole, nil
		g.Members[0].To, g.Members[1].To, g.Members[2].End, g.Members[2].Settled = 60e9, 60e9, math.MaxInt64, math.MaxInt64
		l.AppendGroup(g)
		if all, _ := lines(t, l.NewReader(0, nil, nil)); len(all) != want {
			t.Errorf("whole %t: %q", whole, all)
		}
	}
}

func TestTheStintsOfMembersThatReturnedAreReadFromAnyCursor(t *testing.T) {
	var l Log
	open(t, &l, vfs.NewMem(1), nil, nil)
	g := quietSecond(4, 0)
	g.Members, g.Pairs = g.Members[:2], nil
	g.Members[0].Since, g.Members[0].Earlier = 4e8, []verdict.Stint{{End: 3e8, Settled: 5e8, Doubted: true, DoubtFrom: 2e8}}
	g.Members[1].Since, g.Members[1].Earlier = 9e8, []verdict.Stint{{End: 6e8, Settled: 8e8}}
	l.AppendGroup(g)
	all, ordinals := lines(t, l.NewReader(0, nil, nil))
	want := []string{"[m00000 m00001] 0 200 false", "[m00000 m00001] 200 300 true", "[m00000 m00001] 400 600 true", "[m00000 m00001] 900 1500 false"}
	if !slices.Equal(all, want) {
		t.Fatalf("got %q", all)
	}
	for i, ordinal := range ordinals {
		if rest, _ := lines(t, l.NewReader(ordinal, nil, nil)); !slices.Equal(rest, all[i+1:]) {
			t.Errorf("after verdict %d come %q", i, rest)
		}
	}
}
