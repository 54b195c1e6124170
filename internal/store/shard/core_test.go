package shard

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

func newCoreMember(tb testing.TB) *member {
	tb.Helper()
	return newMemberOn(tb, CoreJudge)
}

// cited lists the violations by the intervals that they cite, whatever their certainty.
func (m *member) cited() map[string]int {
	found := map[string]int{}
	m.read(func(v *verdict.Verdict) {
		if v.Status == verdict.Violated {
			found[fmt.Sprint(v.Rule, v.Processes, v.Intervals[0].Seq, v.Intervals[1].Seq)]++
		}
	})
	return found
}

func TestAShardFindsTheSameViolationsAsTheFifthRelease(t *testing.T) {
	t.Parallel()
	old, young := newMember(t), newMember(t)
	old.forBridge = true
	n := newNetwork(topology.Ring(5), 16, young, old)
	n.run(time.Second, young, old)
	n.towers[1].paused = true
	n.run(3*time.Second, young, old)
	young.checkpoint()
	n.run(time.Second, young, old)
	young.restart()
	n.towers[1].paused = false
	n.run(time.Second, young, old)
	for _, m := range []*member{old, young} {
		m.propose(func(b *entry.Builder) {
			for _, tower := range n.towers {
				b.Frame(scripted(tower.last.Stream, tower.last.Seq+1, n.now+int64(time.Second), "last"), 0, nil)
			}
		})
		for range 20 {
			m.propose(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: time.Second}) })
		}
	}
	old.openReplayed(old.replayOn(released.Fifth, replay{}))
	if want, got := old.cited(), young.cited(); len(want) < 1000 || !maps.Equal(got, want) {
		t.Errorf("the fifth release found %d violations, and this one %d", len(want), len(got))
	}
}

// scripted returns a key frame of one event, which is "last", a "beat" or sets the "channel" or an "other".
func scripted(s event.Stream, seq uint64, at int64, what string) *event.Frame {
	ev := event.Event{Stream: s, Seq: seq, Time: at, Last: what == "last"}
	if channel, sets := map[string]uint64{"channel": 99, "other": 98}[what]; sets {
		ev.HasState = true
		ev.State, _ = event.NewState(event.Field{Name: "channel", Value: event.Value{Kind: event.Int, Bits: channel}})
	}
	var e event.Encoder
	e.Add(&ev)
	return new(e.Cut(nil))
}

func TestRestartsLeaveNoTraceOnTheNewJudge(t *testing.T) {
	t.Parallel()
	steady, flaky := newCoreMember(t), newCoreMember(t)
	n := newNetwork(topology.Ring(5), 16, steady, flaky)
	n.limits = entry.Tick{Retain: 2 * time.Second}
	for step := range 80 {
		n.towers[2].paused = step%20 > 14
		for _, m := range []*member{steady, flaky} {
			m.propose(func(b *entry.Builder) {
				b.Frame(scripted(event.Stream{Process: fmt.Sprint("visitor-", step/2), Incarnation: 1}, 1, n.now, "last"), 0, nil)
				b.Rules(n.rules(uint64(1 + step/25)))
			})
		}
		n.run(100*time.Millisecond, steady, flaky)
		if step%3 == 0 {
			flaky.checkpoint()
		}
		n.run(100*time.Millisecond, steady, flaky)
		flaky.restart()
	}
	steady.checkpoint()
	flaky.checkpoint()
	last, sum := steady.Verdicts().Digest()
	flakyLast, flakySum := flaky.Verdicts().Digest()
	if last != flakyLast || sum != flakySum || !bytes.Equal(steady.saved.State, flaky.saved.State) {
		t.Errorf("one member is at verdict %d with sum %x, and the other at %d with %x", last, sum, flakyLast, flakySum)
	}
	if first := (event.Stream{Process: "visitor-0", Incarnation: 1}); last < 1000 || steady.saved.Oldest == 0 || !steady.Forgot(first) {
		t.Errorf("%d verdicts and expiry up to entry %d test too little, or nobody was forgotten", last, steady.saved.Oldest)
	}
}

func TestTheNewJudgeKeepsWithinABudgetBesideADeadProcess(t *testing.T) {
	t.Parallel()
	const budget = 4 << 20
	m := newCoreMember(t)
	n := newNetwork(topology.Ring(4), 16, m)
	n.limits.Disk = budget
	for second := range 120 {
		n.towers[1].paused = second >= 50
		n.towers[1].unsent = nil
		n.run(time.Second, m)
		if m.stored() > budget || m.Usage().Full {
			t.Fatalf("after %d s, %d bytes are stored: %+v", second, m.stored(), m.Usage())
		}
	}
	m.restart()
	first, end := m.Extent("tower-0")
	if _, count, err := m.seqs("tower-0", first); first == 0 || count != end-first || count < 20_000 || err != nil {
		t.Errorf("%d events are kept, from %d to %d: %v", count, first, end, err)
	}
	if info, _ := m.Process("tower-1"); !info.Sealed {
		t.Errorf("the dead process is %+v", info)
	}
}

