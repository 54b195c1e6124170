package shard

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// replayLog goes back to the checkpoint as often as a replica would, and reports whether it had to.
func (m *member) replayLog() (again bool) {
	for ; ; again = true {
		m.Close()
		m.must(m.Open(m.store, m.saved))
		var err error
		for i := m.saved.Index + 1; i <= m.index && err == nil; i++ {
			err = m.Apply(i, m.log.entries[i])
		}
		if !errors.Is(err, errOverrun) {
			m.must(err)
			return again
		}
	}
}

func TestAChangeOfRulesThatNoCheckpointHasKeepsItsDateUnderTheNextJudge(t *testing.T) {
	t.Parallel()
	renamed, err := rules.Parse([]byte(strings.Replace(impatient, "name: r", "name: s", 1)), "")
	if err != nil {
		t.Fatal(err)
	}
	for _, quicker := range []bool{false, true} {
		m := newBatchedMember(t)
		dawdles := func(index uint64) bool { return index > 150 }
		if quicker {
			m.config.Judge.Rests, dawdles = dawdles, nil
		}
		o := newOffice(impatient, 1, m)
		m.checkpoint()
		before := m.saved
		o.run(60, 2, "p0", "p1")
		o.write(func(b *entry.Builder) { b.Hold(entry.Hold{Version: 2}) })
		date := m.Floor()
		o.write(func(b *entry.Builder) {
			b.Rules(entry.Rules{Version: 2, Source: renamed.Marshal(), From: date, Decision: entry.Decision{Held: true}})
		})
		o.tickAsReleased()

		m.saved, m.config.Judge = before, Judge{Version: m.config.Judge.Version + 1, Rests: dawdles}
		if again := m.replayLog(); again != quicker || m.Succession().Unsure {
			t.Errorf("with a judge that is quicker (%v), the rehearsal began again (%v), and stands at %+v", quicker, again, m.Succession())
		}
		o.take(m.handover())
		m.config.Judge.Rests = nil
		o.run(30, 2, "p0", "p1")
		o.save()
		if r := m.Rules(); r.From != date || r.Since != date {
			t.Errorf("the date moves by %v, and the change applies %v after it", time.Duration(r.From-date), time.Duration(r.Since-date))
		}
		astray := m.told(func(v *verdict.Verdict) bool { return violated(v) && (v.Rule == "s") != (v.From >= date) })
		if len(astray) > 0 || len(m.findings()) < 20 {
			t.Errorf("of %d violations, these are on the wrong side of the date: %q", len(m.findings()), astray)
		}
	}
}

// Nothing holds the shard, so only the tick after the change says how far its judge had got.
func TestAChangeOfRulesKeepsTheDateThatATickHasRecorded(t *testing.T) {
	t.Parallel()
	for name, decision := range map[string]entry.Decision{
		"proposed":           {Request: 7},
		"taken late":         {Final: true},
		"after lost ones":    {Final: true, Skips: true, SkipsFrom: storyStart},
		"across a restart":   {Request: 8},
		"replacing the next": {Request: 7, Replaces: true},
	} {
		for _, quicker := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", quicker ", quicker), func(t *testing.T) {
				t.Parallel()
				rehearseRecordedChange(t, decision, quicker, name == "across a restart")
			})
		}
	}
}

