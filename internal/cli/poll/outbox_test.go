package poll

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestWhatAPollerThatHasSavedNothingMakesOfARefusal(t *testing.T) {
	at := func(incarnation, next uint64, sealed bool) []api.Position {
		return []api.Position{{Process: "a", Incarnation: incarnation, NextSeq: next, Sealed: sealed}}
	}
	for name, c := range map[string]struct {
		refusal api.Error
		want    []string
		stops   bool
	}{
		"expired":             {api.Error{Code: api.CodeExpired, Processes: at(7, 2, false)}, []string{"7/2 at 2 "}, false},
		"too old":             {api.Error{Code: api.CodeTooOld}, nil, false},
		"partly too old":      {api.Error{Code: api.CodeTooOld, TooOldBy: 1}, []string{"8/1 at 2 {}"}, false},
		"a younger holder":    {api.Error{Code: api.CodeSealed, Processes: at(9, 5, false), HeldFor: 1}, nil, true},
		"an older holder":     {api.Error{Code: api.CodeSealed, Processes: at(9, 5, false), HeldFor: int64(time.Hour)}, []string{"10/1 at 1 {}", "10/2 at 2 "}, false},
		"a holder that ended": {api.Error{Code: api.CodeSealed, Processes: at(9, 5, true)}, []string{"10/1 at 1 {}", "10/2 at 2 "}, false},
	} {
		c.refusal.Outcome, c.refusal.Line = api.Refused, 1
		to := &cluster{refusal: &c.refusal}
		out := newOutbox(to, []Target{{Process: "a"}}, log.New(t.Output(), "", 0))
		out.streams["a"].incarnation = 7
		out.add("a", report{at: reading{wall: 1}, state: "{}"}, report{at: reading{wall: 2}, state: "{}", held: true})
		if err := out.flush(t.Context(), true); (err != nil) != c.stops || !slices.Equal(to.saved, c.want) {
			t.Errorf("%s: saved %q, %v", name, to.saved, err)
		}
	}
}

// halfDown saves only the process "up", and ends the test after some requests.
type halfDown struct {
	saved    uint64
	requests int
	end      func()
}

func (c *halfDown) Send(_ context.Context, events []byte) (int, error) {
	if len(events) == 0 {
		return 0, nil
	}
	for text := range bytes.Lines(events) {
		if l := new(line); json.Unmarshal(text, l) == nil && l.Process == "up" {
			c.saved = max(c.saved, l.Seq)
		}
	}
	if !bytes.Contains(events, []byte(`"down"`)) {
		return 0, nil
	}
	if c.requests--; c.requests == 0 {
		c.end()
	}
	return 0, &api.Error{Code: api.CodeNoQuorum, Outcome: api.Unknown, Processes: []api.Position{{Process: "up", Incarnation: 7, NextSeq: c.saved + 1}}}
}

func TestOneShardsOutageHoldsUpNoOtherTargetAndIsNotCalledOver(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	var said strings.Builder
	to := &halfDown{requests: 10, end: end}
	out := newOutbox(to, []Target{{Process: "up"}, {Process: "down"}}, log.New(&said, "", 0))
	out.streams["up"].incarnation = 7
	large := slices.Repeat([]report{{state: `{"v":"` + strings.Repeat("x", client.LargestRequest/50) + `"}`}}, 200)
	out.add("up", large...)
	out.add("down", large...)
	if err := out.flush(ctx, true); to.saved != 200 || strings.Contains(said.String(), "saving again") {
		t.Errorf("%d of 200 states are saved, with %v and the log\n%s", to.saved, err, said.String())
	}
}

// partlyFrozen has a client move on to two frozen nodes after each refusal.
type partlyFrozen struct {
	halfDown
	frozen int
}

func (c *partlyFrozen) Send(ctx context.Context, events []byte) (int, error) {
	if c.frozen > 0 {
		c.frozen--
		<-ctx.Done()
		return 0, ctx.Err()
	}
	n, err := c.halfDown.Send(ctx, events)
	if err != nil {
		c.frozen = 2
	}
	return n, err
}

func TestFrozenNodesDoNotUseUpTheHealthyTargetsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithTimeout(t.Context(), 5*time.Second)
		defer end()
		to := &partlyFrozen{halfDown: halfDown{requests: 10, end: end}}
		out := newOutbox(to, []Target{{Process: "up"}, {Process: "down"}}, log.New(t.Output(), "", 0))
		out.streams["up"].incarnation = 7
		large := slices.Repeat([]report{{state: `{"v":"` + strings.Repeat("x", 10_000) + `"}`}}, 200)
		out.add("up", large...)
		out.add("down", large...)
		if err := out.flush(ctx, true); to.saved != 200 {
			t.Errorf("%d of 200 states are saved, with %v", to.saved, err)
		}
	})
}

func TestAllTargetsEndAtOneMoment(t *testing.T) {
	var targets []Target
	for i := range 100 {
		targets = append(targets, Target{Process: fmt.Sprint("db-", i)})
	}
	to := new(cluster)
	out := newOutbox(to, targets, log.New(t.Output(), "", 0))
	_ = out.close(t.Context()) // The mock acknowledges nothing.
	times := map[string]bool{}
	for _, saved := range to.saved {
		times[strings.Fields(saved)[2]] = true
	}
	if len(times) != 1 {
		t.Errorf("they end at %d times", len(times))
	}
}
