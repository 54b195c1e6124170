package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Every clock is right. A last frame that is 25 ms late looks like a freeze, so the doubt is due, but not for each pair.
func TestMembersThatCloseLateTogetherCostByTheirNumber(t *testing.T) {
	t.Parallel()
	const members = 300
	r := throng{newRig(t, anyPairs)}
	stored := 0
	emit := r.config.Emit
	r.config.Emit = func(v *verdict.Verdict) {
		emit(v)
		if v.Reason == verdict.Skew {
			stored++
		}
	}
	r.config.EmitGroup = func(g *verdict.GroupClear) {
		g.Each(func(p *verdict.Predicate) bool { return slices.Contains(p.Processes, "db-0") }, emit)
	}
	r.Detector = detect.New(r.config)
	for at := int64(0); at <= 6000; at += 1000 {
		for i := range int64(members) {
			switch name := fmt.Sprint("db-", i); {
			case at < 5000 || i == 0:
				r.offer(frameOf(r.draft(name, at, ch(i), around(0, 100), arrived(at))))
			case at == 5000:
				r.offer(frameOf(r.draft(name, at, measured(-25_000, 100), arrived(at+25), ends)))
			}
		}
		r.Tick(time.Second)
		r.settle()
	}
	r.finish()
	if stored != members-1 {
		t.Errorf("%d members closed, and %d verdicts of skew were stored one by one", members-1, stored)
	}
	r.expectPair("db-99", "clash clear 0-4000", "clash uncertain skew 4000-5025")
	r.verdicts = slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool { return !slices.Equal(v.Processes, []string{"db-99"}) })
	r.expect("clash/via/*/0 uncertain skew 4000-5045")
}

// closingLog has members that join, change, close and return at all times. Most are late with their last frames.
func closingLog(seed uint64) []entry {
	rng := rand.New(rand.NewPCG(seed, 3))
	log, channels := make([]entry, groupRounds), []int64{20, 2000}[seed%2]
	var closed int64
	for i := range 40 {
		stream, own := event.Stream{Process: fmt.Sprint("p1-", i)}, rng.Int64N(2*ms)-ms
		at, round := rng.Int64N(100*ms), 0
		if i >= 25 {
			at = closed + rng.Int64N(100*ms) - 30*ms
		}
		for returns := true; returns; returns, at = rng.IntN(4) == 0, at+60*ms+rng.Int64N(3000*ms) {
			stream.Incarnation++
			end := at + 1500*ms + rng.Int64N(3500*ms)
			lateFrom := end - rng.Int64N(2)*rng.Int64N(200*ms) + rng.Int64N(5)/4*int64(time.Hour)
			for seq := uint64(1); ; seq, at = seq+1, min(at+1+rng.Int64N(300*ms), end) {
				ev := &event.Event{Stream: stream, Seq: seq, Time: t0 + at + own, Last: at == end}
				if seq == 1 || rng.IntN(4) == 0 {
					ch(rng.Int64N(channels))(ev)
				}
				delay := ms / 10
				if at >= lateFrom {
					delay += 20*ms + rng.Int64N(10*ms)
				}
				ev.Measured = event.Measurement{N: 1, Acked: seq - 1, Arrived: t0 + at + delay}
				ev.Measured.Bounds[0] = event.Bound{Ref: 7, Range: event.Range{Lo: own - delay, Hi: own + ms/10}}
				round = min(max(round, int((at+delay)/groupRound)+rng.IntN(3)), groupRounds-1)
				if log[round].frames = append(log[round].frames, frameOf(ev)); ev.Last {
					break
				}
			}
			if stream.Incarnation == 1 && i < 25 && rng.IntN(3) == 0 || closed == 0 {
				closed = at
			}
		}
	}
	if round := rng.IntN(groupRounds); seed%3 == 0 {
		log[round].change = &change{epsilon: 6, from: t0 + int64(round+2)*groupRound + rng.Int64N(2000*ms)}
	}
	return log
}

func TestADoubtThatIsSummedUpGivesEachPairTheSameVerdicts(t *testing.T) {
	for seed := range 6 * *groupSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pairwise, summed := bothWays(t, []string{"", "", "", ", for: 400ms", ", for: 0s"}[seed%5], closingLog(seed), verdict.Skew)
			expectSame(t, summed.whilePresent(), pairwise.whilePresent())
		})
	}
}

// whilePresent finishes, and gives each pair's transcript and whether it ended. It leaves out the doubt between one
// member's leaving and the other's return, which depends on whether their earlier pair was still running.
func (r *rig) whilePresent() map[string]string {
	r.finishByName()
	ended := map[string]bool{}
	r.verdicts = slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool {
		name := fmt.Sprint(v.Rule, v.Processes)
		_, begun := ended[name]
		ended[name] = v.Ended
		return begun && v.Status != verdict.Violated && (v.Reason == verdict.Gap || v.To-v.From <= 1)
	})
	texts := r.transcripts()
	for name := range texts {
		texts[name] += fmt.Sprint("\nended: ", ended[name])
	}
	return texts
}

// After a stall, the frames of those that closed come before the heartbeats of the rest.
func TestMembersThatCloseFarAheadOfTheRestCostByTheirNumber(t *testing.T) {
	t.Parallel()
	const members, closing = 300, 10
	r := newRig(t, anyPairs)
	r.config.EmitGroup = func(*verdict.GroupClear) {}
	r.restore()
	send := func(first, end, at int64, parts ...func(*event.Event)) {
		for i := first; i < end; i++ {
			r.offer(frameOf(r.draft(fmt.Sprint("db-", i), at, parts...)))
		}
		r.pass(time.Second)
		r.restore()
	}
	for i := range int64(members) {
		r.offer(frameOf(r.draft(fmt.Sprint("db-", i), 0, ch(i))))
	}
	send(0, members, 1000)
	send(0, closing, 6000, ends)
	for at := range int64(5) {
		send(closing, members, 1001+at)
	}
	send(99, 100, 2000, ch(0))
	send(closing, members, 7000)
	send(closing, members, 8000)
	if len(r.verdicts) > 4*members {
		t.Errorf("%d verdicts were stored one by one", len(r.verdicts))
	}
	if !strings.Contains(r.transcript(), "clash proven 2000 db-0/1 db-99/8") {
		t.Error("the violation with one that had closed is missing")
	}
}
