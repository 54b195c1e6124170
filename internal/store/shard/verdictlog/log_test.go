package verdictlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func predicates(n int) []*verdict.Predicate {
	list := make([]*verdict.Predicate, n)
	for i := range list {
		rule := []string{"r", "r/via/c", "other"}[i%3]
		list[i] = &verdict.Predicate{ID: uint32(i), Rule: rule, Epsilon: time.Millisecond, Processes: []string{fmt.Sprint("p", i), fmt.Sprint("p", i+1)}}
	}
	return list
}

// generate makes verdicts of every kind. Incarnations and shapes change now and then.
func generate(n int) []verdict.Verdict {
	rng, all := rand.New(rand.NewPCG(1, 2)), predicates(50)
	list := make([]verdict.Verdict, n)
	for i := range list {
		k, from := kinds[rng.IntN(len(kinds))], 1_790_000_000_000_000_000+int64(i)*25_000-rng.Int64N(1e7)
		v := verdict.Verdict{Predicate: all[rng.IntN(len(all))], Status: k.status, Proven: k.proven, Reason: k.reason, From: from, Measured: i%2 == 0, Reported: i%4 == 1}
		if v.Folded = v.Status == verdict.Violated && i%5 == 0; v.Folded || v.Status != verdict.Violated {
			v.To = from + rng.Int64N(1e8)
		}
		if v.Estimated = v.Status == verdict.Violated && i%4 != 0; v.Estimated {
			v.Overlap = rng.Int64N(2e6) - 1e6
		}
		if v.Reason >= verdict.Error {
			v.Message = "no such field"
		}
		for _, name := range v.Processes {
			in := verdict.Interval{Stream: event.Stream{Process: name, Incarnation: uint64(i / 9000)}, Seq: uint64(i), Start: from - rng.Int64N(1e6), Open: i%3 == 0}
			in.State, _ = event.NewState(event.Field{Name: fmt.Sprint("f", rng.IntN(20)/19), Value: event.Value{Kind: event.Int, Bits: 7}})
			if !in.Open {
				in.End = from + rng.Int64N(1e6)
			}
			if v.Status == verdict.Violated || v.Reason == verdict.Relay {
				v.Intervals = append(v.Intervals, in)
			}
		}
		list[i] = v
	}
	return list
}

func same(a, b verdict.Verdict) bool {
	if len(a.Intervals)+len(b.Intervals) == 0 {
		a.Intervals, b.Intervals = nil, nil
	}
	return reflect.DeepEqual(a, b)
}

func open(tb testing.TB, l *Log, disk vfs.FS, files []replica.File, state []byte) *spool.Spool {
	tb.Helper()
	s, err := spool.Open(replica.Store{FS: disk, Dir: "d"}, "v", files)
	predicates, predicatesErr := spool.Open(replica.Store{FS: disk, Dir: "d"}, "p", files)
	if err := errors.Join(err, predicatesErr, l.Open(s, predicates, new(varint.NewReader(state)))); err != nil {
		tb.Fatal(err)
	}
	return s
}

func appendAll(l *Log, list []verdict.Verdict, publishEvery int) {
	for i := range list {
		if l.Append(&list[i]); i%publishEvery == 0 {
			l.Publish()
		}
	}
	l.Publish()
}

// only accepts the violations of one predicate.
type only uint32

func (o only) Kind(status verdict.Status, _ bool, _ verdict.Likelihood) bool {
	return status == verdict.Violated
}

func (o only) Predicate(p *verdict.Predicate) bool { return p.ID == uint32(o) }

