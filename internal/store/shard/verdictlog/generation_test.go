package verdictlog

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// passing is generate, but two verdicts in three are of a pair that has no others.
func passing(n int) []verdict.Verdict {
	list := generate(n)
	for i := range list {
		if v := &list[i]; i%3 != 0 {
			v.Predicate = &verdict.Predicate{ID: uint32(100 + i), Rule: v.Rule, Processes: []string{v.Processes[0], fmt.Sprint("once", i)}}
			if len(v.Intervals) > 0 {
				v.Intervals[1].Process = v.Processes[1]
			}
		}
	}
	return list
}

// newBriefLog seals its table once a few slots are idle.
func newBriefLog(tb testing.TB) *Log {
	tb.Helper()
	l := newLog(tb)
	l.mostIdle = 2000
	return l
}

// appendAging calls Age after each so many verdicts, and returns how many tables were sealed.
func appendAging(l *Log, list []verdict.Verdict, every int) (sealed int) {
	for some := range slices.Chunk(list, every) {
		if appendAll(l, some, 20); l.Age() {
			sealed++
		}
	}
	return sealed
}

func TestMemoryAndCheckpointsDoNotGrowWithPastPairs(t *testing.T) {
	t.Parallel()
	l, list := newBriefLog(t), passing(60_000)
	follower, most := l.NewReader(0, only(7), nil), 0
	for some := range slices.Chunk(list, 500) {
		appendAging(l, some, 500)
		drain(t, follower, list)
		l.Mark()
		most = max(most, len(l.table.slots), l.table.current.taken, len(follower.answers), len(l.Checkpoint(nil))/50)
	}
	if most > 1500 {
		t.Errorf("%d slots were held at once, of which under 400 were in use", most)
	}
}

func TestPredicatesThatRunKeepTheirSlots(t *testing.T) {
	t.Parallel()
	l, list := newBriefLog(t), generate(9000)
	if sealed := appendAging(l, list, 1000); sealed > 0 {
		t.Errorf("%d tables were sealed", sealed)
	}
	if s := export(t, l, 0, 100); s.Data[0] != spelt {
		t.Errorf("a stretch of the first generation has form %d, which the sixth release cannot read", s.Data[0])
	}
}

func TestSealedGenerationsAreReadAsBefore(t *testing.T) {
	if testing.Short() {
		t.Skip("it reads a million verdicts")
	}
	t.Parallel()
	l, whole, list := newBriefLog(t), newLog(t), passing(120_000)
	if sealed := appendAging(l, list, 1500); sealed < 30 {
		t.Fatalf("only %d tables were sealed", sealed)
	}
	appendAll(whole, list, 20)
	for _, after := range []uint64{0, 2999, 3000, 3001, 77_777, 119_999} {
		if got := drain(t, l.NewReader(after, nil, nil), list); len(got) != len(list)-int(after) {
			t.Errorf("after %d came %d verdicts", after, len(got))
		}
	}
	for _, filter := range []Filter{only(7), naming("p7"), naming("once4"), naming("once9001"), naming("nobody")} {
		if got, want := drain(t, l.NewReader(0, filter, nil), list), drain(t, whole.NewReader(0, filter, nil), list); !slices.Equal(got, want) {
			t.Errorf("filter %v passes %d verdicts, not %d", filter, len(got), len(want))
		}
		got, _, err := l.Newest(t.Context(), filter, 0, l.LastUse(filter), 900)
		want, _, _ := whole.Newest(t.Context(), filter, 0, whole.LastUse(filter), 900)
		if err != nil || !slices.EqualFunc(got, want, func(a, b Found) bool { return a.Ordinal == b.Ordinal }) {
			t.Errorf("filter %v finds %d verdicts, not %d: %v", filter, len(got), len(want), err)
		}
	}
}

func TestALogThatIsOpenedAgainSealsAlike(t *testing.T) {
	t.Parallel()
	steady, list := newBriefLog(t), passing(6000)
	disk, l := vfs.NewMem(1), &Log{Recycles: true, mostIdle: steady.mostIdle}
	var spools [2]*spool.Spool
	var state []byte
	var mark uint64
	for i, some := range slices.Collect(slices.Chunk(list, 150)) {
		spools = reopenSpools(t, l, disk, spools, state)
		for _, each := range []*Log{steady, l} {
			if appendAging(each, some, 150); i%7 == 3 {
				mark = each.Mark()
			} else if i%7 == 5 {
				each.Expire(mark)
			}
		}
		if state = l.Checkpoint(nil); !slices.Equal(state, steady.Checkpoint(nil)) {
			t.Fatalf("the checkpoints differ after round %d", i)
		}
	}
	if got := drain(t, l.NewReader(l.expired, nil, nil), list); l.generation == 0 || len(got) != len(list)-int(l.expired) {
		t.Errorf("%d verdicts follow %d, in generation %d", len(got), l.expired, l.generation)
	}
}

func reopenSpools(t *testing.T, l *Log, disk vfs.FS, spools [2]*spool.Spool, state []byte) [2]*spool.Spool {
	t.Helper()
	var files []replica.File
	for _, s := range spools {
		if s != nil {
			some, _ := s.Files()
			files = append(files, some...)
		}
	}
	var errs [2]error
	for i, prefix := range []string{"v", "p"} {
		spools[i], errs[i] = spool.Open(replica.Store{FS: disk, Dir: "d"}, prefix, files)
	}
	if err := cmp.Or(errs[0], errs[1], l.Open(spools[0], spools[1], new(varint.NewReader(state)))); err != nil {
		t.Fatal(err)
	}
	return spools
}

