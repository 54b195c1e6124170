package fence

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func predicate(rule string) *verdict.Predicate {
	return &verdict.Predicate{Rule: rule, Processes: []string{"a", "b"}, Epsilon: 2}
}

func span(from, to int64) verdict.Verdict {
	return verdict.Verdict{Predicate: predicate("r"), From: from, To: to}
}

func ending(from, to int64) verdict.Verdict {
	v := span(from, to)
	v.Ended = true
	return v
}

func violation(rule string, from int64, seq uint64) verdict.Verdict {
	return verdict.Verdict{Predicate: predicate(rule), Status: verdict.Violated, From: from, Intervals: []verdict.Interval{
		{Stream: event.Stream{Process: "a"}, Seq: seq}, {Stream: event.Stream{Process: "b"}, Seq: 1},
	}}
}

func fold(from, to int64, seq uint64) verdict.Verdict {
	v := violation("r", from, seq)
	v.Folded, v.To = true, to
	return v
}

func gap(from, to int64) verdict.Verdict {
	v := span(from, to)
	v.Status, v.Reason = verdict.Uncertain, verdict.Gap
	return v
}

func wideSpan(from, to int64) verdict.Verdict {
	return verdict.Verdict{Predicate: predicate("all"), From: from, To: to}
}

func witness(from int64, seq uint64, lasts int64) verdict.Verdict {
	v := violation("all", from, seq)
	v.Estimated, v.Overlap = true, lasts
	return v
}

func formOf(rule string) Form { return map[string]Form{"all": Wide, "for": Stretch}[rule] }

func restored(t *testing.T, f *Fence) *Fence {
	t.Helper()
	w, again := serial.Writer(serial.Seventh, nil), New(formOf)
	f.Visit(w)
	r := serial.Reader(serial.Seventh, serial.Seventh, w.Bytes())
	again.Visit(r)
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}
	return again
}

