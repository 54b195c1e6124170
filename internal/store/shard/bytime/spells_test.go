package bytime

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAGroupsLateViolationIsASpellWithItsOwnDateAndCertainty(t *testing.T) {
	const brief, lasting = origin + 100*ms, origin + 300*ms
	r := newRig(t, vfs.NewMem(1), "d")
	own, via := countOver("a", "b", "c")
	first, second := reportedAt(via, brief, brief, brief-ms, false), reportedAt(via, lasting, lasting, lasting+20*ms, true)
	first.Proven, first.Until, second.Until = false, brief+1, lasting+20*ms
	r.publish(span(own, verdict.Gap, origin, origin+500*ms), first, second)
	spells, err := r.view().Spells(past.Between(origin, origin+500*ms))
	r.must(err)
	want := []past.Spell{{Rule: own.Rule, Period: past.Instant(brief)}, {Rule: own.Rule, Period: past.Between(lasting, second.Until), Proven: true}}
	if !slices.Equal(spells.List, want) {
		t.Errorf("got %+v, want %+v", spells.List, want)
	}
}
