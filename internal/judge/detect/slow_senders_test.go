package detect_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

var slowSeeds = flag.Uint64("slow-seeds", 120, "the number of stories in TestSlowSendersProveOnlyWhatTrulyHappened")

// slowStory is the length of each story, in milliseconds of true time.
const slowStory = 20_000

// slowRules each need so many of the senders to hold channel 1, for so many milliseconds.
var slowRules = map[string]struct {
	form         string
	need, length int
}{
	"pair":      {"over: pairs, when: a.ch == 1 && b.ch == 1", 2, 0},
	"all":       {"over: all, when: p.ch == 1", 3, 0},
	"count":     {"over: all, at_least: 2, when: p.ch == 1", 2, 0},
	"sum":       {"over: all, sum: p.ch, above: 1", 2, 0},
	"pair-for":  {"over: pairs, for: 400ms, when: a.ch == 1 && b.ch == 1", 2, 400},
	"all-for":   {"over: all, for: 200ms, when: p.ch == 1", 3, 200},
	"count-for": {"over: all, at_least: 2, for: 600ms, when: p.ch == 1", 2, 600},
}

// slowSender is what truly happened to a sender that nothing measures.
type slowSender struct {
	// at has the true time of each event, and holds says of each millisecond whether it had channel 1.
	at    []int64
	holds [slowStory]bool
}

// slowRequest is some events that reach a node together.
type slowRequest struct {
	arrives int64
	events  []*event.Event
}

// upTo draws a number of any order of size.
func upTo(rng *rand.Rand, most int64) int64 {
	return int64(math.Pow(float64(most+1), rng.Float64())) - 1
}

// play begins with a clock that is slow by so much. It reports each step, which may leave it slow or fast.
func (s *slowSender) play(r *rig, rng *rand.Rand, name string, slow int64) (requests []slowRequest) {
	delay, batch, steps := upTo(rng, 5000), 1+upTo(rng, 40), rng.IntN(2) == 0
	var open slowRequest
	var state, arrival int64
	for at := int64(0); at < slowStory; at += 50 {
		var parts []func(*event.Event)
		if at == 0 || rng.IntN(8) == 0 {
			state = 1 - state
			parts = append(parts, ch(state))
		}
		if steps && at > 0 && rng.IntN(150) == 0 {
			// A step of just the delay is the hardest to tell from one that sets the clock right.
			by := []int64{upTo(rng, 5000), -upTo(rng, 5000), slow, slow + delay}[rng.IntN(4)]
			slow, parts = slow-by, append(parts, stepped(by))
		}
		for i := range int64(50) {
			s.holds[at+i] = state == 1
		}
		s.at, open.events = append(s.at, at), append(open.events, r.draft(name, at-slow, parts...))
		switch rng.IntN(400) {
		case 0:
			arrival = max(arrival, at+upTo(rng, 10_000))
		case 1, 2:
			delay = upTo(rng, 5000)
		}
		if rng.Int64N(batch) == 0 || at == slowStory-50 {
			arrival = max(arrival, at+1+delay+rng.Int64N(3))
			open.arrives = arrival
			requests, open = append(requests, open), slowRequest{}
		}
	}
	return requests
}

// postAll saves requests as they arrive.
func (r *rig) postAll(requests []slowRequest) {
	slices.SortStableFunc(requests, func(a, b slowRequest) int { return cmp.Compare(a.arrives, b.arrives) })
	now := int64(0)
	for _, request := range requests {
		r.Tick(time.Duration((request.arrives - now) * ms))
		now = request.arrives
		var framer jsonl.Framer
		for _, ev := range request.events {
			arrived(now)(ev)
			if err := framer.Add(ev, 0); err != nil {
				r.Fatal(err)
			}
		}
		for _, f := range framer.Flush() {
			r.offer(f.Frame)
		}
		r.settle()
	}
	r.finish()
}

// cited returns when an interval truly began and ended.
func (s *slowSender) cited(seq uint64) (from, to int64) {
	from, to = s.at[seq-1], s.at[seq-1]
	for to < slowStory && s.holds[to] {
		to++
	}
	return from, to
}

// stretchAfter returns when enough senders have first held for so long since a time, or 0.
func stretchAfter(senders []*slowSender, need, length int, since int64) int64 {
	lasted := 0
	for at := since; at < slowStory; at++ {
		holding := 0
		for _, s := range senders {
			if s.holds[at] {
				holding++
			}
		}
		if lasted++; holding < need {
			lasted = 0
		} else if lasted == length {
			return at + 1
		}
	}
	return 0
}

func TestSlowSendersProveOnlyWhatTrulyHappened(t *testing.T) {
	t.Parallel()
	var forms []string
	for name, rule := range slowRules {
		forms = append(forms, fmt.Sprintf("  - {name: %s, processes: [a, b, c], %s}\n", name, rule.form))
	}
	slices.Sort(forms)
	reported := map[string]int{}
	for seed := range *slowSeeds {
		r, rng := newRig(t, "epsilon: 5ms\nrules:\n"+strings.Join(forms, "")), rand.New(rand.NewPCG(seed, 0))
		senders, shared, spread := map[string]*slowSender{}, upTo(rng, 1_790_000), upTo(rng, 10_000)
		var requests []slowRequest
		for _, name := range []string{"a", "b", "c"} {
			senders[name] = &slowSender{}
			requests = append(requests, senders[name].play(r, rng, name, shared+rng.Int64N(spread+1))...)
		}
		r.postAll(requests)
		// No true time may bear out two proofs.
		used := map[string]int64{}
		for _, v := range r.verdicts {
			name, _, _ := strings.Cut(v.Rule, "/")
			if v.Status == verdict.Violated {
				reported[name]++
			}
			if !v.Proven {
				continue
			}
			first, from, to := int64(slowStory), int64(0), int64(slowStory)
			for _, i := range v.Intervals {
				began, ended := senders[i.Process].cited(i.Seq)
				first, from, to = min(first, began), max(from, began), min(to, ended)
			}
			happened := from < to
			if rule := slowRules[name]; rule.length > 0 {
				var group []*slowSender
				for _, process := range v.Processes {
					group = append(group, senders[process])
				}
				key := fmt.Sprint(v.Rule, v.Processes)
				used[key] = stretchAfter(group, rule.need, rule.length, max(first, used[key]))
				happened = used[key] != 0
			}
			if !happened {
				t.Errorf("seed %d: %s of %v is proven at %d ms, and never happened", seed, v.Rule, v.Processes, from)
				break
			}
		}
	}
	if len(reported) < len(slowRules) {
		t.Errorf("some rule reports nothing: %v", reported)
	}
	t.Log(reported)
}
