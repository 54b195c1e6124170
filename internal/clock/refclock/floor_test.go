package refclock

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

const second = int64(time.Second)

// steered is a world whose nodes have resumed, and read their wall clocks as Run does.
type steered struct {
	*world
	*testing.T
	// wrong is the error of each node's wall clock, and origin the right time at the world's beginning.
	wrong  [MaxReferences]int64
	origin int64
	// latest is the latest time that any node has had.
	latest int64
}

func newSteered(t *testing.T) *steered {
	s := &steered{world: newWorld(1), T: t}
	s.origin = s.nodes[0].source.base
	for _, n := range s.nodes {
		n.update(func() { n.epoch, n.resumed = s.origin-n.source.base, true })
	}
	return s
}

// pass runs the world, and requires that the live nodes agree on a time that never falls.
func (s *steered) pass(d int64) {
	s.Helper()
	for until := s.now + d; s.now < until; {
		s.at(s.now+int64(probeEvery), func() {})
		for target := s.now + int64(probeEvery); s.now < target; {
			next := s.tasks[0]
			s.now, s.tasks = next.at, s.tasks[1:]
			next.do()
		}
		for i, n := range s.nodes {
			if n.dead {
				continue
			}
			now := s.reads(n)
			n.update(func() { n.readEpoch(n.steps.next(n.epoch, s.origin+s.now+s.wrong[i]-now, now, 0), now) })
			time := n.View().Wall(n.read(s.now))
			if s.now > second && time < s.latest-2*ms {
				s.Fatalf("at %d ms, node %d is %d µs before a time that was reached", s.now/ms, i, (s.latest-time)/us)
			}
			s.latest = max(s.latest, time)
		}
	}
}

func (s *steered) expectAhead(want, within int64) {
	s.Helper()
	for i, n := range s.nodes {
		if got := s.wallAt(n) - s.origin - s.now; !n.dead && abs(got-want) > within {
			s.Fatalf("at %d ms, node %d is %v ahead, want %v", s.now/ms, i, time.Duration(got), time.Duration(want))
		}
	}
}

// settle skips most of the wait for a step.
func (s *steered) settle() {
	s.pass(second)
	for _, n := range s.nodes {
		n.steps.since -= stepSettles
	}
}

func TestAStepOfTheWallClocksThatDoesNotLastIsNeverFollowed(t *testing.T) {
	t.Parallel()
	for _, step := range []int64{3600 * second, -3600 * second} {
		s := newSteered(t)
		s.pass(second)
		s.wrong = [...]int64{step, step, step}
		s.pass(2 * second)
		s.expectAhead(0, ms)
		if got := s.nodes[0].Ahead().Round(time.Second); got != time.Duration(-step) {
			t.Errorf("after a step of %v, the time is said to be %v ahead", time.Duration(step), got)
		}
		s.wrong = [MaxReferences]int64{}
		s.settle()
		s.pass(second)
		if s.expectAhead(0, ms); s.nodes[0].Ahead() != 0 {
			t.Errorf("the time is still said to be %v ahead", s.nodes[0].Ahead())
		}
	}
}

func TestTheTimeSlewsToWallClocksThatStaySetBack(t *testing.T) {
	t.Parallel()
	for _, oneDies := range []bool{false, true} {
		s := newSteered(t)
		s.pass(2 * second)
		s.wrong = [...]int64{-500 * ms, -500 * ms, -500 * ms}
		s.settle()
		s.pass(second)
		s.nodes[2].dead = oneDies
		s.pass(2 * second)
		s.expectAhead(-250*ms, 10*ms)
		s.pass(4 * second)
		s.expectAhead(-500*ms, ms)
	}
}

func TestAFrameThatWaitedIsDatedLikeThoseThatCameAtOnce(t *testing.T) {
	t.Parallel()
	s := newSteered(t)
	s.pass(2 * second)
	s.wrong = [...]int64{-3600 * second, -3600 * second, -3600 * second}
	s.settle()
	s.pass(second)
	s.cutOff(s.now+second, s.now+3*second)
	began, was := s.now, s.wallAt(s.nodes[0])
	s.seen = nil
	s.pass(4 * second)
	if len(s.seen) < 10_000 {
		t.Fatalf("only %d events were saved", len(s.seen))
	}
	for _, e := range s.seen {
		truth, b := was+(e.at-began)*(event.SlewParts-1)/event.SlewParts, e.Bounds[0]
		if earliest, latest := e.wall-b.Hi+e.Wall, e.wall-b.Lo+e.Wall; truth < earliest-3*ms || truth > latest+3*ms {
			t.Fatalf("an event at %d ms is dated %d to %d µs late", e.at/ms, (earliest-truth)/us, (latest-truth)/us)
		}
	}
}

func TestOneFastSteadyClockDoesNotPushTheTimeOn(t *testing.T) {
	t.Parallel()
	s := newSteered(t)
	s.nodes[1].rate = 1.12
	s.pass(3 * second)
	s.expectAhead(0, 2*ms)
}

func TestAStepIsFollowedOnceItHasLastedOrAfterASleep(t *testing.T) {
	const step = 3600 * second
	var f stepFilter
	if vote := f.next(0, step, second, 0); vote != 0 || f.next(vote, step, stepSettles, 0) != 0 || f.next(vote, step, stepSettles+second, 0) != step {
		t.Error("a step is not followed after just a minute")
	}
	if f = (stepFilter{}); f.next(0, step, second, step) != step || f.next(step, 2*step, 2*second, step) != step {
		t.Error("a sleep does not excuse just its own step")
	}
	if f = (stepFilter{}); f.next(0, 2*step, second, step) != 0 {
		t.Error("a sleep excuses a longer step")
	}
}

func TestAStepOfYearsAheadIsNeverFollowed(t *testing.T) {
	const years = 10 * 365 * 24 * 3600 * second
	var f stepFilter
	if vote := f.next(0, years, second, 0); f.next(vote, years, 100*stepSettles, 0) != 0 {
		t.Error("it is followed")
	}
	if f.next(0, 0, 101*stepSettles, 0) != 0 || f.ignored != 0 {
		t.Error("it counts after the clock is set right")
	}
	if vote := f.next(0, -years, 102*stepSettles, 0); f.next(vote, -years, 103*stepSettles, 0) != -years {
		t.Error("such a step back is not followed")
	}
}

func TestANodeThatAloneKnowsALaterTimeDatesNothingUntilTheReferencesHaveIt(t *testing.T) {
	t.Parallel()
	s := newSteered(t)
	s.pass(second)
	n, saved := s.nodes[0], s.origin+3600*second
	n.cfg.Resumes = true
	n.Reach(saved)
	if s.pass(100 * ms); n.View().Informed() || n.Unreached() != saved {
		t.Fatalf("it is informed: %t, and short of %d", n.View().Informed(), n.Unreached())
	}
	s.nodes[1].Reach(saved)
	s.run(s.now + 100*ms)
	if !n.View().Informed() || s.wallAt(s.nodes[2]) < saved {
		t.Errorf("it is informed: %t, and the third node is %d ms short", n.View().Informed(), (saved-s.wallAt(s.nodes[2]))/ms)
	}
}