func rehearseRecordedChange(t *testing.T, decision entry.Decision, quicker, restarts bool) {
	t.Helper()
	renamed := []byte(strings.Replace(impatient, "name: r", "name: s", 1))
	m := newBatchedMember(t)
	dawdles := func(index uint64) bool { return index > 150 }
	if quicker {
		m.config.Judge.Rests, dawdles = dawdles, nil
	}
	o := newOffice(impatient, 1, m)
	m.checkpoint()
	before, change := m.saved, entry.Rules{Version: 2, Source: renamed, From: storyStart + 1, Decision: decision}
	o.run(60, 2, "p0", "p1")
	if decision.Replaces {
		pending := entry.Rules{Version: 2, Source: renamed, From: o.now + int64(time.Second), Decision: entry.Decision{Pending: true}}
		o.write(func(b *entry.Builder) { b.Rules(pending) })
		change.Version, change.From = 3, o.now+int64(2*time.Second)
	}
	if decision.Skips {
		change.From = o.now + int64(time.Second)
	}
	o.write(func(b *entry.Builder) { b.Rules(change) })
	if restarts {
		m.restart()
	}
	if m.IsRecorded(m.index) {
		t.Error("the change counts as recorded before a tick")
	}
	o.run(3, 2, "p0", "p1")
	o.save()
	want, recorded := m.Rules(), m.IsRecorded(m.Succession().Changed)

	m.saved, m.config.Judge = before, Judge{Version: m.config.Judge.Version + 1, Rests: dawdles}
	if m.replayLog(); m.Succession().Unsure || !recorded {
		t.Errorf("the change is recorded (%v), and the rehearsal stands at %+v", recorded, m.Succession())
	}
	o.take(m.handover())
	m.config.Judge.Rests = nil
	o.run(50, 2, "p0", "p1")
	o.save()
	if got := m.Rules(); got.From != want.From || got.Since != want.Since || got.Decision != want.Decision {
		t.Errorf("the date moves by %v, its time in the shard by %v, and %+v becomes %+v",
			time.Duration(got.From-want.From), time.Duration(got.Since-want.Since), want.Decision, got.Decision)
	}
	astray := m.told(func(v *verdict.Verdict) bool { return violated(v) && (v.Rule == "s") != (v.From >= want.Since) })
	if len(astray) > 0 || len(m.findings()) < 20 {
		t.Errorf("of %d violations, these are on the wrong side of the date: %q", len(m.findings()), astray)
	}
}

// storm has each process set the same state anew so many times in a beat.
func (o *office) storm(times int64, processes ...string) {
	for i, process := range processes {
		if o.senders[process] == nil {
			o.senders[process] = &event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, HasState: true}
		}
		ev := o.senders[process]
		ev.State, _ = event.NewState(event.Field{Name: "channel", Value: event.Value{Kind: event.Int, Bits: 1}})
		var encoder event.Encoder
		for k := range times {
			ev.Seq, ev.Time = ev.Seq+1, o.now+k*int64(storyBeat)/times+int64(i)*100
			encoder.Add(ev)
		}
		o.write(func(b *entry.Builder) { b.Frame(new(encoder.Cut(nil)), o.members[0].Handle(ev.Stream), nil) })
	}
	o.tick()
}

func TestAFoldAcrossTheSeamGoesOnWithAViolationThatIsNotSaved(t *testing.T) {
	t.Parallel()
	m := newBatchedMember(t)
	o := newOffice("{epsilon: 40ms, rules: [{name: r, processes: [p*], over: pairs, when: a.channel == b.channel}]}", 1, m)
	var folds []*verdict.Verdict
	for range 6 {
		m.emit = func(v *verdict.Verdict) {
			if m.verdicts.Append(v); v.Folded {
				folds = append(folds, v.Clone())
			}
		}
		o.storm(100, numbered("p", 4)...)
		for m.outcome.Backlog {
			o.write(func(*entry.Builder) {})
		}
	}
	if len(folds) == 0 {
		t.Fatal("nothing has folded")
	}
	for _, whole := range folds {
		// The judge before has found the same, but its last fold was shorter.
		shorter, s := *whole, &seam{fence: m.newFence(), at: m.retention.now}
		shorter.To = (whole.From + whole.To) / 2
		s.fence.Saved(&shorter)
		var news []verdict.Verdict
		emit, _ := s.before(func(v *verdict.Verdict) { news = append(news, *v) }, nil)
		emit(whole)
		if len(news) != 1 || news[0].Status != verdict.Violated || !news[0].Folded || news[0].From != shorter.To || news[0].To != whole.To {
			t.Fatalf("the rest of the fold from %d to %d is %+v", shorter.To, whole.To, news)
		}
		if cited := news[0].Intervals; max(cited[0].Start, cited[1].Start) < shorter.To {
			t.Fatalf("the rest, from %d, cites %+v", shorter.To, cited)
		}
	}
}