// pair is a shard on the new judge, with the listed processes a and b, and a max_silence of 10 s.
type pair struct {
	*member
	now  int64
	seqs map[event.Stream]uint64
}

func newPair(tb testing.TB) *pair {
	tb.Helper()
	p := &pair{member: newCoreMember(tb), now: 1_790_000_000e9, seqs: map[event.Stream]uint64{}}
	source := "{epsilon: 5ms, max_silence: 10s, rules: [{name: r, over: pairs, processes: [a, b], when: a.channel == b.channel}]}"
	p.must(p.propose(func(b *entry.Builder) { b.Rules(entry.Rules{Version: 1, Source: []byte(source)}) }).Err)
	return p
}

func (p *pair) send(name string, incarnation uint64, at int64, what string) admission.Result {
	s := event.Stream{Process: name, Incarnation: incarnation}
	r := p.propose(func(b *entry.Builder) { b.Frame(scripted(s, p.seqs[s]+1, at, what), 0, nil) }).Results[0]
	if r.Status == admission.Saved {
		p.seqs[s]++
	}
	return r
}

// pass lets seconds go by in which only a is heard.
func (p *pair) pass(seconds int) {
	for range seconds {
		p.now += int64(time.Second)
		p.send("a", 1, p.now, "beat")
		p.propose(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: time.Second}) })
	}
}

func (p *pair) gap() (covered event.Range) {
	p.read(func(v *verdict.Verdict) {
		if v.Reason == verdict.Gap {
			covered = event.Range{Lo: cmp.Or(covered.Lo, v.From), Hi: v.To}
		}
	})
	return covered
}

func TestTheShardSealsASilentProcessAndRefusesEventsFromItsGap(t *testing.T) {
	p := newPair(t)
	began := p.now
	p.send("a", 1, p.now, "channel")
	p.send("b", 1, p.now, "beat")
	p.pass(9)
	if info, _ := p.Process("b"); info.Sealed || p.gap().Hi > began+int64(time.Second) || len(p.Report(1).Waits) != 1 {
		t.Fatalf("before max_silence b is %+v, with a gap of %v and the waits %v", info, p.gap(), p.Report(1).Waits)
	}
	p.pass(20)
	p.checkpoint()
	size := p.sizeOfTracks()
	p.pass(40)
	if grown := p.sizeOfTracks() - size; grown > 1000 {
		t.Errorf("40 more seconds of silence took %d bytes", grown)
	}
	p.restart()
	if gap := p.gap(); gap.Lo > began+int64(time.Second) || gap.Hi < p.now-int64(8*time.Second) {
		t.Errorf("the gap is from %d to %d, in a silence of %d", gap.Lo-began, gap.Hi-began, p.now-began)
	}
	if r := p.send("b", 1, p.now, "beat"); r.Status != admission.Sealed {
		t.Errorf("the sealed incarnation got %+v", r)
	}
	if r := p.send("b", 2, began+int64(time.Second), "channel"); !errors.Is(r.Err, admission.ErrTooOld) {
		t.Errorf("a return into the gap got %+v", r)
	}
	if r := p.send("b", 3, p.now-int64(time.Second), "channel"); r.Status != admission.Saved {
		t.Errorf("a timely return got %+v", r)
	}
	p.pass(1)
	p.send("b", 3, p.now, "beat")
	if found := p.cited(); len(found) != 1 {
		t.Errorf("after the return it found %v", found)
	}
}

func (p *pair) sizeOfTracks() int {
	j := p.judge
	sections, err := core.Sections(j.engine.Checkpoint(nil))
	p.must(err)
	return len(sections[slices.IndexFunc(sections, func(s core.Section) bool { return s.Name == "processes" })].Data)
}

func TestTheNewJudgeLeavesTheTimeOfLostRulesUnjudged(t *testing.T) {
	p := newPair(t)
	second, began := int64(time.Second), p.now
	next := p.Rules().Rules
	next.Version, next.From, next.Final, next.Skips, next.SkipsFrom = 3, began+4*second, true, true, began+2*second
	p.propose(func(b *entry.Builder) { b.Rules(next) })
	for i := range 7 {
		p.send("a", 1, p.now, "channel")
		p.send("b", 1, p.now, [...]string{"other", "channel"}[i%2])
		p.now += second
		p.checkpoint()
		p.restart()
	}
	var violated []int64
	var lost []event.Range
	p.read(func(v *verdict.Verdict) {
		if verdict.IsLost(v.Rule, v.Processes) {
			lost = append(lost, event.Range{Lo: v.From - began, Hi: v.To - began})
		} else if v.Status == verdict.Violated {
			violated = append(violated, v.From-began)
		}
	})
	unjudged := event.Range{Lo: 2 * second, Hi: 4 * second}
	within := func(at int64) bool { return unjudged.Lo < at && at < unjudged.Hi }
	if !slices.Equal(lost, []event.Range{unjudged}) || slices.ContainsFunc(violated, within) || !slices.Contains(violated, second) || !slices.Contains(violated, 5*second) {
		t.Errorf("%v is lost, and violations begin at %v", lost, violated)
	}
}

