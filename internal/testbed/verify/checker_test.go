package verify

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// at is a true time, in ms from the start of the scene.
func at(millis int64) int64 { return int64(1790000000*time.Second) + millis*int64(ms) }

// scene is a small past of three processes with perfect clocks:
//
//	a holds channel 7 from 100 to 200, 300 to 400, 500 to 600 and 700 to 800;
//	b holds it from 150 to 250 (a true violation), from 402 (after hearing through
//	c that a let go), from 603 (a near miss), and from 807 (too late).
func scene() *checker {
	w := &workload{names: []string{"a", "b", "c"}, edges: [][2]int{{0, 1}}, group: []int{0, 1, 2}}
	c := newChecker(w, &findings{log: func(string, ...any) {}}, &timeline{}, defaultSlack, at(0))
	c.predicates = c.predicates[:1]
	change := func(process int, millis int64, channel int16, heard ...towers.Heard) {
		p := c.processes[process]
		c.add(p, &fact{incarnation: 1, seq: uint64(len(p.intervals) + 1), reading: at(millis), at: at(millis), channel: channel, state: true, exact: true}, heard)
		p.acknowledge(1, uint64(len(p.intervals)))
	}
	for i, millis := range []int64{0, 100, 200, 300, 400, 500, 600, 700, 800, 1000} {
		change(0, millis, []int16{1, 7}[i%2])
	}
	change(2, 401, 3, towers.Heard{From: 0, Incarnation: 1, Seq: 5})
	for i, millis := range []int64{0, 150, 250, 402, 450, 603, 650, 807, 850} {
		var heard []towers.Heard
		if millis == 402 {
			heard = []towers.Heard{{From: 2, Incarnation: 1, Seq: 1}}
		}
		change(1, millis, []int16{2, 7}[i%2], heard...)
	}
	change(1, 1000, 2)
	return c
}

