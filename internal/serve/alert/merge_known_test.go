package alert

import (
	"slices"
	"strconv"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Each receiver is down for the end of one pair's first episode. One of them then saves its state without the last two violations.
func TestNewURLsCountEachViolationOnceThoughBothReceiversMissedAnEnd(t *testing.T) {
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
	counts := func(firstRead, secondRead int) (of []int) {
		heir := newScene(t)
		merged, err := mergeStates([][]byte{stateOf(2, firstRead), stateOf(4, secondRead)})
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
	bug, want := knownbug.Open(t, "new-urls-resolve-standing"), []int{2, 2}
	if got := counts(6, 6); !slices.Equal(got, want) {
		t.Fatalf("from states of one moment, the episodes count %v", got)
	}
	if behind, ahead := counts(6, 8), counts(8, 6); !slices.Equal(behind, want) || !slices.Equal(ahead, want) {
		bug.Shows("episodes of two violations each count %v, or %v", behind, ahead)
	}
}
