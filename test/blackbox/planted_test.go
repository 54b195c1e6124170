//go:build unix

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// These tests give each check a true record, which must pass, and then plant one fault at a time in it.

func ms(from, to int64) span { return span{from * 1e6, to * 1e6} }

// story is three towers with exact clocks, and what a cluster might say of them.
//
//	ms   0    100  120  200  300  400
//	a    5    0    5    0    5    end
//	b    0                        end
//	c    1                        end
type story struct {
	*fleet
	p        predicate
	verdicts []*verdict
}

func newStory() *story {
	s := &story{fleet: &fleet{byName: map[string]*tower{}, rules: map[string]*rule{}, named: map[string]predicate{}}}
	for i, changes := range [][]int64{{0, 5, 100, 0, 120, 5, 200, 0, 300, 5}, {0, 0}, {0, 1}} {
		t := &tower{index: 2 + 2*i, name: string(rune('a' + i)), http: true, lists: true}
		for c := range slices.Chunk(append(changes, 400, noState), 2) {
			t.events = append(t.events, &record{reading: c[0] * 1e6, truth: c[0] * 1e6, channel: c[1], last: c[1] == noState})
		}
		s.towers, s.byName[t.name] = append(s.towers, t), t
	}
	s.findPasts()
	return s
}

func (s *story) cite(name string, seq int) cited {
	t := s.byName[name]
	r := t.events[seq-1]
	return cited{Process: name, Seq: seq, Start: time.Unix(0, r.reading), State: state{r.channel, t.keys(r.channel)}}
}

// violated cites one of a's intervals, and the others' only ones.
func (s *story) violated(seq int) *verdict {
	v := verdict{Rule: s.p.name, Processes: s.p.group, Status: "violated", Certainty: "proven", From: s.cite("a", seq).Start}
	v.Intervals = []cited{s.cite("a", seq)}
	for _, name := range s.p.group[1:] {
		v.Intervals = append(v.Intervals, s.cite(name, 1))
	}
	return s.parseVerdict(asLine(v))
}

func (s *story) clear(from, to int64) *verdict {
	return s.parseVerdict(asLine(verdict{Rule: s.p.name, Processes: s.p.group, Status: "clear", From: time.UnixMilli(from), To: time.UnixMilli(to)}))
}

// judged gives the story the right verdicts on its first predicate, which must hold just while a is on channel 0.
func (s *story) judged() *story {
	s.p = s.predicates[0]
	s.verdicts = []*verdict{s.clear(0, 100), s.violated(2), s.clear(120, 200), s.violated(4), s.clear(300, 400)}
	return s
}

func pairStory() *story {
	s := newStory()
	s.addPairs("r", s.towers[:2], nil)
	return s.judged()
}

func (s *story) exported(seqs ...int) [][]byte {
	return convert(seqs, func(seq int) []byte {
		in := s.cite("a", seq)
		return asLine(event{Seq: seq, Time: in.Start, State: &in.State})
	})
}

func asLine[T any](item T) []byte {
	line, _ := json.Marshal(item)
	return line
}

// plant checks a new record as it is, and then with each fault. A fault's name is the
// complaint that it must bring, and perhaps a remark in brackets.
func plant[R any](t *testing.T, record func() R, check func(R), faults map[string]func(R)) {
	t.Helper()
	log.SetOutput(io.Discard)
	defer log.SetOutput(os.Stderr)
	try := func(fault func(R)) {
		tally.counts, tally.broken = map[string]int{}, false
		r := record()
		fault(r)
		check(r)
	}
	try(func(R) {})
	if tally.broken {
		t.Errorf("the true record fails: %v", tally.counts)
	}
	for name, fault := range faults {
		try(fault)
		if complaint, _, _ := strings.Cut(name, " ["); tally.counts["BROKEN: "+complaint] == 0 {
			t.Errorf("%s: got %v", name, tally.counts)
		}
	}
}

func (s *story) check() {
	reported := map[string]*verdict{}
	for _, v := range s.verdicts {
		if v.Status == "violated" {
			reported[v.cites] = v
			s.checkViolation(v, s.verdicts)
		}
	}
	s.checkPredicate(s.p, s.verdicts, reported, nil)
}

