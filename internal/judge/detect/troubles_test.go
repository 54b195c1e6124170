package detect_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// troubledMember makes the events of one. Its clock is off by own, and its frames take delay.
type troubledMember struct {
	*rand.Rand
	event.Event
	at, own, delay int64
	// sealed says that it is given up on before this event.
	sealed bool
	// closes says that this event is its last before a restart.
	closes bool
}

func (m *troubledMember) crash() {
	m.Incarnation, m.Seq, m.at = m.Incarnation+1, 1, m.at+upTo(m.Rand, 1500)*ms
}

var troubles = map[string]func(*troubledMember){
	"crash": (*troubledMember).crash,
	"lost":  func(m *troubledMember) { m.Gap = true },
	"error": func(m *troubledMember) { m.HasState = true; m.State, _ = event.NewState() },
	"blip":  func(m *troubledMember) { m.delay, m.Step = m.delay+m.Int64N(2)*25*ms, m.Int64N(2)*12*ms },
	"step": func(m *troubledMember) {
		by := (9 + m.Int64N(20)) * ms * (1 - 2*m.Int64N(2))
		if m.own > 5*ms || m.own < -5*ms {
			by = -m.own
		}
		m.own += by
		stepped(by / ms)(&m.Event)
	},
	"close": func(m *troubledMember) { m.closes = true },
	"seal":  func(m *troubledMember) { m.crash(); m.sealed = true },
}

// advance begins the next event, and returns by how many entries it is held up.
func (m *troubledMember) advance(channels int64, kinds []string) (lag int) {
	lag = m.IntN(60) / 59 * m.IntN(groupRounds/2)
	if m.delay > ms {
		// What becomes of a late frame that is long unconfirmed depends on when a pair is published.
		lag = 0
	}
	m.Event, m.delay, m.sealed = event.Event{Stream: m.Stream, Seq: m.Seq + 1}, ms/10, false
	if m.IntN(3) == 0 {
		ch(m.Int64N(channels))(&m.Event)
	}
	if m.closes {
		m.closes = false
		m.crash()
	}
	if m.Seq > 1 && m.IntN(15) == 0 {
		troubles[kinds[m.IntN(len(kinds))]](m)
	}
	if m.Seq == 1 {
		ch(m.Int64N(channels))(&m.Event)
	}
	return lag
}

// seal gives up on a process, which may be back from a time.
type seal struct {
	process string
	back    int64
	// long says that its guest is gone by then.
	long bool
}

// troubledLog has members that join, change and meet with some troubles at all times. seals lists those that are given up on after each entry.
func troubledLog(seed uint64, kinds []string, distortions ...func(*event.Event)) (log []entry, seals [groupRounds][]seal) {
	rng := rand.New(rand.NewPCG(seed, 48))
	log, channels := make([]entry, groupRounds), []int64{20, 2000}[seed%2]
	for i := range 40 {
		m := troubledMember{Rand: rng, own: rng.Int64N(2*ms) - ms, at: rng.Int64N(100*ms) + int64(i/34)*rng.Int64N(3000*ms)}
		m.Stream = event.Stream{Process: fmt.Sprint("p1-", i), Incarnation: 1}
		for round, end := 0, m.at+4000*ms+rng.Int64N(2000*ms); m.at <= end && (!m.Last || m.closes); m.at += 1 + rng.Int64N(300*ms) {
			lag := m.advance(channels, kinds)
			if m.sealed {
				if round += rng.IntN(groupRounds / 8); round >= groupRounds-1 {
					break
				}
				away := 1 + rng.IntN(2)*rng.IntN(groupRounds/3)
				m.at += rng.Int64N(2) * int64(away) * groupRound
				if seals[round], round = append(seals[round], seal{m.Process, t0 + m.at, away > groupRounds/4}), round+away; rng.IntN(3) == 0 {
					break
				}
			}
			m.Time, m.Last = t0+m.at+m.own, m.closes || m.at > end-300*ms && i%2 == 0
			m.Measured = event.Measurement{N: 1, Acked: m.Seq - 1, Arrived: t0 + m.at + m.delay}
			m.Measured.Bounds[0] = event.Bound{Ref: 7, Range: event.Range{Lo: m.own - m.delay, Hi: m.own + ms/10}}
			if seed%5 == 3 && i%4 == 0 {
				m.Measured = event.Measurement{}
			}
			round = min(max(round, int((m.at+m.delay)/groupRound)+rng.IntN(3)+lag), groupRounds-1)
			for _, distort := range distortions {
				distort(&m.Event)
			}
			log[round].frames = append(log[round].frames, frameOf(&m.Event))
		}
	}
	if round := rng.IntN(groupRounds); seed%3 == 0 {
		log[round].change = &change{epsilon: 6, from: t0 + int64(round+2)*groupRound + rng.Int64N(2000*ms)}
	}
	return log, seals
}

