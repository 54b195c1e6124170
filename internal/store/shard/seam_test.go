package shard

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// idle has the processes keep their states.
func (o *office) idle(beats int, processes ...string) {
	for range beats {
		for _, process := range processes {
			ev := o.senders[process]
			ev.Seq, ev.Time = ev.Seq+1, max(ev.Time+1, o.now)
			var encoder event.Encoder
			encoder.Add(&event.Event{Stream: ev.Stream, Seq: ev.Seq, Time: ev.Time})
			o.write(func(b *entry.Builder) { b.Frame(new(encoder.Cut(nil)), o.members[0].Handle(ev.Stream), nil) })
		}
		o.tick()
		o.save()
	}
}

// resume starts a process's next incarnation, with a state that it took so many beats ago.
func (o *office) resume(process string, channel uint64, ago int64) {
	o.senders[process].Incarnation++
	o.senders[process].Seq = 0
	o.now -= ago * int64(storyBeat)
	o.send(process, channel)
	o.now += ago * int64(storyBeat)
}

// newest returns each predicate's last verdict.
func (m *member) newest() map[string]verdict.Verdict {
	newest := map[string]verdict.Verdict{}
	m.read(func(v *verdict.Verdict) { newest[fmt.Sprint(v.Rule, v.Processes)] = *v })
	return newest
}

// The old judge has sealed b, and dies before it has recorded that it refused its return.
func TestAViolationThatBeganInASavedGapStandsUnderItsOwnName(t *testing.T) {
	t.Parallel()
	m := newBatchedMember(t)
	o := newOffice("{epsilon: 1ms, max_silence: 1s, rules: [{name: r, over: pairs, processes: [a, b], when: a.channel == b.channel}]}", 1, m)
	o.send("a", 1)
	o.send("b", 2)
	o.idle(3, "a", "b")
	m.checkpoint()
	o.idle(60, "a")
	o.resume("b", 1, 55)
	m.upgradeJudge(1)
	o.take(m.handover())
	for range 5 {
		m.checkpoint()
		m.restart()
		o.idle(10, "a", "b")
	}
	if v := m.newest()["r[a b]"]; v.Status != verdict.Violated || len(m.findings()) != 2 {
		t.Errorf("the pair's last verdict is %v, and its violations are %v", v.Status, m.findings())
	}
}

func TestAGroupThatOnlyTheOldJudgeHadIsEnded(t *testing.T) {
	t.Parallel()
	m := newBatchedMember(t)
	o := newOffice("{epsilon: 1ms, max_silence: 1s, rules: [{name: r, over: all, processes: [p*], when: p.channel == 0}]}", 1, m)
	o.send("p0", 1)
	o.send("p1", 0)
	o.send("p2", 0)
	o.idle(3, "p0", "p1", "p2")
	m.checkpoint()
	o.idle(200, "p1", "p2")
	if v := m.newest()["r[p1 p2]"]; v.Status != verdict.Violated {
		t.Fatalf("without p0 the group is %v", v.Status)
	}
	o.resume("p0", 1, 0)
	m.upgradeJudge(1)
	// As after a rehearsal that gave up too soon on another process.
	m.patientAfter = []uint64{m.Succession().From}
	m.restart()
	o.take(m.handover())
	m.checkpoint()
	m.restart()
	o.idle(200, "p0", "p1", "p2")
	if newest := m.newest(); !newest["r[p1 p2]"].Ended || newest["r[p0 p1 p2]"].Ended {
		t.Errorf("the last verdicts are %+v", newest)
	}
}

func TestARehearsalThatStartsAgainAsksForNoCheckpoint(t *testing.T) {
	t.Parallel()
	old, heir := newBatchedMember(t), newBatchedMember(t)
	newOffice(impatient, 1, old, heir)
	heir.upgradeJudge(1)
	heir.RequestCheckpoint()
	if heir.restart(); heir.CheckpointDue() {
		t.Error("one would be saved before the machine knows that another judge is in charge")
	}
}

// The first tick comes before the new judge has had a step, and so before it has any group.
func TestAStandingViolationOfAGroupIsNeitherEndedNorRepeatedByATakeover(t *testing.T) {
	t.Parallel()
	s := newScript(t, "{epsilon: 1ms, rules: [{name: r, over: all, processes: [p*], size: 2, when: p.channel == 0}]}")
	var seq uint64
	beat := func() {
		for range 30 {
			s.tick()
			seq++
			for _, process := range []string{"p0", "p1"} {
				var encoder event.Encoder
				encoder.Add(&event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: seq, Time: s.now, HasState: seq == 1, State: channelState(0)})
				s.frame(encoder.Cut(nil))
			}
			s.save()
		}
	}
	beat()
	killed := len(s.acts)
	beat()
	m := s.onFifth(t, killed, killed, func(*verdict.Verdict) {})
	s.lead(m, killed, func(*verdict.Verdict) {})
	if got := m.told(anyVerdict); len(got) != 1 || len(m.told(violated)) != 1 {
		t.Errorf("the verdicts are %q", got)
	}
}