func TestCheckerCatchesWrongVerdicts(t *testing.T) {
	pair := &verdict.Predicate{Rule: pairRule, Processes: []string{"a", "b"}, Epsilon: epsilon}
	clearSpan := func(from, to int64) verdict.Verdict {
		return verdict.Verdict{Predicate: pair, Status: verdict.Clear, From: at(from), To: at(to), Measured: true}
	}
	violation := func(proven bool, seqs ...uint32) verdict.Verdict {
		v := verdict.Verdict{Predicate: pair, Status: verdict.Violated, Proven: proven, Measured: true}
		for i, p := range scene().processes[:2] {
			own := p.find(eventID{process: p.id, seq: seqs[i]})
			v.From = max(v.From, own.start)
			v.Intervals = append(v.Intervals, verdict.Interval{
				Stream: event.Stream{Process: p.name, Incarnation: 1}, Seq: uint64(own.seq), Start: own.start, End: own.end, State: channelState(int(own.channel)),
			})
		}
		return v
	}
	opening := []verdict.Verdict{clearSpan(0, 150), violation(true, 2, 2)}
	then := func(more ...verdict.Verdict) []verdict.Verdict { return slices.Concat(opening, more) }
	widened, doubt := violation(false, 6, 6), clearSpan(200, 1000)
	widened.Predicate = &verdict.Predicate{Rule: pairRule, Processes: pair.Processes, Epsilon: 2 * epsilon}
	doubt.Status, doubt.Reason = verdict.Uncertain, verdict.Skew
	handedOver := func(v verdict.Verdict) verdict.Verdict {
		v.Predicate = &verdict.Predicate{Rule: pairRule + "/via/handover-7", Processes: pair.Processes, Epsilon: epsilon}
		return v
	}
	behind := func(more ...verdict.Verdict) []verdict.Verdict { return append(then(clearSpan(200, 604)), more...) }
	datedApart := func(millis int64) verdict.Verdict {
		return verdict.Verdict{Predicate: pair, Status: verdict.Uncertain, Reason: verdict.Gap, From: at(604), To: at(millis), Message: verdict.DatedApart}
	}
	nearMiss, restated, relayed := violation(false, 6, 6), violation(false, 6, 6), violation(false, 6, 6)
	restated.From = at(604)
	relayed.Predicate = &verdict.Predicate{Rule: pairRule + "/via/c", Processes: pair.Processes, Epsilon: epsilon}
	datedLate := func(millis int64) []verdict.Verdict {
		v, before := violation(true, 2, 2), clearSpan(0, millis)
		v.From, before.Measured = at(millis), false
		return []verdict.Verdict{before, v, clearSpan(millis+1, 603), violation(false, 6, 6), clearSpan(604, 1000)}
	}

	for name, c := range map[string]struct {
		verdicts []verdict.Verdict
		now      int64
		want     string
	}{
		"right":                  {then(clearSpan(200, 603), violation(false, 6, 6), clearSpan(604, 1000)), 1000, ""},
		"missed":                 {[]verdict.Verdict{clearSpan(0, 1000)}, 1000, "P3 never reported"},
		"clear while it held":    {then(clearSpan(170, 1000)), 1000, "P3 while it held"},
		"late":                   {opening, 10200, "P3 is decided only up to"},
		"ordered by a relay":     {then(violation(false, 4, 4)), 1000, "P2 messages show"},
		"proven without truth":   {then(violation(true, 6, 6)), 1000, "P2 did not happen"},
		"beyond epsilon":         {then(violation(false, 8, 8)), 1000, "P2 more than epsilon"},
		"states that differ":     {then(violation(false, 3, 2)), 1000, "P2 do not match"},
		"repeated":               {then(violation(true, 2, 2)), 1000, "P4 reported twice"},
		"retracted":              {then(clearSpan(200, 700), violation(false, 6, 6)), 1000, "P4 retracts"},
		"lost":                   {then(clearSpan(200, 300), clearSpan(400, 1000)), 1000, "P4 nothing was said"},
		"epsilon changed":        {then(widened), 1000, "P5 epsilon changed"},
		"prompt, and dated late": {datedLate(230), 1000, "P5 labelled"},
		"slow, and dated late":   {datedLate(230), 1000, ""},
		"slow, and far too late": {datedLate(260), 1000, "P5 labelled"},
		"slow, and missed":       {[]verdict.Verdict{clearSpan(0, 1000)}, 1000, "P3 never reported"},
		"relayed, never doubted": {behind(relayed), 1000, "P2 no uncertain span"},
		"handover, new":          {behind(handedOver(nearMiss)), 1000, ""},
		"handover, restated":     {behind(handedOver(nearMiss), restated), 1000, ""},
		"handover, thrice":       {behind(handedOver(nearMiss), restated, restated), 1000, "P4 reported twice"},
		"handover, twice":        {behind(handedOver(nearMiss), handedOver(nearMiss)), 1000, "P4 again at a handover"},
		"handover, a repeat":     {behind(handedOver(violation(true, 2, 2))), 1000, "P4 again at a handover"},
		"handover, ordered":      {behind(handedOver(violation(false, 4, 4))), 1000, "P2 messages show"},
		"handover, false proof":  {behind(handedOver(violation(true, 6, 6))), 1000, "P2 did not happen"},
		"handover, dated apart":  {behind(datedApart(605), clearSpan(605, 1000)), 1000, ""},
		"handover, far apart":    {behind(datedApart(700), clearSpan(700, 1000)), 1000, "P3 every state was sent"},
		"healthy clocks doubted": {then(doubt), 1000, "P5 healthy clocks"},
	} {
		t.Run(name, func(t *testing.T) {
			checker := scene()
			var arrivals []arrival
			for _, v := range c.verdicts {
				arrivals = append(arrivals, arrival{line: jsonl.AppendVerdict(nil, &v, "0"), at: at(1000)})
			}
			if strings.HasPrefix(name, "slow") {
				checker.towers, checker.processes[1].waits = 2, []window{{at(150), at(200)}}
			}
			// A round may end between any two verdicts.
			for i := range arrivals {
				checker.round(arrivals[i:i+1], at(1000))
			}
			checker.round(nil, at(c.now))
			broken := (&Result{Promises: checker.findings.outcomes()}).Broken()
			promise, phrase, _ := strings.Cut(c.want, " ")
			if c.want == "" && len(broken) > 0 || c.want != "" && (len(broken) != 1 || broken[0].Name != promise || !strings.Contains(broken[0].Evidence[0], phrase)) {
				t.Errorf("found %+v, want %q", broken, c.want)
			}
		})
	}
}

