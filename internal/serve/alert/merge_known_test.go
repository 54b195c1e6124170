package alert

import (
	"slices"
	"strconv"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestNewURLsCountEachViolationOnceThoughBothReceiversMissedAnEnd(t *testing.T) {
	for _, read := range [][2]int{{6, 6}, {6, 8}, {8, 6}} {
		if got := heirCounts(t, true, read[0], read[1]); !slices.Equal(got, []int{2, 2}) {
			t.Errorf("from states at %v, the episodes count %v", read, got)
		}
	}
}

func TestNewURLsCountEachViolationOnceThoughNoVerdictsCanBeReadAtFirst(t *testing.T) {
	bug, want := knownbug.Open(t, "new-urls-resolve-standing"), []int{2, 2}
	if behind, ahead := heirCounts(t, false, 6, 8), heirCounts(t, false, 8, 6); !slices.Equal(behind, want) || !slices.Equal(ahead, want) {
		bug.Shows("episodes of two violations each count %v, or %v", behind, ahead)
	}
}

// unreadable is a node that gives no verdicts.
type unreadable struct{ node }

func (unreadable) Subscribe(string, api.Filter) (api.Subscription, error) {
	return nil, api.Errorf(api.CodeNoQuorum, "no quorum")
}

// heirCounts has each of two receivers down for the end of one pair's first episode, and save its state after so many verdicts.
func heirCounts(t *testing.T, readable bool, firstRead, secondRead int) (of []int) {
	t.Helper()
	const violated, cleared = verdict.Violated, verdict.Clear
	log := []verdict.Verdict{
		pair("r", violated, 1), pair("r", violated, 2), pair("r", cleared, 1), pair("r", violated, 1),
		pair("r", cleared, 2), pair("r", violated, 2), pair("r", violated, 1), pair("r", violated, 2),
	}
	for i := range log {
		log[i].From = int64(i)
	}
	stateOf := func(downAt, read int) []byte {
		s := newScene(t)
		for at, v := range log[:read] {
			if s.see(v); at != downAt {
				s.after(testConfig.Hold)
			}
		}
		state, _ := s.save(strconv.Itoa(read), s.now)
		return state
	}
	heir, n := newScene(t), node{&cluster{verdicts: log, rules: &rules.Set{Rules: []rules.Rule{{Name: "r", Over: rules.Pairs, Patterns: []string{"t*"}}}}}, 0}
	c := &courier{Alerter: &Alerter{config: testConfig}, cluster: n}
	if !readable {
		c.cluster = unreadable{n}
	}
	merged, err := mergeStates(c.level([][]byte{stateOf(2, firstRead), stateOf(4, secondRead)}))
	cursor, restoreErr := heir.restore(merged, heir.now)
	if err != nil || restoreErr != nil {
		t.Fatal(err, restoreErr)
	}
	read, _ := strconv.Atoi(cursor)
	heir.see(log[read:]...)
	for _, e := range heir.violated.episodes {
		of = append(of, int(e.Possible))
	}
	return of
}
