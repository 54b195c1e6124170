package poll

import (
	"context"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
)

// The member leads while its second request hangs. Its answers, and --no-answer, say that it does not.
func TestOneHungRequestDoesNotJoinTheAnswersAroundIt(t *testing.T) {
	const began, ended = 250 * time.Millisecond, 1250 * time.Millisecond
	for _, second := range []outcome{answered, timedOut} {
		s := newSampler(250*time.Millisecond, time.Second)
		poll := func(from, to time.Duration, o outcome) []report {
			return s.take(sample{reading{wall: int64(from)}, reading{wall: int64(to)}, `{"leader":false}`, o})
		}
		poll(0, time.Millisecond, answered)
		poll(began, ended, second)
		if reports := poll(ended, ended+time.Millisecond, answered); len(reports) == 1 && reports[0].held {
			t.Errorf("outcome %d: the state is reported as held through %v in which it was not seen", second, ended-began)
		}
	}
}

// The member lives on, and is in another state just while one or two of its requests hang.
func TestNothingIsClaimedOfRequestsThatHangBesideAnswers(t *testing.T) {
	const every, timeout = int64(250 * time.Millisecond), int64(time.Second)
	dice, s := rand.New(rand.NewPCG(3, 4)), newSampler(time.Duration(every), time.Duration(timeout))
	var at, newest, hidFrom, hidTo, held int64
	poll := func(took int64, o outcome) {
		for _, r := range s.take(sample{instant(at), instant(at + took), "{}", o}) {
			from := r.at.steady[0]
			if r.held {
				from, held = newest, held+1
			}
			if newest = r.at.wall; r.state != "" && max(from, hidFrom) < min(r.at.steady[1], hidTo) {
				t.Fatalf("reported %+v, though nothing was seen from %d to %d", r, hidFrom, hidTo)
			}
		}
		at += max(took, every)
	}
	for range 1000 {
		for range 1 + dice.IntN(6) {
			poll(dice.Int64N(every/10), answered)
		}
		hung := 1 + dice.Int64N(2)
		hidFrom, hidTo = at, at+hung*timeout
		for range hung {
			poll(timeout, timedOut)
		}
	}
	if held < 2000 {
		t.Errorf("only %d polls extended a state", held)
	}
}

func TestAFrozenTargetThatIsKilledStaysWatched(t *testing.T) {
	s := newSampler(10, 100)
	s.take(sample{instant(0), instant(100), "{}", timedOut})
	s.take(sample{instant(100), instant(200), "{}", timedOut})
	if reports := s.take(sample{instant(200), instant(201), "{}", failed}); len(reports) != 1 || !reports[0].held {
		t.Errorf("got %+v", reports)
	}
}

// Handshakes are lost, except those that begin while the target can be reached.
func TestATargetThatIsBrieflyReachableIsReached(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ from, to, roundTrip, want time.Duration }{
		"briefly": {300 * ms, 900 * ms, ms, 501 * ms},
		"distant": {0, time.Hour, 600 * ms, 600 * ms},
		"never":   {want: 1250 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
				if at := time.Since(began); at < c.from || at >= c.to {
					<-ctx.Done()
				}
				ctxtime.Sleep(ctx, c.roundTrip)
				conn, _ := net.Pipe()
				return conn, ctx.Err()
			}
			_, err := Redial(dial, 250*ms, time.Second)(t.Context(), "tcp", "")
			if took := time.Since(began); took != c.want || (err == nil) != (c.to > 0) {
				t.Errorf("%s: got %v after %v", name, err, took)
			}
		})
	}
}
