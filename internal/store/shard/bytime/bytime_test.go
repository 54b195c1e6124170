package bytime

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

const (
	ms     = int64(time.Millisecond)
	origin = 29_833_333 * minute
)

type rig struct {
	testing.TB
	*Index
	log verdictlog.Log
	// spells counts those of the views' work.
	spells int
}

func newRig(tb testing.TB, disk vfs.FS, dir string) *rig {
	tb.Helper()
	r := &rig{TB: tb}
	open := func(name string) *spool.Spool {
		s, err := spool.Open(replica.Store{FS: disk, Dir: dir}, name, nil)
		r.must(err)
		return s
	}
	blocks := open("verdicts")
	r.must(r.log.Open(blocks, open("predicates"), new(varint.Reader)))
	r.Index = Open(&r.log, blocks, open("totals"), new(varint.Reader))
	return r
}

func (r *rig) must(err error) {
	if err != nil {
		r.Helper()
		r.Fatal(err)
	}
}

func (r *rig) publish(verdicts ...verdict.Verdict) {
	for i := range verdicts {
		r.log.Append(&verdicts[i])
	}
	r.log.Publish()
}

func (r *rig) catchUp() {
	_, last := r.log.Bounds()
	r.must(r.Follow(last))
}

func (r *rig) reopen() {
	r.Index = Open(&r.log, r.spool, r.totals[minutes].spool, new(varint.NewReader(r.Checkpoint(nil))))
}

func (r *rig) view() *View {
	v := r.View(Scope{Summed: past.Always, Counts: func(string, []string, bool) bool { return true }, Pace: func() error { r.spells++; return nil }})
	r.must(v.Complete())
	return v
}

func (r *rig) report(p past.Period) past.Report {
	report, err := r.view().Report(p, 0)
	r.must(err)
	report.Merge()
	return report
}

func pair(id int, rule string) *verdict.Predicate {
	return &verdict.Predicate{ID: uint32(id), Rule: rule, Processes: []string{fmt.Sprint("tower-", id/3), fmt.Sprint("tower-", id/3+1+id%3)}, Epsilon: 5 * time.Millisecond}
}

func violation(of *verdict.Predicate, from, overlap int64) verdict.Verdict {
	margins := verdict.Margins{Grains: [4]int32{-25, -25, -25, -25}, Known: true}
	return verdict.Verdict{Predicate: of, Status: verdict.Violated, From: from, Proven: overlap > 51_200, Estimated: true, Overlap: overlap, Margins: margins}
}

func span(of *verdict.Predicate, reason verdict.Reason, from, to int64) verdict.Verdict {
	v := verdict.Verdict{Predicate: of, Reason: reason, From: from, To: to}
	if reason != verdict.None {
		v.Status = verdict.Uncertain
	}
	return v
}

func TestFoldsNearMissesAndLateVerdictsCountOnce(t *testing.T) {
	r, own, via := newRig(t, vfs.NewMem(1), "d"), pair(0, "clash"), pair(0, "clash/via/hub")
	via.ID = 1
	fold := violation(own, origin+100*ms, 2*ms)
	fold.Folded, fold.To, fold.Margins = true, origin+200*ms, verdict.Margins{}
	r.publish(
		violation(own, origin, 10*ms), violation(own, origin, -20_000), span(own, verdict.Relay, origin, origin+1), span(own, verdict.None, origin+10*ms, fold.From),
		fold, span(own, verdict.Gap, fold.To, origin+500*ms),
		span(via, verdict.Gap, origin+250*ms, origin+300*ms), violation(via, origin+300*ms, 30*ms),
	)
	want := past.Sums{
		past.Violations: 4, past.Proven: 3, past.Uncertain: 300*ms + 1, past.Folded: 100 * ms,
		past.Violated: (10 + 2 + 30) * ms, past.ViolatedLeast: 40*ms - 2*51_200, past.ViolatedMost: (10+5+100+5+30)*ms + 2*51_200,
	}
	for _, step := range []func(){func() {}, r.catchUp, r.reopen, func() { r.Tick(time.Hour, 0, Limits{}) }} {
		step()
		for _, p := range []past.Period{past.Always, past.Between(origin-ms, origin+900*ms)} {
			if got := r.report(p).Totals; len(got) != 1 || got[0].Sums != want || got[0].Rule != "clash" {
				t.Errorf("in %v got %+v, want %v", p, got, want)
			}
		}
	}
}

