package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// flock is a group whose members send a frame a second, each of which can be read back by itself.
type flock struct {
	*rig
	size    int64
	history *countedHistory
}

func newFlock(t *testing.T, source string, size int64) flock {
	r := newRig(t, strings.Replace(source, "max_silence: 10s", "max_silence: 1h", 1))
	f := flock{r, size, &countedHistory{History: &r.history}}
	r.config.History, r.config.EmitGroup = f.history, func(*verdict.GroupClear) {}
	r.Detector = detect.New(r.config)
	f.live(0, 0, 3)
	return f
}

// report saves the events of some seconds, each of which sets the member's own channel again.
func (f flock) report(member, from, to int64) {
	for second := from; second <= to; second++ {
		f.offer(frameOf(f.draft(fmt.Sprint("db-", member), 1000*second, ch(member))))
	}
}

// live plays some seconds as they happen, for the members from one on.
func (f flock) live(first, from, to int64) {
	for second := from; second <= to; second++ {
		for member := first; member < f.size; member++ {
			f.report(member, second, second)
		}
		f.Tick(time.Second)
		f.settle()
	}
}

func (f flock) count(status verdict.Status) (n int) {
	for _, v := range f.verdicts {
		if v.Status == status {
			n++
		}
	}
	return n
}

// work settles, and returns how many chunks that read back in all, and the most in one step.
func (f flock) work(start func()) (reads, most int) {
	f.history.reads = 0
	start()
	for more := true; more; {
		more, _ = f.Step()
		reads, most, f.history.reads = reads+f.history.reads, max(most, f.history.reads), 0
	}
	return reads, most
}

func TestADeadMembersPairsCostTheSameAfterAnySilence(t *testing.T) {
	onBothPaths(t, func(t *testing.T, p path) {
		skipIfShort(t)
		const size = 400
		for _, silence := range []int64{30, 300} {
			f := newFlock(t, anyPairs, size)
			p.take(f.rig)
			f.live(1, 4, silence)
			f.restore()
			f.live(1, silence+1, silence+1)
			reads, most := f.work(func() { f.Retire("db-0") })
			f.live(1, silence+2, silence+4)
			if gaps := f.count(verdict.Uncertain); gaps > 3*size || reads > 8*size || most > size {
				t.Errorf("after %d s: %d gaps, and %d chunks read back, of which %d in one step", silence, gaps, reads, most)
			}
			if ended := f.ended(); len(ended) != p.verdicts(1, size) {
				t.Errorf("after %d s: %d pairs have ended", silence, len(ended))
			}
			rule, processes := verdict.MemberRule("clash", 0), []string{"db-0"}
			if p.pairwise {
				rule, processes = "clash", []string{"db-0", "db-99"}
			}
			f.verdicts = slices.DeleteFunc(f.verdicts, func(v *verdict.Verdict) bool {
				return v.Status == verdict.Clear || !slices.Equal(v.Processes, processes)
			})
			f.expect(fmt.Sprintf("%s uncertain gap 3000-%d", rule, 1000*(silence+2)))
		}
	})
}

func TestALongGapCostsAPairNoMoreThanAShortOne(t *testing.T) {
	f := newFlock(t, anyPairs, 2)
	f.live(1, 4, 600)
	f.restore()
	f.verdicts = nil
	reads, _ := f.work(func() {
		f.offer(frameOf(f.draft("db-0", 599_002, func(ev *event.Event) { ev.Gap = true }, ch(1))))
		f.offer(frameOf(f.draft("db-0", 600_000)))
	})
	f.expect("clash uncertain gap 3000-599002", "clash proven 599002 db-0/5 db-1/600", "clash possible 599002 db-0/5 db-1/599")
	if len(f.verdicts) > 4 || reads > 10 {
		t.Errorf("%d verdicts, and %d chunks read back", len(f.verdicts), reads)
	}
}

func TestABacklogIsOneSpanAndThePresentHasOneASecond(t *testing.T) {
	for _, rule := range []string{"over: pairs, when: a.ch == b.ch", "over: all, when: p.ch == 7", "over: all, when: p.missing == 7"} {
		f := newFlock(t, "epsilon: 5ms\nrules:\n  - {name: r, processes: [db-0, db-1], "+rule+"}\n", 2)
		f.live(1, 4, 600)
		f.verdicts = nil
		f.report(0, 4, 600)
		if f.settle(); len(f.verdicts) > 3 || f.verdicts[len(f.verdicts)-1].To < t0+599_000*ms {
			t.Errorf("%s: %d verdicts on the backlog:\n%s", rule, len(f.verdicts), f.transcript())
		}
		f.verdicts = nil
		if f.live(0, 601, 610); len(f.verdicts) < 10 {
			t.Errorf("%s: %d verdicts on ten seconds of the present", rule, len(f.verdicts))
		}
	}
}