func TestTroublesThatAreSummedUpGiveEachPairTheSameVerdicts(t *testing.T) {
	all := slices.Sorted(maps.Keys(troubles))
	for _, kinds := range [][]string{{"blip"}, {"crash"}, {"error"}, {"lost"}, {"seal"}, {"step"}, {"close", "error", "lost"}, all} {
		for seed := range 4 * *groupSeeds {
			t.Run(fmt.Sprint(strings.Join(kinds, "-"), "/", seed), func(t *testing.T) {
				t.Parallel()
				source := "epsilon: %dms\nrules:\n  - {name: r, over: pairs, processes: ['p*'], when: a.ch == b.ch" + []string{"", ", for: 400ms"}[seed/2%2] + "}\n"
				log, seals := troubledLog(seed, kinds)
				pairwise, summed, restless := newRig(t, fmt.Sprintf(source, 5)), newRig(t, fmt.Sprintf(source, 5)), newRig(t, fmt.Sprintf(source, 5))
				pairwise.doubtEachPair()
				// Time that a return tells of is a gap or is judged, by whether a pair was published first.
				either := absences{}
				for _, r := range []*rig{pairwise, summed, restless} {
					r.playTroubles(source, log, seals[:], r == restless, either)
				}
				if !reflect.DeepEqual(summed.verdicts, restless.verdicts) || !bytes.Equal(summed.Checkpoint(nil), restless.Checkpoint(nil)) {
					t.Error("the replicas differ")
				}
				if seed == 1 && !slices.ContainsFunc(summed.verdicts, func(v *verdict.Verdict) bool { return v.Quiet && v.Status == verdict.Uncertain }) {
					t.Error("no trouble was summed up")
				}
				expectSame(t, summed.outlines(either), pairwise.outlines(either))
			})
		}
	}
}

// playTroubles adds to either the time from each return to the end of the silence that it breaks, and of any short stretch that this cuts.
func (r *rig) playTroubles(source string, log []entry, seals [][]seal, restless bool, either absences) {
	for i, e := range log {
		if e.change != nil {
			r.config.Rules = parse(r, fmt.Sprintf(source, e.change.epsilon))
			r.SetRules(r.config.Rules, e.change.from)
		}
		r.replay([]entry{{frames: e.frames}}, "", "", restless && i%7 == 0)
		for _, s := range seals[i] {
			r.Retire(s.process)
			either[s.process] = append(either[s.process], event.Range{Lo: s.back - ms, Hi: r.LeftAt(s.process) + 25*ms + int64(r.config.Rules.Rules[0].For)})
			if s.long {
				r.Tick(6 * time.Second)
			}
		}
	}
}

