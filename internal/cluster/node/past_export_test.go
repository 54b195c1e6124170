package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const reignSeconds = 30

func tenth(n int) int64 { return origin + int64(n)*1e8 }

// reigns tells of a group whose members join, lead, lose events and leave, each at its own tenth of a second.
// It returns their events, and for each tenth whether somebody truly led. One whose events are lost does.
func reigns(group string, r *rand.Rand) (events string, led []bool) {
	led = make([]bool, 10*reignSeconds+10)
	for member := range 4 {
		first, last := r.IntN(12), reignSeconds-r.IntN(16)
		if member == 0 {
			first, last = 0, reignSeconds
		}
		leads, seq, lost := false, 0, false
		for s := first; s <= last; s++ {
			rest, at := "", 10*s+member
			if lost {
				rest = `,"gap":true`
			}
			if s == first || lost || r.IntN(7) == 0 {
				leads = member > 0 && r.IntN(2) == 0
				rest += fmt.Sprintf(`,"state":{"leader":%t}`, leads)
			}
			seq++
			events += fmt.Sprintf(`{"process":"%s-%d","seq":%d,"time":%d,"last":%t%s}`+"\n", group, member, seq, tenth(at), s == last, rest)
			if lost = member > 0 && s+5 < last && r.IntN(10) == 0; lost {
				s += 4
			}
			for n := at; n < 10*(s+1)+member && s < last; n++ {
				led[n] = led[n] || leads || lost && n > at
			}
		}
	}
	return events, led
}

func faultOfReign(v *verdict.Verdict, led []bool, from int) string {
	if v.Status != verdict.Violated {
		return ""
	}
	begins := max(int((v.From-origin+5e7)/1e8), from)
	if led[begins] {
		return fmt.Sprintf("somebody led at %d, and %q is violated", begins, v.Rule)
	}
	first, end := begins, begins
	for first > 0 && !led[first-1] {
		first--
	}
	for end < len(led) && !led[end] {
		end++
	}
	if v.Proven && v.Rule == "long" && end-first < 30 {
		return fmt.Sprintf("nobody led only from %d to %d, and 3 s are proven", first, end)
	}
	return ""
}

func TestACheckOfAnExportByTimeReportsWhatHeldInThatTime(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	var truths [][]bool
	for seed := range uint64(6) {
		events, led := reigns(fmt.Sprint("g", seed), rand.New(rand.NewPCG(seed, 1)))
		m.send(events)
		truths = append(truths, led)
	}
	for from := 15; from < 10*reignSeconds-30; from += 20 {
		to := from + 20
		export := strings.Join(m.ask("/v1/events", past.Between(tenth(from), tenth(to))).lines, "\n")
		for seed, led := range truths {
			set := parseRules(t, fmt.Sprintf(`{epsilon: 5ms, rules: [{name: once, over: all, processes: [g%d-*], when: "!p.leader"},
				{name: long, over: all, processes: [g%[1]d-*], when: "!p.leader", for: 3s}]}`, seed))
			reported := false
			_, err := check.Run(t.Context(), set, strings.NewReader(export), func(v *verdict.Verdict) {
				reported = reported || v.Rule == "once" && v.Status != verdict.Clear
				if fault := faultOfReign(v, led, from); fault != "" {
					t.Errorf("seed %d, from %d: %s", seed, from, fault)
				}
			})
			if err != nil {
				t.Fatalf("seed %d, from %d: %v", seed, from, err)
			}
			if !reported && slices.Contains(led[from:from+10], false) {
				t.Errorf("seed %d, from %d: nobody led, and all is clear", seed, from)
			}
		}
	}
}

func TestAnExportWithNoEventInItsRangeIsNotClearOfWhatBeganBefore(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	for i, process := range []string{"t0", "t1"} {
		for seq, state := range []string{fmt.Sprintf(`,"state":{"channel":%d}`, 7*i), strings.Repeat(`,"state":{"channel":7}`, 1-i), ""} {
			m.send(fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d%s}`, process, seq+1, tenth(50*seq+3*i), state))
		}
	}
	export := strings.Join(m.ask("/v1/events", past.Between(tenth(60), tenth(80))).lines, "\n")
	for _, rule := range rulesOfEachKind {
		set := parseRules(t, "{epsilon: 5ms, rules: [{name: r, processes: [t*], over: "+rule+"}]}")
		if found, err := check.Run(t.Context(), set, strings.NewReader(export), func(*verdict.Verdict) {}); err != nil || found.Proven+found.Possible+found.Uncertain == 0 {
			t.Errorf("%s gives %+v, %v", rule, found, err)
		}
	}
}

var rulesOfEachKind = []string{
	"pairs, when: a.channel == b.channel", "pairs, for: 2s, when: a.channel == b.channel",
	"all, when: p.channel == 7", "all, for: 2s, when: p.channel == 7", "all, at_least: 2, when: p.channel == 7",
}

func TestAnExportBetweenTwoHeartbeatsKeepsAStandingViolation(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	m.send(steadily("t0", 1, 9, 7) + steadily("t1", 1, 9, 7))
	export := strings.Join(m.ask("/v1/events", past.Between(tenth(53), tenth(56))).lines, "\n")
	for _, rule := range rulesOfEachKind {
		set := parseRules(t, "{epsilon: 5ms, rules: [{name: r, processes: [t*], over: "+rule+"}]}")
		if found, err := check.Run(t.Context(), set, strings.NewReader(export), func(*verdict.Verdict) {}); err != nil || found.Proven+found.Possible != 1 {
			t.Errorf("%s gives %+v, %v", rule, found, err)
		}
	}
}

func TestTheMembersThatAnExportLacksBeforeItsRangeMakeNothingUp(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	m.send(steadily("t0", 1, 60, 7))
	for _, process := range []string{"t1", "t2"} {
		m.send(steadily(process, 1, 39, 1))
		for _, change := range []struct{ from, to, channel int }{{40, 41, 7}, {42, 60, 1}} {
			m.send(fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d}}`+"\n", process, change.from, second(change.from), change.channel) +
				steadily(process, change.from+1, change.to, 0))
		}
	}
	export := strings.Join(m.ask("/v1/events", past.Between(tenth(401), second(50))).lines, "\n")
	for rule, doubts := range map[string]int{
		"processes: [t*], size: 3, for: 20s, when: p.channel == 7": 1, "processes: [t*], for: 20s, when: p.channel == 7": 1,
		"processes: [t0, t1, t2], sum: p.channel, above: 50": 0, "processes: [t*], size: 3, at_least: 2, when: p.channel == 9": 0,
	} {
		set := parseRules(t, "{epsilon: 5ms, rules: [{name: r, over: all, "+rule+"}]}")
		if found, err := check.Run(t.Context(), set, strings.NewReader(export), func(*verdict.Verdict) {}); err != nil || found.Proven+found.Possible != 0 || found.Uncertain != doubts {
			t.Errorf("%s gives %+v, %v", rule, found, err)
		}
	}
}
