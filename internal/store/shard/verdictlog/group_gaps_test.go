package verdictlog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// doubtsOf accepts the uncertain verdicts on one process, or on any.
type doubtsOf string

func (doubtsOf) Kind(s verdict.Status, _ bool, _ verdict.Likelihood) bool {
	return s == verdict.Uncertain
}

func (d doubtsOf) Predicate(p *verdict.Predicate) bool { return d == "" || naming(d).Predicate(p) }

func TestAReaderGetsEachGapOfAQuietPairThatItsOwnMembersDoNotTellOf(t *testing.T) {
	var l Log
	open(t, &l, vfs.NewMem(1), nil, nil)
	g := quietSecond(4, 0)
	g.Members, g.Pairs = g.Members[:2], nil
	g.Members[0].Troubles = []verdict.Trouble{gap(1e8, 3e8), gap(14e8, 20e8)}
	g.Members[1].Troubles = []verdict.Trouble{gap(2e8, 5e8)}
	l.AppendGroup(g)
	span := func(from, to int) string { return fmt.Sprintf("[m00000 m00001] %d %d false", from, to) }
	for filter, want := range map[Filter][]string{
		naming("m00000"):   {span(0, 100), span(100, 200), span(200, 300), span(300, 500), span(500, 1400), span(1400, 1500)},
		doubtsOf("m00000"): {span(300, 500)},
		doubtsOf("m00001"): {span(100, 200), span(1400, 1500)},
		doubtsOf(""):       nil,
	} {
		all, ordinals := lines(t, l.NewReader(0, filter, nil))
		if !slices.Equal(all, want) {
			t.Errorf("%#v gets %q", filter, all)
		}
		for i, ordinal := range ordinals {
			if rest, _ := lines(t, l.NewReader(ordinal, filter, nil)); !slices.Equal(rest, all[i+1:]) {
				t.Errorf("after verdict %d, %#v gets %q", i, filter, rest)
			}
		}
	}
}

func gap(from, to int64) verdict.Trouble {
	return verdict.Trouble{Range: event.Range{Lo: from, Hi: to}, Reason: verdict.Gap}
}