func TestVeryManyPredicatesKeepOnlyMinutes(t *testing.T) {
	const pairs = pageNames + 500
	r := newRig(t, vfs.NewMem(1), "d")
	for i := range pairs {
		r.publish(span(pair(i, "clash"), verdict.Gap, origin, origin+2*minute))
	}
	r.catchUp()
	if len(r.predicates[pairs-1].rows[fine].list) > 0 {
		t.Error("the last has fine rows")
	}
	r.Tick(time.Hour, 0, Limits{})
	p := past.Between(origin+12_345*ms, origin+2*minute)
	totals := r.report(p).Totals
	if len(totals) != pairs || slices.ContainsFunc(totals, func(t past.Total) bool { return t.Sums[past.Uncertain] != p.Length() }) {
		t.Errorf("there are %d totals, and the last is %+v", len(totals), totals[len(totals)-1])
	}
}

// story is a verdict log in which some predicates lag, with the time that each verdict covers.
func story(r *rig, rng *rand.Rand) (verdicts []verdict.Verdict, covered []past.Period) {
	var names [6]*verdict.Predicate
	var at [6]int64
	for i := range names {
		names[i], at[i] = pair(i, "clash"), origin
	}
	for step := range 80_000 {
		i := slices.Index(at[:], slices.Min(at[:len(at)-step/20_000%2]))
		length := 2 + rng.Int64N([]int64{ms, 500 * ms, 5000 * ms}[rng.IntN(3)])
		if rng.IntN(2000) == 0 {
			length *= 1000
		}
		v := []verdict.Verdict{violation(names[i], at[i], length), span(names[i], verdict.None, at[i], at[i]+length), span(names[i], verdict.Skew, at[i], at[i]+length)}[rng.IntN(3)]
		verdicts, covered, at[i] = append(verdicts, v), append(covered, past.Between(at[i], at[i]+length)), at[i]+length
		r.publish(v)
		if step%50 == 0 {
			r.catchUp()
			r.Tick(time.Duration(step)*time.Second, at[i], Limits{})
		}
		if step%7001 == 0 {
			r.reopen()
		}
	}
	return verdicts, covered
}

func TestAnyPeriodIsAnsweredAsByAllTheVerdicts(t *testing.T) {
	r, rng := newRig(t, vfs.NewMem(1), "d"), rand.New(rand.NewPCG(1, 2))
	verdicts, covered := story(r, rng)
	for range 200 {
		from := covered[rng.IntN(len(covered)*3/4)].From + rng.Int64N(3) - 1
		p := past.Between(from, min(from+1+rng.Int64N(1<<rng.IntN(46)), covered[len(covered)*3/4].From))
		if p.Empty() {
			continue
		}
		var want, got past.Sums
		view := r.view()
		lasting, _, err := view.Lasting(p, true)
		r.must(err)
		runs, err := view.In(p)
		r.must(err)
		window := past.Window{Period: p, Surveyed: []uint64{view.Last}, Lasting: [][]uint64{lasting}}
		for i := range verdicts {
			v, ordinal := &verdicts[i], uint64(i+1)
			// Only the detector knows how long a predicate's newest violation lasts.
			newest := slices.ContainsFunc(view.index.predicates, func(p *predicate) bool { return p.open.ordinal == ordinal })
			if v.Status == verdict.Violated && past.Instant(v.From).Within(p) {
				want[past.Violations]++
			}
			if column := [...]past.Column{verdict.Violated: past.Violated, verdict.Uncertain: past.Uncertain}[v.Status]; column != 0 && !newest {
				want[column] += covered[i].Clip(p).Length()
			}
			if window.Covers(0, ordinal, v) != covered[i].Meets(p) && !newest {
				t.Fatalf("the window %v is wrong about verdict %d, of %v", p, ordinal, covered[i])
			}
			if past.Extent(v).Meets(p) && !slices.ContainsFunc(runs, func(r Run) bool { return r.After < ordinal && ordinal <= r.Last }) {
				t.Fatalf("the runs of %v lack verdict %d", p, ordinal)
			}
		}
		for _, total := range r.report(p).Totals {
			got.Add(&past.Sums{past.Violations: total.Sums[past.Violations], past.Violated: total.Sums[past.Violated], past.Uncertain: total.Sums[past.Uncertain]}, 1)
		}
		if got != want {
			t.Fatalf("%v has %v, want %v", p, got, want)
		}
	}
}