func TestFaultsPlantedInEachFormOfRuleAreCaught(t *testing.T) {
	full := newFleet()
	for _, name := range []string{"too-close", "two-hops", "shared-key", "three-of"} {
		t.Run(name, func(t *testing.T) {
			p := full.predicates[slices.IndexFunc(full.predicates, func(p predicate) bool { return p.name == name })]
			faults := map[string]func(*story){
				"P2: the states do not match":           func(s *story) { s.verdicts[2] = s.violated(3) },
				"P2: the states do not match [too few]": func(s *story) { s.verdicts[1].Intervals = s.verdicts[1].Intervals[1:] },
				"P2: the states do not match [twice]":   func(s *story) { s.verdicts[1].Intervals[1] = s.cite("a", 2) },
				"P2: it cites what was not sent [list]": func(s *story) { s.verdicts[1].Intervals[0].State.Keys[50]++ },
				"P3: a violation lies in a clear span":  func(s *story) { s.verdicts[1] = s.clear(100, 120) },
				"a proven violation did not happen":     func(s *story) { s.byName["b"].events[0].truth = 121e6 },
			}
			lost, doubted := "P3: a true violation was not reported", "certainty does not follow from the evidence"
			if p.partial {
				lost, doubted = "P3: no verdict stands for a true violation", "a violation that offsets prove is not proven"
				faults["P3: reported after more than 10 s"] = func(s *story) { s.verdicts[1].seen, s.verdicts[1].cites = 11e9, "" }
				faults["a count is clear though doubtful members could make it up"] = func(s *story) {
					s.byName["a"].skewed = func(at int64) bool { return at > 250e6 }
				}
			}
			faults[lost] = func(s *story) { s.verdicts = slices.Delete(s.verdicts, 1, 2) }
			faults[doubted] = func(s *story) { s.verdicts[1].Certainty = "possible" }
			plant(t, func() *story {
				s := newStory()
				s.rules[name] = p.rule
				s.addPredicate(p.rule, names(s.towers[:min(len(p.group), 3)])...)
				return s.judged()
			}, (*story).check, faults)
		})
	}
}

func TestAViolationAtASumsLimitOrTheWrongWayRoundDoesNotMatch(t *testing.T) {
	f := newFleet()
	for _, c := range []struct {
		rule     string
		channels []int64
		want     bool
	}{
		{"total", []int64{5, 5, 4}, true},
		{"total", []int64{5, 4, 4}, false},
		{"total", []int64{5, 5, 3, 3}, false},
		{"one-way", []int64{0, 4}, true},
		{"one-way", []int64{4, 0}, false},
	} {
		p := f.predicates[slices.IndexFunc(f.predicates, func(p predicate) bool { return p.name == c.rule })]
		v := &verdict{Rule: c.rule, Processes: p.group}
		for i, channel := range c.channels {
			v.Intervals = append(v.Intervals, cited{Process: p.group[i], State: state{Channel: channel}})
		}
		if got := f.matches(v); got != c.want {
			t.Errorf("%s of %v: got %v", c.rule, c.channels, got)
		}
	}
}

func TestFaultsPlantedInStretchesAreCaught(t *testing.T) {
	plant(t, func() *story {
		s := pairStory()
		s.p.lasts, s.verdicts[1] = int64(lasting), s.clear(100, 120)
		return s
	}, (*story).check, map[string]func(*story){
		"P2: a stretch cannot have lasted":               func(s *story) { s.verdicts[1] = s.violated(2) },
		"a proven stretch did not last":                  func(s *story) { s.p.lasts = 101e6 },
		"P3: a stretch that lasted lies in a clear span": func(s *story) { s.verdicts[3] = s.clear(200, 300) },
		"P3: no verdict stands for a true violation":     func(s *story) { s.verdicts = slices.Delete(s.verdicts, 3, 4) },
		"P3: reported after more than 10 s":              func(s *story) { s.verdicts[3].seen = 11e9 },
		"a violation that offsets prove is not proven":   func(s *story) { s.verdicts[3].Certainty = "possible" },
		"verdicts stop before the events do":             func(s *story) { s.verdicts[4] = s.clear(300, 330) },
		"a verdict begins in the middle of a stretch": func(s *story) {
			s.verdicts = slices.Insert(s.verdicts, 4, s.violated(4))
			s.verdicts[4].From = time.UnixMilli(230)
		},
	})
}

