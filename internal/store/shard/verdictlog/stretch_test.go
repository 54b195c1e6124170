package verdictlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func newLog(tb testing.TB) *Log {
	tb.Helper()
	l := &Log{Recycles: true}
	open(tb, l, vfs.NewMem(1), nil, nil)
	return l
}

// spell returns all that a reader can see of each verdict.
func spell(t *testing.T, r *Reader) (all []string) {
	t.Helper()
	for more := true; more; {
		var err error
		more, err = r.Read(func(v *verdict.Verdict) {
			rest := *v
			rest.Predicate = nil
			all = append(all, fmt.Sprint(*v.Predicate, rest))
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return all
}

func export(tb testing.TB, l *Log, after, upTo uint64) Stretch {
	tb.Helper()
	s, err := l.Export(after, upTo, 100<<10)
	if err != nil || !l.Holds(s) {
		tb.Fatalf("a log does not hold its own verdicts %d to %d: %v", after, s.Last, err)
	}
	return s
}

// fill appends verdicts among marks and groups. Many marks make the index deep.
func fill(l *Log, list []verdict.Verdict, rng *rand.Rand, markEvery int) {
	for i := range list {
		l.Append(&list[i])
		if rng.IntN(markEvery) == 0 {
			l.Mark()
		} else if rng.IntN(500) == 0 {
			l.AppendGroup(quietSecond(3+rng.IntN(4), int64(i)))
		}
	}
	l.Publish()
}

func TestStretchesPutOneLogsVerdictsInThePlaceOfAnothers(t *testing.T) {
	t.Parallel()
	list := generate(12_000)
	for seed, markEvery := range []int{2, 40, 5000} {
		rng := rand.New(rand.NewPCG(uint64(seed), 1))
		source, other := newLog(t), newLog(t)
		fill(source, list[7000:], rng, markEvery)
		fill(other, list[:4000], rng, markEvery)
		var own []string
		follower := other.NewReleasedReader(0, naming("p7"), nil)
		followed := spell(t, follower)
		_, last := source.Bounds()
		_, sum := other.Digest()
		for after := uint64(0); after < last; {
			s, replaced := export(t, source, after, after+1+rng.Uint64N(800)), after+rng.Uint64N(300)
			replaced, _ = other.walk(after, replaced, func(*piece, *slotView) bool { return true })
			if other.Holds(s) {
				t.Fatal("other verdicts are taken for the same")
			}
			own = spell(t, other.NewReader(replaced, nil, nil))
			if err := other.Overwrite(s, replaced); err != nil || !slices.Equal(spell(t, other.NewReader(s.Last, nil, nil)), own) {
				t.Fatalf("the later verdicts do not follow the stretch: %v", err)
			}
			other.Release(s.Last)
			after, followed = s.Last, append(followed, spell(t, follower)...)
		}
		if want := append(spell(t, source.NewReader(0, nil, nil)), own...); len(own) == 0 || !slices.Equal(spell(t, other.NewReader(0, nil, nil)), want) {
			t.Errorf("with a mark in %d, the log does not hold the stretches and then the rest of its own", markEvery)
		}
		if !slices.Equal(followed, spell(t, source.NewReader(0, naming("p7"), nil))) {
			t.Errorf("with a mark in %d, a follower did not get just the stretches' verdicts", markEvery)
		}
		if _, now := other.Digest(); now != sum {
			t.Error("the checksum no longer shows what was appended")
		}
		// Its own can be saved in turn.
		for _, end := other.Bounds(); last < end; {
			s := export(t, other, last, end)
			if err := source.Overwrite(s, last); err != nil {
				t.Fatal(err)
			}
			last = s.Last
		}
		if !slices.Equal(spell(t, source.NewReader(0, nil, nil)), spell(t, other.NewReader(0, nil, nil))) || !slices.Equal(source.Counts(), other.Counts()) {
			t.Errorf("with a mark in %d, the logs differ in the end", markEvery)
		}
	}
}

func TestAStretchMayGiveAnExpiredSlotsNumberToAnother(t *testing.T) {
	t.Parallel()
	list, source, other := generate(10_000), newLog(t), newLog(t)
	appendAll(source, list[:100], 1)
	appendAll(other, list[:100], 1)
	source.Expire(source.Mark())
	appendAll(source, list[9900:], 1)
	if err := other.Overwrite(export(t, source, 100, 200), 100); err != nil {
		t.Fatal(err)
	}
	for _, l := range []*Log{source, other} {
		appendAll(l, list[:100], 1)
	}
	if expired, _ := other.Bounds(); expired != 100 || !slices.Equal(spell(t, other.NewReader(100, nil, nil)), spell(t, source.NewReader(100, nil, nil))) {
		t.Errorf("%d verdicts have expired, or the rest differ", expired)
	}
}

func TestVerdictsOfOtherProcessesAreNotTakenForTheSame(t *testing.T) {
	t.Parallel()
	source, other := newLog(t), newLog(t)
	appendAll(source, []verdict.Verdict{{Predicate: &verdict.Predicate{Rule: "r", Processes: []string{"a", "b"}}}}, 1)
	appendAll(other, []verdict.Verdict{{Predicate: &verdict.Predicate{Rule: "r", Processes: []string{"a", "c"}}}}, 1)
	_, sum := source.Digest()
	if _, otherSum := other.Digest(); sum == otherSum || other.Holds(export(t, source, 0, 1)) {
		t.Error("the checksums or the stretches match")
	}
}

func TestAMalformedStretchChangesNothing(t *testing.T) {
	t.Parallel()
	list, source, other := generate(20), newLog(t), newLog(t)
	appendAll(source, list[10:], 1)
	appendAll(other, list[:10], 1)
	whole := export(t, source, 0, 10)
	for size := range whole.Data {
		if err := other.Overwrite(Stretch{0, 10, whole.Data[:size]}, 10); !errors.Is(err, varint.ErrMalformed) {
			t.Fatalf("its first %d bytes give %v", size, err)
		}
	}
	if got := drain(t, other.NewReader(0, nil, nil), list); len(got) != 10 {
		t.Errorf("%d verdicts are left", len(got))
	}
}

func TestAVerdictTooLargeForAnEntryIsExportedAsAChecksum(t *testing.T) {
	t.Parallel()
	source, other := newLog(t), newLog(t)
	for l, letter := range map[*Log]string{source: "a", other: "b"} {
		appendAll(l, []verdict.Verdict{{Predicate: predicates(1)[0], Message: strings.Repeat(letter, largestStretch)}}, 1)
	}
	if s := export(t, source, 0, 1); len(s.Data) > 10 || other.Holds(s) {
		t.Errorf("it takes %d bytes, or matches another", len(s.Data))
	}
}

func BenchmarkExportAndCompare(b *testing.B) {
	l := newLog(b)
	appendAll(l, generate(3000), 100)
	for b.Loop() {
		export(b, l, 2000, 3000)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/1000, "ns/verdict")
}