func TestOnlyNewsPassesTheFence(t *testing.T) {
	type list = []verdict.Verdict
	for name, c := range map[string]struct{ saved, found, want list }{
		"spans are clipped":            {list{span(0, 15)}, list{span(0, 10), span(10, 20), span(20, 30)}, list{span(15, 20), span(20, 30)}},
		"a violation with a new date":  {list{violation("r", 10, 1)}, list{violation("r", 50, 1), violation("r", 60, 2)}, list{violation("r", 60, 2)}},
		"one that waited for a relay":  {list{violation("r/via/c", 10, 1), violation("r", 20, 2)}, list{violation("r", 10, 1), violation("r/via/d", 20, 2)}, nil},
		"one that the old judge lacks": {list{span(0, 30)}, list{span(0, 10), violation("r", 10, 1), span(11, 40)}, list{violation("r/via/late", 10, 1), span(30, 40)}},
		"the same under the next rules": {
			list{violation("r", 10, 1)}, list{violation("r", 10, 1), violation("r", 50, 1)}, list{violation("r", 50, 1)},
		},
		"a saved fold": {list{fold(10, 30, 1)}, list{violation("r", 10, 1), violation("r", 29, 2), violation("r", 30, 3)}, list{violation("r", 30, 3)}},
		"a new fold":   {list{violation("r", 10, 1), span(11, 20)}, list{fold(10, 30, 1), fold(30, 50, 2)}, list{gap(20, 30), fold(30, 50, 2)}},
		"a new fold whose violation stands": {
			list{fold(10, 20, 1)}, list{fold(10, 30, 1), span(40, 50)}, list{gap(20, 30), violation("r", 30, 1), span(40, 50)},
		},
		"a violation that outlasts both judges' folds": {
			list{fold(10, 20, 1)}, list{fold(10, 30, 1), violation("r", 15, 2), span(40, 50)}, list{gap(20, 30), violation("r", 30, 2), span(40, 50)},
		},
		"one that outlasts the last saved fold": {
			list{fold(10, 20, 1)}, list{fold(10, 20, 1), violation("r", 15, 2), span(40, 50)}, list{violation("r", 20, 2), span(40, 50)},
		},
		"the one that this cites": {list{fold(10, 20, 1)}, list{violation("r", 10, 1), span(40, 50)}, list{span(40, 50)}},
		"another witness": {
			list{violation("all", 10, 1)}, list{violation("all", 11, 2), violation("all", 40, 3)}, list{violation("all", 40, 3)},
		},
		"a stretch that cites other intervals": {list{violation("for", 10, 1)}, list{violation("for", 10, 2)}, nil},
		"a standing witness that takes over from another": {
			list{violation("all", 10, 1)}, list{violation("all", 10, 2), violation("all", 20, 1), wideSpan(30, 40)}, list{wideSpan(30, 40)},
		},
		"a witness of one that a late verdict has followed": {
			list{violation("all", 10, 1), violation("all/via/c", 2, 3), wideSpan(20, 30)}, list{violation("all", 16, 2), wideSpan(20, 30)}, nil,
		},
		"one that begins just before their end": {
			list{wideSpan(0, 30)}, list{witness(29, 1, 10), wideSpan(39, 50)}, list{violation("all", 30, 1), wideSpan(39, 50)},
		},
		"a witness that outlasts the saved one": {
			list{violation("all", 10, 1), wideSpan(11, 30)}, list{witness(10, 2, 12), wideSpan(22, 30)}, list{violation("all/via/late", 10, 2)},
		},
		"one that lasts as long as two": {
			list{violation("all", 10, 1), violation("all", 14, 3), wideSpan(22, 30)}, list{witness(10, 2, 12), wideSpan(22, 30)}, nil,
		},
		"a group that only the new judge has broken off": {
			list{wideSpan(0, 20), violation("all", 20, 1)},
			list{{Predicate: predicate("all"), To: 5, Ended: true}, wideSpan(8, 20), violation("all", 20, 1), wideSpan(30, 40)}, list{wideSpan(30, 40)},
		},
		"witnesses in the time of a saved one": {
			list{violation("all", 10, 1), wideSpan(20, 30)}, list{violation("all", 10, 1), violation("all", 13, 2), violation("all", 16, 1), wideSpan(20, 40)}, list{wideSpan(30, 40)},
		},
		"a witness just after a saved one": {
			list{violation("all", 10, 1), wideSpan(20, 30)}, list{violation("all", 21, 2), wideSpan(25, 30)}, list{violation("all/via/late", 21, 2)},
		},
		"a witness just before one": {
			list{violation("all", 10, 1), wideSpan(20, 30)}, list{witness(8, 2, 2), wideSpan(20, 30)}, list{violation("all/via/late", 8, 2)},
		},
		"one that goes on into it": {list{violation("all", 10, 1), wideSpan(20, 30)}, list{witness(8, 2, 12), wideSpan(20, 30)}, nil},
		"a saved witness that is cited again later": {
			list{violation("all", 10, 1), wideSpan(20, 30)}, list{violation("all", 10, 1), wideSpan(20, 40), violation("all", 40, 1)}, list{wideSpan(30, 40), violation("all", 40, 1)},
		},
		"one that outlasts the saved verdicts": {
			list{span(0, 30)}, list{violation("r", 10, 1), span(40, 50)}, list{violation("r/via/late", 10, 1), violation("r", 30, 1), span(40, 50)},
		},
		"one that the old judge ended too soon": {
			list{violation("r", 10, 1), span(20, 30)}, list{violation("r", 10, 1), span(40, 50)}, list{violation("r", 30, 1), span(40, 50)},
		},
		"one that just outlasts them": {
			list{violation("r", 10, 1), span(20, 30)}, list{violation("r", 10, 1), span(31, 50)}, list{gap(30, 31), span(31, 50)},
		},
		"a short one that is dated after them": {
			list{violation("r", 10, 1), span(11, 12)}, list{span(0, 13), violation("r", 13, 1), span(14, 50)}, list{span(12, 13), gap(13, 14), span(14, 50)},
		},
		"a long one that is dated after them": {
			list{violation("r", 10, 1), span(11, 12)}, list{span(0, 13), violation("r", 13, 1), span(40, 50)}, list{span(12, 13), violation("r", 13, 1), span(40, 50)},
		},
		"a standing one that is dated later": {
			list{violation("r", 10, 1)}, list{span(0, 12), gap(12, 13), violation("r", 13, 1), span(40, 50)}, list{span(40, 50)},
		},
		"one that ends with them": {list{span(0, 30)}, list{violation("r", 10, 1), span(30, 50)}, list{violation("r/via/late", 10, 1), span(30, 50)}},
		"a saved end":             {list{ending(0, 20)}, list{span(0, 10), ending(10, 20)}, nil},
		"a new end":               {list{span(0, 30)}, list{ending(0, 30)}, list{ending(30, 30)}},
	} {
		f := New(formOf)
		f.AllowForOtherDates()
		for _, v := range c.saved {
			f.Saved(&v)
		}
		var got, want []string
		spell := func(v *verdict.Verdict) string {
			return fmt.Sprint(v.Rule, v.Status, v.From, v.To, v.Ended, v.Intervals)
		}
		for _, v := range c.found {
			f = restored(t, f)
			f.Pass(&v, "late", func(v *verdict.Verdict) { got = append(got, spell(v)) })
		}
		for _, v := range c.want {
			want = append(want, spell(&v))
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

const members = 5

// quietJudge publishes the clear time of a group's pairs, together or apart, at a pace of its own.
type quietJudge struct {
	random *rand.Rand
	allBut bool
	to     [members]int64
	// published is by pair. One that is not level with its members is published apart.
	published map[[2]int32]int64
}

func (j *quietJudge) step(level bool, emit func(*verdict.Verdict), emitGroup func(*verdict.GroupClear)) {
	g := &verdict.GroupClear{Rule: "r", AllBut: j.allBut, Owned: []bool{true}, Places: 1, Whole: true}
	for i := range j.to {
		m := verdict.Member{Name: fmt.Sprint("p", i), End: math.MaxInt64, Settled: math.MaxInt64, From: j.to[i], To: j.to[i] + j.random.Int64N(10)}
		if level {
			m.To = 1000
		}
		j.to[i], g.Members = m.To, append(g.Members, m)
	}
	for a := range int32(members) {
		for b := a + 1; b < members; b++ {
			two, to := [2]int32{a, b}, min(j.to[a], j.to[b])
			from := j.published[two]
			apart := from != min(g.Members[a].From, g.Members[b].From) || j.random.IntN(5) == 0
			if apart && !level && j.random.IntN(2) == 0 {
				to += j.random.Int64N(20) - 10
			}
			if apart && from < to {
				emit(&verdict.Verdict{Predicate: &verdict.Predicate{Rule: "r", Processes: []string{g.Members[a].Name, g.Members[b].Name}}, From: from, To: to})
			}
			if apart == j.allBut {
				g.Pairs = append(g.Pairs, two)
			}
			j.published[two] = max(from, to)
		}
	}
	emitGroup(g)
}

func TestEachQuietPairsTimeIsPublishedOnce(t *testing.T) {
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 1))
		reached := map[[2]string]int64{}
		publish := func(v *verdict.Verdict) {
			two := [2]string(v.Processes)
			if v.From != reached[two] {
				t.Fatalf("seed %d: %v is published up to %d, and then from %d", seed, two, reached[two], v.From)
			}
			reached[two] = v.To
		}
		publishGroup := func(g *verdict.GroupClear) { g.Each(anyPredicate, publish) }
		old := quietJudge{random: random, allBut: seed%3 > 0, published: map[[2]int32]int64{}}
		heir := quietJudge{random: random, allBut: old.allBut, published: map[[2]int32]int64{}}
		f, found := New(formOf), Queue{}
		for range random.IntN(16) {
			if random.IntN(2) == 0 {
				old.step(false, func(v *verdict.Verdict) { publish(v); f.Saved(v) }, func(g *verdict.GroupClear) { publishGroup(g); f.SavedGroup(g) })
			} else {
				heir.step(false, found.Add, found.AddGroup)
			}
			found.Sift(f)
		}
		pass, passGroup := func(v *verdict.Verdict) { f.Pass(v, "", publish) }, func(g *verdict.GroupClear) { f.PassGroup(g, publish, publishGroup) }
		found.Drain(pass, passGroup)
		for left := 20; left >= 0; left-- {
			f = restored(t, f)
			heir.step(left == 0, pass, passGroup)
		}
		for two, to := range reached {
			if to != 1000 || len(f.groups) > 0 {
				t.Fatalf("seed %d: %v is published up to %d, and the fence keeps %d groups", seed, two, to, len(f.groups))
			}
		}
	}
}