func TestRepeatsPlantedInACountsVerdictsAreCaught(t *testing.T) {
	const twice = "P4: a violation was reported twice"
	plant(t, func() *story {
		s := newStory()
		s.addCount("r", s.towers)
		return s.judged()
	}, func(s *story) {
		for _, v := range s.verdicts {
			v.Epsilon = "5ms"
		}
		s.checkVerdicts("", s.verdicts, nil)
	}, map[string]func(*story){
		twice + " [as a proof]": func(s *story) { s.verdicts = slices.Insert(s.verdicts, 2, s.violated(2)) },
		twice + " [after no proof]": func(s *story) {
			s.verdicts = slices.Insert(s.verdicts, 2, s.violated(2))
			s.verdicts[1].Certainty, s.verdicts[2].Certainty = "possible", "possible"
		},
		"P3: a violation lies in a clear span": func(s *story) { s.verdicts[1] = s.clear(100, 120) },
	})
}

func TestADifferenceBetweenCheckAndTheClusterIsCaught(t *testing.T) {
	s := pairStory()
	type sides = *[2]map[string]*verdict
	cites := s.violated(2).cites
	plant(t, func() sides {
		return &[2]map[string]*verdict{{cites: s.violated(2)}, {cites: s.violated(2)}}
	}, func(both sides) { s.checkAgree(both[0], both[1]) }, map[string]func(sides){
		"check found a violation that the cluster did not": func(both sides) { clear(both[0]) },
		"the cluster found a violation that check did not": func(both sides) { clear(both[1]) },
		"check and the cluster differ on certainty":        func(both sides) { both[1][cites].Certainty = "possible" },
	})
}

func TestFaultsPlantedInAReportAreCaught(t *testing.T) {
	s := pairStory()
	plant(t, func() *total {
		return &total{Rule: "r", Processes: s.p.group, Violations: 1, Proven: 1, Violated: 60e6, Least: 60e6, Most: 60e6}
	}, func(line *total) {
		s.checkReport(answer{span: ms(110, 250), lines: [][]byte{asLine(line)}}, withLate(s.verdicts), [][]span{s.stretches(s.p)})
	}, map[string]func(*total){
		"a report's counts are not those of the verdicts":          func(l *total) { l.Violations++ },
		"a report's counts are not those of the verdicts [proven]": func(l *total) { l.Proven-- },
		"a report's uncertain time is not that of the verdicts":    func(l *total) { l.Uncertain++ },
		"a report's estimate is outside its bounds":                func(l *total) { l.Violated++ },
		"a report's least is above the truth":                      func(l *total) { l.Least++; l.Violated++; l.Most++ },
		"a report's most is below the truth":                       func(l *total) { l.Least--; l.Violated--; l.Most-- },
		"a report's line is unknown, repeated or out of order":     func(l *total) { l.Rule = "other" },
	})
}

func TestAReportMayLackOnlyACountsWitnessesInItsUndecidedTime(t *testing.T) {
	type report struct {
		*story
		answer
		line total
	}
	const differ = "a report's counts are not those of the verdicts"
	plant(t, func() *report {
		s := newStory()
		s.addCount("r", s.towers)
		line := total{Rule: "r", Processes: names(s.towers), Violations: 1, Proven: 1, Violated: 120e6, Least: 120e6, Most: 120e6}
		return &report{s.judged(), answer{span: ms(50, 350), noted: true, undecided: ms(200, 350)}, line}
	}, func(r *report) {
		r.lines = [][]byte{asLine(r.line)}
		r.checkReport(r.answer, withLate(r.verdicts), [][]span{r.stretches(r.p)})
	}, map[string]func(*report){
		differ + " [no note]":                 func(r *report) { r.noted = false },
		differ + " [after the run]":           func(r *report) { r.settled = true },
		differ + " [a later note]":            func(r *report) { r.undecided = ms(201, 350) },
		differ + " [an earlier one]":          func(r *report) { r.line.Violations, r.line.Proven = 0, 0 },
		differ + " [one too many]":            func(r *report) { r.line.Violations = 3 },
		differ + " [it is no count]":          func(r *report) { r.p.partial = false },
		"a report's least is above the truth": func(r *report) { r.line.Least++; r.line.Violated++; r.line.Most++ },
	})
}

