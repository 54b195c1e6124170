package detect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// crowdClashes counts the violations of a large group whose last two members clash at 20 s.
func crowdClashes(t *testing.T, fast func(int64) int64) int {
	const members, room = 60, 200
	r := newRig(t, anyPairs)
	for at := int64(0); at <= 30_000; at += 500 {
		for i := range int64(members) {
			channel := i
			if at == 20_000 {
				channel = min(i, members-2)
			}
			r.offer(frameOf(r.draft(fmt.Sprint("db-", i), at, ch(channel), voice{back: always(100)}.event(at, at, fast(at)))))
		}
		if r.Tick(500 * time.Millisecond); at == 6000 {
			r.LimitRaisedPairs(room)
		}
		r.settle()
	}
	return violations(r)
}

func TestAGroupWithNoRoomForAllItsPairsIsJudgedAfterASetback(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "cluster-time-goes-back")
	if crowdClashes(t, always(hour)) == 0 {
		t.Fatal("the violation is not reported even without a setback")
	}
	if crowdClashes(t, until(8000, hour, 0)) == 0 {
		bug.Shows("the violation is not reported")
	}
}

func TestABacklogFromBeforeASetbackIsJudged(t *testing.T) {
	t.Parallel()
	bug, r, s := knownbug.Open(t, "cluster-time-goes-back"), newRig(t, clash), setback{fast: until(9500, hour, 0), cutUntil: 11_000}
	s.perform(r)
	switch got := s.story(r); {
	case got == "10100 clear":
		bug.Shows("the violation at 8100 is not reported")
	case violations(r) != 2:
		t.Errorf("the story is %q:\n%s", got, r.transcript())
	}
}
