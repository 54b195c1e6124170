package shard

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

var takeovers = flag.Uint64("takeovers", 4, "how many seeds each story of a takeover from the old judge has")

func newBatchedMemberOn(t *testing.T, judge Judge) *member {
	t.Helper()
	m := newMemberOn(t, judge)
	m.batched = true
	return m
}

// A script is a log that any release's leader can follow.
type script struct {
	acts   []scriptAct
	retain time.Duration
	disk   uint64
	now    int64
}

// scriptAct is an entry. With no items, it is a tick or a batch of the verdicts so far.
type scriptAct struct {
	fill  func(*entry.Builder)
	saves bool
}

func newScript(tb testing.TB, source string) *script {
	tb.Helper()
	s := &script{now: storyStart}
	s.rules(tb, 1, source, 0)
	s.tick()
	return s
}

func (s *script) rules(tb testing.TB, version uint64, source string, from int64) {
	tb.Helper()
	set, err := rules.Parse([]byte(source), "")
	if err != nil {
		tb.Fatal(err)
	}
	s.write(func(b *entry.Builder) { b.Rules(entry.Rules{Version: version, Source: set.Marshal(), From: from}) })
}

func (s *script) write(fill func(*entry.Builder)) { s.acts = append(s.acts, scriptAct{fill: fill}) }
func (s *script) save()                           { s.acts = append(s.acts, scriptAct{saves: true}) }
func (s *script) frame(f event.Frame)             { s.write(func(b *entry.Builder) { b.Frame(&f, 0, nil) }) }

func (s *script) tick() {
	s.now += int64(storyBeat)
	s.acts = append(s.acts, scriptAct{})
}

func (s *script) entry(act scriptAct, admitted entry.Admitted) []byte {
	var b entry.Builder
	if b.Start(entry.ID{Origin: 1}); act.fill != nil {
		act.fill(&b)
	} else {
		b.Admitted(admitted)
		b.Tick(entry.Tick{Elapsed: storyBeat, Retain: s.retain, Disk: s.disk})
	}
	return b.Bytes()
}

// onFifth has the fifth release lead up to an act, with a checkpoint after another. A member of this release then rehearses from that.
// Another rehearses it all, and passes on the verdicts as they are saved.
func (s *script) onFifth(t *testing.T, checkpoint, killed int, read func(*verdict.Verdict)) *member {
	t.Helper()
	return s.onRelease(t, released.Fifth, checkpoint, killed, read)
}

func (s *script) onRelease(t *testing.T, release string, checkpoint, killed int, read func(*verdict.Verdict)) *member {
	t.Helper()
	m, reader := newBatchedMemberOn(t, CoreJudge), newBatchedMemberOn(t, CoreJudge)
	for i, act := range s.acts[:killed] {
		var data []byte
		if !act.saves {
			data = s.entry(act, entry.Admitted{Judge: BridgeJudge, Through: uint64(i)})
		}
		m.record(data)
	}
	m.record(s.entry(scriptAct{}, entry.Admitted{Judge: BridgeJudge, Through: uint64(killed)}))
	m.openReplayed(m.replayOn(release, replay{SaveAt: uint64(checkpoint), Leads: release != released.Fifth}))
	reader.config.Judge.Rests = func(uint64) bool { return true }
	for index := range m.index {
		seen := reader.Verdicts().Released()
		reader.take(m.log.entries[index+1])
		reader.eachReleased(seen, read)
	}
	got, want := m.released(), reader.released()
	if n := min(len(got), len(want)); !slices.Equal(got[len(got)-n:], want[len(want)-n:]) || s.retain == 0 && len(got) != len(want) {
		t.Fatal("the rehearsal has other verdicts or cursors than were saved")
	}
	return m
}

func (m *member) eachReleased(after uint64, read func(*verdict.Verdict)) {
	spell := func(g *verdict.GroupClear) { g.Each(func(*verdict.Predicate) bool { return true }, read) }
	m.must(m.Verdicts().Each(after, m.Verdicts().Released(), read, spell))
}

