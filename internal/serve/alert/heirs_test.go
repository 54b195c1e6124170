package alert

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Each of two receivers is down for the end of one pair's first episode. A third pair's begins late.
var heirsLog = func() []verdict.Verdict {
	const violated, cleared = verdict.Violated, verdict.Clear
	log := []verdict.Verdict{
		pair("r", violated, 1), pair("r", violated, 2), pair("r", cleared, 1), pair("r", violated, 1),
		pair("r", cleared, 2), pair("r", violated, 2), pair("r", violated, 1), pair("r", violated, 2),
		pair("r", violated, 3), pair("r", violated, 3),
	}
	for i := range log {
		log[i].From = int64(i)
	}
	return log
}()

// stateAfter is that of a receiver which has read so many verdicts, and was down at one of them.
func stateAfter(t *testing.T, read, downAt int) []byte {
	s := newScene(t)
	for at, v := range heirsLog[:read] {
		if s.see(v); at != downAt {
			s.after(testConfig.Hold)
		}
	}
	state, _ := s.save(strconv.Itoa(read), s.now)
	return state
}

// leadOn has a new leader take a state, and read all verdicts.
func leadOn(t *testing.T, state []byte) *term {
	t.Helper()
	n := node{&cluster{verdicts: heirsLog, rules: &rules.Set{Rules: []rules.Rule{{Name: "r", Over: rules.Pairs, Patterns: []string{"t*"}}}}}, 0}
	leader := &term{courier: &courier{Alerter: &Alerter{config: testConfig}, cluster: n, to: new(receiver)}, tracker: newScene(t).tracker}
	if err := leader.goOnFrom(state); err != nil {
		t.Fatal(err)
	}
	defer leader.close()
	if _, err := leader.read(time.Now()); err != nil {
		t.Fatal(err)
	}
	return leader
}

// No verdict can be read while the states are merged, nor under the first leader after that.
func TestNewURLsCountEachViolationOnceThoughBothReceiversMissedAnEnd(t *testing.T) {
	for first := 6; first <= len(heirsLog); first++ {
		for second := 6; second <= len(heirsLog); second++ {
			merged, err := mergeStates([][]byte{stateAfter(t, first, 2), stateAfter(t, second, 4)})
			blind := newScene(t)
			cursor, restoreErr := blind.restore(merged, blind.now)
			if err != nil || restoreErr != nil {
				t.Fatal(err, restoreErr)
			}
			if slices.ContainsFunc(blind.strays, func(e *episode) bool { return e.Since > 1 }) {
				t.Errorf("from states at %d and %d, an episode that stands is resolved", first, second)
			}
			saved, _ := blind.save(cursor, blind.now)
			leader, counts := leadOn(t, saved), map[int]uint64{}
			for _, e := range leader.tracker.violated.episodes {
				counts[int(e.Since)] += e.Possible
			}
			if len(counts) != 3 || counts[3] != 2 || counts[5] != 2 || counts[8] != 2 || len(leader.tracker.sideReaders) > 0 {
				t.Errorf("from states at %d and %d, the episodes count %v by their starts, with %d side readers left", first, second, counts, len(leader.tracker.sideReaders))
			}
		}
	}
}

// The fuller state has yet to read of the third pair.
func TestNewURLsKeepAnEpisodeThatOnlyOneReceiverHasReached(t *testing.T) {
	ahead := newScene(t)
	ahead.see(heirsLog[8])
	ahead.after(testConfig.Hold)
	state, _ := ahead.save("9", ahead.now)
	merged, err := mergeStates([][]byte{stateAfter(t, 8, -1), state})
	if err != nil {
		t.Fatal(err)
	}
	heir := leadOn(t, merged).tracker
	if episodes := heir.violated.episodes; len(heir.strays) > 0 || len(episodes) != 3 || episodes[2].Possible != 2 {
		t.Errorf("%d episodes are resolved, and %d stand", len(heir.strays), len(episodes))
	}
}