// outlines finishes, and gives each pair's violations, and its time that is clear. That leaves out mere moments of doubt,
// and some times of each process.
func (r *rig) outlines(either absences) map[string]string {
	lines, calm := r.violatedAndClear(either)
	for pair, spans := range calm {
		for _, s := range spans {
			lines[pair] = append(lines[pair], fmt.Sprintf("clear %4d-%d", (s.Lo-t0)/ms, (s.Hi-t0)/ms))
		}
	}
	return texts(lines)
}

// violatedAndClear gives the two apart.
func (r *rig) violatedAndClear(either absences) (map[string][]string, map[string][]event.Range) {
	r.finish()
	lines, calm, lastFrom := map[string][]string{}, map[string][]event.Range{}, map[string]int64{}
	left := absences{}
	for _, v := range r.verdicts {
		pair := fmt.Sprint(slices.Sorted(slices.Values(v.Processes)))
		if v.From < lastFrom[v.Rule+pair] {
			r.Errorf("%s %s goes back to %d", v.Rule, pair, v.From-t0)
		}
		lastFrom[v.Rule+pair] = v.From
		left[pair] = slices.Concat(either[v.Processes[0]], either[v.Processes[1]])
		switch v.Status {
		case verdict.Uncertain:
		case verdict.Violated:
			a, b := v.Intervals[0], v.Intervals[1]
			lines[pair] = append(lines[pair], fmt.Sprintf("proven %t: %d/%d %d/%d", v.Proven, a.Incarnation, a.Seq, b.Incarnation, b.Seq))
		case verdict.Clear:
			calm[pair] = append(calm[pair], event.Range{Lo: v.From, Hi: v.To})
		}
	}
	for pair, spans := range calm {
		calm[pair] = joinRanges(without(spans, left[pair]))
	}
	return lines, calm
}

func texts(lines map[string][]string) map[string]string {
	texts := map[string]string{}
	for pair, own := range lines {
		slices.Sort(own)
		texts[pair] = strings.Join(slices.Compact(own), "; ")
	}
	return texts
}

func without(spans, holes []event.Range) []event.Range {
	for _, hole := range holes {
		var rest []event.Range
		for _, s := range spans {
			rest = append(rest, event.Range{Lo: s.Lo, Hi: min(s.Hi, hole.Lo)}, event.Range{Lo: max(s.Lo, hole.Lo, hole.Hi), Hi: s.Hi})
		}
		spans = slices.DeleteFunc(rest, func(s event.Range) bool { return s.Lo >= s.Hi })
	}
	return spans
}

func joinRanges(spans []event.Range) (joined []event.Range) {
	const moment = 4
	slices.SortFunc(spans, func(a, b event.Range) int { return cmp.Compare(a.Lo, b.Lo) })
	for _, s := range spans {
		switch last := len(joined) - 1; {
		case last >= 0 && s.Lo <= joined[last].Hi+moment:
			joined[last].Hi = max(joined[last].Hi, s.Hi)
		case s.Width() > moment:
			joined = append(joined, s)
		}
	}
	return joined
}

// storedFor returns how many verdicts are stored one by one, for each member of a large group. From the third second on, befall
// may change a member's event, or keep it back.
func storedFor(t *testing.T, source string, befall func(r *rig, ev *event.Event, member, second int64) (sent bool)) int {
	const members = 300
	r := newRig(t, source)
	r.config.EmitGroup = func(*verdict.GroupClear) {}
	r.restore()
	for second := range int64(12) {
		for i := range int64(members) {
			sent := true
			ev := r.draft(fmt.Sprint("db-", i), 1000*second, ch(i), around(0, 100), arrived(1000*second), func(ev *event.Event) {
				sent = second < 2 || befall(r, ev, i, second-2)
			})
			if sent {
				r.offer(frameOf(ev))
			}
		}
		r.Tick(time.Second)
		r.settle()
	}
	if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
		return v.Status == verdict.Uncertain && slices.Contains(v.Processes, "db-299")
	}) {
		t.Error("no verdict tells of the trouble")
	}
	return len(r.verdicts) / members
}