// lead has a member lead from an act on, and passes on its verdicts before they can expire. It is handed the shard, if need be.
func (s *script) lead(m *member, from int, read func(*verdict.Verdict)) {
	seen := m.Verdicts().Released()
	if m.Succession().Role == Rehearsing {
		m.take(m.handover())
	}
	for _, act := range s.acts[from:] {
		if act.saves {
			m.saveAll()
			m.eachReleased(seen, read)
			seen = m.Verdicts().Released()
			continue
		}
		m.take(s.entry(act, m.Admitted()))
		if got := m.outcome.Results; m.Succession().Role != Judging || len(got) > 0 && got[0].Status != admission.Saved {
			m.Fatalf("entry %d has the results %v, and the machine stands at %+v", m.index, got, m.Succession())
		}
	}
}

// A takeoverCase is a rule, and how its processes behave.
type takeoverCase struct {
	rule      string
	processes int
	channels  uint64
	// calm is the odds against a change in a beat.
	calm int
	// atLeast, for a rule over all, is how many members on channel 0 break it.
	atLeast int
}

// A takeoverStory has processes that pause and then send their backlogs, or die or end and then start again.
type takeoverStory struct {
	*script
	takeoverCase
	random  *rand.Rand
	senders map[string]*event.Event
	group   []string
	mortal  bool
	// blurred gives the clocks bounds of some width, within which two judges date an event differently.
	blurred bool
	away    map[string]int
	dead    map[string]bool
	backlog map[string][]event.Frame
	// zero has the times in which each process was surely on channel 0.
	zero map[string][]event.Range
	// The old judge saves a checkpoint after one act, and is killed after another. All is published up to a time.
	checkpoint, killed int
	killedAt, until    int64
}

const mostBlur = int64(40 * time.Microsecond)

func (s *takeoverStory) beat() {
	for i, process := range s.group {
		if s.away[process]--; s.away[process] > 0 && s.dead[process] {
			continue
		}
		// Changes are many epsilons apart, so that both judges order them alike.
		s.change(process, s.now+int64(i)*int64(storyBeat)/int64(len(s.group)))
		if s.away[process] <= 0 || s.dead[process] {
			s.flush(process)
		}
	}
	if process := s.group[s.random.IntN(len(s.group))]; s.random.IntN(60) == 0 && s.away[process] < 0 {
		s.away[process] = s.random.IntN(150)
		if s.mortal {
			s.dead[process] = true
		}
	}
	if s.tick(); s.random.IntN(3) == 0 {
		s.save()
	}
}

func (s *takeoverStory) change(process string, now int64) {
	ev := s.senders[process]
	if ev == nil || s.dead[process] {
		ev = &event.Event{Stream: event.Stream{Process: process, Incarnation: uint64(now)}}
		s.senders[process], s.dead[process] = ev, false
	}
	if n := len(s.zero[process]) - 1; n >= 0 && ev.Seq > 0 && s.zero[process][n].Hi == ev.Time && ev.State.Equal(channelState(0)) {
		s.zero[process][n].Hi = now
	}
	ev.Seq, ev.Time = ev.Seq+1, now
	if ev.HasState = ev.Seq == 1 || s.random.IntN(s.calm) == 0; ev.HasState {
		ev.State = channelState(s.random.Uint64N(s.channels))
	}
	if ev.HasState && ev.State.Equal(channelState(0)) {
		s.zero[process] = append(s.zero[process], event.Range{Lo: now, Hi: now})
	}
	if ev.Last = s.mortal && s.random.IntN(400) == 0; ev.Last {
		s.away[process], s.dead[process] = s.random.IntN(100), true
	}
	var encoder event.Encoder
	encoder.Add(ev)
	f := encoder.Cut(nil)
	f.Measured = event.Measurement{N: 1, Bounds: [event.MaxBounds]event.Bound{{Ref: 1}}}
	if s.blurred {
		bound := &f.Measured.Bounds[0]
		bound.Lo, bound.Hi = -s.random.Int64N(mostBlur), s.random.Int64N(mostBlur)
		f.Measured.Estimate, f.Measured.Estimated = bound.Lo+s.random.Int64N(bound.Hi-bound.Lo+1), true
	}
	s.backlog[process] = append(s.backlog[process], f)
}