// The members come back one by one, each with all that it has kept.
func TestAGroupsBacklogRaisesOnlyThePairsThatMatch(t *testing.T) {
	const size, away = 100, 60
	for _, dead := range []int64{0, 1, 96} {
		f := newFlock(t, anyPairs, size)
		// The first few members' pairs begin raised.
		f.pass(2 * time.Second)
		f.verdicts = nil
		for member := dead; member < size; member++ {
			f.report(member, 4, away/2)
			if member == size-1 {
				f.offer(frameOf(f.draft("db-99", 1000*away/2+100, ch(size-2))))
			}
			f.report(member, away/2+1, away)
			if f.settle(); member%25 == 0 {
				f.Tick(500 * time.Millisecond)
				f.restore()
			}
		}
		f.live(dead, away+1, away+10)
		pairs := map[string]bool{}
		for _, v := range f.verdicts {
			pairs[fmt.Sprint(v.Processes)] = true
		}
		if len(pairs) != 1 || f.count(verdict.Violated) != 2 || f.count(verdict.Uncertain) > 0 {
			t.Errorf("%d dead: %d pairs were raised, with %d violations", dead, len(pairs), f.count(verdict.Violated))
		}
	}
}

func TestAMembersReturnReadsLittleOfItsPartnersPastAtOnce(t *testing.T) {
	skipIfShort(t)
	const size, sealed, back = 400, 150, 300
	for _, from := range []int64{4, back} {
		f := newFlock(t, anyPairs, size)
		f.live(1, 4, sealed)
		if from == back {
			f.Retire("db-0")
		}
		f.live(1, sealed+1, back-3)
		f.Retire("db-0")
		f.live(1, back-2, back)
		f.restore()
		f.live(1, back+1, back+1)
		f.verdicts, f.history.reads = nil, 0
		f.offer(frameOf(f.draft("db-0", 1000*from+100, restarted, ch(7))))
		f.offer(frameOf(f.draft("db-0", 1000*from+900, ch(0))))
		if f.report(0, from+1, back+1); f.history.reads > size+50 {
			t.Errorf("from %d s: saving the return read %d chunks back", from, f.history.reads)
		}
		// The first step is paid for by the frames.
		_, _ = f.Step()
		if _, most := f.work(func() {}); most > size {
			t.Errorf("from %d s: one step read %d chunks back", from, most)
		}
		if f.live(0, back+2, back+4); f.count(verdict.Violated) != 1 {
			t.Errorf("from %d s: %d violations", from, f.count(verdict.Violated))
		}
	}
}

// db-1 closes and returns within db-0's gap. Their pair does not exist in between, so that time is in no gap.
func TestALongGapLeavesOutThePartnersAbsence(t *testing.T) {
	f := newFlock(t, anyPairs, 2)
	f.live(1, 4, 10)
	f.offer(frameOf(f.draft("db-1", 10_500, ends)))
	f.offer(frameOf(f.draft("db-1", 19_500, restarted, ch(1))))
	f.live(1, 20, 30)
	f.verdicts = nil
	f.offer(frameOf(f.draft("db-0", 29_500, func(ev *event.Event) { ev.Gap = true }, ch(0))))
	f.settle()
	f.verdicts = slices.DeleteFunc(f.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Clear })
	f.expect("clash uncertain gap 3000-10500", "clash uncertain gap 19500-29500")
}

// Two live members match ten times a second, while the pairs of many dead ones are being ended.
func TestManyDeadMembersDelayNoViolationOfTheLiving(t *testing.T) {
	onBothPaths(t, func(t *testing.T, p path) {
		const size, dead, silence = 400, 100, 20
		f := newFlock(t, anyPairs, size)
		p.take(f.rig)
		f.live(dead, 4, silence)
		for member := range dead {
			f.Retire(fmt.Sprint("db-", member))
		}
		for at := int64(1000*silence + 100); at <= 1000*(silence+10); at += 100 {
			for member := int64(dead); member < size; member++ {
				if name := fmt.Sprint("db-", member); member < dead+2 {
					f.offer(frameOf(f.draft(name, at, ch(-at))))
					_, _ = f.Step()
				} else if (at/100+member)%10 == 0 {
					f.offer(frameOf(f.draft(name, at)))
				}
			}
			f.Tick(100 * time.Millisecond)
			for range 5 {
				_, _ = f.Step()
			}
			if found, due := f.count(verdict.Violated), int(at/100-10*silence); found < due-10 {
				t.Fatalf("%d violations of %d are out", found, due)
			}
		}
		f.live(dead, silence+11, silence+13)
		if ended := len(f.ended()); ended != p.verdicts(dead, size) {
			t.Errorf("%d pairs have ended", ended)
		}
	})
}
