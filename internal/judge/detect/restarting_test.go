package detect_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestMembersThatRestartTogetherCostByTheirNumber(t *testing.T) {
	t.Parallel()
	const members = 300
	for name, c := range map[string]struct {
		// The members are away for so many ms, and the judge has so many rounds meanwhile.
		away, rounds          int64
		late, silent, changed bool
	}{
		"within a round":      {away: 200},
		"across a round":      {away: 200, rounds: 1},
		"within epsilon":      {away: 2, rounds: 1},
		"after a while":       {away: 8000, rounds: 8},
		"after closing late":  {away: 30, late: true},
		"while one is silent": {away: 200, rounds: 1, silent: true},
		"as the rule changes": {away: 200, changed: true},
	} {
		r := newRig(t, anyPairs)
		r.config.EmitGroup = func(*verdict.GroupClear) {}
		r.restore()
		each := func(at int64, parts ...func(*event.Event)) {
			for i := range int64(members) {
				r.offer(frameOf(r.draft(fmt.Sprint("db-", i), at, append([]func(*event.Event){ch(i), around(0, 100), arrived(at)}, parts...)...)))
			}
		}
		if each(0); c.silent {
			r.offer(frameOf(r.draft("db-silent", 0, ch(-1), around(0, 100))))
		}
		r.pass(time.Second)
		before := r.Created()
		for deploy := range int64(3) {
			at := 1000 + deploy*(2000+c.away)
			each(at)
			r.pass(time.Second)
			if c.changed {
				r.config.Rules = parse(t, strings.Replace(anyPairs, "5ms", fmt.Sprint(6+deploy, "ms"), 1))
				r.SetRules(r.config.Rules, t0+(at+500)*ms)
			}
			if c.late {
				each(at+100, measured(-25_000, 100), arrived(at+125), ends)
			} else {
				each(at+100, ends)
			}
			for range c.rounds {
				r.pass(time.Second)
			}
			each(at+100+c.away, restarted)
			r.pass(time.Second)
		}
		if created := r.Created() - before; max(created, len(r.verdicts)) > 20*members {
			t.Errorf("%d members restarted three times %s, and got %d predicates and %d stored verdicts", members, name, created, len(r.verdicts))
		}
	}
}

// restartingLog has members that close and return in waves, some within epsilon. A few frames are held up for seconds.
// The absence after a late last frame is counted from the event before.
func restartingLog(seed uint64, lateCloses bool) ([]entry, absences) {
	rng, away := rand.New(rand.NewPCG(seed, 5)), absences{}
	log, channels := make([]entry, groupRounds), []int64{30, 300, 3000}[seed%3]
	for i := range restarting {
		stream, own := event.Stream{Process: fmt.Sprintf("p%02d", i)}, rng.Int64N(2*ms)-ms
		at, round, held := rng.Int64N(100*ms), 0, rng.IntN(8*groupRounds)
		if i >= restarting-4 {
			at = 1490*ms + rng.Int64N(50*ms)
		}
		for at < 5000*ms {
			stream.Incarnation++
			end := endOfRun(rng, at)
			delay, trusted := ms/10, end
			for seq := uint64(1); ; seq, at = seq+1, min(at+1+rng.Int64N(400*ms), end) {
				ev := &event.Event{Stream: stream, Seq: seq, Time: t0 + at + own, Last: at == end, Gap: seq > 2 && rng.IntN(400) == 0}
				if seq == 1 || rng.IntN(4) == 0 {
					ch(rng.Int64N(channels))(ev)
				}
				if ev.Last && seq > 2 && lateCloses && rng.IntN(2) == 0 {
					delay += 20*ms + rng.Int64N(10*ms)
				} else {
					trusted = at
				}
				ev.Measured = event.Measurement{N: 1, Acked: seq - 1, Arrived: t0 + at + delay}
				ev.Measured.Bounds[0] = event.Bound{Ref: 7, Range: event.Range{Lo: own - delay, Hi: own + ms/10}}
				if round = max(round, int((at+delay)/groupRound)+rng.IntN(6)); round >= held {
					round = max(round, held+120)
				}
				round = min(round, groupRounds-1)
				if log[round].frames = append(log[round].frames, frameOf(ev)); ev.Last {
					break
				}
			}
			at += delay + 1 + rng.Int64N([]int64{4 * ms, 40 * ms, 900 * ms}[rng.IntN(3)])
			away[stream.Process] = append(away[stream.Process], event.Range{Lo: t0 + trusted, Hi: t0 + at})
		}
	}
	if round := rng.IntN(groupRounds); seed%4 >= 2 {
		log[round].change = &change{epsilon: 6, from: t0 + int64(round+2)*groupRound + rng.Int64N(500*ms)}
	}
	return log, away
}

