package bytime

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

// audience reads a play's verdicts by time.
type audience struct {
	*rig
	play *truetime.Play
}

func (a audience) look() *View {
	_, last := a.log.Bounds()
	for _, v := range a.play.Verdicts[last:] {
		a.publish(*v)
	}
	a.catchUp()
	a.reopen()
	view := a.view()
	view.Frontiers = a.play.Frontiers()
	return view
}

func (a audience) violationsIn(view *View, p past.Period) (found []*verdict.Verdict, whole bool) {
	lasting, holes, err := view.Lasting(p, false)
	a.must(err)
	window := past.Window{Period: p, Surveyed: []uint64{view.Last}, Lasting: [][]uint64{lasting}}
	for i, v := range a.play.Verdicts {
		if v.Status == verdict.Violated && window.Covers(0, uint64(i+1), v) {
			found = append(found, v)
		}
	}
	return found, holes.Undecided.Empty()
}

func (a audience) checkRead(view *View, p past.Period) {
	found, _ := a.violationsIn(view, p)
	if len(found) > 0 && !slices.ContainsFunc(a.play.Violations(), p.Meets) {
		a.play.Fail("a read has a violation that was not in %v", p)
	}
	for _, v := range a.play.Verdicts {
		if v.Extends() {
			same := func(o *verdict.Verdict) bool { return a.play.ViolationAt(o.From) == a.play.ViolationAt(v.From) }
			if past.Extent(v).Meets(p) && !slices.ContainsFunc(found, same) {
				a.play.Fail("a read lacks the violation that went on at %d in %v", v.From, p)
			}
		} else if v.Status == verdict.Violated && !slices.Contains(found, v) && a.play.Lasted(v).Meets(p) && a.play.Steady(past.Between(v.From, p.From)) {
			a.play.Fail("a read lacks the witness of %d in %v", v.From, p)
		}
	}
}

func (a audience) checkReport(view *View, p past.Period) {
	report, err := view.Report(p, 0)
	a.must(err)
	var got past.Total
	var least, most int64
	for _, line := range report.Totals {
		got.Add(&line.Sums, 1)
		least, most = max(least, line.Sums[past.ViolatedLeast]), max(most, line.Sums[past.ViolatedMost])
	}
	if !a.play.LeavesUnheard() {
		least, most = got.Sums[past.ViolatedLeast], got.Sums[past.ViolatedMost]
	}
	// Epsilon blurs the ends of each violation and of each set of members and late verdict, but no other change of witness.
	truth, blur := int64(0), int64(len(report.Totals))*20*ms
	for _, held := range a.play.Violations() {
		if held.Meets(p) {
			truth, blur = truth+held.Clip(p).Length(), blur+20*ms
		}
	}
	for _, v := range a.play.Verdicts {
		if past.Late(v) && past.Extent(v).Meets(p) {
			blur += 10 * ms
		}
	}
	if s := got.Sums; least > truth || most > truth+blur || s[past.Violated]+s[past.Uncertain] < truth-blur {
		a.play.Fail("a report has %v in %v, of which %v was violated", s, p, time.Duration(truth))
	}
}

func TestReadsAndReportsOfAGroupAgreeWithTrueTime(t *testing.T) {
	for play := range truetime.Plays(100) {
		play.Core = new(truetime.Core)
		a, settled := audience{newRig(t, vfs.NewMem(1), "d"), play}, map[past.Period]int{}
		play.Perform(t, func() {
			view := a.look()
			for _, f := range view.Frontiers {
				p := past.Instant(f.ViolatedTo - truetime.Slot)
				if _, whole := a.violationsIn(view, p.Clip(past.Always)); whole && f.Ongoing {
					settled[p] = len(play.Verdicts)
				}
			}
		})
		for p, count := range settled {
			if slices.ContainsFunc(play.Verdicts[count:], func(v *verdict.Verdict) bool { return v.From < p.To && p.To <= past.EndOfLast(v) && !past.Late(v) }) && play.Steady(p) {
				play.Fail("a read with no note gained a witness in %v", p)
			}
		}
		view := a.look()
		for _, held := range play.Violations() {
			if found, _ := a.violationsIn(view, past.Between(held.From, held.From+truetime.Slot/2)); len(found) == 0 && play.Due(held) && play.KeepsMembers(held) {
				play.Fail("no read has the start of the violation of %v", held)
			}
		}
		a.checkReport(view, past.Always)
		for range 20 {
			a.checkRead(view, play.AnyPeriod())
			a.checkReport(view, play.AnyPeriod())
		}
	}
}