func TestAProofOfAnUnboundedTowerNeedsMessagesBothWays(t *testing.T) {
	const byEpsilon = "a live sender was proven by epsilon"
	plant(t, func() *story {
		s := newStory()
		a, b := s.byName["a"], s.byName["b"]
		b.index++
		a.events[2].received = []stamp{{Process: "b", Seq: 1}}
		b.events[1].received = []stamp{{Process: "a", Seq: 4}}
		s.addPairs("r", s.towers[:2], nil)
		return s.judged()
	}, func(s *story) {
		s.findPasts()
		s.check()
	}, map[string]func(*story){
		byEpsilon + " [one way]":                      func(s *story) { s.byName["a"].events[2].received = nil },
		byEpsilon + " [the other]":                    func(s *story) { s.byName["b"].events[1].received = nil },
		byEpsilon + " [a length]":                     func(s *story) { s.p.lasts = 10e6 },
		"certainty does not follow from the evidence": func(s *story) { s.verdicts[1].Certainty = "possible" },
	})
}

func TestFaultsPlantedInPastStatesAreCaught(t *testing.T) {
	s := pairStory()
	proven := func(name string, seq int) pastState { return pastState{name, "proven", []cited{s.cite(name, seq)}} }
	type states = *[]pastState
	plant(t, func() states { return &[]pastState{proven("a", 2), proven("b", 1), proven("c", 1)} }, func(l states) {
		s.checkStates(answer{span: ms(110, 110), settled: true, lines: convert(*l, asLine)})
	}, map[string]func(states){
		"a past state is missing":                       func(l states) { *l = (*l)[1:] },
		"a past state was not sent":                     func(l states) { (*l)[0].Intervals[0].State.Channel++ },
		"a past state is not the true one":              func(l states) { (*l)[0] = proven("a", 4) },
		"a past state that offsets prove is not proven": func(l states) { (*l)[0].Certainty = "possible" },
	})
}

func TestFaultsPlantedInAnExportAreCaught(t *testing.T) {
	s := pairStory()
	plant(t, func() *answer {
		return &answer{process: "a", span: ms(110, 150), lines: s.exported(2, 3)}
	}, func(a *answer) { s.checkExport(*a) }, map[string]func(*answer){
		"an export lacks events of its range [the state in force]": func(a *answer) { a.lines = s.exported(3) },
		"an export lacks events of its range [the end]":            func(a *answer) { a.lines = s.exported(2) },
		"an export has events from outside its range":              func(a *answer) { a.lines = s.exported(1, 2, 3) },
		"P1: an event changed [one is skipped]":                    func(a *answer) { a.lines = s.exported(2, 4) },
	})
}

func TestFaultsPlantedInARangeOfVerdictsAreCaught(t *testing.T) {
	s := pairStory()
	lines := convert(s.verdicts, asLine)
	plant(t, func() *answer {
		return &answer{process: "a", span: ms(250, 350), lines: lines[3:]}
	}, func(a *answer) { s.checkRange(*a, s.verdicts) }, map[string]func(*answer){
		"a range lacks a verdict [it began before]":           func(a *answer) { a.lines = lines[4:] },
		"a range lacks a verdict [it begins within]":          func(a *answer) { a.lines = lines[3:4] },
		"a range has a verdict that is not its own":           func(a *answer) { a.lines = lines[2:] },
		"a range has a verdict that is not its own [is over]": func(a *answer) { a.lines = slices.Concat(lines[1:2], lines[3:]) },
	})
}

func TestACountsWitnessThatIsOverIsCaughtInARange(t *testing.T) {
	s := newStory()
	s.addCount("r", s.towers)
	lines := convert(s.judged().verdicts, asLine)
	plant(t, func() *answer {
		return &answer{process: "a", span: ms(250, 350), lines: lines[3:]}
	}, func(a *answer) { s.checkRange(*a, s.verdicts) }, map[string]func(*answer){
		"a range has a verdict that is not its own": func(a *answer) { a.lines = slices.Concat(lines[1:2], lines[3:]) },
	})
}