func channelState(channel uint64) event.State {
	state, _ := event.NewState(event.Field{Name: "channel", Value: event.Value{Kind: event.Int, Bits: channel}})
	return state
}

func (s *takeoverStory) flush(process string) {
	for _, f := range s.backlog[process] {
		s.frame(f)
	}
	s.backlog[process] = nil
}

func (s *takeoverStory) play(beats int) {
	for range beats {
		s.beat()
	}
}

// followed is what a reader of the verdicts has seen.
type followed struct {
	// violations counts them by their rules, without any late name, and their intervals. dates has each one's.
	violations map[string]int
	dates      []int64
	clear      []event.Range
	// ends has how far each predicate has come, and holes where its verdicts overlap or do not meet.
	ends  map[string]predicateEnd
	holes []string
	// endings counts the verdicts that end each.
	endings map[string]int
}

type predicateEnd struct {
	at   int64
	open bool
}

func newFollowed() *followed {
	return &followed{violations: map[string]int{}, ends: map[string]predicateEnd{}, endings: map[string]int{}}
}

func (s *followed) note(v *verdict.Verdict) {
	rule, _, late := strings.Cut(v.Rule, verdict.Via)
	if v.Status == verdict.Violated {
		var cites []string
		for _, in := range v.Intervals {
			cites = append(cites, fmt.Sprint(in.Process, "/", time.Duration(int64(in.Incarnation)-storyStart), "/", in.Seq))
		}
		slices.Sort(cites)
		s.violations[fmt.Sprint(rule, cites)]++
		s.dates = append(s.dates, v.From)
	}
	if late {
		return
	}
	name := fmt.Sprint(rule, v.Processes)
	if before, known := s.ends[name]; known && (v.From < before.at || v.From > before.at && !before.open) {
		s.holes = append(s.holes, fmt.Sprintf("%s goes from %v to %v", name, time.Duration(before.at-storyStart), time.Duration(v.From-storyStart)))
	}
	s.ends[name] = predicateEnd{max(v.From, v.To), v.Status == verdict.Violated || v.Ended}
	if v.Ended {
		s.endings[name]++
	}
	if v.Status == verdict.Clear {
		s.clear = append(s.clear, event.Range{Lo: v.From, Hi: v.To})
	}
}

func (c takeoverCase) story(t *testing.T, seed uint64, blurred bool) *takeoverStory {
	t.Helper()
	random, mortal := rand.New(rand.NewPCG(seed, 3)), seed%2 == 1
	source := "{epsilon: 100us, topology: [[p0, p1], [p1, p2], [p2, p3], [p3, p4], [p4, p0]], rules: [{name: r, " + c.rule + "}]}"
	if mortal {
		source = strings.Replace(source, "{", "{max_silence: 6001ms, ", 1)
	}
	s := &takeoverStory{
		script: newScript(t, source), takeoverCase: c, random: random, group: numbered("p", c.processes), mortal: mortal, senders: map[string]*event.Event{},
		away: map[string]int{}, dead: map[string]bool{}, backlog: map[string][]event.Frame{}, zero: map[string][]event.Range{},
	}
	if s.blurred = blurred; seed%4 >= 2 {
		s.retain = 2 * time.Second
	}
	if s.play(random.IntN(250)); random.IntN(3) == 0 {
		s.rules(t, 2, strings.Replace(source, "name: r", "name: q", 1), s.now+int64(time.Second))
		s.play(random.IntN(50))
	}
	s.checkpoint = len(s.acts)
	s.play(random.IntN(60))
	s.killed, s.killedAt = len(s.acts), s.now
	s.play(160)
	s.until = s.now
	for range 120 {
		clear(s.away)
		s.beat()
	}
	s.save()
	return s
}