// fill counts minutes in which each of so many pairs has some 1,200 short violations.
func (r *rig) fill(pairs, count int, limits Limits) {
	rng, keys := rand.New(rand.NewPCG(1, 2)), make([]string, pairs)
	for i := range keys {
		keys[i] = string(appendKey(nil, "shared-channel", pair(i, "").Processes))
	}
	for m := range int64(count) {
		for _, key := range keys {
			if r.byKey[identityOf(key)] == nil {
				r.enter(key)
			}
			violated := 280*ms + rng.Int64N(40*ms)
			own := &r.byKey[identityOf(key)].rows[minutes]
			own.list = append(own.list, row{own.slots(origin/minute+m, 1), past.Sums{1200, 900, violated, violated * 3 / 4, violated * 2}})
		}
		r.Tick(time.Duration(m+1)*time.Minute, origin+m*minute+minute/2, limits)
	}
}

func TestALongReportReadsFewPages(t *testing.T) {
	r := newRig(t, vfs.NewMem(1), "d")
	r.fill(10, 5000, Limits{})
	report := r.report(past.Between(origin+7*minute, origin+4907*minute))
	if got := report.Totals[0].Sums[past.Violations]; got != 4900*1200 || r.spells > 5*fanOut {
		t.Errorf("got %d violations from %d pages", got, r.spells)
	}
}

func TestExpiredTotalsAreNamed(t *testing.T) {
	for _, limits := range []Limits{{Retain: 1000 * time.Minute}, {Bytes: 250_000}} {
		r := newRig(t, vfs.NewMem(1), "d")
		r.fill(10, 3000, limits)
		expired := r.report(past.Always).Holes.Expired
		kept := past.Between(expired.To, origin+3000*minute)
		rest, minutes := r.report(kept), kept.Length()/minute
		if expired.From != origin || minutes < 950 || minutes > 1200 || r.Bytes() > 260_000 {
			t.Errorf("under %+v, %v has expired, and %d minutes are kept in %d bytes", limits, expired, minutes, r.Bytes())
		}
		if !rest.Holes.Expired.Empty() || rest.Totals[0].Sums[past.Violations] != 1200*minutes {
			t.Errorf("under %+v, %d minutes have %+v", limits, minutes, rest.Totals[0])
		}
	}
}

func BenchmarkReportOf30Days(b *testing.B) {
	const minutes = 30 * 24 * 60
	r, rng := newRig(b, vfs.OS{}, b.TempDir()), rand.New(rand.NewPCG(3, 4))
	r.fill(1800, minutes, Limits{Retain: minutes * time.Minute})
	for b.Loop() {
		r.report(past.Between(origin+rng.Int64N(minutes/10)*minute, origin+(minutes-rng.Int64N(minutes/10))*minute))
	}
	b.ReportMetric(float64(r.Bytes())/1e6, "MB")
}

func BenchmarkFollow(b *testing.B) {
	r, names := newRig(b, vfs.NewMem(1), "d"), make([]*verdict.Predicate, 1800)
	for i := range names {
		names[i] = pair(i, "shared-channel")
	}
	for i := 0; i < b.N; {
		b.StopTimer()
		for end := i + 4000; i < end; i += 2 {
			of, at := names[i/2*7%len(names)], origin+int64(i)*14_000
			v := violation(of, at, ms/4)
			v.Intervals = []verdict.Interval{{Seq: uint64(i), Start: at, End: at + ms}, {Seq: uint64(i), Start: at, End: at + ms}}
			r.publish(span(of, verdict.None, at-50*ms, at), v)
		}
		b.StartTimer()
		r.catchUp()
	}
}
