package detect_test

import (
	"fmt"
	"hash/crc32"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// throngSize members make 12 million pairs, of which the tests read only db-0's clear spans.
const throngSize = 5000

type throng struct{ *rig }

func newThrong(t *testing.T) throng {
	r := newRig(t, anyPairs)
	r.config.EmitGroup = func(g *verdict.GroupClear) {
		g.Each(func(p *verdict.Predicate) bool { return slices.Contains(p.Processes, "db-0") }, r.config.Emit)
	}
	r.Detector = detect.New(r.config)
	c := throng{r}
	c.each(0, ch)
	c.beatEach(1000, 2000, 3000)
	return c
}

func (c throng) each(at int64, part func(int64) func(*event.Event)) {
	for i := range int64(throngSize) {
		if name := fmt.Sprint("db-", i); c.streams[name].Time != -1 {
			c.offer(frameOf(c.draft(name, at, part(i))))
		}
	}
	c.Tick(time.Second)
	c.settle()
}

func (c throng) beatEach(times ...int64) {
	for _, at := range times {
		c.each(at, func(int64) func(*event.Event) { return func(*event.Event) {} })
	}
}

// last saves a member's event, after which it sends no more.
func (c throng) last(process string, at int64, parts ...func(*event.Event)) {
	c.offer(frameOf(c.draft(process, at, parts...)))
	c.streams[process] = event.Stamp{Time: -1}
}

func (c throng) expectPair(partner string, lines ...string) {
	c.Helper()
	own := slices.DeleteFunc(slices.Clone(c.verdicts), func(v *verdict.Verdict) bool { return !slices.Equal(v.Processes, []string{"db-0", partner}) })
	(&rig{TB: c.TB, verdicts: own}).expect(lines...)
}

// verdictsOn is how many say one thing of some members' pairs. Those with db-0 are read even if they are summed up.
func (c throng) verdictsOn(p path, members int) int {
	return max(p.verdicts(members, throngSize), 2*members)
}

// expectCheap requires less memory than a tenth of the pairs would take as predicates.
func expectCheap(t *testing.T, work func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	if used := (after.TotalAlloc - before.TotalAlloc) >> 20; used > 600 {
		t.Errorf("it allocated %d MB", used)
	}
}

func TestAGroupCostsByItsMembersAndNotByItsPairs(t *testing.T) {
	skipIfShort(t)
	expectCheap(t, func() {
		c := newThrong(t)
		if n := c.Report(0).Predicates; n != throngSize*(throngSize-1)/2 {
			t.Errorf("%d predicates are reported", n)
		}
		c.offer(frameOf(c.draft("db-100", 3100, ch(0))))
		c.offer(frameOf(c.draft("db-100", 3200, ch(100))))
		c.last("db-200", 3300, ends)
		c.last("db-300", 3400)
		c.offer(frameOf(c.draft("db-400", 3500, func(ev *event.Event) { ev.Gap = true }, ch(400))))
		c.beatEach(4000, 5000)
		c.restore()
		c.beatEach(6000, 7000)
		c.expectPair("db-99", "clash clear 0-7000")
		c.expectPair("db-100", "clash clear 0-3100", "clash proven 3100 db-0/1 db-100/5", "clash clear 3200-7000")
		c.expectPair("db-200", "clash clear 0-3300")
		c.expectPair("db-300", "clash clear 0-3400")
		c.expectPair("db-400", "clash clear 0-3000", "clash uncertain gap 3000-3500", "clash clear 3500-7000")
		if got := c.ended(); !slices.Contains(got, "[db-0 db-200]") || slices.ContainsFunc(got, func(pair string) bool { return !strings.Contains(pair, "db-200") && pair != "[db-400]" }) {
			t.Errorf("these ended: %v", got)
		}
		if waits := c.Report(5).Waits; len(waits) != 1 || waits[0].Process != "db-300" || waits[0].Predicates != throngSize-2 {
			t.Errorf("the waits are %+v", waits)
		}
	})
}

func TestALargeGroupsRuleChangesAndEndsWithoutListingItsPairs(t *testing.T) {
	skipIfShort(t)
	expectCheap(t, func() {
		c := newThrong(t)
		change := func(source string, from int64) {
			c.config.Rules = parse(t, source)
			c.SetRules(c.config.Rules, t0+from*ms)
		}
		change(strings.Replace(anyPairs, "a.ch == b.ch", "a.ch % 4900 == b.ch % 4900", 1), 3500)
		c.beatEach(4000)
		c.restore()
		c.beatEach(5000)
		change(strings.NewReplacer("a.ch == b.ch", "a.ch % 4900 == b.ch % 4900", "db-*", "db-[0-8]*").Replace(anyPairs), 5500)
		c.beatEach(6000)
		change(unrelated, 6500)
		c.beatEach(7000, 8000)
		c.expectPair("db-50", "clash clear 0-6500")
		c.expectPair("db-90", "clash clear 0-5500")
		c.expectPair("db-4900", "clash clear 0-3500", "clash proven 3500 db-0/1 db-4900/1", "clash clear 6500-6500")
		ended := slices.DeleteFunc(c.ended(), func(name string) bool { return !strings.HasPrefix(name, "[db-0 ") })
		if slices.Sort(ended); len(ended) != throngSize-1 || len(slices.Compact(ended)) != throngSize-1 {
			t.Errorf("%d of db-0's pairs ended", len(ended))
		}
	})
}

// A gap that outlasts its event is a verdict for each of the member's pairs. Many at once must take turns, and hold up no violation.
func TestManyMembersInDoubtAtOnceHoldUpNoViolation(t *testing.T) {
	onBothPaths(t, func(t *testing.T, p path) {
		skipIfShort(t)
		const doubted = 20
		c := newThrong(t)
		p.take(c.rig)
		for i := range int64(doubted) {
			c.offer(frameOf(c.draft(fmt.Sprint("db-", 100+i), 3050, func(ev *event.Event) { ev.Gap = true })))
			c.offer(frameOf(c.draft(fmt.Sprint("db-", 100+i), 3100, ch(100+i))))
		}
		c.offer(frameOf(c.draft("db-119", 3200, ch(0))))
		c.offer(frameOf(c.draft("db-119", 3300, ch(119))))
		c.offer(frameOf(c.draft("db-0", 3400)))
		if more, err := c.Step(); p.pairwise && !more || err != nil {
			t.Fatalf("one step did all the work, or failed: %v", err)
		}
		gaps := func() (n int) {
			for _, v := range c.verdicts {
				if v.Reason == verdict.Gap {
					n++
				}
			}
			return n
		}
		c.expectPair("db-119", "clash clear 0-3000", "clash uncertain gap 3000-3100", "clash clear 3100-3200", "clash proven 3200 db-0/1 db-119/7")
		c.restore()
		for i := range throngSize {
			c.offer(frameOf(c.draft(fmt.Sprint("db-", i), 4000)))
		}
		for more := true; more; {
			before := len(c.verdicts)
			if more, _ = c.Step(); len(c.verdicts)-before > 5*throngSize {
				t.Fatalf("%d verdicts were judged at once", len(c.verdicts)-before)
			}
		}
		c.beatEach(5000)
		if want := c.verdictsOn(p, doubted); gaps() != want {
			t.Errorf("%d gaps, want %d", gaps(), want)
		}
	})
}

func TestManyMembersThatLeaveInDoubtEndAllTheirPairsPromptly(t *testing.T) {
	onBothPaths(t, func(t *testing.T, p path) {
		skipIfShort(t)
		const doubted = 20
		c := newThrong(t)
		p.take(c.rig)
		for i := range doubted {
			c.last(fmt.Sprint("db-", 100+i), 3100, func(ev *event.Event) { ev.Gap = true }, ends)
		}
		c.beatEach(4000)
		if got, want := len(c.ended()), c.verdictsOn(p, doubted); got != want {
			t.Errorf("%d pairs have ended, want %d", got, want)
		}
	})
}

func TestARuleWithNoRoomForMoreDoubtIsNamedUntilThatEnds(t *testing.T) {
	onBothPaths(t, func(t *testing.T, p path) {
		skipIfShort(t)
		c := newThrong(t)
		p.take(c.rig)
		c.LimitRaisedPairs(3 * throngSize / 2)
		for i := range int64(3) {
			c.offer(frameOf(c.draft(fmt.Sprint("db-", 100+i), 3100, func(ev *event.Event) { ev.Gap = true })))
		}
		var full []string
		if p.pairwise {
			full = []string{"clash"}
		}
		if c.beatEach(4000, 5000); !slices.Equal(c.Full(), full) || !slices.Equal(c.Slow(), c.Full()) {
			t.Errorf("%v are full, and %v are slow", c.Full(), c.Slow())
		}
		for i := range int64(3) {
			c.offer(frameOf(c.draft(fmt.Sprint("db-", 100+i), 5100, ch(100+i))))
		}
		if c.beatEach(6000, 7000, 8000, 9000, 10_000, 11_000, 12_000); len(c.Full())+len(c.Slow()) > 0 {
			t.Errorf("%v are still full, and %v slow", c.Full(), c.Slow())
		}
		c.expectPair("db-102", "clash clear 0-3000", "clash uncertain gap 3000-5100", "clash clear 5100-12000")
	})
}

func TestExpiryReadsNoHistoryOfMembersThatIdleOrHaveLeft(t *testing.T) {
	skipIfShort(t)
	c := newThrong(t)
	history := &countedHistory{History: &c.history}
	c.config.History = history
	c.restore()
	for at := int64(4000); at <= 24_000; at += 1000 {
		if c.beatEach(at); at == 12_000 {
			c.last("db-200", at+100, ends)
		}
	}
	history.reads = 0
	for _, need := range c.Needs(func(uint32) uint64 { return 1 }) {
		if need < 1 {
			t.Fatal("a first event is still needed")
		}
	}
	if history.reads > 0 {
		t.Errorf("%d chunks were read back", history.reads)
	}
}

// One clock is fast, and only the pairs that it is too far from are in doubt.
func TestOnlyThePairsWhoseClocksDifferAreInDoubt(t *testing.T) {
	skipIfShort(t)
	expectCheap(t, func() {
		r := newRig(t, anyPairs)
		r.config.EmitGroup = func(*verdict.GroupClear) {}
		r.Detector = detect.New(r.config)
		for _, at := range []int64{0, 1000, 2000, 3000} {
			throng{r}.each(at, func(i int64) func(*event.Event) {
				offset := map[int64]int64{1000: 4000, 2000: -1500, 3000: -1500}[i]
				return func(ev *event.Event) { ch(i)(ev); measured(offset-100, offset+100)(ev) }
			})
		}
		doubted := map[string]bool{}
		for _, v := range r.verdicts {
			if v.Status != verdict.Clear {
				doubted[fmt.Sprint(v.Processes, v.Reason)] = true
			}
		}
		if got := slices.Sorted(maps.Keys(doubted)); !slices.Equal(got, []string{"[db-1000 db-2000] skew", "[db-1000 db-3000] skew"}) {
			t.Errorf("in doubt: %q", got)
		}
	})
}

func TestShardsShareAGroupsPairsOutBetweenThem(t *testing.T) {
	t.Parallel()
	place := func(process string) int { return int(crc32.ChecksumIEEE([]byte(process)) % 3) }
	log := groupLog(3, "measured", "leaves")
	for _, form := range []string{"pattern", "network"} {
		// Shard 2 is split off shard 1 half way.
		halves := &rig{}
		for shard := range 3 {
			r, shards := newRig(t, change{epsilon: 5}.rules(form, "a.ch == b.ch")), 2
			r.config.Place = func(process string) int { return min(place(process), shards-1) }
			r.config.Owns = func(_ string, two []string) bool {
				return max(r.config.Place(two[0]), r.config.Place(two[1])) == min(shard, shards-1)
			}
			r.Detector = detect.New(r.config)
			r.replay(log[:groupRounds/2], form, "a.ch == b.ch", true)
			if shards = 3; shard == 2 {
				r.verdicts = nil
			}
			r.Divide(true)
			r.replay(log[groupRounds/2:], form, "a.ch == b.ch", true)
			r.finishByName()
			halves.verdicts = append(halves.verdicts, r.verdicts...)
		}
		whole := replay(t, log, form, "a.ch == b.ch", false)
		whole.finishByName()
		expectSame(t, halves.transcripts(), whole.transcripts())
	}
}
