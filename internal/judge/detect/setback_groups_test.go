package detect_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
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

// succession has a and b close before the cluster's time is set back at 8 s. c and d begin at 10 s, and all who are there clash at 14 s.
type succession struct {
	step, closes int64
	// returns says that a does, at 12 s.
	returns bool
}

func (s succession) play(t *testing.T) *rig {
	r := newRig(t, setbackRules["open"])
	send := func(process string, at int64, parts ...func(*event.Event)) {
		r.send(process, at, append(parts, ch(1+between(14_000, 14_500, 6)(at)), voice{back: always(100)}.event(at, at, until(8000, s.step, 0)(at)))...)
	}
	for at := int64(0); at <= 22_000; at += 500 {
		switch {
		case at == s.closes:
			send("a", at, ends)
			send("b", at, ends)
		case at < s.closes:
			send("a", at)
			send("b", at)
		case s.returns && at == 12_000:
			send("a", at, restarted)
		case s.returns && at > 12_000:
			send("a", at)
		}
		if at >= 10_000 {
			send("c", at)
			send("d", at)
		}
		r.pass(500 * time.Millisecond)
	}
	return r
}

func TestNewcomersAndAMemberThatReturnsAfterASetbackAreReportedOnce(t *testing.T) {
	t.Parallel()
	for _, s := range []succession{{hour, 1000, true}, {hour, 7000, true}, {9000, 7000, true}} {
		if r := s.play(t); violations(r) != 1 {
			t.Errorf("%+v:\n%s", s, r.transcript())
		}
	}
}

func TestAGroupOfOnlyNewNamesIsJudgedAfterASetback(t *testing.T) {
	t.Parallel()
	for _, s := range []succession{{step: 9000, closes: 7000}, {step: hour, closes: 7000}, {step: hour, closes: 1000}} {
		r, spans := s.play(t), 0
		for _, v := range r.verdicts {
			if v.Rule == "clash" && v.Status == verdict.Clear && slices.Contains(v.Processes, "d") {
				spans++
			}
		}
		if violations(r) != 1 || spans == 0 {
			t.Errorf("%+v:\n%s", s, r.transcript())
		}
	}
}

// b's frames reach a node while a is there, but are saved only after a has closed.
func TestFramesThatWereHeldUpShowNoSetback(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		fast   int64
		ref    uint64
		copied bool
	}{{0, 7, false}, {hour, 7, false}, {0, 8, false}, {hour, 8, false}, {hour, 7, true}, {hour, 8, true}} {
		r := newRig(t, setbackRules["open"])
		r.config.Copied = func(string) bool { return c.copied }
		r.send("a", 0, ch(1), voice{back: always(100)}.event(0, 0, 0))
		r.send("a", 9000, voice{back: always(100)}.event(9000, 0, 0), ends)
		r.pass(6 * time.Second)
		for at := int64(2000); at <= 5000; at += 1000 {
			r.send("b", at, ch(7), voice{fast: always(c.fast * 1000), back: always(100)}.event(at, at, 0), func(ev *event.Event) {
				if ev.Measured.Bounds[0].Ref = c.ref; !c.copied {
					ev.Measured.Acked = 0
				}
			})
		}
		if r.pass(6 * time.Second); violations(r) != 0 {
			t.Errorf("%+v: b is reported alone:\n%s", c, r.transcript())
		}
	}
}
