package detect_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// crashingLog has members that join, change, lose events and crash at all times. Some fall behind, and some close in the end.
func crashingLog(seed uint64) []entry {
	rng := rand.New(rand.NewPCG(seed, 31))
	log, channels := make([]entry, groupRounds), []int64{20, 2000}[seed%2]
	for i := range 40 {
		stream, own := event.Stream{Process: fmt.Sprint("p1-", i), Incarnation: 1}, rng.Int64N(2*ms)-ms
		at, round, seq := rng.Int64N(100*ms)+int64(i/30)*rng.Int64N(3000*ms), 0, uint64(1)
		for end := at + 4000*ms + rng.Int64N(2000*ms); at <= end; at, seq = at+1+rng.Int64N(300*ms), seq+1 {
			if seq > 1 && rng.IntN(15) == 0 {
				stream.Incarnation, seq, at = stream.Incarnation+1, 1, at+upTo(rng, 1500)*ms
			}
			ev := &event.Event{Stream: stream, Seq: seq, Time: t0 + at + own, Gap: seq > 1 && rng.IntN(30) == 0, Last: at > end-300*ms && i%2 == 0}
			if seq == 1 || ev.Gap || rng.IntN(4) == 0 {
				ch(rng.Int64N(channels))(ev)
			}
			ev.Measured = event.Measurement{N: 1, Acked: seq - 1, Arrived: t0 + at + ms/10}
			ev.Measured.Bounds[0] = event.Bound{Ref: 7, Range: event.Range{Lo: own - ms/10, Hi: own + ms/10}}
			round = min(max(round, int(at/groupRound)+rng.IntN(3)+rng.IntN(60)/59*rng.IntN(groupRounds/2)), groupRounds-1)
			if log[round].frames = append(log[round].frames, frameOf(ev)); ev.Last {
				break
			}
		}
	}
	if round := rng.IntN(groupRounds); seed%3 == 0 {
		log[round].change = &change{epsilon: 6, from: t0 + int64(round+2)*groupRound + rng.Int64N(2000*ms)}
	}
	return log
}

func TestAGapThatIsSummedUpGivesEachPairTheSameVerdicts(t *testing.T) {
	for seed := range 6 * *groupSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pairwise, summed := bothWays(t, "", crashingLog(seed), verdict.Gap)
			pairwise.finishByName()
			summed.finishByName()
			expectSame(t, summed.transcripts(), pairwise.transcripts())
		})
	}
}

// doubtEachPair makes a small group raise a member's pairs for each doubt, as it does in a shard. Without EmitGroup it sums them up.
func (r *rig) doubtEachPair() {
	r.config.EmitGroup = func(g *verdict.GroupClear) { g.Each(func(*verdict.Predicate) bool { return true }, r.config.Emit) }
	r.restore()
}

// bothWays plays a log with doubts stored for each pair, and with those of a reason summed up.
func bothWays(t *testing.T, options string, log []entry, reason verdict.Reason) (pairwise, summed *rig) {
	source := "epsilon: %dms\nrules:\n  - {name: r, over: pairs, processes: ['p*'], when: a.ch == b.ch" + options + "}\n"
	run := func(pairwise, restless bool) *rig {
		r := newRig(t, fmt.Sprintf(source, 5))
		if pairwise {
			r.doubtEachPair()
		}
		for i, e := range log {
			if e.change != nil {
				r.config.Rules = parse(t, fmt.Sprintf(source, e.change.epsilon))
				r.SetRules(r.config.Rules, e.change.from)
			}
			r.replay([]entry{{frames: e.frames}}, "", "", restless && i%7 == 0)
		}
		return r
	}
	pairwise, summed, restless := run(true, false), run(false, false), run(false, true)
	if !reflect.DeepEqual(summed.verdicts, restless.verdicts) || !bytes.Equal(summed.Checkpoint(nil), restless.Checkpoint(nil)) {
		t.Error("the replicas differ")
	}
	if !slices.ContainsFunc(summed.verdicts, func(v *verdict.Verdict) bool { return v.Quiet && v.Reason == reason }) {
		t.Error("no doubt was summed up")
	}
	return pairwise, summed
}