// stepAhead sets a clock 20 ms ahead, for good.
func stepAhead(_ *rig, ev *event.Event, _, second int64) bool {
	if ev.Time += 20 * ms; second == 0 {
		stepped(20)(ev)
	}
	measured(19_900, 20_100)(ev)
	return true
}

func TestMembersInTroubleTogetherCostByTheirNumber(t *testing.T) {
	once := func(change func(*event.Event)) func(*rig, *event.Event, int64, int64) bool {
		return func(_ *rig, ev *event.Event, _, second int64) bool {
			if second == 0 {
				change(ev)
			}
			return true
		}
	}
	for name, befall := range map[string]func(*rig, *event.Event, int64, int64) bool{
		"crash":    once(restarted),
		"lost":     once(func(ev *event.Event) { ev.Gap, ev.HasState = true, false }),
		"error":    once(func(ev *event.Event) { ev.State, _ = event.NewState() }),
		"blip":     once(stepped(20)),
		"all step": stepAhead,
		"half step": func(r *rig, ev *event.Event, member, second int64) bool {
			return member%2 == 0 || stepAhead(r, ev, member, second)
		},
		"half step and return": func(r *rig, ev *event.Event, member, second int64) bool {
			if member%2 == 1 && second == 2 {
				stepped(-20)(ev)
			}
			return member%2 == 0 || second >= 2 || stepAhead(r, ev, member, second)
		},
		"seal": func(r *rig, ev *event.Event, member, _ int64) bool {
			if member%2 == 1 {
				r.Retire(ev.Process)
			}
			return member%2 == 0
		},
		"quick return": func(r *rig, ev *event.Event, member, second int64) bool {
			if member%2 == 1 && second == 0 {
				r.Retire(ev.Process)
				restarted(ev)
			}
			return true
		},
		"return": func(r *rig, ev *event.Event, member, second int64) bool {
			if member%2 == 1 && second == 0 {
				r.Retire(ev.Process)
			} else if member%2 == 1 && second == 7 {
				restarted(ev)
			}
			return member%2 == 0 || second >= 7
		},
	} {
		for _, option := range []string{"", "for: 1s, "} {
			t.Run(option+name, func(t *testing.T) {
				t.Parallel()
				if stored := storedFor(t, strings.Replace(anyPairs, "when:", option+"when:", 1), befall); stored >= 20 {
					t.Errorf("%d verdicts were stored for each member", stored)
				}
			})
		}
	}
}

func TestTheReportNamesAMemberWhoseTroubleGoesOn(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 300, crowdAndBystanders("'p*'", "a.ch == b.ch"))
	c.send("p200", 2500, func(ev *event.Event) { ev.Gap = true })
	if r := c.Report(10); r.Uncertain != 1 || !slices.Equal(r.Troubled[0].Processes, []string{"p200"}) || r.Troubled[0].Reason != verdict.Gap {
		t.Errorf("%d are uncertain: %+v", r.Uncertain, r.Troubled)
	}
	if c.change(3000); c.Report(10).Uncertain != 0 {
		t.Error("it is still uncertain once it has a state")
	}
}

// path is how a large group deals with a member's trouble. By default most get one verdict for
// all the member's pairs. The rest are judged pair by pair, and a test can have all judged so.
type path struct{ pairwise bool }

func onBothPaths(t *testing.T, test func(*testing.T, path)) {
	t.Run("default", func(t *testing.T) { test(t, path{}) })
	t.Run("pairwise", func(t *testing.T) { test(t, path{pairwise: true}) })
}

func (p path) take(r *rig) {
	if p.pairwise {
		r.config.SumUpNoDoubts()
		r.restore()
	}
}

// verdicts returns how many it takes to say one thing of all the pairs of some members of a group.
func (p path) verdicts(members, size int) int {
	if p.pairwise {
		return members*(size-members) + members*(members-1)/2
	}
	return members
}