func TestTheNewJudgeTakesOverFromAnyCheckpointOfTheFifthRelease(t *testing.T) {
	t.Parallel()
	testTakeoversFrom(t, released.Fifth)
}

func TestTheNewJudgeTakesOverFromAnyCheckpointOfTheSixthRelease(t *testing.T) {
	t.Parallel()
	testTakeoversFrom(t, released.Sixth)
}

func testTakeoversFrom(t *testing.T, release string) {
	const same = "when: a.channel == b.channel"
	for name, c := range map[string]takeoverCase{
		"neighbours":     {"over: neighbours, " + same, 5, 3, 3, 0},
		"long states":    {"over: neighbours, " + same, 5, 2, 150, 0},
		"for":            {"over: neighbours, for: 1510ms, " + same, 5, 2, 60, 0},
		"pairs":          {"over: pairs, processes: [p*], " + same, 4, 4, 2, 0},
		"quiet pairs":    {"over: pairs, processes: [p*], " + same, 20, 400, 5, 0},
		"a large group":  {"over: pairs, processes: [p*], " + same, 66, 4000, 20, 0},
		"all":            {"over: all, processes: [p0, p1, p2], when: p.channel == 0", 3, 2, 5, 3},
		"all of a group": {"over: all, processes: [p*], when: p.channel == 0", 3, 2, 40, 3},
		"a count":        {"over: all, processes: [p*], at_least: 3, when: p.channel == 0", 4, 3, 20, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *takeovers {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					s, got, old, young := c.story(t, seed, false), newFollowed(), newFollowed(), newFollowed()
					m := s.onRelease(t, release, s.checkpoint, s.killed, got.note)
					s.lead(m, s.killed, got.note)
					whole := s.onRelease(t, release, len(s.acts), len(s.acts), old.note)
					if s.retain == 0 {
						m.wantsTheSealsOf(t, whole, s.killedAt)
					}
					born := newBatchedMemberOn(t, CoreJudge)
					s.lead(born, 0, young.note)
					m.wantsThePastOf(t, born, past.Between(storyStart, s.until))
					s.compare(t, got, old, young)
					if totals, _ := m.totals(past.Always); c.atLeast == 0 && totals[past.Violations] != int64(len(got.dates)) {
						t.Errorf("of %d violations, the totals are %v", len(got.dates), totals)
					}
				})
			}
		})
	}
}

func TestATakeoverJoinsTheVerdictsOfJudgesThatDateEventsApart(t *testing.T) {
	t.Parallel()
	const same = "when: a.channel == b.channel"
	for name, c := range map[string]takeoverCase{
		"neighbours":  {"over: neighbours, " + same, 5, 3, 3, 0},
		"long states": {"over: neighbours, " + same, 5, 2, 150, 0},
		"for":         {"over: neighbours, for: 1510ms, " + same, 5, 2, 60, 0},
		"pairs":       {"over: pairs, processes: [p*], " + same, 4, 4, 2, 0},
		"a count":     {"over: all, processes: [p*], at_least: 3, when: p.channel == 0", 4, 3, 20, 3},
	} {
		for seed := range *takeovers {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				s, got, old, young := c.story(t, 4+seed, true), newFollowed(), newFollowed(), newFollowed()
				s.lead(s.onFifth(t, s.checkpoint, s.killed, got.note), s.killed, got.note)
				s.onFifth(t, len(s.acts), len(s.acts), old.note)
				s.lead(newBatchedMemberOn(t, CoreJudge), 0, young.note)
				s.compare(t, got, old, young)
			})
		}
	}
}