func TestAMembersSavedEndHidesNothingOfItsReturn(t *testing.T) {
	const forever = math.MaxInt64
	group := func(a verdict.Member, to int64) *verdict.GroupClear {
		b := verdict.Member{Name: "b", To: to, End: forever, Settled: forever}
		return &verdict.GroupClear{Rule: "r", AllBut: true, Owned: []bool{true}, Places: 1, Members: []verdict.Member{a, b}}
	}
	f := New(formOf)
	f.SavedGroup(group(verdict.Member{Name: "a", End: 10, Settled: 15, To: forever}, 20))
	var got []string
	emit := func(v *verdict.Verdict) { got = append(got, fmt.Sprint(v.From, v.To)) }
	back := verdict.Member{Name: "a", Since: 30, To: 50, End: forever, Settled: forever, Earlier: []verdict.Stint{{End: 10, Settled: 15}}}
	f.PassGroup(group(back, 40), emit, func(g *verdict.GroupClear) { g.Each(anyPredicate, emit) })
	if !slices.Equal(got, []string{"30 40"}) || !f.Passed() {
		t.Errorf("got %q, and passed is %v", got, f.Passed())
	}
}

// A judge forgets an absence once that has expired.
func TestAMembersSavedEndHidesNothingOnceItsAbsenceIsForgotten(t *testing.T) {
	const forever = math.MaxInt64
	group := func(a verdict.Member) *verdict.GroupClear {
		b := verdict.Member{Name: "b", From: 50, To: 50, End: forever, Settled: forever}
		return &verdict.GroupClear{Rule: "r", AllBut: true, Owned: []bool{true}, Places: 1, Members: []verdict.Member{a, b}}
	}
	f := New(formOf)
	f.SavedGroup(group(verdict.Member{Name: "a", End: 10, Settled: 15, To: forever}))
	var got []string
	emit := func(v *verdict.Verdict) { got = append(got, fmt.Sprint(v.From, v.To)) }
	f.PassGroup(group(verdict.Member{Name: "a", From: 40, To: 50, End: forever, Settled: forever}), emit, func(g *verdict.GroupClear) { g.Each(anyPredicate, emit) })
	if !slices.Equal(got, []string{"40 50"}) {
		t.Errorf("got %q", got)
	}
}

// No change of rules may apply from before what a fence has reached.
func TestTwoMembersThatHaveLeftReachOnlyAsFarAsTheirEnds(t *testing.T) {
	const forever = math.MaxInt64
	f := New(formOf)
	f.SavedGroup(&verdict.GroupClear{Rule: "r", AllBut: true, Owned: []bool{true}, Places: 1, Members: []verdict.Member{
		{Name: "a", End: 10, Settled: 15, To: forever},
		{Name: "b", End: 20, Settled: 25, To: forever},
		{Name: "c", End: forever, Settled: forever, To: 100},
	}})
	if reached := f.Reached(); reached < 20 || reached > 25 {
		t.Errorf("the last pair ended at 20, and the fence has reached %d", reached)
	}
}