func TestARuleIsKeptUntilItsSealedVerdictsExpire(t *testing.T) {
	t.Parallel()
	l := newBriefLog(t)
	appendAll(l, []verdict.Verdict{{Predicate: &verdict.Predicate{ID: 99, Rule: "old/via/c", Processes: []string{"a", "b"}}}}, 1)
	mark := l.Mark()
	if appendAging(l, passing(1000), 100) == 0 || !l.KeepsRule("old") || l.KeepsRule("never") {
		t.Error("the rules of a sealed table are not known")
	}
	if l.Expire(mark); l.KeepsRule("old") || !l.KeepsRule("r") {
		t.Error("the rules do not follow an expiry")
	}
}

// A wrong judge seals at other verdicts than the right one, and may be whole generations ahead or behind.
func TestSavedStretchesPrevailAcrossGenerations(t *testing.T) {
	t.Parallel()
	list := passing(12_000)
	seeds := uint64(24)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playTwoJudges(t, list, seed) })
	}
}

func playTwoJudges(t *testing.T, list []verdict.Verdict, seed uint64) {
	const rounds = 60
	rng, astray, misages := rand.New(rand.NewPCG(seed, 1)), 20*int(seed%2), seed%4 > 1
	source, own := newBriefLog(t), newBriefLog(t)
	readers := []*wokenReader{newWokenReader(own, source, nil), newWokenReader(own, source, naming("p7"))}
	ages := rng.Uint64()
	judge := func(l *Log, round, astray int, misaged bool) {
		if judgeRound(l, list, round+astray); (ages>>round&1 == 1) != misaged {
			l.Age()
		}
	}
	var saved []Stretch
	for round, judged := 0, 0; round < rounds; round++ {
		judge(source, round, 0, false)
		for round%3 == 2 && source.Released() < source.head.ordinal {
			s := export(t, source, source.Released(), min(source.Released()+1+rng.Uint64N(200), source.head.ordinal))
			saved = append(saved, s)
			source.Release(s.Last)
			own.Preview(s)
		}
		for ; judged < min(round+8, rounds) && rng.IntN(9) > 3; judged++ {
			judge(own, judged, astray, misages && rng.IntN(4) == 0)
		}
		for ; len(saved) > 0 && (rng.IntN(5) > 0 || round == rounds-1); saved = saved[1:] {
			if s := saved[0]; !own.Holds(s) {
				overwriteAndCheck(t, own, s, s.After+rng.Uint64N(200))
			}
			own.Release(saved[0].Last)
		}
		if own.Previewed() == source.Released() && (!readers[0].isUpToDate(t) || !readers[1].isUpToDate(t)) {
			t.Fatalf("after round %d, a reader has not had just the saved verdicts", round)
		}
	}
	if !slices.Equal(spell(t, own.NewReleasedReader(0, nil, nil)), spell(t, source.NewReader(0, nil, nil))) || source.generation == 0 {
		t.Errorf("the logs differ in the end, in generation %d", source.generation)
	}
}

func overwriteAndCheck(t *testing.T, l *Log, s Stretch, replaced uint64) {
	t.Helper()
	replaced, _ = l.walk(s.After, replaced, func(*piece, *slotView) bool { return true })
	later := spell(t, l.NewReader(replaced, nil, nil))
	if err := l.Overwrite(s, replaced); err != nil || !l.Holds(s) || !slices.Equal(spell(t, l.NewReader(s.Last, nil, nil)), later) {
		t.Fatalf("verdicts %d to %d are not followed by the log's later ones: %v", s.After+1, s.Last, err)
	}
}

func TestAStretchMayGoOnInAGenerationThatHasExpired(t *testing.T) {
	t.Parallel()
	list, source, own := passing(200), newLog(t), newLog(t)
	appendAll(source, list[:100], 1)
	appendAll(own, list[:100], 1)
	own.sealTable()
	for _, l := range []*Log{source, own} {
		l.Expire(l.Mark())
		l.spool.Drop(l.spool.Roll())
	}
	appendAll(source, list[100:], 1)
	overwriteAndCheck(t, own, export(t, source, 100, 200), 100)
	if got := drain(t, own.NewReader(100, nil, nil), list); len(got) != 100 {
		t.Errorf("%d verdicts were read", len(got))
	}
}

func TestAChecksumIsMatchedInItsOwnGeneration(t *testing.T) {
	t.Parallel()
	source, own := newLog(t), newLog(t)
	large := []verdict.Verdict{{Predicate: predicates(1)[0], Message: strings.Repeat("a", largestStretch)}}
	appendAll(source, passing(10), 1)
	appendAll(own, passing(10), 1)
	source.sealTable()
	appendAll(source, large, 1)
	s := export(t, source, 10, 11)
	err := own.MakeWayFor(s, 10)
	if appendAll(own, large, 1); err != nil || !s.Summed() || !own.Holds(s) {
		t.Errorf("the same verdict does not match: %v", err)
	}
}

func TestAReaderLosesNoVerdictWhoseSlotCannotBeRead(t *testing.T) {
	t.Parallel()
	l, list := newLog(t), passing(1000)
	appendAll(l, list, 10)
	l.sealTable()
	r, read := l.NewReader(0, nil, nil), uint64(0)
	var err error
	for more := true; more; {
		more, err = r.Read(func(*verdict.Verdict) {
			read++
			l.spool.Close()
		})
	}
	if !errors.Is(err, ErrClosed) || r.Passed() != read {
		t.Errorf("it has passed %d verdicts and read %d: %v", r.Passed(), read, err)
	}
}
