package verify

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// oddScene is three processes with perfect clocks, under one rule. These are the times and seqs of their odd channels:
//
//	a: 100 to 400 (2) and 400 to 500 (3); 700 to 900 (5)
//	b: 200 to 600 (2); 800 to 850 (4), and 851 to 950 (6)
//	c: 300 to 330 (2), on channel 3
func oddScene(rule thresholdRule) *checker {
	w := &workload{names: []string{"a", "b", "c"}, group: []int{0, 1, 2}, thresholds: []thresholdRule{rule}}
	c := newChecker(w, &findings{log: func(string, ...any) {}}, &timeline{}, defaultSlack, at(0))
	c.predicates = c.predicates[1:]
	for i, changes := range [][][2]int64{
		{{0, 0}, {100, 1}, {400, 5}, {500, 0}, {700, 1}, {900, 0}, {2000, 2}},
		{{0, 0}, {200, 1}, {600, 0}, {800, 1}, {850, 0}, {851, 1}, {950, 0}, {2000, 2}},
		{{0, 0}, {300, 3}, {330, 0}, {2000, 2}},
	} {
		for seq, change := range changes {
			c.add(c.processes[i], &fact{incarnation: 1, seq: uint64(seq + 1), reading: at(change[0]), at: at(change[0]), channel: int16(change[1]), state: true, exact: true}, nil)
		}
	}
	return c
}

func TestCheckerCatchesWrongVerdictsOfCountsAndStretches(t *testing.T) {
	count := thresholdRule{name: "r", over: "all", members: []int{0, 1, 2}, need: 2}
	sum, brief, lasting, long, flipping := count, count, count, count, count
	sum.summed, sum.need, brief.length, lasting.length, long.length, flipping.flips = true, 4, 40*ms, 80*ms, 200*ms, true
	of := &verdict.Predicate{Rule: "r", Processes: []string{"a", "b", "c"}, Epsilon: epsilon}
	calm := func(from, to int64) verdict.Verdict {
		return verdict.Verdict{Predicate: of, Status: verdict.Clear, From: at(from), To: at(to), Measured: true}
	}
	// cite takes a process and a seq for each interval.
	cite := func(proven bool, total float64, cited ...uint32) verdict.Verdict {
		v := verdict.Verdict{Predicate: of, Status: verdict.Violated, Proven: proven, Measured: true, Total: total}
		for ; len(cited) > 0; cited = cited[2:] {
			p := oddScene(count).processes[cited[0]]
			own := p.find(eventID{process: p.id, seq: cited[1]})
			v.From = max(v.From, own.start)
			v.Intervals = append(v.Intervals, verdict.Interval{
				Stream: event.Stream{Process: p.name, Incarnation: 1}, Seq: uint64(own.seq), Start: own.start, End: own.end, State: channelState(int(own.channel)),
			})
		}
		return v
	}
	type all = []verdict.Verdict
	first, second := cite(true, 0, 0, 2, 1, 2), cite(true, 0, 0, 5, 1, 4)
	vague := func(from, to int64) verdict.Verdict {
		v := calm(from, to)
		v.Measured = false
		return v
	}
	late := first
	late.From, late.Measured = at(230), false
	for name, c := range map[string]struct {
		rule     thresholdRule
		verdicts all
		changes  []window
		want     string
	}{
		"a right count":           {count, all{calm(0, 200), first, calm(500, 800), second, calm(900, 1000)}, nil, ""},
		"a missed count":          {count, all{calm(0, 200), first, calm(500, 1000)}, nil, "P3 though it held"},
		"a count that ends early": {count, all{calm(0, 200), first, calm(400, 800)}, nil, "P3 though it held"},
		"a count that never ends": {count, all{calm(0, 200), first, second}, nil, "P4 nothing was said"},
		"too few":                 {count, all{calm(0, 100), cite(false, 0, 0, 2)}, nil, "P2 do not match"},
		"one member twice":        {count, all{calm(0, 200), cite(false, 0, 1, 2, 1, 2)}, nil, "P2 none of another"},
		"a right sum":             {sum, all{calm(0, 300), cite(true, 4, 2, 2, 0, 2), calm(330, 1000)}, nil, ""},
		"a wrong total":           {sum, all{calm(0, 300), cite(true, 5, 2, 2, 0, 2)}, nil, "P2 do not match"},
		"a small term first":      {sum, all{calm(0, 300), cite(true, 4, 0, 2, 2, 2)}, nil, "P2 do not match"},
		"right stretches":         {lasting, all{calm(0, 200), first, calm(500, 800), cite(false, 0, 0, 5, 1, 4), calm(900, 1000)}, nil, ""},
		"proven over a break":     {lasting, all{calm(0, 200), first, calm(500, 800), second}, nil, "P2 never held for so long"},
		"too short":               {long, all{calm(0, 200), first, calm(500, 800), cite(false, 0, 0, 5, 1, 4)}, nil, "P2 over too soon"},
		"a short one is clear":    {long, all{calm(0, 200), first, calm(500, 1000)}, nil, ""},
		"a missed stretch":        {long, all{calm(0, 1000)}, nil, "P3 though it held"},
		"slow, and dated late":    {long, all{vague(0, 230), late, calm(500, 1000)}, nil, ""},
		"slow, and missed":        {long, all{vague(0, 350), vague(350, 1000)}, nil, "P3 though it held"},
		"prompt, and dated late":  {long, all{vague(0, 230), late, calm(500, 1000)}, nil, "P3 though it held"},
		"slow, and ended late":    {long, all{calm(0, 200), first, vague(540, 1000)}, nil, ""},
		"prompt, and ended late":  {long, all{calm(0, 200), first, vague(540, 1000)}, nil, "P4 nothing was said"},
		"slow, and a span lost":   {brief, all{calm(0, 200), first, vague(1400, 1450)}, nil, "P4 nothing was said"},
		"a repeated stretch":      {brief, all{calm(0, 200), first, cite(true, 0, 0, 3, 1, 2)}, nil, "P4 reported twice"},
		"by the old rules":        {flipping, all{calm(0, 200), first}, []window{{at(190), at(195)}}, "P2 do not match"},
		"while they change":       {flipping, all{calm(0, 200), first}, []window{{at(190), at(210)}}, ""},
		"not by the new rules":    {flipping, all{calm(0, 100)}, []window{{at(20), at(30)}}, "P3 though it held"},
	} {
		t.Run(name, func(t *testing.T) {
			checker := oddScene(c.rule)
			checker.changes = c.changes
			if strings.HasPrefix(name, "slow") {
				checker.towers = 1
				checker.processes[0].waits = []window{{at(200), at(400)}}
			}
			var arrivals []arrival
			for _, v := range c.verdicts {
				arrivals = append(arrivals, arrival{line: jsonl.AppendVerdict(nil, &v, "0"), at: at(1500)})
			}
			checker.round(arrivals, at(2000))
			broken := (&Result{Promises: checker.findings.outcomes()}).Broken()
			promise, phrase, _ := strings.Cut(c.want, " ")
			if c.want == "" && len(broken) > 0 || c.want != "" && (len(broken) != 1 || broken[0].Name != promise || !strings.Contains(broken[0].Evidence[0], phrase)) {
				t.Errorf("found %+v, want %q", broken, c.want)
			}
		})
	}
}