func (m *member) wantsTheSealsOf(t *testing.T, other *member, before int64) (seals int) {
	t.Helper()
	for _, process := range other.Processes() {
		for _, lapse := range other.Lapses(process) {
			if seals++; lapse.Until < before && !slices.Contains(m.Lapses(process), lapse) {
				t.Errorf("%s has the lapses %v, and not %v", process, m.Lapses(process), lapse)
			}
		}
	}
	return seals
}

func TestASealFromAfterTheLastOldCheckpointStaysInHistory(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// p1 is silent for some beats, and then sends as an incarnation. The shard is handed over just before that, or later.
		beats       int
		incarnation uint64
		justBefore  bool
		seals       int
	}{
		"back before the handover": {90, 2, false, 1},
		"back before its tick":     {90, 2, true, 1},
		"restarted in time":        {50, 2, false, 0},
		"paused":                   {50, 1, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, "{epsilon: 100us, max_silence: 6001ms, rules: [{name: r, over: all, processes: [p*], at_least: 2, when: p.channel == 0}]}")
			var seq uint64
			beat := func(beats int) {
				for range beats {
					seq++
					s.send("p0", seq, s.now, 0)
					s.tick()
				}
			}
			s.send("p1", 1, s.now, 1)
			checkpoint := len(s.acts)
			beat(c.beats)
			killed := len(s.acts)
			s.sendAs(event.Stream{Process: "p1", Incarnation: c.incarnation}, 3-c.incarnation, s.now, 1)
			if beat(3); !c.justBefore {
				killed = len(s.acts)
			}
			beat(3)
			ignore := func(*verdict.Verdict) {}
			m := s.onFifth(t, checkpoint, killed, ignore)
			s.lead(m, killed, ignore)
			m.restart()
			if old := m.wantsTheSealsOf(t, s.onFifth(t, len(s.acts), len(s.acts), ignore), s.now); old != c.seals || len(m.Lapses("p1")) != old {
				t.Errorf("the old judge has %d seals, and its heir %v", old, m.Lapses("p1"))
			}
		})
	}
}

// compare allows what either judge says by itself. A rule over all has many witnesses, so it is held to the true times instead.
func (s *takeoverStory) compare(t *testing.T, got, old, young *followed) {
	t.Helper()
	all := maps.Clone(got.violations)
	maps.Copy(all, old.violations)
	// One that stands is reported anew if its verdict has expired, and its events begin just where it was judged to.
	mayRepeat := s.retain > 0
	for name := range all {
		n, a, b := got.violations[name], old.violations[name], young.violations[name]
		if mayRepeat && n == max(a, b, 1)+1 {
			mayRepeat = false
		} else if n < min(a, b) && s.atLeast == 0 || n > max(a, b, 1) {
			t.Errorf("%s is published %d times; the old judge alone does so %d times, and the new %d", name, n, a, b)
		}
	}
	if sum, least := got.clearTime(s.until), min(old.clearTime(s.until), young.clearTime(s.until)); sum < least-least/20 {
		t.Errorf("%v are clear, and under one judge at least %v", sum, least)
	}
	if len(got.holes) > len(old.holes)+len(young.holes) {
		t.Errorf("verdicts do not meet: %q", got.holes)
	}
	for name, n := range got.endings {
		// A rehearsal does not know whom the old judge seals in its time, and so may end that one's pairs again.
		// So may a judge that dates an end a little later.
		if !s.mortal && !s.blurred && n > max(old.endings[name], young.endings[name]) {
			t.Errorf("%s ends %d times; under the old judge %d times, and the new %d", name, n, old.endings[name], young.endings[name])
		}
	}
	const slack = int64(time.Millisecond)
	for _, held := range s.trulyViolated() {
		from, to := time.Duration(held.Lo-storyStart), time.Duration(held.Hi-storyStart)
		if slices.ContainsFunc(got.clear, func(r event.Range) bool { return max(r.Lo, held.Lo+slack) < min(r.Hi, held.Hi-slack) }) {
			t.Errorf("the violation from %v to %v is in clear time", from, to)
		}
		reports := func(s *followed) bool {
			return slices.ContainsFunc(s.dates, func(at int64) bool { return held.Lo-slack <= at && at < held.Hi })
		}
		if held.Hi < s.until && !reports(got) && reports(old) && reports(young) {
			t.Errorf("the violation from %v to %v is not reported", from, to)
		}
	}
}