// drain reads to the end, checks each verdict, and returns their ordinals.
func drain(t *testing.T, r *Reader, want []verdict.Verdict) (ordinals []uint64) {
	t.Helper()
	for more := true; more; {
		var err error
		more, err = r.Read(func(v *verdict.Verdict) {
			if ordinals = append(ordinals, r.After()); !same(*v, want[r.After()-1]) {
				t.Errorf("verdict %d is %+v, not %+v", r.After(), v, want[r.After()-1])
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
	return ordinals
}

func TestReadsFromDiskAndMemoryAfterAnyOrdinal(t *testing.T) {
	var l Log
	s, list := open(t, &l, vfs.NewMem(1), nil, nil), generate(100_000)
	appendAll(&l, list, 100)
	if s.End() <= tailBlocks*blockBytes {
		t.Fatal("the log fits in its tail")
	}
	for _, after := range []uint64{0, 54_321, 99_999, 100_000, 200_000} {
		got := drain(t, l.NewReader(after, nil, nil), list)
		if want := max(0, len(list)-int(after)); len(got) != want || want > 0 && got[0] != after+1 {
			t.Errorf("after %d came %d verdicts, not %d", after, len(got), want)
		}
	}
	total := uint64(0)
	for _, c := range l.Counts() {
		if total += c.N; c.Rule != "r" && c.Rule != "other" {
			t.Errorf("a count for rule %q", c.Rule)
		}
	}
	if total != uint64(len(list)) {
		t.Errorf("the counts add up to %d", total)
	}
}

func TestFollowersGetExactlyWhatTheyAskFor(t *testing.T) {
	var l Log
	open(t, &l, vfs.NewMem(1), nil, nil)
	list := generate(30_000)
	var followers sync.WaitGroup
	for id := range only(40) {
		var want, got []uint64
		after, wake := uint64(id)*500, make(chan struct{}, 1)
		for i := after; i < uint64(len(list)); i++ {
			if id.Kind(list[i].Status, false, verdict.Unrated) && id.Predicate(list[i].Predicate) {
				want = append(want, i+1)
			}
		}
		followers.Go(func() {
			r := l.NewReader(after, id, wake)
			defer r.Close()
			for got = drain(t, r, list); len(got) < len(want); got = append(got, drain(t, r, list)...) {
				select {
				case <-wake:
				case <-time.After(time.Minute):
					t.Errorf("follower %d was not woken", id)
					return
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("follower %d got %v, not %v", id, got, want)
			}
		})
	}
	appendAll(&l, list, 7)
	followers.Wait()
}

func TestUnwantedVerdictsNeitherWakeNorExpireAFollower(t *testing.T) {
	var l Log
	s, list, wake := open(t, &l, vfs.NewMem(1), nil, nil), generate(5000), make(chan struct{}, 1)
	follower, stalled := l.NewReader(0, only(999), wake), l.NewReader(0, nil, nil)
	drain(t, follower, list)
	appendAll(&l, list, 10)
	l.Expire(l.Mark())
	s.Drop(s.Roll())
	if len(wake) > 0 || len(drain(t, follower, list)) > 0 || follower.After() != 5000 {
		t.Errorf("%d wake-ups, and the follower is at %d", len(wake), follower.After())
	}
	if _, err := stalled.Read(nil); !errors.Is(err, ErrExpired) {
		t.Errorf("the stalled reader got %v", err)
	}
	if slices.ContainsFunc(l.slots, func(s *slot) bool { return s != nil }) {
		t.Error("slots outlived their verdicts")
	}
	l.Close()
	if _, err := follower.Read(nil); len(wake) == 0 || !errors.Is(err, ErrClosed) {
		t.Errorf("closing gave %d wake-ups and %v", len(wake), err)
	}
}

func TestARestoredLogContinuesByteForByte(t *testing.T) {
	var l Log
	disk, list := vfs.NewMem(1), generate(30_000)
	s := open(t, &l, disk, nil, nil)
	appendAll(&l, list[:10_000], 1)
	marked, cut := l.Mark(), s.Roll()
	appendAll(&l, list[10_000:20_000], 50)
	l.Expire(marked)
	s.Drop(cut)
	state := l.Checkpoint(nil)
	files, _ := s.Files()
	appendAll(&l, list[20_000:], 3)
	want, ahead := l.Checkpoint(nil), l.NewReader(25_000, nil, nil)
	_, wantSum := l.Digest()

	l.Close()
	open(t, &l, disk, files, state)
	if got := drain(t, ahead, list); len(got) > 0 {
		t.Fatalf("a reader ahead of the log got %v", got)
	}
	appendAll(&l, list[20_000:], 1000)
	if _, sum := l.Digest(); sum != wantSum || !slices.Equal(l.Checkpoint(nil), want) {
		t.Error("the restored log differs")
	}
	if a, b := drain(t, ahead, list), drain(t, l.NewReader(marked, nil, nil), list); len(a) != 5000 || len(b) != 20_000 {
		t.Errorf("read %d and %d verdicts", len(a), len(b))
	}
}

func batchOf(list []verdict.Verdict) []byte {
	var b Batch
	for i := range list {
		b.Add(uint64(i)*3, &list[i])
	}
	return b.Bytes()
}

func TestBatchCarriesVerdictsUnchanged(t *testing.T) {
	list, n := generate(10_000), 0
	err := ReadBatch(batchOf(list), func(ordinal uint64, v *verdict.Verdict) {
		if ordinal != uint64(n)*3 || !same(*v, list[n]) {
			t.Fatalf("verdict %d came as %d: %+v", n, ordinal, v)
		}
		n++
	})
	if err != nil || n != len(list) {
		t.Errorf("%d verdicts, %v", n, err)
	}
}

func FuzzReadBatch(f *testing.F) {
	f.Add(batchOf(generate(12)))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = ReadBatch(data, func(_ uint64, v *verdict.Verdict) {
			if len(v.Intervals) > len(v.Processes) {
				t.Errorf("%+v cites too many intervals", v)
			}
		})
	})
}

// BenchmarkNarrowRead reads one predicate's violations from the blocks in memory.
func BenchmarkNarrowRead(b *testing.B) {
	var l Log
	open(b, &l, vfs.NewMem(1), nil, nil)
	list := generate(20_000)
	appendAll(&l, list, 50)
	for b.Loop() {
		r := l.NewReader(0, only(3), nil)
		for more := true; more; {
			more, _ = r.Read(func(*verdict.Verdict) {})
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(list)), "ns/verdict")
}

// BenchmarkAppend publishes every 50 verdicts, to 40 followers who want none.
func BenchmarkAppend(b *testing.B) {
	var l Log
	s, list := open(b, &l, vfs.NewMem(1), nil, nil), generate(5000)
	for range 40 {
		_, _ = l.NewReader(0, only(999), make(chan struct{}, 1)).Read(nil)
	}
	for b.Loop() {
		appendAll(&l, list, 50)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(list)), "ns/verdict")
	b.ReportMetric(float64(s.End())/float64(b.N*len(list)), "B/verdict")
}

func TestAReaderGoesOnFromItsOrdinalWhenARepairReplacesTheVerdicts(t *testing.T) {
	var l Log
	all := generate(300)
	wrong, right := all[:100], all[100:]
	open(t, &l, vfs.NewMem(1), nil, nil)
	appendAll(&l, wrong, 1)
	r := l.NewReader(0, nil, nil)
	drain(t, r, wrong)

	l.Close()
	open(t, &l, vfs.NewMem(1), nil, nil)
	appendAll(&l, right, 1)
	if got := drain(t, r, right); len(got) != 100 || got[0] != 101 {
		t.Errorf("it read the ordinals %v", got)
	}
}

func TestSlotsOfExpiredPredicatesAreUsedAgainAndFiltersFollow(t *testing.T) {
	l := Log{Recycles: true}
	open(t, &l, vfs.NewMem(1), nil, nil)
	const wanted = 77
	wake := make(chan struct{}, 1)
	follower := l.NewReader(0, only(wanted), wake)
	var list []verdict.Verdict
	var got []uint64
	all := predicates(1000)
	drain(t, follower, list)
	for i, p := range all[1:] {
		// The first predicate lasts, and each of the others has one verdict.
		expiring := l.Mark()
		list = append(list, verdict.Verdict{Predicate: p, Status: verdict.Violated}, verdict.Verdict{Predicate: all[0], Status: verdict.Violated})
		appendAll(&l, list[2*i:], 1)
		if l.Expire(expiring); len(wake) > 0 {
			<-wake
			got = append(got, drain(t, follower, list)...)
		}
	}
	if size := len(l.Checkpoint(nil)); size > 2000 || len(l.slots) > 3 || !slices.Equal(got, []uint64{2*wanted - 1}) {
		t.Errorf("%d slots in a checkpoint of %d bytes, and the follower got %v", len(l.slots), size, got)
	}
}