func TestAContestedNameIsAGapOnTheNewJudge(t *testing.T) {
	p := newPair(t)
	began := p.now
	p.send("a", 1, p.now, "channel")
	p.send("b", 1, p.now, "other")
	p.propose(func(b *entry.Builder) { b.Contest(entry.Contest{Process: "b", For: 3 * time.Second}) })
	if names := p.Contested(); !slices.Equal(names, []string{"b"}) {
		t.Errorf("%v are contested", names)
	}
	for range 8 {
		p.pass(1)
		p.send("b", 1, p.now, "beat")
	}
	if gap := p.gap(); gap.Lo > began || gap.Hi < began+int64(3*time.Second) || gap.Hi > began+int64(4*time.Second) || len(p.Contested()) > 0 {
		t.Errorf("the gap is from %d to %d, and %v are contested", gap.Lo-began, gap.Hi-began, p.Contested())
	}
}

// Today's clients were built against the fifth release's admission.
func TestAShardAdmitsTheSameFramesAsTheFifthRelease(t *testing.T) {
	t.Parallel()
	seen := map[admission.Status]int{}
	for seed := range uint64(30) {
		rng, m := rand.New(rand.NewPCG(seed, 0)), newMember(t)
		newNetwork(topology.Ring(3), 2, m)
		now := int64(1_790_000_000e9)
		var results []admission.Result
		for range 40 {
			results = append(results, m.propose(func(b *entry.Builder) {
				for range 1 + rng.IntN(8) {
					now += int64(time.Millisecond)
					b.Frame(strayFrame(rng, m, now), 0, nil)
				}
			}).Results...)
		}
		wanted := m.replayOn(released.Fifth, replay{}).Results
		if len(wanted) != len(results) {
			t.Fatalf("seed %d: %d results, and from the fifth release %d", seed, len(results), len(wanted))
		}
		for i, want := range wanted {
			got, status := results[i], admission.Status(want.Status)
			placed := status == admission.Saved || status == admission.Duplicate
			if got.Status != status || got.Incarnation != want.Incarnation || got.NextSeq != want.NextSeq || placed && got.Pos != want.Pos {
				t.Fatalf("seed %d: frame %d got %+v, and from the fifth release %+v", seed, i, got, want)
			}
			seen[status]++
		}
	}
	if len(seen) < 5 {
		t.Errorf("the frames were only %v", seen)
	}
}

// strayFrame returns one that is at or near the next place of some process, and now and then is cut short.
func strayFrame(rng *rand.Rand, m *member, now int64) *event.Frame {
	name := fmt.Sprint("tower-", rng.IntN(4))
	info, _ := m.Process(name)
	s, seq := event.Stream{Process: name, Incarnation: max(info.Incarnation, 2)}, max(info.NextSeq+rng.Uint64N(4), 2)-1
	if rng.IntN(6) == 0 {
		s.Incarnation, seq = s.Incarnation+rng.Uint64N(3)-1, 1+rng.Uint64N(2)
	}
	f := scripted(s, seq, now, [...]string{"last", "beat", "beat", "beat", "channel", "channel"}[rng.IntN(6)])
	if rng.IntN(10) == 0 {
		f.Body = f.Body[:len(f.Body)-1]
	}
	return f
}

func TestAChunkOfTheNewJudgeIsReadWithoutIt(t *testing.T) {
	m := newCoreMember(t)
	n := newNetwork(topology.Ring(3), 16, m)
	n.run(2*time.Second, m)
	_, end := m.Extent("tower-0")
	label, chunks := int64(column.Dawn), 0
	for pos := uint64(0); pos < end; chunks++ {
		chunk, err := m.Chunk("tower-0", pos)
		m.must(err)
		page, err := column.ReadPage(chunk.Memo, chunk.Frames)
		m.must(err)
		if page.Label != label || page.Seq != pos+1 || uint64(len(page.Records)) != chunk.End-pos {
			t.Fatalf("the chunk at %d follows label %d, not %d, and has %d events from seq %d", pos, page.Label, label, len(page.Records), page.Seq)
		}
		label, pos = page.End(), chunk.End
		t.Logf("a memo of %d bytes for %d events", len(chunk.Memo), len(page.Records))
	}
	j := m.judge
	if want := j.engine.Position("tower-0").Watermark; label != want || chunks < 5 {
		t.Errorf("%d chunks end at %d, and the judge's watermark is %d", chunks, label, want)
	}
}