func (s *followed) clearTime(until int64) (sum time.Duration) {
	for _, r := range s.clear {
		sum += time.Duration(max(min(r.Hi, until)-r.Lo, 0))
	}
	return sum
}

// trulyViolated lists the times in which enough members were on channel 0.
func (s *takeoverStory) trulyViolated() (times []event.Range) {
	steps := map[int64]int{}
	for _, all := range s.zero {
		for _, r := range all {
			steps[r.Lo]++
			steps[r.Hi]--
		}
	}
	count := 0
	for _, at := range slices.Sorted(maps.Keys(steps)) {
		was := count >= s.atLeast
		switch count += steps[at]; {
		case !was && count >= s.atLeast:
			times = append(times, event.Range{Lo: at, Hi: math.MaxInt64})
		case was && count < s.atLeast:
			times[len(times)-1].Hi = at
		}
	}
	return times
}

func (s *script) send(process string, seq uint64, at int64, channel uint64) {
	s.sendAs(event.Stream{Process: process, Incarnation: 1}, seq, at, channel)
}

func (s *script) sendAs(stream event.Stream, seq uint64, at int64, channel uint64) {
	var encoder event.Encoder
	encoder.Add(&event.Event{Stream: stream, Seq: seq, Time: at, HasState: true, State: channelState(channel)})
	s.frame(encoder.Cut(nil))
}

// No rule reads the process, so the fifth release never comes to wait for it.
func TestARehearsalGivesUpOnNobodyWhomTheOldJudgeWaitedFor(t *testing.T) {
	t.Parallel()
	s := newScript(t, impatient)
	s.send("other", 1, s.now, 0)
	checkpoint := len(s.acts)
	for range 50 {
		s.tick()
	}
	s.send("other", 2, s.now, 0)
	m := s.onFifth(t, checkpoint, len(s.acts), func(*verdict.Verdict) {})
	s.lead(m, len(s.acts), nil)
	if got := m.positions(); m.Succession().Role != Judging || !slices.Equal(got, []string{fmt.Sprint("other", 1, 3)}) {
		t.Errorf("the heir has the events up to %q, and stands at %+v", got, m.Succession())
	}
}

// The fifth release dies before it has published anything of a history that it has saved since its checkpoint.
func TestSavedTimeThatTheNewJudgeCannotGoBackToIsAGap(t *testing.T) {
	t.Parallel()
	s := newScript(t, strings.Replace(impatient, "1s", "1h", 1))
	for seq := range uint64(30) {
		s.send("p0", seq+1, s.now, 0)
		s.send("p1", seq+1, s.now, 1)
		s.tick()
	}
	checkpoint, longAgo := len(s.acts), s.now-int64(2*time.Hour)
	s.send("p2", 1, longAgo, 5)
	s.send("p3", 1, longAgo, 5)
	m := s.onFifth(t, checkpoint, len(s.acts), func(*verdict.Verdict) {})
	if !m.Succession().Unsure {
		t.Error("it does not ask for a newer checkpoint")
	}
	killed := len(s.acts)
	s.tick()
	s.lead(m, killed, nil)
	lost := m.told(func(v *verdict.Verdict) bool {
		return verdict.IsLost(v.Rule, v.Processes) && v.From == longAgo && v.To > storyStart-int64(time.Hour)
	})
	if len(lost) != 1 || len(m.positions()) != 4 {
		t.Errorf("of the events up to %q, the gaps are %q", m.positions(), lost)
	}
}