const restarting = 40

func endOfRun(rng *rand.Rand, start int64) int64 {
	const wave = 750 * ms
	end := (start/wave+1+rng.Int64N(3))*wave + rng.Int64N(30*ms)
	if rng.IntN(8) == 0 {
		return start + 1 + rng.Int64N(20*ms)
	}
	return end
}

func TestMembersThatRestartGetTheVerdictsOfPlainPairs(t *testing.T) {
	for seed := range 4 * *groupSeeds {
		if testing.Short() && seed != 1 {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			source := "epsilon: %dms\nrules: [{name: r, over: pairs, processes: ['p*'], when: a.ch == b.ch" + []string{"", "", "", ", for: 400ms", ""}[seed%5] + "}]"
			lateCloses := seed%2 == 1
			log, away := restartingLog(seed, lateCloses)
			run := func(plain, restless bool) *rig {
				r := newRig(t, fmt.Sprintf(source, 5))
				for i, e := range log {
					if e.change != nil {
						r.config.Rules = parse(t, fmt.Sprintf(source, e.change.epsilon))
						r.SetRules(r.config.Rules, e.change.from)
					}
					if plain {
						r.RaiseAll()
					}
					r.replay([]entry{{frames: e.frames}}, "", "", restless && i%7 == 0)
				}
				return r
			}
			plain, quiet, restless := run(true, false), run(false, false), run(false, true)
			if !reflect.DeepEqual(quiet.verdicts, restless.verdicts) || !bytes.Equal(quiet.Checkpoint(nil), restless.Checkpoint(nil)) {
				t.Error("the replicas differ")
			}
			if missing := quiet.MissingPairs(); len(missing) > 0 {
				t.Errorf("nothing judges %v", missing)
			}
			quiet.finishByName()
			plain.finishByName()
			quiet.expectTimelines(away)
			got, want := quiet.findings(away, lateCloses), plain.findings(away, lateCloses)
			expectSame(t, got, want)
		})
	}
}

// expectTimelines requires that no pair's verdicts go back, skip time unannounced, or call an absence clear.
func (r *rig) expectTimelines(away absences) {
	last := map[string]*verdict.Verdict{}
	for _, v := range r.verdicts {
		name := fmt.Sprint(v.Rule, v.Processes)
		if before := last[name]; before != nil && (v.From < before.From || !before.Ended && before.Status != verdict.Violated && v.From > before.To+1) {
			r.Fatalf("%s goes from %d-%d to %d", name, before.From-t0, before.To-t0, v.From-t0)
		}
		last[name] = v
		overlaps := func(a event.Range) bool { return max(a.Lo, v.From)+ms < min(a.Hi, v.To) }
		if v.Status == verdict.Clear && slices.ContainsFunc(slices.Concat(away[v.Processes[0]], away[v.Processes[1]]), overlaps) {
			r.Fatalf("%s is clear from %d to %d", name, v.From-t0, v.To-t0)
		}
	}
}

// findings gives each pair's transcript, without mere moments and the gaps in an absence. After a late close,
// the extent of a predicate's doubt depends on when it runs, so then only the violations are given, undated.
func (r *rig) findings(away absences, lateCloses bool) map[string]string {
	for i := 0; lateCloses && i < len(r.verdicts); i++ {
		r.verdicts[i].From = t0
	}
	return (&rig{verdicts: slices.DeleteFunc(away.outside(r.verdicts), func(v *verdict.Verdict) bool {
		return v.Status != verdict.Violated && (lateCloses || v.To-v.From <= 1)
	})}).transcripts()
}

func TestAContestDoubtsTheTimeBeforeAPartnersRestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, anyPairs)
	for at := int64(0); at <= 9000; at += 1000 {
		for i := range int64(restarting) {
			parts := []func(*event.Event){ch(i)}
			switch {
			case i == 30 && at == 1000, i == 31 && at == 5000:
				parts = append(parts, ends)
			case i == 30 && at == 2000, i == 31 && at == 6000:
				parts = append(parts, restarted)
			}
			r.offer(frameOf(r.draft(fmt.Sprint("db-", i), at, parts...)))
		}
		r.pass(time.Second)
	}
	r.verdicts = nil
	r.Contest("db-30", time.Second)
	r.verdicts = slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool { return !slices.Contains(v.Processes, "db-31") })
	r.expect("clash/via/db-30 uncertain gap 2000-5000", "clash/via/db-30 uncertain gap 6000-9000")
}
