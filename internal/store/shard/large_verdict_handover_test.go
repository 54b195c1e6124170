package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func TestAJudgeTakesOverPastAVerdictThatNoBatchSpells(t *testing.T) {
	t.Parallel()
	bug, m, group := knownbug.Open(t, "large-verdict-blocks-upgrade"), newBatchedMember(t), numbered("p", 1100)
	s := newStory(t, entry.Version, "{epsilon: 5ms, rules: [{name: q, over: pairs, processes: [a, b], when: a.v == b.v}, {name: r, over: all, processes: ['p*'], size: 1100, when: has(p.note)}]}", m)
	s.write(func(b *entry.Builder) { b.Admitted(m.Admitted()) })
	m.checkpoint()
	before := m.saved
	for _, process := range group {
		s.send(process, s.now, fmt.Sprintf(`"state":{"note":%q}`, strings.Repeat("x", 15_000)))
	}
	s.beat(time.Second, group...)
	// A slower judge finds this pair's clear time first.
	s.send("a", s.now, `"state":{"v":1}`)
	s.send("b", s.now, `"state":{"v":2}`)
	s.beat(2*time.Second, "a", "b")
	m.saveAll()
	after, read := m.saved, m.released()
	takeOver := func(every uint64) (failure string) {
		m.upgradeJudge(every)
		m.take(m.handover())
		return m.Succession().Failure
	}
	if failure := takeOver(1); failure != "" || after.Index == before.Index || len(m.told(violated)) != 1 {
		t.Fatalf("no checkpoint has followed the batch, or it is of no use: %s", failure)
	}
	// An earlier release, or a crash, may have left only the older one.
	m.saved = before
	if failure := takeOver(1); failure != "" || !slices.Equal(m.released(), read) || len(m.told(violated)) != 1 {
		t.Errorf("the verdict has changed, is repeated, or holds up the handover: %s", failure)
	}
	m.saved = before
	if failure := takeOver(1 << 30); failure != "" || !slices.Equal(m.released(), read) || len(m.told(violated)) != 1 {
		t.Errorf("with a slower judge, the verdict has changed, is repeated, or holds up the handover: %s", failure)
	}
	m.saved = before
	// Another checksum stands for an earlier judge that chose another witness.
	for index := before.Index + 1; index <= after.Index; index++ {
		var d entry.Decoder
		m.must(d.Open(m.log.entries[index]))
		if v, is := d.Next().(*entry.Verdicts); is && stretchOf(v).Summed() {
			v.Data[1] ^= 1
		}
	}
	if failure := takeOver(1); failure != "" {
		bug.Shows("with a judge that has not found the same, %s", failure)
	}
}

func TestAStoppedShardsUnsavedVerdictsStayOnDiskInARehearsal(t *testing.T) {
	t.Parallel()
	m := newBatchedMember(t)
	o := newOffice(impatient, 1, m)
	for range 100 {
		o.send("p0", 0)
		o.send("p1", 0)
		o.tick()
	}
	m.checkpoint()
	o.tick()
	found := m.told(anyVerdict)
	m.upgradeJudge(1)
	queued := 0
	m.rehearsal.found.Show(m.rehearsal.fence, func() bool { return true }, func(*verdict.Verdict) { queued++ }, nil)
	o.take(m.handover())
	o.save()
	if queued > 0 || len(found) < 100 || !slices.Equal(m.told(anyVerdict), found) || len(m.released()) != len(found) {
		t.Errorf("of %d verdicts, %d were taken into memory, and %d are saved", len(found), queued, len(m.released()))
	}
}