func TestFaultsPlantedInABacktestAreCaught(t *testing.T) {
	plant(t, func() *story {
		s := pairStory()
		s.verdicts = s.verdicts[2:]
		return s
	}, func(s *story) { s.checkBacktest(ms(150, 350), s.verdicts) }, map[string]func(*story){
		"a backtest doubted good clocks": func(s *story) {
			v := s.verdicts[1]
			v.Status, v.Reason, v.To = "uncertain", "skew", time.UnixMilli(300)
		},
		"a backtest missed a true violation":                              func(s *story) { s.verdicts = nil },
		"P2: the states do not match":                                     func(s *story) { s.verdicts[0] = s.violated(3) },
		"a backtest's violation is repeated or outside its range":         func(s *story) { s.verdicts[0] = s.violated(2) },
		"a backtest's violation is repeated or outside its range [twice]": func(s *story) { s.verdicts[0] = s.violated(4) },
	})
}

func TestFaultsPlantedInARestoreAreCaught(t *testing.T) {
	type restored struct {
		events            [][]byte
		verdicts, resumed []*verdict
		// These answer a later cursor and a later event.
		status int
		next   int
	}
	s := pairStory()
	plant(t, func() *restored {
		return &restored{s.exported(1, 2, 3), s.verdicts[:3], s.verdicts[2:3], http.StatusConflict, 4}
	}, func(r *restored) {
		kept := slices.Repeat([]int{3}, allTowers)
		a := s.byName["a"]
		kept[a.index] = (&backup{acked: kept}).checkEvents(a, r.events)
		s.checkRestored(s.verdicts[:2], r.verdicts, r.resumed, kept)
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, fmt.Sprintf(`{"code":"conflict","processes":[{"next_seq":%d}]}`, r.next), r.status)
		}))
		defer node.Close()
		if err := checkTold(strings.TrimPrefix(node.URL, "http://"), "later", a, kept[a.index]); err != nil {
			t.Error(err)
		}
	}, map[string]func(*restored){
		"a backup lacks an acknowledged event":                           func(r *restored) { r.events = r.events[:2] },
		"a backup lacks an acknowledged event [the first]":               func(r *restored) { r.events = r.events[1:] },
		"a backup lacks a published verdict":                             func(r *restored) { r.verdicts = r.verdicts[:1] },
		"a backup is not of one moment: it cites an event that it lacks": func(r *restored) { r.verdicts = s.verdicts[:4] },
		"a cursor from before a backup resumes with a gap or a repeat":   func(r *restored) { r.resumed = s.verdicts[1:3] },
		"a cursor from after a backup was not refused":                   func(r *restored) { r.status = http.StatusOK },
		"a sender was not told where a backup ends":                      func(r *restored) { r.next++ },
	})
}

func TestAHaltPlantedInAnUpgradeIsCaught(t *testing.T) {
	plant(t, func() *story {
		s := pairStory()
		for i, v := range s.verdicts {
			v.seen = int64(i) * 1.5e9
		}
		for _, t := range s.towers {
			t.saves = []save{{1, 1e9}, {5, 2e9}}
		}
		return s
	}, func(s *story) { s.checkWentOn(ms(1, 7000), s.verdicts) }, map[string]func(*story){
		"an upgrade halted saving":   func(s *story) { s.towers[0].saves[1].at = 2.2e9 },
		"an upgrade halted verdicts": func(s *story) { s.verdicts = slices.Delete(s.verdicts, 2, 3) },
	})
}

// An upgrade is otherwise held to what is asked of any run, above all that nodes end with what the follower was told.
func TestAVerdictThatAnUpgradeLostOrChangedIsCaught(t *testing.T) {
	followed := byPredicate(pairStory().verdicts)
	plant(t, pairStory, func(s *story) { checkSame(followed, byPredicate(s.verdicts)) }, map[string]func(*story){
		"P4: a verdict was lost, repeated or changed [lost]":    func(s *story) { s.verdicts = s.verdicts[1:] },
		"P4: a verdict was lost, repeated or changed [changed]": func(s *story) { s.verdicts[1].Certainty = "possible" },
	})
}