func TestNoDriftExcusesAFalseProof(t *testing.T) {
	for _, drift := range []time.Duration{0, 2 * epsilon} {
		c := scene()
		c.periods = periods{{window{at(0), at(1000)}, drifting, 0}}
		p, pair := c.predicates[0], citation{{process: 0, seq: 6}, {process: 1, seq: 6}}
		c.processes[0].find(pair[0]).end += int64(drift)
		a := &arrival{Verdict: &verdict.Verdict{Status: verdict.Violated, Proven: true}}
		p.accept(a, pair, p.judge(a, pair), 0, 1)
		if !c.findings.anyBroken() {
			t.Errorf("with a drift of %v it found nothing", drift)
		}
	}
}

func TestALargeSlackExcusesSkewOnlyNearAnOutage(t *testing.T) {
	c := scene()
	c.slack, c.towers = 10*int64(defaultSlack), 3
	c.periods = periods{{window{at(0), at(0)}, returning, 2}}
	if p := c.predicates[0]; !p.mayLookSkewed(at(1000)) || p.mayLookSkewed(at(60_000)) {
		t.Error("two towers should look skewed only soon after a node came or went")
	}
}

func TestTheTimeBeforeAFirstStateIsUnknown(t *testing.T) {
	r := newRecord([]string{"a", "b"}, nil)
	for i, p := range r.processes {
		r.add(p, &fact{incarnation: 1, seq: 1, reading: at(0), at: at(0), state: i == 1, exact: true}, nil)
		r.add(p, &fact{incarnation: 1, seq: 2, reading: at(1), at: at(1), state: true, exact: true}, nil)
	}
	if a, b := r.processes[0].unknown, r.processes[1].unknown; !slices.Equal(a, []window{{at(0), at(1)}}) || b != nil {
		t.Errorf("a was unknown for %v, and b for %v", a, b)
	}
}

func TestRecordForgetsWhatIsSettled(t *testing.T) {
	c := scene()
	c.predicates[0].progress, c.predicates[0].swept = at(60_000), at(60_000)
	c.now = at(60_000)
	c.forget()
	for _, p := range c.processes {
		if len(p.intervals) != 1 {
			t.Errorf("%s still has %d intervals, want only its open one", p.name, len(p.intervals))
		}
	}
}

func TestScheduleFollowsFromTheSeedAndHasEveryFault(t *testing.T) {
	c := Config{Seed: 7, Towers: 30, Nodes: 3, Duration: 5 * time.Minute}
	plan := c.plan()
	same := func(a, b Episode) bool { return a.Rest == b.Rest && slices.Equal(a.Faults, b.Faults) }
	if !slices.EqualFunc(plan, c.plan(), same) {
		t.Error("one seed gave two schedules")
	}
	for _, name := range Kinds() {
		if c.usable(name) == nil && !slices.ContainsFunc(plan, func(e Episode) bool { return e.Faults[0].Kind == name }) {
			t.Errorf("%s is never drawn", name)
		}
	}
	if c.Seed++; slices.EqualFunc(plan, c.plan(), same) {
		t.Error("two seeds gave one schedule")
	}
}

func TestARunUpgradesHoweverShortItIs(t *testing.T) {
	r := run{config: Config{Towers: 30, Nodes: 3, Duration: time.Second, UpgradeTo: "next"}, timed: true, members: 3}
	plan := r.config.plan()
	if !plan[0].upgrades() || r.tooLateFor(plan[0], time.Minute) || !r.tooLateFor(plan[1], time.Minute) {
		t.Errorf("of %v, just the upgrade must run once the time is up", plan)
	}
}

func TestViolationsFromBeforeTheCheckerStartedAreOwedOnlyOnceDecided(t *testing.T) {
	c := scene()
	c.predicates[0].progress = at(900)
	if c.round(nil, at(1000)); c.findings.anyBroken() {
		t.Errorf("before any verdict it found %+v", c.findings.outcomes())
	}
	v := verdict.Verdict{Predicate: &verdict.Predicate{Rule: pairRule, Processes: []string{"a", "b"}}, Status: verdict.Clear, From: at(0), To: at(500)}
	if c.round([]arrival{{line: jsonl.AppendVerdict(nil, &v, "0"), at: at(1100)}}, at(1100)); !c.findings.anyBroken() {
		t.Error("a violation in a clear span went unnoticed")
	}
}
